//! `cowbridge charger export`.

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use cowbridge_charger_service::{ChargerConfig, export_bundle, query_live_state};
use cowbridge_ledger::PostingKind;
use cowbridge_node::{AppliedEntry, Replica};
use cowbridge_runtime::{RuntimeError, write_output_file};
use cowbridge_tables::{OrEmpty, TableWriter};
use indicatif::ProgressBar;
use jiff::Timestamp;
use serde_json::json;

use crate::commands::meter_values::export_meter_values;

const COLUMNS: [&str; 8] =
    ["charger_id", "sequence", "entry_hash", "operation", "driver_id", "debit_wh", "amount_wh", "time"];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("output").required(true))]
pub struct Arguments {
    /// Write the final ledger as CSV, with one row per operation
    #[arg(long, value_name = "FILE", group = "output")]
    ledger: Option<PathBuf>,
    /// Write the ledger even if final entries wait for a record or transfer which their log cites, a valley is only
    /// certified, or old entries are pruned, and omit those
    #[arg(long, conflicts_with = "bundle")]
    allow_incomplete: bool,
    /// Write the encrypted history for `charger import` at another charger
    #[arg(long, value_name = "FILE", group = "output")]
    bundle: Option<PathBuf>,
    /// Write the readings that the stations' meters have signed, as XML for transparency software
    #[arg(long, value_name = "FILE", group = "output")]
    meter_values: Option<PathBuf>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(config: &ChargerConfig, arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(path) = &arguments.meter_values {
        return export_meter_values(config.read_meter_values()?, path, arguments.json).map(|()| ExitCode::SUCCESS);
    }
    let charger = config.inspect_charger()?;
    let (node, status) = (charger.get_node(), charger.get_node().get_status());
    let omitted_valleys = node.list_omitted_valleys().join(", ");
    let replica = node.get_replica();
    if let Some(path) = &arguments.ledger {
        ensure!(
            arguments.allow_incomplete || replica.list_log_ids().all(|log| replica.has_whole_history(log)),
            "this charger has pruned old entries or records, or has started from a snapshot, so the ledger would be \
             incomplete; export at the office, or pass --allow-incomplete"
        );
        let log_count = status.recovering_log_count;
        ensure!(log_count == 0, "{log_count} logs are behind the rollback guard, so the ledger would be incomplete");
        ensure!(
            omitted_valleys.is_empty() || arguments.allow_incomplete,
            "this charger has only certificates for the latest entries of {omitted_valleys}, so the ledger would be \
             incomplete; export at another charger, or pass --allow-incomplete"
        );
        let (progress, mut entry_count, mut pruned_count) = (ProgressBar::new(status.final_entry_count), 0, 0);
        let write_output = |output: &mut dyn Write| {
            (entry_count, pruned_count) = write_ledger(replica, output, &progress)?;
            // After a disk fault, an earlier export may have had these entries. Only the replay of a followed log finds them.
            check_omitted_entries(status.final_entry_count - entry_count - pruned_count, arguments.allow_incomplete)
        };
        check_omitted_entries(status.waiting_entry_count, arguments.allow_incomplete)?;
        write_output_file(path, write_output).map_err(|error| {
            match error {
                // The archive is at fault, not the output file.
                RuntimeError::Io { source, .. } if source.kind() == ErrorKind::InvalidData => {
                    anyhow::Error::new(source)
                }
                error => error.into(),
            }
        })?;
        progress.finish_and_clear();
        if pruned_count > 0 {
            eprintln!("Left out {pruned_count} old entries, which this charger cannot replay since it has pruned");
        }
        if let unapplied_count @ 1.. = status.final_entry_count - entry_count - pruned_count {
            eprintln!(
                "Left out {unapplied_count} final entries that wait for a record or transfer which their log cites"
            );
        }
        match arguments.json {
            true => println!("{:#}", json!({ "entry_count": entry_count })),
            false => println!("Wrote {} final entries to {}", entry_count, path.display()),
        }
    }
    if let Some(path) = &arguments.bundle {
        // Read after the disk, so that the statements cover every entry that is final there.
        let statements = query_live_state(&config.data_directory)?.map_or_else(Vec::new, |state| state.statements);
        let progress = ProgressBar::new(status.held_entry_count);
        let summary = export_bundle(node, statements, path, |entry_count| progress.set_position(entry_count))?;
        progress.finish_and_clear();
        if summary.statement_count == 0 {
            eprintln!(
                "warning: the bundle has no statements, so an importer may skip old entries; \
                 export while the charger runs, after a phone has visited it"
            );
        }
        if replica.list_log_ids().any(|log| !replica.has_whole_history(log)) {
            eprintln!(
                "warning: the bundle lacks the old entries and records that this charger has pruned; a new charger \
                 gets their snapshots from phones"
            );
        }
        let (entry_count, record_count) = (summary.entry_count, summary.record_count);
        match arguments.json {
            true => println!("{:#}", json!(summary)),
            false => println!("Wrote {entry_count} entries and {record_count} records to {}", path.display()),
        }
    }
    if !omitted_valleys.is_empty() {
        eprintln!("Left out the latest entries of {omitted_valleys}, for which this charger has only certificates");
    }
    Ok(ExitCode::SUCCESS)
}

fn check_omitted_entries(unapplied_count: u64, allows_incomplete: bool) -> io::Result<()> {
    if unapplied_count == 0 || allows_incomplete {
        return Ok(());
    }
    Err(io::Error::new(
        ErrorKind::InvalidData,
        format!(
            "{unapplied_count} final entries wait for a record or transfer which their log cites, so the ledger would \
             be incomplete; let phones visit, or pass --allow-incomplete"
        ),
    ))
}

/// Returns the number of entries written, and of the final ones before them.
fn write_ledger(replica: &Replica, output: &mut dyn Write, progress: &ProgressBar) -> io::Result<(u64, u64)> {
    let (mut writer, directory) = (TableWriter::new(output, &COLUMNS)?, replica.get_directory());
    let (mut entry_count, mut pruned_count) = (0, 0);
    for log in replica.list_log_ids() {
        let name = directory.format_charger(log);
        let mut write_entry = |entry: AppliedEntry| {
            let time = directory.get_roster().start_time + 60 * i64::from(entry.state.get_minute());
            let (time, hash) = (OrEmpty(Timestamp::from_second(time).ok()), hex::encode(entry.hash));
            if entry.postings.is_empty() {
                return writer.write_row(&[
                    &name,
                    &entry.sequence,
                    &hash,
                    &entry.get_administrative_name(),
                    &"",
                    &0,
                    &"",
                    &time,
                ]);
            }
            entry.postings.iter().try_for_each(|posting| {
                let (operation, debit_wh) = (posting.kind.get_name(), posting.kind.get_debit_wh());
                let amount_wh = OrEmpty(get_amount_wh(&posting.kind));
                writer.write_row(&[
                    &name,
                    &entry.sequence,
                    &hash,
                    &operation,
                    &posting.driver,
                    &debit_wh,
                    &amount_wh,
                    &time,
                ])
            })
        };
        let (mut result, mut state) = (Ok(()), replica.find_replay_start(log));
        let start = state.get_length();
        if start < replica.get_start_length(log) {
            // A charger holds no snapshot of a valley that it only follows.
            pruned_count += u64::from(replica.get_final_length(log));
            continue;
        }
        pruned_count += u64::from(start.min(replica.get_final_length(log)));
        let is_complete = replica.replay_final_entries(&mut state, |entry| {
            if result.is_ok() {
                result = write_entry(entry);
            }
        });
        result?;
        entry_count += u64::from(state.get_length() - start);
        if !is_complete && !replica.is_next_citation_omitted(state) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!(
                    "the archive is damaged in the log of charger {name}; restart the charger and let phones visit, \
                     or use `charger import`"
                ),
            ));
        }
        progress.set_position(entry_count);
    }
    writer.finish().map(|_| (entry_count, pruned_count))
}

/// Returns the energy that an operation moves. For a close it is the energy delivered.
fn get_amount_wh(kind: &PostingKind) -> Option<u32> {
    match *kind {
        PostingKind::OpenAccount { opening_wh: amount_wh }
        | PostingKind::Deposit { amount_wh, .. }
        | PostingKind::Payment { amount_wh }
        | PostingKind::Advance { amount_wh }
        | PostingKind::Repayment { amount_wh }
        | PostingKind::TransferOut { amount_wh, .. }
        | PostingKind::Recall { amount_wh, .. }
        | PostingKind::RedeemVoucher { amount_wh, .. }
        | PostingKind::TransferIn { amount_wh, .. } => Some(amount_wh),
        PostingKind::Close { paid_wh, returned_wh, .. } => Some(paid_wh - returned_wh),
        _ => None,
    }
}
