//! Federated voting on the followed branch of every log: vote, accept, finalize.

use cowbridge_ledger::Rejection;
use cowbridge_protocol::{Accusation, ChargerId, Evidence, Side, ValleyIndex};

use super::Round;
use crate::replica::{Damage, LANE_COUNT, Log};

impl Round<'_> {
    /// Applies the voting rules until nothing changes. The result is in memory only: see [`crate::Node::commit`].
    pub fn run_voting_rules(&mut self) {
        if let Some(own_log) = self.replica.get_own_log()
            && !self.store.restore_tail(own_log, self.replica)
        {
            self.evidence.halt_signing("another history", self.store);
        }
        self.update_claimed_accepted_lengths();
        self.replica.wake_blocked_logs();
        // A dependency that is present and does not match wakes its log once, so only new finality repeats the loop.
        loop {
            self.verify_statements(0..self.consensus.committees.list_committees().len());
            let (dirty_valleys, mut has_finalized) = (self.replica.take_dirty_valleys(), false);
            if dirty_valleys.is_empty() {
                if self.consensus.committees.take_coverage_change() {
                    self.consensus.is_statement_stale = [true; 2];
                }
                return;
            }
            for &valley in &dirty_valleys {
                (0..self.replica.count_batches(valley))
                    .for_each(|batch| has_finalized |= self.tally_batch(valley, batch));
                self.resolve_forks(valley);
                self.consensus.committees.select_plans(valley, self.replica);
            }
            if has_finalized {
                self.replica.wake_blocked_logs();
            }
        }
    }

    pub(super) fn verify_statements(&mut self, committee_indexes: std::ops::Range<usize>) {
        for index in committee_indexes {
            let is_voter = self.is_publishing(
                self.consensus.committees.find_own_scope(&self.consensus.committees.list_committees()[index]),
            );
            self.consensus.committees.list_committees_mut()[index].verify_statements(self.replica, is_voter);
        }
    }

    /// Notes that what the node claims of log `id` has changed since its last statement.
    pub(super) fn mark_claim_changed(&mut self, id: ChargerId) {
        if let Some(committee) = self.consensus.committees.find_committee(id, self.replica)
            && self.is_claimed(committee, id)
        {
            self.consensus.is_statement_stale[self.consensus.committees.find_own_scope(committee) as usize] = true;
        }
    }

    /// Raises each log's claimed accepted length to what a blocking set claims, so that at least one honest member
    /// does.
    pub(super) fn update_claimed_accepted_lengths(&mut self) {
        self.consensus
            .committees
            .list_committees_mut()
            .iter_mut()
            .for_each(|committee| committee.count_claims(self.replica));
    }

    /// Returns whether any log of the batch has a longer final prefix than before.
    fn tally_batch(&mut self, valley: ValleyIndex, batch: usize) -> bool {
        let ids = Vec::from_iter(
            self.replica.get_directory().get_valleys().get_valley(valley).logs[batch * LANE_COUNT..]
                .iter()
                .copied()
                .take(LANE_COUNT),
        );
        let ids = ids.iter().copied();
        let describe = |node: &Self| {
            [Log::get_voted, Log::get_accepted, Log::get_finalized]
                .map(|get| node.replica.collect_lanes(valley, batch, get))
        };
        let before = describe(self);
        for id in ids.clone() {
            self.recover_ballot(id);
            if !self.replica.get_log(id).ballot.is_stopped() && !self.evidence.is_in_good_standing(id, self.replica) {
                self.replica.get_log_mut(id).ballot.stop_voting();
                self.mark_claim_changed(id);
            }
            self.check_and_vote(id, 0, 0);
        }
        let mut lengths = describe(self);
        // Opening a node writes nothing, so it must not conclude more than the guard holds.
        if self.store.has_committed() && self.replica.collect_lanes(valley, batch, |log| log.held) != lengths[2] {
            // An accept by the blocking rule can unlock entries to vote for, and that vote can complete a quorum.
            let mut has_voted = true;
            while std::mem::take(&mut has_voted) {
                let committee = &self.consensus.committees.list_committees()[usize::from(valley)];
                let (succession, terms) = (committee.get_succession(), self.replica.collect_terms(valley, batch));
                let get_accepted = |id| committee.get_backed_lengths(id, Side::Accepted, batch, &lengths[1]);
                let get_voted = |id| committee.get_backed_lengths(id, Side::Voted, batch, &lengths[0]);
                let acceptable = succession.find_acceptable_lengths(&terms, get_voted, get_accepted);
                // What a closed plan has accepted travels without authorizations, and still needs the newest plan's
                // votes.
                let has_closed_plan = succession.list_plans().iter().any(|plan| !plan.is_open);
                let authorized =
                    if has_closed_plan { succession.find_blocking_lengths(&terms, get_accepted) } else { [0; _] };
                for (lane, id) in ids.clone().enumerate() {
                    let log = self.replica.get_log(id);
                    if (acceptable[lane] > log.get_accepted() || authorized[lane] > log.get_checked())
                        && log.unrecovered_accept.is_none()
                    {
                        has_voted |= self.check_and_vote(id, acceptable[lane], authorized[lane]);
                    }
                }
                lengths = describe(self);
            }
            let committee = &self.consensus.committees.list_committees()[usize::from(valley)];
            let quorum = committee.get_succession().find_final_lengths(
                &self.replica.collect_terms(valley, batch),
                |id| committee.get_backed_lengths(id, Side::Voted, batch, &lengths[0]),
                |id| committee.get_backed_lengths(id, Side::Accepted, batch, &lengths[1]),
            );
            ids.clone().zip(quorum).for_each(|(id, length)| self.finalize_log(id, length));
            lengths[2] = self.replica.collect_lanes(valley, batch, Log::get_finalized);
        }
        let has_changed = |lane: usize| lengths[0][lane] != before[0][lane] || lengths[1][lane] != before[1][lane];
        ids.enumerate().filter(|&(lane, _)| has_changed(lane)).for_each(|(_, id)| self.mark_claim_changed(id));
        lengths[2] != before[2]
    }

    /// The tally covers only the checked prefix, whose switch entries it knew.
    fn finalize_log(&mut self, id: ChargerId, quorum_length: u32) {
        let log = self.replica.get_log_mut(id);
        let old_length = log.get_finalized();
        log.ballot.finalize(quorum_length.min(log.get_checked()));
        // A final switch entry starts the voting in its term.
        if log
            .state
            .list_plan_switches()
            .iter()
            .any(|switch| (old_length + 1..=log.get_finalized()).contains(&switch.length))
        {
            self.replica.mark_dirty(id);
        }
    }

    fn find_vote_limit(&self, id: ChargerId) -> u32 {
        let (terms, final_length) = (self.replica.get_terms(id), self.replica.get_final_length(id));
        self.consensus
            .find_succession(id, self.replica)
            .map_or(0, |succession| succession.find_vote_limit(terms, final_length))
    }

    /// Checks new entries, accepts those below `acceptable_length`, and votes for the rest. Returns whether the checked
    /// prefix grew. An honest validator has checked the authorizations below `authorized_length`.
    fn check_and_vote(&mut self, id: ChargerId, acceptable_length: u32, authorized_length: u32) -> bool {
        let log = self.replica.get_log(id);
        let own_length = self
            .replica
            .get_own_log()
            .filter(|&own_log| own_log == id)
            .and_then(|id| self.store.get_own_trusted_length(id, self.replica));
        let trusted_length = acceptable_length
            .max(authorized_length)
            .max(log.get_accepted())
            .max(log.get_voted())
            .max(own_length.unwrap_or(0));
        let has_grown = self.replica.check_entries(id, trusted_length);
        let log = self.replica.get_log_mut(id);
        let (checked, is_invalid) = (log.get_checked(), matches!(log.rejection, Some(Rejection::Invalid(_))));
        log.ballot.accept(acceptable_length.min(checked));
        log.unrecovered_vote.take_if(|_| log.ballot.get_voted() <= log.ballot.get_accepted());
        if checked > log.ballot.get_voted() && log.can_claim_vote() && self.replica.get_own_log().is_some() {
            let vote_limit = self.find_vote_limit(id);
            self.replica.get_log_mut(id).ballot.vote(checked.min(vote_limit));
        }
        if is_invalid && !self.evidence.is_convicted(id) {
            let accusation =
                self.replica.get_log(id).chain.select_segment(checked, checked).map(std::borrow::Cow::Borrowed);
            let accusation = accusation
                .or_else(|| self.replica.read_segment(id, checked))
                .map(|segment| Accusation::from_invalid_entry(&segment, checked));
            accusation.into_iter().for_each(|accusation| self.convict(id, Evidence::Accusation(accusation)));
        }
        has_grown
    }

    /// Forgets whatever the archive could not return, so that the summary asks phones for it.
    pub fn repair_damage(&mut self) {
        for damage in self.replica.take_damage() {
            tracing::warn!(?damage, "the archive is damaged; fetching this again from phones");
            self.store.require_snapshot();
            match damage {
                Damage::Record(number) => self.replica.forget_record(number),
                Damage::Accounts(id) => self.replica.discard_state(id),
                Damage::Log(id) => {
                    self.store.reset_log(id, self.replica, self.identity);
                    self.consensus.committees.truncate_backing(id, 0, self.replica);
                }
            }
        }
    }

    /// Compares the followed branch with the fingerprints in the guard, once it is long enough.
    fn recover_ballot(&mut self, id: ChargerId) {
        let log = self.replica.get_log(id);
        if log.can_claim_vote() {
            return;
        }
        let compute_fingerprint = |length| Some(self.identity.compute_fingerprint(&self.replica.get_hash(id, length)?));
        let accepted = log.unrecovered_accept.and_then(|_| compute_fingerprint(log.ballot.get_accepted()));
        let voted = log.unrecovered_vote.and_then(|_| compute_fingerprint(log.ballot.get_voted()));
        let log = self.replica.get_log_mut(id);
        let has_recovered_accept = log.unrecovered_accept.is_some() && log.unrecovered_accept == accepted;
        // A mismatch here means that the data holds the wrong branch of a fork: `resolve_forks` finds the right one.
        log.unrecovered_accept = log.unrecovered_accept.filter(|&expected| Some(expected) != accepted);
        if log.unrecovered_accept.is_none() && voted.is_some() {
            // A vote for a lost branch stays on record until an accept supersedes it. Statements that carry it may
            // still travel, so the node must not tell the office that it backed less.
            log.unrecovered_vote = log.unrecovered_vote.filter(|&expected| Some(expected) != voted);
            if log.unrecovered_vote.is_some() && !log.ballot.is_stopped() {
                log.ballot.stop_voting();
                return self.mark_claim_changed(id);
            }
        }
        if has_recovered_accept || log.can_claim_vote() {
            self.mark_claim_changed(id);
        }
    }
}
