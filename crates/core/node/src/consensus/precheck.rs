//! Does in short steps what the next commit would otherwise do all at once, for a caller that shares the node behind a
//! lock. Nothing here casts a vote or writes.

use cowbridge_protocol::{ChargerId, Valley, ValleyIndex, VotePhase};

use super::ConsensusContext;
use super::agreement::Batch;
use crate::replica::{LANE_COUNT, LinkPredictor, Log};

/// An entry with its authorizations takes about 45 hashes.
const ENTRIES_PER_STEP: u32 = 256;
/// An entry without them takes one.
const STRIPPED_ENTRIES_PER_STEP: u32 = 2_048;
/// With fewer bytes of updates than this since the last commit, the next one is short, and a second pass would only
/// cost time.
const MIN_UNCOMMITTED_BYTES: u64 = 64 * 1_024;

fn get_prefix_length(log: &Log) -> u32 {
    log.get_content().get_prefix().get_length()
}

impl ConsensusContext<'_> {
    /// See [`Node::verify_received_statements`](crate::Node::verify_received_statements).
    pub fn verify_received_statements(&mut self, next_committee: &mut usize) -> bool {
        let committee_count = self.consensus.committees.list_committees().len();
        if *next_committee >= committee_count || self.store.count_uncommitted_bytes() < MIN_UNCOMMITTED_BYTES {
            return false;
        }
        self.verify_statements(*next_committee..*next_committee + 1);
        let valley = self.consensus.committees.list_committees()[*next_committee].get_valley();
        *next_committee += usize::from(self.check_acceptable_entries(valley));
        *next_committee < committee_count
    }

    /// Checks entries of `valley` that came without their authorizations, and that the commit is going to accept.
    /// Returns whether it has checked them all.
    fn check_acceptable_entries(&mut self, valley: ValleyIndex) -> bool {
        let Valley { name, logs } = self.replica.get_directory().get_valleys().get_valley(valley).clone();
        if !self.replica.is_dirty(valley) || self.store.has_lost_closure(&name, self.replica) {
            return true;
        }
        let mut entry_count = 0;
        for (index, logs) in logs.chunks(LANE_COUNT).enumerate() {
            if logs.iter().map(|&id| self.replica.get_log(id)).all(|log| get_prefix_length(log) == log.get_held()) {
                continue;
            }
            let batch = Batch { valley, index, logs };
            let mut lengths = self.find_justified_lengths(VotePhase::Accepted, &batch);
            if logs.iter().any(|&id| self.replica.get_log(id).get_accounts().is_none()) {
                lengths = self.limit_to_confirmed_lengths(&batch, &lengths);
            }
            self.replica.prefetch_unchecked_entries(logs, &lengths);
            for (&id, length) in logs.iter().zip(lengths) {
                let end = get_prefix_length(self.replica.get_log(id)) + STRIPPED_ENTRIES_PER_STEP - entry_count;
                entry_count += self.precheck_log(id, length.min(end));
                if entry_count >= STRIPPED_ENTRIES_PER_STEP {
                    return false;
                }
            }
        }
        true
    }

    /// Checks entries of log `id`, those below `acceptable_length` even without authorizations. Of a log that is not
    /// applied it decodes those, which must be final. Returns their number.
    fn precheck_log(&mut self, id: ChargerId, acceptable_length: u32) -> u32 {
        let log = self.replica.get_log(id);
        // For these the trusted length is known only after a comparison with the guard.
        let needs_guard =
            VotePhase::ALL.into_iter().any(|phase| log.is_detached(phase)) || Some(id) == self.replica.get_own_log();
        let old_length = get_prefix_length(log);
        match log.get_accounts() {
            _ if needs_guard => {}
            Some(_) => _ = self.replica.check_entries(id, log.get_ballot().get_backed().max(acceptable_length)),
            None => self.replica.decode_ahead(id, acceptable_length),
        }
        get_prefix_length(self.replica.get_log(id)) - old_length
    }

    /// See [`Node::check_received_entries`](crate::Node::check_received_entries).
    pub fn check_received_entries(&mut self, next_log: &mut ChargerId) -> bool {
        if *next_log == ChargerId(0) {
            // A record can unblock entries that came with an earlier contact, in valleys that are no longer dirty.
            self.replica.wake_blocked_logs();
        }
        let (ids, end_log) = self.select_unchecked_logs(*next_log);
        LinkPredictor::new(self.replica).precompute_links(&ids, ENTRIES_PER_STEP);
        let (mut ids, mut entry_count) = (ids.into_iter(), 0);
        while entry_count < ENTRIES_PER_STEP
            && let Some(id) = ids.next()
        {
            entry_count += self.precheck_log(id, 0);
        }
        *next_log = ids.next().unwrap_or(end_log);
        self.replica.has_log(*next_log)
    }

    /// Returns the logs from `first_log` on that may have entries to check, until their authorized ones fill a step,
    /// and the log to continue with.
    fn select_unchecked_logs(&self, first_log: ChargerId) -> (Vec<ChargerId>, ChargerId) {
        let (replica, mut id, mut ids, mut entry_count) = (&*self.replica, first_log, Vec::new(), 0);
        while replica.has_log(id) && entry_count < ENTRIES_PER_STEP {
            let (log, valley) = (replica.get_log(id), replica.get_directory().get_valleys().find_valley(id));
            if valley.is_some_and(|valley| replica.is_dirty(valley))
                && log.get_accounts().is_some()
                && log.get_checked() < log.get_held()
            {
                ids.push(id);
                entry_count += log.get_chain().find_authorized_end(log.get_checked()) - log.get_checked();
            }
            id = id.to_next();
        }
        (ids, id)
    }
}
