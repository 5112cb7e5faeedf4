//! Reads the run record's rows off a node. Nothing here flows back into the node.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_audit::{self as audit, Metrics};
use cowbridge_ledger::LogState;
use cowbridge_node::{Node, Replica};
use cowbridge_protocol::{BLOCK_LENGTH, Hash};
use cowbridge_sync::{RecordSet, pack_records};
use serde::{Deserialize, Serialize};

/// Per charger. Before the drain has ended, nearly every log differs.
const MAX_DIFFERENCE_COUNT: usize = 32;

/// The entry of a sampled receipt.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Sample {
    pub charger: u32,
    pub sequence: u32,
}

/// Notes when one honest charger first reports each sampled entry as final, and each conviction.
#[derive(Default)]
pub struct Observer {
    reported_samples: BTreeMap<Sample, Hash>,
    reported_convictions: BTreeSet<u32>,
    pub finality: Vec<audit::Finality>,
    pub convictions: Vec<audit::Conviction>,
}

impl Observer {
    /// Call it after each contact, with the samples sold so far.
    pub fn observe(&mut self, (observer, node): (u32, &Node), samples: impl Iterator<Item = Sample>, time: i64) {
        let replica = node.get_replica();
        if node.require_storage().is_err() {
            return;
        }
        for sample @ Sample { charger, sequence } in samples {
            if sequence < replica.get_final_length(charger)
                && !self.reported_samples.contains_key(&sample)
                && let Some(entry_hash) = replica.get_hash(charger, sequence + 1)
            {
                self.reported_samples.insert(sample, entry_hash);
                self.finality.push(audit::Finality { time, observer, charger, sequence: sequence.into(), entry_hash });
            }
        }
        let convicted = node.get_evidence().keys().filter(|&&charger| self.reported_convictions.insert(charger));
        self.convictions.extend(convicted.map(|&charger| audit::Conviction { time, observer, charger }));
    }
}

/// Returns the size and the digest of a node's final ledger.
pub fn describe_replica(charger: u32, replica: &Replica) -> audit::Replica {
    let (mut hasher, mut final_entry_count) = (blake3::Hasher::new(), 0);
    for claim in (0..replica.count_logs()).filter_map(|log| replica.get_final_claim(log)) {
        hasher.update(&claim.hash);
        final_entry_count += u64::from(claim.length);
    }
    audit::Replica { charger, final_entry_count, ledger_digest: hasher.finalize().into() }
}

/// Where one log stands at one node, in about seven bytes: a cluster collects one per pair of chargers.
#[derive(Deserialize, Serialize)]
pub struct LogEnd {
    final_length: u32,
    final_hash_prefix: Option<[u8; 3]>,
    pending_count: u32,
}

pub fn list_log_ends(replica: &Replica) -> Vec<LogEnd> {
    let describe_log = |log| LogEnd {
        final_length: replica.get_final_length(log),
        final_hash_prefix: replica.get_final_claim(log).and_then(|claim| claim.hash.first_chunk().copied()),
        pending_count: replica.get_held_length(log).saturating_sub(replica.get_final_length(log)),
    };
    (0..replica.count_logs()).map(describe_log).collect()
}

/// Returns the first few logs whose final prefix at `observer` is not the one in `reference`.
pub fn list_differences(observer: u32, ends: &[LogEnd], reference: &[LogEnd]) -> Vec<audit::Difference> {
    let get_prefix = |end: &LogEnd| (end.final_length, end.final_hash_prefix);
    let differing =
        (0..).zip(ends.iter().zip(reference)).filter(|(_, (end, other))| get_prefix(end) != get_prefix(other));
    let describe = |(charger, (end, _)): (u32, (&LogEnd, _))| audit::Difference {
        observer,
        charger,
        final_length: end.final_length.into(),
        held_length: u64::from(end.final_length) + u64::from(end.pending_count),
    };
    differing.take(MAX_DIFFERENCE_COUNT).map(describe).collect()
}

/// Replays a node's final ledger from storage, and counts what its parts cost on the wire. `driver_indexes` maps driver
/// numbers to the scenario's drivers.
pub fn read_ledger(
    replica: &Replica,
    driver_indexes: &BTreeMap<u32, u32>,
    metrics: &mut Metrics,
) -> anyhow::Result<Vec<audit::LedgerRow>> {
    let mut rows = Vec::new();
    for charger in 0..replica.count_logs() {
        let is_complete = replica.replay_final_entries(&mut LogState::new(charger), |entry| {
            let (sequence, entry_hash) = (entry.sequence.into(), *entry.hash);
            let mut push_row = |operation: &'static str, driver, debit_wh| {
                rows.push(audit::LedgerRow {
                    charger,
                    sequence,
                    entry_hash,
                    operation: operation.into(),
                    driver,
                    debit_wh,
                });
            };
            if entry.postings.is_empty() {
                push_row(entry.get_administrative_name(), None, 0);
            }
            let mut authorization_bytes = 0;
            for posting in entry.postings {
                authorization_bytes += posting.kind.count_authorization_bytes();
                let driver = driver_indexes.get(&posting.driver).copied();
                push_row(posting.kind.get_name(), driver, posting.kind.get_debit_wh());
            }
            metrics.add(
                "ledger_bytes.authorizations",
                cowbridge_protocol::estimate_authorizations_item(authorization_bytes) as u64,
            );
        });
        anyhow::ensure!(is_complete, "the final entries of charger={charger} cannot be read back");
        let final_length = replica.get_final_length(charger);
        for segment in replica.read_segments(charger, 0, final_length) {
            let operations =
                segment.get_operations(segment.get_block_index() * BLOCK_LENGTH, segment.get_end().min(final_length));
            metrics.add("ledger_bytes.operations", operations.len() as u64);
        }
    }
    let numbers = replica.get_held_records().iter().flat_map(Clone::clone);
    let runs = pack_records(numbers, |number| replica.read_record(number), &RecordSet::new(), usize::MAX);
    metrics
        .add("ledger_bytes.records", runs.iter().map(|run| cowbridge_protocol::codec::encode(run).len() as u64).sum());
    metrics.add(
        "ledger.session_count",
        rows.iter().filter(|row| row.operation == audit::PAYMENT_OPERATION).count() as u64,
    );
    Ok(rows)
}
