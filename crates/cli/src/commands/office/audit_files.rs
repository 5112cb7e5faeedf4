//! The exports that `cowbridge audit` reads.

use std::path::PathBuf;

use cowbridge_office_service::payout_audit::{ExportHostFile, HostFileSummary, export_ledger_file};
use serde_json::json;

use super::output::Output;
use super::{Client, run_with_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the file with which a host verifies their payouts. It has nothing about other hosts or about drivers
    ExportHostFile { payee: String, output: PathBuf },
    /// Write all signed entries for an auditor. The file has the ledger keys, so it reveals every driver's sessions
    ExportAuditLedger { output: PathBuf },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let directory = client.get_directory()?;
    Ok(match command {
        Command::ExportHostFile { payee, output } => {
            let summary = client.call(ExportHostFile { payee, output: output.clone() })?;
            let HostFileSummary { period_count, log_count, session_count } = summary;
            let contents = format!("{session_count} sessions of {log_count} logs in {period_count} periods");
            Output::new(&summary, format!("Wrote {contents} to {}", output.display()))
        }
        Command::ExportAuditLedger { output } => {
            let count = run_with_progress("opening the ledger", |it| export_ledger_file(directory, &output, it))?;
            Output::new(&json!({ "entry_count": count }), format!("Wrote {count} entries to {}", output.display()))
        }
    })
}
