//! Federated voting on the followed branch of every log: echo, vote, ratify, accept, finalize.

use cowbridge_fba::Succession;
use cowbridge_ledger::Rejection;
use cowbridge_protocol::{Accusation, ChargerId, Evidence, ValleyIndex, VotePhase};

use super::ConsensusContext;
use crate::ValleyState;
use crate::replica::{
    BallotEditor, Damage, LANE_COUNT, Lanes, Log, combine_lanes, exceeds_anywhere, keep_lengths_above,
};
use crate::store::HaltCause;

/// Up to [`LANE_COUNT`] logs of one valley, which are tallied together.
pub(super) struct Batch<'a> {
    pub valley: ValleyIndex,
    pub index: usize,
    /// Indexed by lane.
    pub logs: &'a [ChargerId],
}

impl ConsensusContext<'_> {
    /// Applies the voting rules until nothing changes. The result is in memory only: see [`crate::Node::commit`].
    pub fn run_voting_rules(&mut self) {
        if let Some(own_log) = self.replica.get_own_log()
            && !self.store.restore_tail(own_log, self.replica)
        {
            let (held_length, guarded_length) = (self.replica.get_held_length(own_log), self.store.get_own_length());
            self.evidence
                .halt_signing(HaltCause::OtherHistory { log: own_log, held_length, guarded_length }, self.store);
        }
        self.consensus.committees.update_distances(self.replica);
        self.update_claimed_accepted_lengths();
        self.replica.wake_blocked_logs();
        // A dependency that is present and does not match wakes its log once, so only new finality repeats the loop.
        loop {
            self.verify_statements(0..self.consensus.committees.list_committees().len());
            for committee in self.consensus.committees.list_committees_mut() {
                committee.update_ratification_support(self.replica);
            }
            let (dirty_valleys, mut has_finalized) = (self.replica.take_dirty_valleys(), false);
            if dirty_valleys.is_empty() {
                if self.consensus.committees.take_coverage_change() {
                    self.consensus.is_statement_stale = [true; 2];
                }
                return;
            }
            let valleys = self.replica.get_directory().get_valleys().clone();
            for &valley in &dirty_valleys {
                if self.store.has_lost_closure(&valleys.get_valley(valley).name, self.replica) {
                    continue;
                }
                for (index, logs) in valleys.get_valley(valley).logs.chunks(LANE_COUNT).enumerate() {
                    has_finalized |= self.tally_batch(&Batch { valley, index, logs });
                }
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
            let is_voter = self.is_publishing_votes(&self.consensus.committees.list_committees()[index]);
            self.consensus.committees.list_committees_mut()[index].verify_statements(self.replica, is_voter);
        }
    }

    /// Notes that what the node claims of log `id` has changed since its last statement.
    pub(super) fn mark_claim_changed(&mut self, id: ChargerId) {
        if let Some(committee) = self.consensus.committees.find_committee(id, self.replica)
            && self.is_claimed(committee, id)
        {
            let scope = self.consensus.committees.get_own_scope(committee);
            self.consensus.is_statement_stale[scope as usize] = true;
        }
    }

    /// Raises each log's claimed accepted length to what a blocking set claims, so that at least one honest member
    /// does.
    pub(super) fn update_claimed_accepted_lengths(&mut self) {
        self.consensus.committees.count_claims(self.replica);
    }

    /// Returns whether any log of the batch has a longer final or applied prefix than before.
    fn tally_batch(&mut self, batch: &Batch) -> bool {
        let old_applied_lengths = self.replica.collect_lanes(batch.valley, batch.index, Log::get_applied);
        let old_final_lengths = self.replica.collect_lanes(batch.valley, batch.index, Log::get_finalized);
        let old_lengths = self.collect_own_lengths(batch);
        self.prepare_ballots(batch);
        self.apply_echo_rule(batch);
        // Opening a node writes nothing, so it must not conclude more than the guard holds.
        if self.store.has_committed() && self.has_pending_entries(batch) {
            self.apply_derived_rules(batch);
            self.apply_finality_rule(batch);
        }
        if cfg!(debug_assertions) {
            batch.logs.iter().for_each(|&id| self.replica.get_log(id).assert_invariants());
        }
        self.mark_changed_claims(batch, &old_lengths);
        batch.logs.iter().for_each(|&id| self.replica.drop_distant_hashes(id));
        let final_lengths = self.replica.collect_lanes(batch.valley, batch.index, Log::get_finalized);
        assert!(
            !exceeds_anywhere(&old_final_lengths, &final_lengths),
            "logs={:?}: final_lengths={final_lengths:?} reverse old_final_lengths={old_final_lengths:?}",
            batch.logs
        );
        if self.replica.get_valley_target(batch.valley) == ValleyState::Certified {
            let changed =
                batch.logs.iter().enumerate().filter(|&(lane, _)| final_lengths[lane] != old_final_lengths[lane]);
            changed.for_each(|(_, &id)| self.mark_claim_changed(id));
        }
        final_lengths != old_final_lengths
            || self.replica.collect_lanes(batch.valley, batch.index, Log::get_applied) != old_applied_lengths
    }

    /// Brings the ballots in line with the data, the evidence and the records. It backs nothing new.
    fn prepare_ballots(&mut self, batch: &Batch) {
        for &id in batch.logs {
            self.recover_ballot(id);
            self.update_standing(id);
            self.replica.reach_certified_heads(id, self.find_followed_booking_limit(id), self.identity);
        }
    }

    /// Echoes what the node can check by itself.
    fn apply_echo_rule(&mut self, batch: &Batch) {
        for &id in batch.logs {
            self.check_and_echo(id, 0);
            self.replica.decode_ahead(id, self.replica.get_log(id).get_certified());
        }
    }

    fn has_pending_entries(&self, batch: &Batch) -> bool {
        self.replica.collect_lanes(batch.valley, batch.index, Log::get_held) != self.collect_confirmed_lengths(batch)
    }

    /// Votes, ratifies and accepts. The claims of others can unlock entries to echo, and that echo can complete a
    /// quorum, so the rules repeat.
    fn apply_derived_rules(&mut self, batch: &Batch) {
        let mut has_new_echo = true;
        while std::mem::take(&mut has_new_echo) {
            VotePhase::DERIVED.into_iter().for_each(|phase| has_new_echo |= self.apply_rule(phase, batch));
        }
    }

    fn mark_changed_claims(&mut self, batch: &Batch, old_lengths: &[Lanes; VotePhase::COUNT]) {
        let lengths = self.collect_own_lengths(batch);
        for (lane, &id) in batch.logs.iter().enumerate() {
            if lengths.iter().zip(old_lengths).any(|(new, old)| new[lane] != old[lane]) {
                self.mark_claim_changed(id);
            }
        }
    }

    /// Returns what the node backs of the followed branches. A detached claim counts up to its fork.
    fn collect_own_lengths(&self, batch: &Batch) -> [Lanes; VotePhase::COUNT] {
        let mut lengths = [Lanes::default(); VotePhase::COUNT];
        for (lane, &id) in batch.logs.iter().enumerate() {
            let log = self.replica.get_log(id);
            for phase in VotePhase::ALL {
                lengths[phase as usize][lane] = match log.is_detached(phase) {
                    true => self.consensus.forks.get(&id).map_or(0, |fork| fork.own_common_lengths[phase as usize]),
                    false => log.get_length(phase),
                };
            }
        }
        lengths
    }

    fn collect_confirmed_lengths(&self, batch: &Batch) -> Lanes {
        self.replica.collect_lanes(batch.valley, batch.index, Log::get_confirmed)
    }

    /// Returns whether the node applies the rule of `phase` in `valley`. Votes and ratifications matter only to others:
    /// a node that publishes nothing follows a blocking set, which every final entry has.
    pub(super) fn uses_phase(&self, phase: VotePhase, valley: ValleyIndex) -> bool {
        let committee = &self.consensus.committees.list_committees()[usize::from(valley)];
        committee.get_succession().uses_phase(phase)
            && (phase != VotePhase::Ratified || committee.supports_ratification())
            && (!phase.is_releasable() || self.is_publishing_votes(committee))
    }

    /// Returns a function that gives what a member has backed of the followed branches beyond their final lengths.
    fn read_backed_lengths(&self, batch: &Batch) -> impl Fn(ChargerId, VotePhase) -> Lanes {
        let committee = &self.consensus.committees.list_committees()[usize::from(batch.valley)];
        let (own_lengths, floors) = (self.collect_own_lengths(batch), self.collect_confirmed_lengths(batch));
        move |id, phase| {
            keep_lengths_above(
                &committee.get_backed_lengths(id, phase, batch.index, &own_lengths[phase as usize]),
                &floors,
            )
        }
    }

    fn get_succession(&self, batch: &Batch) -> &Succession {
        self.consensus.committees.list_committees()[usize::from(batch.valley)].get_succession()
    }

    pub(super) fn find_justified_lengths(&self, phase: VotePhase, batch: &Batch) -> Lanes {
        let (terms, floors) =
            (self.replica.collect_terms(batch.valley, batch.index), self.collect_confirmed_lengths(batch));
        self.get_succession(batch).find_justified_lengths(phase, &terms, &floors, self.read_backed_lengths(batch))
    }

    /// Backs on `phase` what the claims of the members justify. Returns whether a checked prefix grew beyond that, so
    /// that the node's own echo may justify more.
    fn apply_rule(&mut self, phase: VotePhase, batch: &Batch) -> bool {
        if !self.uses_phase(phase, batch.valley) {
            return false;
        }
        let (mut has_new_echo, mut unchecked_lengths) = (false, Lanes::default());
        let lengths = self.find_justified_lengths(phase, batch);
        self.replica.prefetch_unchecked_entries(batch.logs, &lengths);
        for (lane, (&id, mut length)) in batch.logs.iter().zip(lengths).enumerate() {
            let log = self.replica.get_log(id);
            if length > log.get_length(phase) && log.can_claim(phase) {
                let mut limit = u32::MAX;
                if phase == VotePhase::Ratified {
                    length = length.min(self.find_followed_ratification_limit(id));
                } else if phase == VotePhase::Accepted {
                    length = length.min(self.find_followed_booking_limit(id));
                    limit = self.find_followed_accept_limit(id);
                }
                has_new_echo |= self.check_and_echo(id, length) && self.replica.get_log(id).get_checked() > length;
                BallotEditor::new(self.replica, id).back_followed_branch(phase, length.min(limit));
                let log = self.replica.get_log(id);
                unchecked_lengths[lane] = if length > log.get_length(phase) { length } else { 0 };
            }
        }
        if phase == VotePhase::Accepted && unchecked_lengths != Lanes::default() {
            self.accept_unchecked_entries(batch, &unchecked_lengths);
        }
        has_new_echo
    }

    /// The node accepts an entry that it cannot check yet only if that entry is final without this accept. So an honest
    /// node has checked every accepted entry, even if a blocking set is Byzantine. The same holds beyond the accept limit.
    fn accept_unchecked_entries(&mut self, batch: &Batch, justified_lengths: &Lanes) {
        let lengths = self.limit_to_confirmed_lengths(batch, justified_lengths);
        for (&id, length) in batch.logs.iter().zip(lengths).filter(|&(_, length)| length > 0) {
            self.replica.decode_ahead(id, length);
            BallotEditor::new(self.replica, id).back_followed_branch(VotePhase::Accepted, length);
        }
    }

    /// Returns the parts of `justified_lengths` that are final without the node's own accept.
    pub(super) fn limit_to_confirmed_lengths(&self, batch: &Batch, justified_lengths: &Lanes) -> Lanes {
        let terms = self.replica.collect_terms(batch.valley, batch.index);
        let confirmed_lengths =
            self.get_succession(batch).find_confirmed_lengths(&terms, self.read_backed_lengths(batch));
        combine_lanes(justified_lengths, &confirmed_lengths, u32::min)
    }

    fn apply_finality_rule(&mut self, batch: &Batch) {
        if self.replica.collect_lanes(batch.valley, batch.index, Log::get_accepted)
            != self.collect_confirmed_lengths(batch)
        {
            let terms = self.replica.collect_terms(batch.valley, batch.index);
            let lengths = self.get_succession(batch).find_final_lengths(&terms, self.read_backed_lengths(batch));
            batch.logs.iter().zip(lengths).for_each(|(&id, length)| self.finalize_log(id, length));
        }
    }

    /// Stops a log that is convicted or retired, and seals one that the office has sealed.
    fn update_standing(&mut self, id: ChargerId) {
        let ballot = self.replica.get_log(id).get_ballot();
        if self.replica.get_directory().get_plans().find_seal(id).is_some() {
            BallotEditor::new(self.replica, id).seal_log();
        } else if !ballot.is_stopped() && !self.evidence.is_active(id, self.replica) {
            BallotEditor::new(self.replica, id).stop_log();
        }
        if self.replica.get_log(id).get_ballot() != ballot {
            self.mark_claim_changed(id);
        }
    }

    fn finalize_log(&mut self, id: ChargerId, quorum_length: u32) {
        let old_length = self.replica.get_log(id).get_confirmed();
        let limit = if quorum_length > old_length { self.find_followed_booking_limit(id) } else { u32::MAX };
        BallotEditor::new(self.replica, id).finalize_prefix(quorum_length.min(limit));
        let log = self.replica.get_log(id);
        // A final switch entry starts the voting in its term.
        if log.list_plan_switches().iter().any(|switch| (old_length + 1..=log.get_confirmed()).contains(&switch.length))
        {
            self.replica.mark_dirty(id);
        }
    }

    fn find_vote_limit(&self, id: ChargerId) -> u32 {
        let (terms, final_length) = (self.replica.get_terms(id), self.replica.get_log(id).get_confirmed());
        self.consensus
            .find_succession(id, self.replica)
            .map_or(0, |succession| succession.find_vote_limit(terms, final_length))
    }

    /// Checks new entries, and echoes them. Returns whether the checked prefix grew. An honest validator has checked
    /// the authorizations below `authorized_length`.
    fn check_and_echo(&mut self, id: ChargerId, authorized_length: u32) -> bool {
        let has_grown = self.replica.check_entries(id, self.find_trusted_length(id).max(authorized_length));
        self.echo_checked_entries(id);
        self.convict_invalid_entry(id);
        has_grown
    }

    /// Returns the length below which the node needs no authorizations, because it has signed or backed the entries,
    /// or they are certified.
    fn find_trusted_length(&self, id: ChargerId) -> u32 {
        let log = self.replica.get_log(id);
        let own_length = self
            .replica
            .get_own_log()
            .filter(|&own_log| own_log == id)
            .and_then(|id| self.store.get_own_trusted_length(id, self.replica));
        let backed_lengths = VotePhase::ALL.map(|phase| log.get_length(phase));
        backed_lengths.into_iter().chain(own_length).fold(log.get_certified(), u32::max)
    }

    fn echo_checked_entries(&mut self, id: ChargerId) {
        let log = self.replica.get_log(id);
        if log.get_checked() > log.get_length(VotePhase::Echoed)
            && self.replica.get_own_log().is_some()
            && !self.must_withhold_first_echo(id)
        {
            let vote_limit = self.find_vote_limit(id);
            BallotEditor::new(self.replica, id).back_followed_branch(VotePhase::Echoed, vote_limit);
        }
    }

    /// The office reissues an abandoned log's credit once its successor's first entry is final. So a validator echoes
    /// that entry only if it holds the cited head: any other branch that it has backed then convicts the origin. It
    /// also needs the closure of that log's plan, without which it would later accept another branch on the old
    /// validators' votes.
    fn must_withhold_first_echo(&self, id: ChargerId) -> bool {
        let (replica, log) = (&*self.replica, self.replica.get_log(id));
        let is_new =
            log.get_length(VotePhase::Echoed) == 0 && log.get_confirmed() == 0 && replica.get_own_log() != Some(id);
        is_new
            && replica.get_directory().find_predecessor_log(id).is_some_and(|predecessor| {
                replica
                    .find_cited_head(id)
                    .is_none_or(|head| replica.get_hash(predecessor, head.length) != Some(head.hash))
                    || self.lacks_closure(predecessor, id)
            })
    }

    /// Returns whether a plan before the first plan of `successor` can still decide entries of `predecessor` by itself.
    fn lacks_closure(&self, predecessor: ChargerId, successor: ChargerId) -> bool {
        let directory = self.replica.get_directory();
        directory.get_charger(successor).is_some_and(|info| {
            let first_open_plan = directory.get_plans().find_first_open_plan(&info.valley);
            first_open_plan.max(self.replica.get_confirmed_plan(predecessor)) < directory.get_first_plan(successor)
        })
    }

    /// Convicts the origin of log `id` if the entry after its checked prefix is invalid.
    fn convict_invalid_entry(&mut self, id: ChargerId) {
        let log = self.replica.get_log(id);
        let (checked, is_invalid) = (log.get_checked(), matches!(log.get_rejection(), Some(Rejection::Invalid(_))));
        if is_invalid && log.get_accounts().is_some() && !self.evidence.is_convicted(id) {
            let accusation =
                self.replica.get_log(id).get_chain().select_segment(checked, checked).map(std::borrow::Cow::Borrowed);
            let accusation = accusation
                .or_else(|| self.replica.read_segment(id, checked))
                .map(|segment| Accusation::from_invalid_entry(&segment, checked));
            accusation.into_iter().for_each(|accusation| self.convict(id, Evidence::Accusation(accusation)));
        }
    }

    /// Forgets whatever the archive could not return, so that the summary asks phones for it.
    pub fn repair_damage(&mut self) {
        for damage in self.replica.take_damage() {
            tracing::warn!(?damage, "the archive is damaged; fetching this again from phones");
            self.store.require_snapshot();
            match damage {
                Damage::Record(number) => {
                    self.replica.forget_record(number);
                    self.store.restore_cited_records(self.replica);
                }
                Damage::Accounts(id) => self.replica.discard_state(id),
                Damage::Log(id) => {
                    self.store.reset_log(id, self.replica, self.identity);
                    self.consensus.committees.truncate_backing(id, 0, self.replica);
                }
            }
        }
    }

    /// Compares the followed branch with the detached claims, once it is long enough. `resolve_forks` looks for those
    /// that lie on another branch.
    fn recover_ballot(&mut self, id: ChargerId) {
        for phase in [VotePhase::Accepted].into_iter().chain(VotePhase::TENTATIVE) {
            let log = self.replica.get_log(id);
            let Some(expected) = log.get_detached_claim(phase) else { continue };
            let hash = self.replica.get_hash(id, log.get_ballot().get_length(phase));
            match hash.map(|hash| self.identity.compute_fingerprint(&hash) == expected) {
                Some(true) => BallotEditor::new(self.replica, id).attach_claim(phase),
                _ if phase == VotePhase::Accepted => return,
                // The claim stays on record until an accept supersedes it. Statements that carry it may still travel,
                // so the node must not tell the office that it backed less.
                Some(false) if !log.get_ballot().is_stopped() => BallotEditor::new(self.replica, id).stop_log(),
                _ => continue,
            }
            self.mark_claim_changed(id);
        }
    }
}
