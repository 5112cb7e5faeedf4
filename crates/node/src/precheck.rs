//! Does in short steps what the next commit would otherwise do all at once, for a caller that shares the node behind a
//! lock. Nothing here casts a vote or writes.

use cowbridge_protocol::{ChargerId, GROUP_SIZE};

use crate::Node;

/// An entry with its authorizations takes about 45 hashes.
const ENTRIES_PER_STEP: u32 = 256;
/// A member's statement takes about 2,000 hashes.
const MEMBERS_PER_STEP: usize = 4;
/// With less news than this since the last commit, the next one is short, and a second pass would only cost time.
const MIN_UNCOMMITTED_BYTES: u64 = 64 * 1_024;

impl Node {
    /// Verifies the digests in the statements of some members from index `next_member` on, and advances it. Returns
    /// whether more members remain.
    pub fn verify_received_statements(&mut self, next_member: &mut usize) -> bool {
        let committed_bytes = self.last_commit.map_or(0, |(_, learned_bytes)| learned_bytes);
        let member_count = self.peers.count_members();
        if *next_member >= member_count || self.statistics.sum_learned_bytes() - committed_bytes < MIN_UNCOMMITTED_BYTES
        {
            return false;
        }
        let (indexes, is_voter) = (*next_member..member_count.min(*next_member + MEMBERS_PER_STEP), self.is_voter());
        *next_member = indexes.end;
        self.peers.verify_members(indexes, &mut self.replica, is_voter, self.is_one_exchange);
        *next_member < member_count
    }

    /// Checks the entries that have arrived in some logs from `next_log` on, and advances it. Returns whether more logs
    /// remain.
    pub fn check_received_entries(&mut self, next_log: &mut ChargerId) -> bool {
        if *next_log == 0 {
            // A record can unblock entries that came with an earlier contact, in groups that are no longer dirty.
            self.wake_blocked_logs();
        }
        let mut entry_count = 0;
        while *next_log < self.replica.count_logs() && entry_count < ENTRIES_PER_STEP {
            let id = *next_log;
            if !self.replica.dirty_groups[id as usize / GROUP_SIZE] {
                *next_log = (id + 1).next_multiple_of(GROUP_SIZE as u32);
                continue;
            }
            *next_log += 1;
            let log = &self.replica.logs[id as usize];
            // For these the trusted length is known only after a comparison with the guard.
            let needs_guard = !log.can_claim_vote() || Some(id) == self.replica.own_log;
            let checked_length = log.get_checked();
            if !needs_guard && self.replica.check_entries(id, log.ballot.get_backed()) {
                entry_count += self.replica.logs[id as usize].get_checked() - checked_length;
            }
        }
        *next_log < self.replica.count_logs()
    }
}
