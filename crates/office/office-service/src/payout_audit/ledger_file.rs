//! The auditor's file: the office's public records, the ledger keys, and every log's signed entries. It has no signing
//! key.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cowbridge_ledger::LogState;
use cowbridge_node::Replica;
use cowbridge_payout_audit::{Audit, AuditReport, Books, LogScanner};
use cowbridge_protocol::{ChargerId, Hash, KeyId, LedgerKey, LedgerKeys, Record, Roster, SegmentReader, SegmentWriter};
use cowbridge_runtime::{FrameReader, RosterFile, write_header, write_output_file, write_value};
use cowbridge_treasury::{AuditedBooks, ProgressTracker, Treasury};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::OfficeDirectory;

/// The frames are a [`Preamble`], any number of [`Batch`]es in the order of the logs, and `None`.
const KIND: &str = "audit-ledger";
const VERSION: u16 = 1;
const BATCH_BYTES: usize = 256 * 1_024;

#[derive(Deserialize, Serialize)]
struct Preamble {
    network: Hash,
    public_records: Vec<Arc<Record>>,
    founding_key: LedgerKey,
    changed_keys: BTreeMap<KeyId, LedgerKey>,
}

/// Consecutive segments of one log, without authorizations.
type Batch = Option<(ChargerId, ByteBuf)>;

fn write_ledger(replica: &Replica, output: &mut dyn Write, progress: &ProgressTracker) -> io::Result<u64> {
    let (directory, keys, mut entry_count) = (replica.get_directory(), replica.get_ledger_keys(), 0);
    let preamble = Preamble {
        network: *directory.get_network(),
        public_records: directory.list_public_records().cloned().collect(),
        founding_key: keys.get_founding_key().clone(),
        changed_keys: keys.get_changed_keys().clone(),
    };
    write_header(output, KIND, VERSION)?;
    write_value(output, &preamble)?;
    for log in replica.list_log_ids() {
        progress.set_progress("writing logs", log.0.into(), replica.count_logs().into());
        let (mut writer, length, mut end) = (SegmentWriter::default(), replica.get_held_length(log), 0);
        for segment in replica.read_segments(log, 0, length) {
            writer.write(&segment, 0, u32::MAX, true);
            end = segment.get_end();
            if writer.count_bytes() >= BATCH_BYTES || end >= length {
                write_value(output, &Batch::Some((log, writer.take_bytes().into())))?;
            }
        }
        if end < length {
            let name = directory.format_charger(log);
            return Err(io::Error::other(format!(
                "the office's archive is damaged at sequence={end} of charger {name}"
            )));
        }
        entry_count += u64::from(length);
    }
    write_value(output, &Batch::None).map(|()| entry_count)
}

/// Returns the number of entries. It takes no lock, so a running office is not delayed.
pub fn export_ledger_file(office: &OfficeDirectory, path: &Path, progress: &ProgressTracker) -> anyhow::Result<u64> {
    let node = office.inspect_node()?;
    Ok(write_output_file(path, |output| write_ledger(node.get_replica(), output, progress))?)
}

/// Audits every payout in a treasury database, and its closes against those of `other_books`.
pub fn audit_treasury(
    treasury_path: &Path,
    ledger_path: &Path,
    roster: Roster,
    other_books: &[Books],
    progress: &ProgressTracker,
) -> anyhow::Result<AuditReport> {
    let open_treasury = || {
        ensure!(!Treasury::needs_migration(treasury_path)?, "it is from an earlier release; copy it after the upgrade");
        Ok(Treasury::open(treasury_path)?)
    };
    let treasury = open_treasury().with_context(|| format!("cannot open {}", treasury_path.display()))?;
    treasury.read_atomically(|| Ok(audit_snapshot(&treasury, ledger_path, roster, other_books, progress)))?
}

fn audit_snapshot(
    treasury: &Treasury,
    ledger_path: &Path,
    roster: Roster,
    other_books: &[Books],
    progress: &ProgressTracker,
) -> anyhow::Result<AuditReport> {
    let mut reader = FrameReader::open(ledger_path, KIND, VERSION)?;
    let Preamble { network, public_records, founding_key, changed_keys } = reader.read_value()?;
    ensure!(network == roster.compute_network_id(), "{} belongs to another cooperative", ledger_path.display());
    let directory = RosterFile { roster, enrollments: public_records }.build_directory()?;
    let mut keys = LedgerKeys::from(founding_key);
    changed_keys.into_iter().for_each(|(id, key)| keys.insert_key(id, key));
    progress.set_progress("reading payouts", 0, 1);
    let books = AuditedBooks::load(treasury, None)?;
    ensure!(!books.books.periods.is_empty(), "the treasury has no closed period");
    let mut audit = Audit::new(&directory, &books.books);
    other_books.iter().for_each(|other| audit.compare_closes(other));
    let chargers = BTreeSet::from_iter(directory.list_chargers().map(|(id, _)| id).chain(books.list_chargers()));
    let mut batch: Batch = reader.read_value()?;
    for (index, &charger) in chargers.iter().enumerate() {
        progress.set_progress("checking logs", index as u64, chargers.len() as u64);
        let log = books.read_log(charger)?;
        let mut scanner = LogScanner::new(&directory, &keys, &LogState::new(charger), log.list_signed_lengths());
        while let Some((_, bytes)) = batch.take_if(|(batch_log, _)| *batch_log <= charger) {
            let (segments, _) = SegmentReader::new(&directory).read_verified(&bytes, |_, _| None)?;
            segments.iter().filter(|it| it.get_log() == charger).for_each(|segment| scanner.push_segment(segment));
            batch = reader.read_value()?;
        }
        audit.check_log(&log, Some(&scanner.finish_scan(false)));
    }
    Ok(audit.finish_report())
}
