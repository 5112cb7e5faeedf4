//! The cache of news that a phone carries. All of it is verified, and all of it is disposable.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cowbridge_ledger::Chain;
use cowbridge_protocol::{ChargerId, Evidence, GROUP_SIZE, Segment, SegmentWriter, Side};
use cowbridge_sync::{Board, WantedHead};

use crate::record_cache::RecordCache;
use crate::relay_store::RelayStore;
use crate::visits::Visits;

/// Bounds the segments. With records, statements, evidence and branches the cache stays below 32 MB.
pub const DEFAULT_CACHE_BYTES: usize = 20_000_000;

const DAY_S: i64 = 86_400;
/// A phone cannot check an accusation, so it must not keep a false one in place of a true one for long.
const ACCUSATION_LIFETIME_S: i64 = 2 * DAY_S;
pub(crate) const MAX_BRANCH_SEGMENT_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct Relay {
    /// Indexed by log.
    pub chains: Vec<Chain>,
    /// An upper bound on the bytes in `chains`.
    pub chain_bytes: usize,
    /// Blocks that some charger has asked for by hash, oldest first.
    pub branches: VecDeque<Segment>,
    /// Newest first.
    pub wanted_heads: Vec<WantedHead>,
    pub records: RecordCache,
    pub board: Board,
    /// With the time of arrival.
    pub evidence: BTreeMap<ChargerId, (Arc<Evidence>, i64)>,
    /// The chargers whose accusations expired when the current contact began. The peer usually renews them.
    pub expired_accused: Vec<ChargerId>,
    pub visits: Visits,
    pub store: RelayStore,
    /// See [`Summary::stripe`](cowbridge_sync::Summary::stripe).
    pub stripe: u8,
}

fn measure_segment(segment: &Segment) -> usize {
    SegmentWriter::measure(segment, 0, 0, true)
}

impl Relay {
    pub fn get_chain(&self, log: ChargerId) -> &Chain {
        static EMPTY: Chain = Chain::new();
        self.chains.get(log as usize).unwrap_or(&EMPTY)
    }

    pub fn get_chain_mut(&mut self, log: ChargerId) -> &mut Chain {
        if self.chains.len() <= log as usize {
            // The roster hardly grows, so doubling would only waste memory.
            let chain_count = (log as usize + 1).next_multiple_of(GROUP_SIZE);
            self.chains.reserve_exact(chain_count - self.chains.len());
            self.chains.resize(log as usize + 1, Chain::new());
        }
        &mut self.chains[log as usize]
    }

    /// Returns the segments from which a wanted branch of `log` can be traced.
    pub fn list_branch_candidates(&self, log: ChargerId) -> impl Iterator<Item = &Segment> + Clone {
        self.branches.iter().filter(move |segment| segment.get_log() == log).chain(self.get_chain(log).list_segments())
    }

    pub fn expire_accusations(&mut self, time: i64) {
        let expired = self.evidence.extract_if(.., |_, (evidence, arrival_time)| {
            matches!(**evidence, Evidence::Accusation(_))
                && time.abs_diff(*arrival_time) >= ACCUSATION_LIFETIME_S as u64
        });
        self.expired_accused = expired.map(|(accused, _)| accused).collect();
    }

    /// Lists how much of `log` each cached statement has accepted.
    pub fn list_accepted_lengths(&self, log: ChargerId) -> impl Iterator<Item = u32> {
        self.board.list_statements().map(move |statement| statement.get_length(log, Side::Accepted))
    }

    /// Drops the authorizations of the entries that most signers have accepted. They are three quarters of the bytes,
    /// and history is what lets a chance visitor help a charger that is weeks behind.
    fn strip_accepted_entries(&mut self) {
        let mut lengths = Vec::new();
        for log in 0..self.chains.len() {
            lengths.clear();
            lengths.extend(self.list_accepted_lengths(log as ChargerId));
            if let Some(index) = lengths.len().checked_sub(1).map(|last_index| last_index / 2) {
                self.chains[log].strip_until(*lengths.select_nth_unstable(index).1);
            }
        }
    }

    /// Makes room for `incoming_bytes`, first by dropping authorizations. Then each log gives up its oldest blocks in
    /// proportion to its size; what a lagging charger lacks goes last.
    pub fn evict_segments(&mut self, incoming_bytes: usize) {
        let target_bytes = DEFAULT_CACHE_BYTES.saturating_sub(incoming_bytes);
        if self.chain_bytes <= target_bytes {
            return;
        }
        self.strip_accepted_entries();
        for round in 0.. {
            self.chain_bytes = 0;
            for (log, chain) in (0..).zip(&mut self.chains) {
                let segments = chain.list_segments();
                // Round 0 only measures. Later rounds take more, and finally everything.
                // The offset staggers the rounding, or short logs would give up nothing and long ones too much.
                let evicted = &segments[..((segments.len() * round + log as usize % 8) / 8).min(segments.len())];
                let protected_length = self.visits.find_lagging_length(log).filter(|_| round < 4).unwrap_or(u32::MAX);
                let end = evicted.last().map_or(0, Segment::get_end).min(protected_length);
                chain.drain_until(end);
                self.chain_bytes += chain.list_segments().iter().map(measure_segment).sum::<usize>();
            }
            // The slack spares the next few contacts this pass.
            if self.chain_bytes <= target_bytes - target_bytes / 16 {
                return;
            }
        }
    }
}
