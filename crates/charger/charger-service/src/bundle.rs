//! A node's history as one file, for a USB stick. The importer trusts none of it: every item takes the path that it
//! would take from a phone.
//!
//! Items come in the order in which they can be verified: ledger keys, records (which name the keys of late chargers),
//! statements (which justify entries without authorizations), proofs, segments, and accusations (which need the
//! entries).

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Evidence, Hash, KeyPage, RECORD_CHAIN_LENGTH, Record, RecordRun, SegmentWriter};
use cowbridge_runtime::{FrameReader, RuntimeError, get_unix_time, write_atomically, write_header, write_value};
use cowbridge_sync::{RecordSet, pack_records};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const KIND: &str = "history";
const VERSION: u16 = 1;
/// Whole chains, so that no run depends on a record of another batch.
const BATCH_RECORD_COUNT: u64 = 16 * RECORD_CHAIN_LENGTH;
/// The importer commits after each batch. A node takes 4,096 entries beyond those that it has checked, and an entry
/// with its authorization has at least 20 bytes.
const BATCH_SEGMENT_BYTES: usize = 64 * 1_024;

#[derive(Deserialize, Serialize)]
enum Item {
    Records(Vec<RecordRun>),
    Statements(Vec<ByteBuf>),
    Evidence(ChargerId, Arc<Evidence>),
    Segments(ByteBuf),
    /// The length of each log in the bundle. Without this item the file is truncated.
    End(Vec<u32>),
    /// The key changes, and the current ledger key for each charger that may lack it.
    Keys(Vec<Arc<Record>>, Vec<KeyPage>),
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ExportSummary {
    pub entry_count: u64,
    pub record_count: u64,
    pub statement_count: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ImportSummary {
    pub new_entry_count: u64,
    pub new_record_count: u32,
    /// Entries of the bundle that the node did not take: on another branch, or neither authorized nor backed by the
    /// statements of its own trusted chargers.
    pub skipped_entry_count: u64,
    /// Items that failed verification.
    pub invalid_item_count: usize,
}

/// Writes everything that `node` holds, and `statements`. Calls `report_progress` with the number of entries written.
pub fn export_bundle(
    node: &Node,
    statements: Vec<ByteBuf>,
    path: &Path,
    report_progress: impl Fn(u64),
) -> Result<ExportSummary, RuntimeError> {
    let replica = node.get_replica();
    let report_damage =
        |item: String| io::Error::other(format!("the archive is damaged at {item}; use another charger"));
    write_atomically(path, |output| {
        let mut summary = ExportSummary { statement_count: statements.len(), ..ExportSummary::default() };
        write_header(output, KIND, VERSION)?;
        write_value(output, replica.get_directory().get_network())?;
        write_keys(output, node)?;
        let held = replica.get_held_records();
        let batches = held.iter().flat_map(|run| run.start / BATCH_RECORD_COUNT..run.end.div_ceil(BATCH_RECORD_COUNT));
        for start in BTreeSet::from_iter(batches.map(|batch| batch * BATCH_RECORD_COUNT)) {
            let read = |number| replica.read_record(number).ok_or_else(|| report_damage(format!("record={number}")));
            let numbers = (start..start + BATCH_RECORD_COUNT).filter(|number| held.contains(number));
            let records = numbers.map(|number| Ok((number, read(number)?))).collect::<io::Result<BTreeMap<_, _>>>()?;
            let get_record = |number| records.get(&number).cloned();
            let runs = pack_records(records.keys().copied(), get_record, &RecordSet::new(), usize::MAX);
            summary.record_count += runs.iter().map(|run| run.bodies.len() as u64).sum::<u64>();
            write_value(output, &Item::Records(runs))?;
        }
        write_value(output, &Item::Statements(statements))?;
        write_evidence(output, node, |evidence| matches!(evidence, Evidence::Proof(_)))?;
        let lengths = Vec::from_iter(replica.list_log_ids().map(|log| replica.get_held_length(log)));
        let mut writer = SegmentWriter::default();
        for (log, &length) in ChargerId::enumerate(&lengths) {
            let start = replica.get_start_length(log);
            let mut end = start;
            for segment in replica.read_segments(log, start, length) {
                writer.write(&segment, 0, 0, true);
                end = segment.get_end();
                if writer.count_bytes() >= BATCH_SEGMENT_BYTES {
                    write_value(output, &Item::Segments(writer.take_bytes().into()))?;
                }
            }
            if end < length {
                let name = replica.get_directory().format_charger(log);
                return Err(report_damage(format!("sequence={end} of charger {name}")));
            }
            summary.entry_count += u64::from(length - start);
            report_progress(summary.entry_count);
        }
        write_value(output, &Item::Segments(writer.take_bytes().into()))?;
        write_evidence(output, node, |evidence| matches!(evidence, Evidence::Accusation(_)))?;
        write_value(output, &Item::End(lengths)).map(|()| summary)
    })
}

fn write_keys(output: &mut dyn Write, node: &Node) -> io::Result<()> {
    let changes = node.get_replica().get_directory().get_key_changes();
    let records = Vec::from_iter(changes.list_records().cloned());
    if records.is_empty() { Ok(()) } else { write_value(output, &Item::Keys(records, node.seal_keys(|_, _| true))) }
}

fn write_evidence(output: &mut dyn Write, node: &Node, is_included: fn(&Evidence) -> bool) -> io::Result<()> {
    let mut included = node.get_evidence().iter().filter(|(_, evidence)| is_included(evidence));
    included.try_for_each(|(&accused, evidence)| write_value(output, &Item::Evidence(accused, evidence.clone())))
}

/// Verifies and commits the bundle item by item, so an error keeps what came before it, and a repeat is harmless. Calls
/// `report_progress` with the number of bytes read.
pub fn import_bundle(
    node: &mut Node,
    path: &Path,
    report_progress: impl Fn(u64),
) -> Result<ImportSummary, RuntimeError> {
    let mut reader = FrameReader::open(path, KIND, VERSION)?;
    if reader.read_value::<Hash>()? != node.get_identity().network {
        return Err(RuntimeError::reject_file(path, "the bundle belongs to another cooperative"));
    }
    // What is damaged must be dropped first, or the bundle's copy would count as already held.
    node.scrub_whole_archive();
    let (before, time, mut invalid_item_count) = (node.get_status(), get_unix_time(), 0);
    let lengths = loop {
        invalid_item_count += match reader.read_value()? {
            // An arrival time in the distant past lets the next snapshot drop the records from memory.
            Item::Records(runs) => node.receive_records(runs, 0).unwrap_or(1),
            Item::Statements(statements) => receive_statements(node, &statements, time),
            Item::Evidence(accused, evidence) => usize::from(match &*evidence {
                Evidence::Proof(proof) => node.receive_proof(accused, proof).is_err(),
                Evidence::Accusation(accusation) => node.receive_accusation(accusation, &mut 1).is_err(),
            }),
            Item::Segments(bytes) => node.receive_segments(&bytes).unwrap_or(1),
            Item::Keys(records, pages) => {
                let invalid_count =
                    records.into_iter().filter_map(|record| node.receive_record(record, 0).err()).count();
                pages.iter().for_each(|page| node.receive_key_page(page));
                invalid_count
            }
            Item::End(lengths) => break lengths,
        };
        node.commit(time)?;
        report_progress(reader.offset);
    };
    let after = node.get_status();
    let count_skipped =
        |(log, length): (_, u32)| u64::from(length.saturating_sub(node.get_replica().get_held_length(log)));
    Ok(ImportSummary {
        new_entry_count: after.held_entry_count.saturating_sub(before.held_entry_count),
        new_record_count: after.record_count.saturating_sub(before.record_count),
        skipped_entry_count: ChargerId::enumerate(lengths).map(count_skipped).sum(),
        invalid_item_count,
    })
}

/// A node keeps only the statements of its possible quorums' members, and each statement can name more members. So this
/// repeats until the members stop growing. Returns the number of invalid statements.
fn receive_statements(node: &mut Node, statements: &[ByteBuf], time: i64) -> usize {
    loop {
        let member_count = node.collect_members().len();
        let invalid_count = statements.iter().filter(|bytes| node.receive_statement(bytes, time).is_err()).count();
        if node.collect_members().len() <= member_count {
            return invalid_count;
        }
    }
}
