//! `cowbridge audit`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use cowbridge_charger_service::ChargerConfig;
use cowbridge_office_service::payout_audit::{audit_host_file, audit_treasury, read_host_books};
use cowbridge_payout_audit::{AuditReport, Item, ItemKind};
use cowbridge_runtime::{FileFormat, RosterFile};
use cowbridge_treasury::{ProgressTracker, format_decimal};

use super::office::{Table, run_with_progress};
use crate::units::format_time;

/// More decimal places than any currency has. It bounds the value of an untrusted file.
const MAX_DECIMAL_PLACES: u32 = 9;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("books").required(true))]
#[command(group = clap::ArgGroup::new("trusted").required(true).multiple(true))]
pub struct Arguments {
    /// For a host: the file from `office export-host-file`
    #[arg(value_name = "HOST_FILE", group = "books")]
    host_file: Option<PathBuf>,
    /// The configuration of one of the host's chargers, whose log is compared with the file. It can be repeated
    #[arg(long = "charger", value_name = "FILE", group = "trusted", conflicts_with = "treasury")]
    chargers: Vec<PathBuf>,
    /// For an auditor: a copy of the office's treasury.sqlite
    #[arg(long, value_name = "FILE", group = "books", requires_all = ["ledger", "roster"])]
    treasury: Option<PathBuf>,
    /// The file from `office export-audit-ledger`
    #[arg(long, value_name = "FILE", conflicts_with = "host_file")]
    ledger: Option<PathBuf>,
    /// The roster file that phones have. It supplies the office's public key
    #[arg(long, value_name = "FILE", group = "trusted")]
    roster: Option<PathBuf>,
    /// An earlier host file, or that of another host, whose signed closes must be the same. It can be repeated
    #[arg(long = "compare", value_name = "FILE")]
    compared_files: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

fn run_audit(arguments: &Arguments, progress: &ProgressTracker) -> anyhow::Result<AuditReport> {
    let other_books: Vec<_> =
        arguments.compared_files.iter().map(|it| read_host_books(it)).collect::<Result<_, _>>()?;
    let roster_file = arguments.roster.as_deref().map(RosterFile::read).transpose()?;
    if let (Some(treasury), Some(ledger), Some(file)) = (&arguments.treasury, &arguments.ledger, &roster_file) {
        return audit_treasury(treasury, ledger, file.roster.clone(), &other_books, progress);
    }
    let inspect_charger = |path: &PathBuf| anyhow::Ok(ChargerConfig::read(path)?.inspect_charger()?);
    let chargers: Vec<_> = arguments.chargers.iter().map(inspect_charger).collect::<Result<_, _>>()?;
    let replicas = Vec::from_iter(chargers.iter().map(|charger| charger.get_node().get_replica()));
    let roster_directory = roster_file.map(|file| file.build_directory()).transpose()?;
    let directory = roster_directory.as_ref().or(replicas.first().map(|replica| replica.get_directory()));
    let (path, directory) = arguments.host_file.as_ref().zip(directory).context("pass HOST_FILE and --charger")?;
    audit_host_file(path, directory, &replicas, &other_books, progress)
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = run_with_progress("opening the files", |progress| run_audit(&arguments, progress))?;
    println!("{}", if arguments.json { serde_json::to_string_pretty(&report)? } else { format_report(&report) });
    Ok(if report.discrepancies.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn format_amount(amount: i128, decimal_places: u32) -> String {
    format_decimal(amount.clamp(i64::MIN.into(), i64::MAX.into()) as i64, decimal_places.min(MAX_DECIMAL_PLACES))
}

fn format_item(item: &Item, report: &AuditReport) -> String {
    let mut parts = Vec::from_iter(item.period.map(|period| format!("period {period}")));
    parts.extend(item.host.as_ref().map(|host| format!("host {host:?}")));
    parts.extend(item.charger.as_ref().map(|charger| format!("charger {charger}")));
    let entries = Vec::from_iter(item.entries.iter().map(u32::to_string)).join(" ");
    parts.extend(match item.entry_count - item.entries.len() as u64 {
        _ if item.entries.is_empty() => None,
        0 => Some(format!("{} {entries}", if item.entry_count == 1 { "entry" } else { "entries" })),
        omitted_count => Some(format!("entries {entries} and {omitted_count} more")),
    });
    let amount = item.amount_minor.map(|minor| format_amount(minor, report.decimal_places));
    parts.extend(amount.map(|amount| format!("{amount} {}", report.currency_code)));
    format!("- {}: {}", parts.join(", "), item.detail)
}

fn format_report(report: &AuditReport) -> String {
    let format_money = |minor| format_amount(minor, report.decimal_places);
    let periods = report.periods.iter().map(|period| {
        let fingerprint = period.fingerprint.clone().unwrap_or("unsigned".into());
        vec![period.period.to_string(), format_time(period.close_time), fingerprint]
    });
    let rates = report.base_rates.iter().map(|rate| {
        let state = if rate.is_cancelled { "replaced" } else { "" };
        vec![format_time(rate.effective_time), format_money(rate.payout_minor_per_kwh.into()), state.into()]
    });
    let payouts = report.payouts.iter().map(|payout| {
        vec![
            payout.period.to_string(),
            payout.host.clone().unwrap_or_default(),
            payout.charger.clone(),
            payout.session_count.to_string(),
            format_amount(payout.sold_wh, 3),
            format_money(payout.sales_minor),
            format_money(payout.payable_minor.into()),
        ]
    });
    let payout_columns = &["period", "host", "charger", "sessions", "sold_kwh", "recomputed_sales", "payable"];
    let tables = [
        Table { columns: &["period", "closed", "fingerprint"], rows: periods.collect() },
        Table { columns: &["from", "base_payout_per_kwh", ""], rows: rates.collect() },
        Table { columns: payout_columns, rows: payouts.collect() },
    ];
    let mut sections = Vec::from_iter(tables.iter().map(Table::format_text));
    for (title, items) in [("Asserted by the office", &report.assertions), ("Discrepancies", &report.discrepancies)] {
        let lines = Vec::from_iter(items.iter().map(|item| format_item(item, report)));
        sections.extend((!lines.is_empty()).then(|| format!("{title}:\n{}", lines.join("\n"))));
    }
    let is_complete = report.assertions.iter().all(|item| item.kind != ItemKind::UnverifiedSessions);
    let verdict = match (report.discrepancies.is_empty(), is_complete) {
        (false, _) => "The audit has failed",
        (true, true) => "The audit has passed",
        (true, false) => "The audit is incomplete, and has found no discrepancy",
    };
    let (verified_count, unverified_count) = (report.verified_session_count, report.unverified_session_count);
    sections.push(format!(
        "{verdict}. Sessions compared with signed entries: {verified_count}; not compared: {unverified_count}"
    ));
    sections.join("\n\n")
}
