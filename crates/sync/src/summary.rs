//! What each end tells the other that it holds and lacks. Logs are gapless, so a length describes one.

use std::ops::Range;

use cowbridge_protocol::codec::{Reader, Writer, require_range};
use cowbridge_protocol::{ChargerId, DecodeError, Directory, MAX_CHARGER_COUNT, RECORD_CHAIN_LENGTH, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::{MAX_WANTED_HEAD_COUNT, StatementPosition, WantedHead};

pub type RecordSet = rangemap::RangeSet<RecordNumber>;

/// A summary with more runs of records names only the first ones, and costs its sender some duplicates.
const MAX_RECORD_RUN_COUNT: usize = 4_096;

/// A full window of entries without authorizations, and about 17 MB of memory.
pub const MAX_DETACHED_BLOCK_COUNT: usize = 4_096;
/// How far a detached block may end beyond the settled length. A starved charger's statements are up to a week old, and
/// a liar can fill only 16 slots with its own log.
pub const MAX_DETACHED_LEAD: u32 = 1_024;
pub const MAX_PRIORITY_GROUP_COUNT: usize = 8;

/// The typical size of an entry without authorizations.
const FINAL_ENTRY_BYTES: usize = 8;

/// Chosen by the charger for one contact.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    /// Returns one byte that tells two different hashes or signatures apart at 255 of 256 contacts. Safety never
    /// depends on it: a miss only delays the discovery of a fork until the next contact.
    #[inline]
    pub fn compute_fingerprint(&self, bytes: &[u8]) -> u8 {
        let value = u128::from_le_bytes(*bytes.first_chunk().expect("at least 16 bytes"));
        (value.wrapping_mul(u128::from_le_bytes(self.0) | 1) >> 120) as u8
    }

    /// Returns a pseudorandom index below `count`, or 0.
    pub fn select_index(&self, count: usize) -> usize {
        (u128::from_le_bytes(self.0) >> 64) as usize % count.max(1)
    }
}

/// The contiguous entries of a log that end at a party's tip.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct LogPosition {
    /// Always 0 for a charger.
    pub start: u32,
    pub end: u32,
    /// Of the hash at `end`.
    pub fingerprint: u8,
    /// A charger takes no more of this log: it is convicted, or far ahead of its votes.
    pub is_closed: bool,
    /// A charger lacks authorizations among this many last entries, which are not yet settled.
    pub unauthorized_count: u32,
    /// A charger lacks this many entries that are settled, and so need no authorizations. 0 if `unauthorized_count` is
    /// not.
    pub missing_count: u32,
}

/// Entries that a phone fetches for a charger that lagged at an earlier visit.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Need {
    pub log: ChargerId,
    pub start: u32,
    pub entry_count: u32,
}

/// Consecutive whole blocks of one log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct BlockRun {
    pub log: ChargerId,
    pub first_index: u32,
    pub block_count: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub logs: Vec<LogPosition>,
    pub records: RecordSet,
    pub statements: Vec<StatementPosition>,
    pub wanted_heads: Vec<WantedHead>,
    /// From a charger: those against which it has evidence.
    pub convicted: Vec<ChargerId>,
    /// From a charger: entries that its quorum has accepted and that it lacks. This is its request for old news.
    /// From a phone: the same figure for the charger on whose behalf it asks, or 0 if its needs are not urgent.
    pub lag_entry_count: u32,
    /// From a charger that lags: the groups of logs that its own drivers wait for, most urgent first.
    pub priority_groups: Vec<u8>,
    /// From a charger: the blocks that it holds beyond a gap, in ascending order.
    pub detached_blocks: Vec<BlockRun>,
    /// From a charger: if the window is too short, it prefers more entries to their authorizations.
    pub takes_stripped: bool,
    /// From a phone: where, in 256ths of the roster, the groups start that it keeps up with when it cannot keep up with
    /// all.
    pub stripe: u8,
    /// From a phone: the valley, other than the charger's, that its driver visits most.
    pub other_valley: Option<String>,
    /// From a phone, most urgent first.
    pub needs: Vec<Need>,
    /// From a phone.
    pub needed_records: RecordSet,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct WireSummary {
    #[serde(with = "serde_bytes")]
    pub logs: Vec<u8>,
    /// (gap, length) per run.
    pub records: Vec<(u64, u64)>,
    pub statements: Vec<StatementPosition>,
    pub wanted_heads: Vec<WantedHead>,
    pub convicted: Vec<ChargerId>,
    pub lag_entry_count: u32,
    pub priority_groups: Vec<u8>,
    pub detached_blocks: Vec<BlockRun>,
    pub takes_stripped: bool,
    pub stripe: u8,
    pub other_valley: Option<String>,
    pub needs: Vec<Need>,
    pub needed_records: Vec<(u64, u64)>,
}

fn encode_runs(set: &RecordSet) -> Vec<(u64, u64)> {
    let mut end = 0;
    let encode_run = |run: &Range<u64>| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start);
    set.iter().take(MAX_RECORD_RUN_COUNT).map(encode_run).collect()
}

fn decode_runs(runs: &[(u64, u64)]) -> Result<RecordSet, DecodeError> {
    require_range(runs.len() <= MAX_RECORD_RUN_COUNT, "record_run_count", runs.len())?;
    let (mut set, mut end) = (RecordSet::new(), 0_u64);
    for &(gap, length) in runs {
        let start = end.saturating_add(gap);
        end = start.saturating_add(length);
        require_range(start < end, "record_run_length", length)?;
        set.insert(start..end);
    }
    Ok(set)
}

impl Summary {
    /// Returns whether the lag is more than one window could make up. Then old entries and records are worth more than
    /// fresh news, which cannot be used before them.
    pub fn is_far_behind(&self, window_bytes: usize) -> bool {
        self.lag_entry_count as usize > window_bytes / FINAL_ENTRY_BYTES
    }

    /// A phone lists all records of the chains up to its last eviction, cached or not. A record that it lists and needs
    /// too lies in those chains, so no run may rely on the phone holding a record of that chain or an earlier one.
    pub fn remove_evicted_records(&self, records: &mut RecordSet) {
        if let Some(evicted) = self.needed_records.intersection(&self.records).last() {
            records.remove(0..evicted.end.checked_next_multiple_of(RECORD_CHAIN_LENGTH).unwrap_or(RecordNumber::MAX));
        }
    }

    /// Returns whether the charger's own visitors are the bottleneck of its finality.
    pub fn is_starved(&self, window_bytes: usize) -> bool {
        self.takes_stripped && self.is_far_behind(window_bytes)
    }

    pub fn has_detached_block(&self, log: ChargerId, block_index: u32) -> bool {
        let count = self.detached_blocks.partition_point(|run| (run.log, run.first_index) <= (log, block_index));
        let contains_block =
            |run: &BlockRun| run.log == log && block_index.wrapping_sub(run.first_index) < run.block_count;
        self.detached_blocks[..count].last().is_some_and(contains_block)
    }

    /// Returns the position of `log`. A party that has not heard of a charger holds nothing of its log.
    pub fn get_log(&self, log: ChargerId) -> LogPosition {
        self.logs.get(log as usize).copied().unwrap_or_default()
    }

    /// Drops the interest in signers that `directory` does not list. Interest spreads to every party and lasts for
    /// months, so one forged summary would otherwise enlarge all others.
    pub fn retain_known_signers(mut self, directory: &Directory) -> Self {
        self.statements.retain(|position| directory.get_charger(position.signer).is_some());
        self
    }

    /// A phone's summary is coded against the `reference` that the charger has just sent; a charger's has none.
    pub fn encode(&self, reference: Option<&Summary>) -> Box<WireSummary> {
        let mut logs = Vec::with_capacity(4 * self.logs.len());
        for (log, position) in (0..).zip(&self.logs) {
            match reference {
                None => {
                    let has_counts = position.unauthorized_count != position.missing_count;
                    logs.write_varint(position.end << 2 | u32::from(has_counts) << 1 | u32::from(position.is_closed));
                    if has_counts {
                        logs.write_difference(position.missing_count, position.unauthorized_count);
                    }
                }
                Some(reference) => {
                    logs.write_difference(position.end, reference.get_log(log).end);
                    logs.write_varint(position.end - position.start);
                }
            }
            logs.push(position.fingerprint);
        }
        Box::new(WireSummary {
            logs,
            records: encode_runs(&self.records),
            statements: self.statements.clone(),
            wanted_heads: self.wanted_heads.clone(),
            convicted: self.convicted.clone(),
            lag_entry_count: self.lag_entry_count,
            priority_groups: self.priority_groups.clone(),
            detached_blocks: self.detached_blocks.clone(),
            takes_stripped: self.takes_stripped,
            stripe: self.stripe,
            other_valley: self.other_valley.clone(),
            needs: self.needs.clone(),
            needed_records: encode_runs(&self.needed_records),
        })
    }

    pub fn decode(wire: WireSummary, reference: Option<&Summary>) -> Result<Self, DecodeError> {
        let (mut reader, mut logs) = (Reader::new(&wire.logs), Vec::new());
        while !reader.is_empty() {
            require_range(logs.len() < MAX_CHARGER_COUNT, "log_count", logs.len())?;
            let mut position = LogPosition::default();
            if let Some(reference) = reference {
                position.end = reader.read_difference(reference.get_log(logs.len() as ChargerId).end)?;
                position.start = position.end - reader.read_bounded("run_length", position.end as usize)?;
            } else {
                let field = reader.read_varint()?;
                (position.end, position.is_closed) = (field >> 2, field & 1 == 1);
                if field & 2 != 0 {
                    let count = reader.read_difference(0)? as i32;
                    (position.missing_count, position.unauthorized_count) =
                        (count.max(0) as u32, count.min(0).unsigned_abs());
                    require_range(
                        position.unauthorized_count <= position.end,
                        "unauthorized_count",
                        position.unauthorized_count,
                    )?;
                }
            }
            logs.push(LogPosition { fingerprint: reader.read_byte()?, ..position });
        }
        for (field, count, maximum) in [
            ("statement_count", wire.statements.len(), MAX_CHARGER_COUNT),
            ("wanted_head_count", wire.wanted_heads.len(), MAX_WANTED_HEAD_COUNT),
            ("convicted_count", wire.convicted.len(), MAX_CHARGER_COUNT),
            ("priority_group_count", wire.priority_groups.len(), MAX_PRIORITY_GROUP_COUNT),
            ("detached_run_count", wire.detached_blocks.len(), MAX_DETACHED_BLOCK_COUNT),
            ("need_count", wire.needs.len(), MAX_CHARGER_COUNT),
        ] {
            require_range(count <= maximum, field, count)?;
        }
        Ok(Self {
            logs,
            records: decode_runs(&wire.records)?,
            statements: wire.statements,
            wanted_heads: wire.wanted_heads,
            convicted: wire.convicted,
            lag_entry_count: wire.lag_entry_count,
            priority_groups: wire.priority_groups,
            detached_blocks: wire.detached_blocks,
            takes_stripped: wire.takes_stripped,
            stripe: wire.stripe,
            other_valley: wire.other_valley,
            needs: wire.needs,
            needed_records: decode_runs(&wire.needed_records)?,
        })
    }
}
