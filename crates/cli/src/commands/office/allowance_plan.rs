//! `cowbridge office allowance plan`.

use std::path::PathBuf;

use cowbridge_office_service::allowance_plan::PlanAllowances;

use super::output::Output;
use super::{Client, parse_absolute_path};
use crate::units::{format_kwh, parse_day_count, parse_kwh, parse_percent};

#[derive(clap::Args)]
pub struct Arguments {
    /// Find the smallest possible loss that is expected to serve this share of the demand [default: 99]
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    served_percent: Option<f64>,
    /// In place of --served-percent: the largest possible loss, in days of the cooperative's mean sales
    #[arg(long = "days", value_name = "N", value_parser = parse_day_count, conflicts_with = "served_percent")]
    day_count: Option<f64>,
    /// The most that one driver may owe [default: 150]
    #[arg(long = "driver-limit-kwh", value_name = "KWH", value_parser = parse_kwh)]
    driver_limit_wh: Option<u32>,
    /// The typical top-up, for the expected served share [default: the mean of the recent ones, or else 200]
    #[arg(long = "top-up-kwh", value_name = "KWH", value_parser = parse_kwh)]
    top_up_wh: Option<u32>,
    /// The drivers whose phones reach the office [default: all with --online-interval-days, or else those that have done so lately]
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    online_percent: Option<f64>,
    /// The mean time between two such contacts [default: 2]
    #[arg(long, value_name = "DAYS", value_parser = parse_day_count)]
    online_interval_days: Option<f64>,
    /// Past sessions with the columns time, driver_id, charger_id and delivered_wh [default: the ledger's last 28 days]
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    history: Option<PathBuf>,
    /// Sign the plan. Without this, it is only printed
    #[arg(long)]
    sign: bool,
}

pub fn run_command(client: &Client, arguments: Arguments) -> anyhow::Result<Output> {
    let Arguments {
        served_percent,
        day_count,
        driver_limit_wh,
        top_up_wh,
        online_percent,
        online_interval_days,
        history,
        sign,
    } = arguments;
    let (is_dry_run, uses_ledger) = (client.is_dry_run || !sign, history.is_none());
    let report = client.send_request(
        PlanAllowances {
            served_percent,
            day_count,
            driver_limit_wh,
            top_up_wh,
            online_percent,
            online_interval_days,
            history,
        },
        is_dry_run,
    )?;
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
    if day_count.is_none() {
        lines.push(format!(
            "  That is {} days of sales, the least that is expected to serve the requested share.",
            report.day_count
        ));
    }
    if report.earlier_exposure_wh > 0 {
        lines.push(format!("  That includes {earlier} of earlier caps, which chargers can still cite."));
    }
    lines.push(format!(
        "Expected served share, with top-ups of {top_up}: about {with:.1}% with this plan, {without:.0}% without an allowance"
    ));
    lines.push(match report.online_share {
        0.0 => "  That is without internet; --online-interval-days plans for phones that reach the office.".into(),
        share => format!(
            "  That is with {:.0}% of the drivers online every {} days.",
            100.0 * share,
            report.online_interval_days
        ),
    });
    if uses_ledger {
        lines.push("  The ledger holds no refusals, so both are too high if drivers have been refused.".into());
    }
    lines.push(match is_dry_run {
        true => "Nothing is signed. To sign this plan, run the command with --sign.".into(),
        false => "Signed. `office serve` keeps the caps fitted within that loss.".into(),
    });
    Ok(Output::new(&report, lines.join("\n")))
}
