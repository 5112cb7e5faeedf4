//! Federated voting on the followed branch of every log: vote, accept, finalize.

use cowbridge_ledger::{Dependency, Rejection};
use cowbridge_protocol::{Accusation, ChargerId, Evidence, GROUP_SIZE, Lanes, SegmentWriter, Side};

use crate::Node;
use crate::log::Log;
use crate::peers::collect_lanes;

impl Node {
    /// Applies the voting rules until nothing changes. The result is in memory only: see [`Node::commit`].
    pub(crate) fn settle(&mut self) {
        if let Some(own_log) = self.replica.own_log {
            self.restore_tail(own_log);
        }
        self.update_settled_lengths();
        self.wake_blocked_logs();
        // A dependency that is present and does not match wakes its log once, so only new finality repeats the loop.
        loop {
            let is_voter = self.is_voter();
            self.peers.verify_pending(&mut self.replica, is_voter, self.is_one_exchange);
            let group_count = self.replica.dirty_groups.len();
            let dirty_groups = std::mem::replace(&mut self.replica.dirty_groups, vec![false; group_count]);
            let mut has_finalized = false;
            for group in (0..group_count).filter(|&group| dirty_groups[group]) {
                has_finalized |= self.tally_group(group);
            }
            self.resolve_forks(&dirty_groups);
            if has_finalized {
                self.wake_blocked_logs();
            }
            if !self.replica.dirty_groups.contains(&true) {
                return;
            }
        }
    }

    /// Raises each log's settled length to what a blocking set claims, so that at least one honest member does.
    pub(crate) fn update_settled_lengths(&mut self) {
        if !std::mem::take(&mut self.peers.has_new_claims) {
            return;
        }
        for (group, logs) in self.replica.logs.chunks_mut(GROUP_SIZE).enumerate() {
            let get_claimed = |id| {
                self.peers.get_latest(id).map_or(Lanes::default(), |latest| latest.get_lengths(group, Side::Accepted))
            };
            let lengths = self.federation.get_own_set().find_blocking_lengths(&get_claimed);
            logs.iter_mut().zip(lengths).for_each(|(log, length)| log.settled = log.settled.max(length));
        }
    }

    pub(crate) fn wake_blocked_logs(&mut self) {
        for id in 0..self.replica.count_logs() {
            let is_unblocked = match self.replica.logs[id as usize].obstacle {
                Some(Rejection::Pending(Dependency::Record(number))) => self.replica.records.held.contains(&number),
                Some(Rejection::Pending(Dependency::Transfer { log, sequence })) => {
                    sequence < self.replica.get_final_length(log)
                }
                _ => false,
            };
            if is_unblocked {
                self.replica.mark_dirty(id);
            }
        }
    }

    /// Returns whether any log of the group has a longer final prefix than before.
    fn tally_group(&mut self, group: usize) -> bool {
        let ids =
            (group * GROUP_SIZE) as ChargerId..self.replica.count_logs().min(((group + 1) * GROUP_SIZE) as ChargerId);
        let describe = |node: &Self| {
            [Log::get_voted, Log::get_accepted, Log::get_finalized].map(|get| collect_lanes(&node.replica, group, get))
        };
        let before = describe(self);
        for id in ids.clone() {
            self.recover_ballot(id);
            if !self.replica.logs[id as usize].ballot.is_stopped() && !self.is_in_good_standing(id) {
                self.replica.logs[id as usize].ballot.stop_voting();
                self.is_statement_stale = true;
            }
            self.check_and_vote(id, 0);
        }
        let mut lengths = describe(self);
        // Opening a node writes nothing, so it must not conclude more than the guard holds.
        if self.last_commit.is_some() && collect_lanes(&self.replica, group, |log| log.held) != lengths[2] {
            // An accept by the blocking rule can unlock entries to vote for, and that vote can complete a quorum.
            let mut has_voted = true;
            while std::mem::take(&mut has_voted) {
                let acceptable = self.federation.find_acceptable_lengths(
                    |id| self.get_backed_lengths(id, Side::Voted, group, &lengths[0]),
                    |id| self.get_backed_lengths(id, Side::Accepted, group, &lengths[1]),
                );
                for (id, acceptable) in ids.clone().zip(acceptable) {
                    let log = &self.replica.logs[id as usize];
                    if acceptable > log.get_accepted() && log.unrecovered_accept.is_none() {
                        has_voted |= self.check_and_vote(id, acceptable);
                    }
                }
                lengths = describe(self);
            }
            let quorum = self.federation.find_final_lengths(
                |id| self.get_backed_lengths(id, Side::Voted, group, &lengths[0]),
                |id| self.get_backed_lengths(id, Side::Accepted, group, &lengths[1]),
            );
            ids.zip(quorum).for_each(|(id, length)| self.replica.logs[id as usize].ballot.finalize(length));
            lengths[2] = collect_lanes(&self.replica, group, Log::get_finalized);
        }
        self.is_statement_stale |= lengths[..2] != before[..2];
        lengths[2] != before[2]
    }

    #[inline]
    pub(crate) fn get_backed_lengths(&self, id: ChargerId, side: Side, group: usize, own_lengths: &Lanes) -> Lanes {
        if Some(id) == self.replica.own_log { *own_lengths } else { self.peers.get_backed_lengths(id, side, group) }
    }

    /// Checks new entries, accepts those below `acceptable_length`, and votes for the rest. Returns whether the checked
    /// prefix grew.
    fn check_and_vote(&mut self, id: ChargerId, acceptable_length: u32) -> bool {
        let log = &self.replica.logs[id as usize];
        let own_length =
            self.replica.own_log.filter(|&own_log| own_log == id).and_then(|id| self.get_own_trusted_length(id));
        let trusted_length =
            acceptable_length.max(log.get_accepted()).max(log.get_voted()).max(own_length.unwrap_or(0));
        let has_grown = self.replica.check_entries(id, trusted_length);
        let log = &mut self.replica.logs[id as usize];
        let (checked, is_invalid) = (log.get_checked(), matches!(log.obstacle, Some(Rejection::Invalid(_))));
        log.ballot.accept(acceptable_length.min(checked));
        log.unrecovered_vote.take_if(|_| log.ballot.get_voted() <= log.ballot.get_accepted());
        if log.can_claim_vote() && self.replica.own_log.is_some() {
            log.ballot.vote(checked);
        }
        if is_invalid && !self.evidence.contains_key(&id) {
            let segment = self.replica.read_segment(id, checked).map(|segment| SegmentWriter::encode_all([&*segment]));
            if let Some(segment) = segment {
                self.convict(id, Evidence::Accusation(Accusation::InvalidEntry { sequence: checked, segment }));
            }
        }
        has_grown
    }

    /// Compares the followed branch with the fingerprints in the guard, once it is long enough.
    fn recover_ballot(&mut self, id: ChargerId) {
        let log = &self.replica.logs[id as usize];
        if log.can_claim_vote() {
            return;
        }
        let compute_fingerprint = |length| Some(self.identity.compute_fingerprint(&self.replica.get_hash(id, length)?));
        let accepted = log.unrecovered_accept.and_then(|_| compute_fingerprint(log.ballot.get_accepted()));
        let voted = log.unrecovered_vote.and_then(|_| compute_fingerprint(log.ballot.get_voted()));
        let log = &mut self.replica.logs[id as usize];
        self.is_statement_stale |= log.unrecovered_accept.is_some() && log.unrecovered_accept == accepted;
        // A mismatch here means that the data holds the wrong branch of a fork: `resolve_forks` finds the right one.
        log.unrecovered_accept = log.unrecovered_accept.filter(|&expected| Some(expected) != accepted);
        if log.unrecovered_accept.is_none() && voted.is_some() {
            // A vote for a lost branch stays on record until an accept supersedes it. Statements that carry it may
            // still travel, so the node must not tell the office that it backed less.
            log.unrecovered_vote = log.unrecovered_vote.filter(|&expected| Some(expected) != voted);
            if log.unrecovered_vote.is_some() && !log.ballot.is_stopped() {
                log.ballot.stop_voting();
                self.is_statement_stale = true;
            }
        }
        self.is_statement_stale |= log.can_claim_vote();
    }
}
