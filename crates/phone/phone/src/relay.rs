//! The cache of updates that a phone carries. All of it is verified, and all of it is disposable.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use cowbridge_ledger::Chain;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Directory, RecordNumber, Segment, SegmentWriter, prefetch_value};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, DecisionCache, KeyPageCache, RequestedHead, StatementCache, Summary};

use crate::Phone;
use crate::checkpoint_relay::CheckpointRelay;
use crate::commitment_cache::CommitmentCache;
use crate::evidence_cache::EvidenceCache;
use crate::record_cache::RecordCache;
use crate::relay_store::RelayStore;
use crate::release_cache::ReleaseCache;
use crate::snapshot_cache::SnapshotCache;
use crate::visits::Visits;

/// With statements, evidence and branches, a cache of the default limits stays below 34 MB.
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    pub segment_bytes: usize,
    /// By default about 100,000 top-ups. The older half then fills a window, so a first-time visitor can use all of one
    /// for a charger that lacks old records.
    pub record_bytes: usize,
    /// By default about 1,400 revocations.
    pub urgent_record_bytes: usize,
}

impl CacheLimits {
    /// Returns limits that have the same ratio to `window_bytes` as the default ones have to the default window.
    pub fn from_window(window_bytes: u32) -> Self {
        let window_bytes = window_bytes as usize;
        Self {
            segment_bytes: 10 * window_bytes,
            record_bytes: 7 * window_bytes / 2,
            urgent_record_bytes: window_bytes / 4,
        }
    }
}

impl Default for CacheLimits {
    fn default() -> Self {
        Self::from_window(DEFAULT_WINDOW_BYTES)
    }
}

/// Several days of all but the busiest logs. Votes on earlier entries are long over.
const AUTHORIZED_ENTRY_COUNT: u32 = 3 * BLOCK_LENGTH;
/// Accused logs keep their entries within this fraction of the cache.
const ACCUSED_CACHE_DIVISOR: usize = 4;
pub(crate) const MAX_BRANCH_SEGMENT_COUNT: usize = 256;

static EMPTY_CHAIN: LazyLock<Arc<Chain>> = LazyLock::new(Arc::default);

#[derive(Default)]
pub(crate) struct Relay {
    /// Indexed by log.
    pub chains: Vec<Arc<Chain>>,
    /// An upper bound on the bytes in `chains`.
    pub chain_bytes: usize,
    /// Blocks that some charger has asked for by hash, oldest first.
    pub branches: VecDeque<Segment>,
    /// Newest first.
    pub requested_heads: Vec<RequestedHead>,
    pub records: RecordCache,
    pub key_pages: KeyPageCache,
    pub statements: StatementCache,
    pub checkpoints: CheckpointRelay,
    pub decisions: DecisionCache,
    pub evidence: EvidenceCache,
    pub commitments: CommitmentCache,
    pub releases: ReleaseCache,
    pub snapshots: SnapshotCache,
    pub visits: Visits,
    pub store: RelayStore,
    /// See [`Summary::partition`](cowbridge_sync::Summary::partition).
    pub partition: u8,
}

fn measure_segment(segment: &Segment) -> usize {
    SegmentWriter::measure(segment, 0, 0, true)
}

impl Phone {
    /// For runs that scale a cooperative down. The limits are not stored, and apply from the next contact on.
    pub fn set_cache_limits(&mut self, limits: CacheLimits) {
        self.relay.records.limits = limits;
    }

    /// Returns whether the loaded part of the relay cache holds the record `number`.
    pub fn has_cached_record(&self, number: RecordNumber) -> bool {
        self.relay.records.get_record(number).is_some()
    }
}

impl Relay {
    pub fn get_limits(&self) -> CacheLimits {
        self.records.limits
    }

    /// A phone requests entries older than all its own only below half of the limit, which eviction never reaches. So it does
    /// not fetch again what it has evicted.
    pub fn has_free_segment_cache(&self) -> bool {
        self.chain_bytes < self.get_limits().segment_bytes / 2
    }

    pub fn get_chain(&self, log: ChargerId) -> &Chain {
        self.chains.get(log.to_index()).unwrap_or_else(|| &EMPTY_CHAIN)
    }

    pub fn get_chain_mut(&mut self, log: ChargerId) -> &mut Arc<Chain> {
        if self.chains.len() <= log.to_index() {
            // The roster hardly grows, so doubling would only waste memory.
            let chain_count = (log.to_index() + 1).next_multiple_of(32);
            self.chains.reserve_exact(chain_count - self.chains.len());
            self.chains.resize(log.to_index() + 1, EMPTY_CHAIN.clone());
        }
        &mut self.chains[log]
    }

    /// Loads the tips into the CPU cache, in loops whose misses overlap. A contact reads all of them several times.
    pub fn prefetch_tips(&self) {
        self.chains.iter().for_each(|chain| prefetch_value::<Chain>(chain));
        self.chains.iter().filter_map(|chain| chain.get_tip()).for_each(prefetch_value);
    }

    /// Returns the segments from which a requested branch of `log` can be traced.
    pub fn list_branch_candidates(&self, log: ChargerId) -> impl Iterator<Item = &Segment> + Clone {
        self.branches.iter().filter(move |segment| segment.get_log() == log).chain(self.get_chain(log).list_segments())
    }

    /// Returns the smallest logs against whose entries the phone carries an accusation, within their part of the cache. No
    /// charger can check an accusation without the first entries, which are otherwise the first to go.
    fn select_protected_logs(&self) -> Vec<ChargerId> {
        let measure_log = |log| (self.get_chain(log).list_segments().iter().map(measure_segment).sum::<usize>(), log);
        let sizes = BTreeSet::from_iter(self.evidence.list_accused_logs().into_iter().map(measure_log));
        let mut free_bytes = self.get_limits().segment_bytes / ACCUSED_CACHE_DIVISOR;
        let take_log = |(byte_count, log)| {
            free_bytes = free_bytes.checked_sub(byte_count)?;
            Some(log)
        };
        sizes.into_iter().map_while(take_log).collect()
    }

    /// Makes room for `incoming_bytes`, first by dropping authorizations. Then each log gives up its oldest blocks in
    /// proportion to its size; what a lagging charger lacks goes last, and so do accused logs. Returns the chains as they
    /// were, if it has changed them.
    pub fn evict_segments(
        &mut self,
        incoming_bytes: usize,
        directory: &Directory,
        peer: &Summary,
    ) -> Option<Vec<Arc<Chain>>> {
        let target_bytes = self.get_limits().segment_bytes.saturating_sub(incoming_bytes);
        if self.chain_bytes <= target_bytes {
            return None;
        }
        let old_chains = self.chains.clone();
        // They are three quarters of the bytes, and history is what lets a visitor help a charger that is weeks behind.
        for (log, chain) in ChargerId::enumerate(&mut self.chains) {
            // The peer would send the entries whose authorizations it relays again, at every contact.
            let position = Some(peer.get_log(log)).filter(|position| position.requests_authorizations);
            let floor = position.map_or(u32::MAX, |position| position.claimed_length);
            let length = chain.get_end().saturating_sub(AUTHORIZED_ENTRY_COUNT).min(floor);
            if chain.has_authorizations_until(length) {
                chain.edit_suffix(0, directory, |chain| chain.strip_until(length));
            }
        }
        let accused_logs = self.select_protected_logs();
        for round in 0.. {
            self.chain_bytes = 0;
            for (log, chain) in ChargerId::enumerate(&mut self.chains) {
                let segments = chain.list_segments();
                // Round 0 only measures. Later rounds take more, and finally everything.
                // The offset staggers the rounding, or short logs would give up nothing and long ones too much.
                let evicted = &segments[..((segments.len() * round + log.to_index() % 8) / 8).min(segments.len())];
                let protected_length =
                    if accused_logs.contains(&log) { Some(0) } else { self.visits.find_lagging_length(log) };
                let protected_length = protected_length.filter(|_| round < 4).unwrap_or(u32::MAX);
                let end = evicted.last().map_or(0, Segment::get_end).min(protected_length);
                if segments.first().is_some_and(|segment| segment.get_end() <= end) {
                    chain.edit_suffix(0, directory, |chain| _ = chain.drain_until(end));
                }
                self.chain_bytes += chain.list_segments().iter().map(measure_segment).sum::<usize>();
            }
            // The slack spares the next few contacts this pass.
            if self.chain_bytes <= target_bytes - target_bytes / 16 {
                break;
            }
        }
        Some(old_chains)
    }
}
