//! `cowbridge office abandon-log`.

use cowbridge_office_service::abandonment::{AbandonLogs, AbandonedLog};

use super::Client;
use super::output::{Output, Table, format_energy};
use super::report::CsvOption;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger whose log cannot go on, for whatever reason
    #[arg(required_unless_present = "blocked", conflicts_with = "blocked")]
    charger: Option<String>,
    /// Every log whose validators are lost. Report the destroyed chargers with `retire` first
    #[arg(long)]
    blocked: bool,
    /// After a restore: no other copy of this office has enrolled a charger that this one does not know
    #[arg(long)]
    only_office: bool,
    #[command(flatten)]
    csv: CsvOption,
}

pub fn run_command(client: &Client, arguments: Arguments) -> anyhow::Result<Output> {
    let report = client.call(AbandonLogs { charger: arguments.charger, is_only_office: arguments.only_office })?;
    let format_flag = |flag| String::from(if flag { "yes" } else { "no" });
    let describe_log = |log: &AbandonedLog| {
        vec![
            log.charger.clone(),
            log.valley.clone(),
            format_flag(log.is_blocked),
            format_flag(log.has_successor),
            log.pending_sale_count.to_string(),
            format_energy(log.credit_wh),
        ]
    };
    let columns = &["charger_id", "valley", "blocked", "continues", "pending_sales", "credit_kwh"];
    let mut text =
        arguments.csv.emit_table(&Table { columns, rows: report.logs.iter().map(describe_log).collect() })?;
    text.extend(report.list_consequences().iter().map(|paragraph| format!("\n{paragraph}")));
    Ok(Output { is_failure: !report.waiting_chargers.is_empty(), ..Output::new(&report, text) })
}
