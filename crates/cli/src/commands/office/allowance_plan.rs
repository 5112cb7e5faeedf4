//! `cowbridge office allowance plan`.

use std::path::PathBuf;

use cowbridge_office_service::allowance_plan::PlanAllowances;

use super::output::Output;
use super::{Client, parse_absolute_path};
use crate::units::{format_kwh, parse_day_count, parse_kwh};

#[derive(clap::Args)]
pub struct Arguments {
    /// The largest possible loss, in days of the cooperative's mean sales
    #[arg(long = "days", value_name = "N", value_parser = parse_day_count)]
    day_count: f64,
    /// The most that one driver may owe [default: 150]
    #[arg(long = "driver-limit-kwh", value_name = "KWH", value_parser = parse_kwh)]
    driver_limit_wh: Option<u32>,
    /// The typical top-up, for the expected served share [default: the mean of the recent ones, or else 200]
    #[arg(long = "top-up-kwh", value_name = "KWH", value_parser = parse_kwh)]
    top_up_wh: Option<u32>,
    /// Past sessions with the columns time, driver_id, charger_id and delivered_wh [default: the ledger's last 28 days]
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    history: Option<PathBuf>,
    /// Sign the plan. Without this, it is only printed
    #[arg(long)]
    sign: bool,
}

pub fn run_command(client: &Client, arguments: Arguments) -> anyhow::Result<Output> {
    let Arguments { day_count, driver_limit_wh, top_up_wh, history, sign } = arguments;
    let (is_dry_run, uses_ledger) = (client.is_dry_run || !sign, history.is_none());
    let report = client.send_request(PlanAllowances { day_count, driver_limit_wh, top_up_wh, history }, is_dry_run)?;
    let [daily_sales, max_loss, earlier] =
        [report.daily_sales_wh, report.max_loss_wh, report.earlier_exposure_wh].map(format_kwh);
    let [min_cap, max_cap, driver_limit, top_up] =
        [report.min_cap_wh, report.max_cap_wh, report.driver_limit_wh, report.top_up_wh].map(format_kwh);
    let [without, with] = [report.served_share_without, report.served_share_with].map(|share| 100.0 * share);
    let mut lines = vec![
        format!(
            "Mean sales: {daily_sales} a day, from {} sessions in {:.0} days",
            report.session_count, report.traffic_day_count
        ),
        format!("Caps: {min_cap} to {max_cap} at {} chargers, and {driver_limit} per driver", report.charger_count),
        match &report.max_loss {
            Some(amount) => format!("Largest possible loss: {amount} ({max_loss})"),
            None => format!("Largest possible loss: {max_loss}; `office set-price` gives it a value in money"),
        },
    ];
    if report.earlier_exposure_wh > 0 {
        lines.push(format!("  That includes {earlier} of earlier caps, which chargers can still cite."));
    }
    lines.push(format!(
        "Expected served share, with top-ups of {top_up}: about {with:.0}% with this plan, {without:.0}% without an allowance"
    ));
    if uses_ledger {
        lines.push("  The ledger holds no refusals, so both are too high if drivers have been refused.".into());
    }
    lines.push(match is_dry_run {
        true => "Nothing is signed. To sign this plan, run the command with --sign.".into(),
        false => "Signed. `office serve` keeps the caps fitted within that loss.".into(),
    });
    Ok(Output::new(&report, lines.join("\n")))
}
