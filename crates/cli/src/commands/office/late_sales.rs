//! `cowbridge office late-sales`.

use std::collections::BTreeSet;

use cowbridge_office_service::retirement::{AcceptAuthorizedSales, DecideLateSales, ListLateSales};
use cowbridge_treasury::LateSaleRow;

use super::Client;
use super::output::{Output, Table, format_energy};
use super::report::CsvOption;
use crate::units::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    decision: Option<Decision>,
    #[command(flatten)]
    csv: CsvOption,
}

#[derive(clap::Subcommand)]
enum Decision {
    /// Bill the members and pay the host. A member whose credit was replaced owes its value. This cannot be undone
    Accept(Selection),
    /// Accept the open sales of all chargers, except those whose authorization is unknown. This cannot be undone
    AcceptAll,
    /// Bill nobody and pay no host. Late closes of final payments lower the bill, so they are booked, unless you name one
    Reject(Selection),
}

#[derive(clap::Args)]
struct Selection {
    /// The retired charger's name
    charger: String,
    /// The sale's sequence number. Without it, all open sales of the charger
    sequence: Option<u32>,
}

pub fn run_command(client: &Client, Arguments { decision, csv }: Arguments) -> anyhow::Result<Output> {
    let decide_sales =
        |Selection { charger, sequence }, is_accepted| client.call(DecideLateSales { charger, sequence, is_accepted });
    let is_decision = decision.is_some();
    let sales = match decision {
        None => client.call(ListLateSales)?,
        Some(Decision::Accept(selection)) => decide_sales(selection, true)?,
        Some(Decision::AcceptAll) => client.call(AcceptAuthorizedSales)?,
        Some(Decision::Reject(selection)) => decide_sales(selection, false)?,
    };
    let describe_sale = |sale: &LateSaleRow| {
        vec![
            sale.charger.clone(),
            sale.sequence.to_string(),
            sale.driver.to_string(),
            sale.member_id.clone().unwrap_or_default(),
            format_time(sale.start_time).to_string(),
            format_energy(sale.paid_wh),
            sale.delivered_wh.map(format_energy).unwrap_or_default(),
            if sale.is_authorized { "yes" } else { "unknown" }.into(),
            sale.state.get_name().into(),
            sale.get_kind_name().into(),
        ]
    };
    let columns = &[
        "charger_id",
        "sequence",
        "driver",
        "member_id",
        "time",
        "paid_kwh",
        "delivered_kwh",
        "authorized",
        "state",
        "kind",
    ];
    let mut text = csv.emit_table(&Table { columns, rows: sales.iter().map(describe_sale).collect() })?;
    if is_decision {
        let consequences = BTreeSet::from_iter(sales.iter().filter_map(LateSaleRow::describe_decision));
        text.extend(consequences.into_iter().map(|consequence| format!("\n{consequence}")));
    }
    Ok(Output::new(&sales, text))
}
