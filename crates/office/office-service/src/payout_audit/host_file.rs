//! A host's file: the signed closes, and that host's shares and sessions. It has no key, entry or driver.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_node::Replica;
use cowbridge_payout_audit::{Audit, AuditReport, Books, LogBooks, LogScan, LogScanner};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_runtime::{FrameReader, write_header, write_output_file, write_value};
use cowbridge_treasury::{AuditedBooks, ProgressTracker, Treasury};
use serde::{Deserialize, Serialize};

use crate::Query;

/// The frames are a [`Books`], a `Some(LogBooks)` per log, and `None`. In version 2, each log's `stated_rates` follow it.
const KIND: &str = "payouts";
const VERSION: u16 = 2;

#[derive(Deserialize, Serialize)]
pub struct HostFileSummary {
    pub period_count: usize,
    pub log_count: usize,
    pub session_count: usize,
}

fn load_host_books<'a>(treasury: &'a Treasury, payee: &str) -> anyhow::Result<AuditedBooks<'a>> {
    let books = AuditedBooks::load(treasury, Some(cowbridge_office::normalize_text(payee)))?;
    ensure!(!books.list_chargers().is_empty(), "payee={payee:?} has no charger in any closed period");
    Ok(books)
}

fn write_host_file(
    books: &AuditedBooks,
    output: &mut dyn Write,
    progress: &ProgressTracker,
) -> io::Result<HostFileSummary> {
    // A charger of release 0.5.0 reads only version 1.
    let has_stated_rates = books.has_stated_rates().map_err(io::Error::other)?;
    write_header(output, KIND, if has_stated_rates { VERSION } else { 1 })?;
    write_value(output, &books.books)?;
    let (chargers, mut session_count) = (books.list_chargers(), 0);
    for (index, &charger) in chargers.iter().enumerate() {
        progress.set_progress("writing logs", index as u64, chargers.len() as u64);
        let log = books.read_log(charger).map_err(io::Error::other)?;
        session_count += log.sessions.len();
        write_value(output, &Some(&log))?;
        if has_stated_rates {
            write_value(output, &log.stated_rates)?;
        }
    }
    write_value(output, &None::<LogBooks>)?;
    Ok(HostFileSummary { period_count: books.books.periods.len(), log_count: chargers.len(), session_count })
}

/// Writes the file with which `payee` verifies their payouts of all closed periods.
#[derive(Deserialize, Serialize)]
pub struct ExportHostFile {
    pub payee: String,
    pub output: PathBuf,
}

impl Query for ExportHostFile {
    type Output = HostFileSummary;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<HostFileSummary> {
        let books = load_host_books(treasury, &self.payee)?;
        Ok(write_output_file(&self.output, |output| write_host_file(&books, output, &treasury.progress))?)
    }
}

/// Like [`ExportHostFile`], and returns the file's contents.
#[derive(Deserialize, Serialize)]
pub struct GetHostFile {
    pub payee: String,
}

impl Query for GetHostFile {
    type Output = (HostFileSummary, Vec<u8>);

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let mut bytes = Vec::new();
        let summary = write_host_file(&load_host_books(treasury, &self.payee)?, &mut bytes, &treasury.progress)?;
        Ok((summary, bytes))
    }
}

/// Returns the part of a host's file that has the closes.
pub fn read_host_books(path: &Path) -> anyhow::Result<Books> {
    Ok(FrameReader::open(path, KIND, VERSION)?.read_value()?)
}

/// Returns whether the charger writes `log`, or did so before an abandonment.
fn is_own_log(replica: &Replica, log: ChargerId) -> bool {
    let get_key = |log| replica.get_directory().get_key(log).ok();
    replica.get_own_log().is_some_and(|own_log| get_key(own_log) == get_key(log))
}

/// Reads the log at its own charger, or else at the one that holds most of it.
fn scan_log<'a>(chargers: &[&'a Replica], log: &LogBooks) -> Option<LogScan<'a>> {
    let id = log.charger;
    let holders = chargers.iter().filter(|replica| replica.has_log(id));
    let &replica = holders.max_by_key(|replica| (is_own_log(replica, id), replica.get_held_length(id)))?;
    let state =
        Some(replica.find_replay_start(id)).filter(|state| state.get_length() >= replica.get_start_length(id))?;
    let mut scanner =
        LogScanner::new(replica.get_directory(), replica.get_ledger_keys(), &state, log.list_signed_lengths());
    let segments = replica.read_segments(id, state.get_length(), replica.get_held_length(id));
    segments.for_each(|segment| scanner.push_segment(&segment));
    Some(scanner.finish_scan(is_own_log(replica, id)))
}

/// Audits a host's file against the logs that `chargers` hold, and its closes against those of `other_books`.
pub fn audit_host_file(
    path: &Path,
    directory: &Directory,
    chargers: &[&Replica],
    other_books: &[Books],
    progress: &ProgressTracker,
) -> anyhow::Result<AuditReport> {
    let is_same_network = |replica: &&Replica| replica.get_directory().get_network() == directory.get_network();
    ensure!(chargers.iter().all(is_same_network), "the chargers and the roster belong to different cooperatives");
    let mut reader = FrameReader::open(path, KIND, VERSION)?;
    let (version, books): (_, Books) = reader.read_versioned(|version, payload| Ok((version, decode(payload)?)))?;
    let payee = books.payee.as_ref().with_context(|| format!("{} names no payee", path.display()))?;
    let mut audit = Audit::new(directory, &books);
    other_books.iter().for_each(|other| audit.compare_closes(other));
    let list_own_logs =
        |&replica: &&Replica| Vec::from_iter(replica.list_log_ids().filter(|&log| is_own_log(replica, log)));
    let (own_logs, mut checked_logs) = (BTreeSet::from_iter(chargers.iter().flat_map(list_own_logs)), BTreeSet::new());
    while let Some(mut log) = reader.read_value::<Option<LogBooks>>()? {
        if version >= 2 {
            log.stated_rates = reader.read_value()?;
        }
        let is_valid = log.shares.is_sorted_by_key(|share| share.period)
            && log.shares.iter().all(|share| share.recipient.as_ref() == Some(payee));
        ensure!(is_valid && checked_logs.insert(log.charger), "{} has an invalid log={}", path.display(), log.charger);
        progress.set_progress("checking logs", checked_logs.len() as u64, 0);
        audit.check_log(&log, scan_log(chargers, &log).as_ref());
    }
    for &charger in own_logs.difference(&checked_logs) {
        let log = LogBooks::new(charger);
        audit.check_log(&log, scan_log(chargers, &log).as_ref());
    }
    Ok(audit.finish_report())
}
