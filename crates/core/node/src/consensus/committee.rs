//! The chargers whose statements decide the logs of one valley at this node.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_fba::{Federation, PlanId, QuorumPolicy, Succession};
use cowbridge_protocol::{ChargerId, Statement, ValleyIndex, Valleys, VotePhase};

use super::member::{Member, PhaseClaim};
use super::members::Members;
use super::validators::Validators;
use super::verification::Ceilings;
use crate::Replica;
use crate::replica::{LANE_COUNT, Lanes, Log, combine_lanes, keep_lengths_above};

pub(crate) struct Committee {
    valley: ValleyIndex,
    validators: Validators,
    is_nearby: bool,
    /// See [`Replica::is_distant`].
    is_distant: bool,
    /// See [`Federation::is_needed_by_members`]. It holds under some plan.
    is_needed_by_members: bool,
    /// Likewise for [`Federation::is_named_by_member`].
    is_named_by_member: bool,
    /// Updated only while `is_named_by_member` is set.
    convicted_members: BTreeSet<ChargerId>,
    /// Those of all federations but this node, or none in a distant valley.
    members: Members,
    /// Stale while `has_unverified_statements` is set.
    ceilings: Ceilings,
    /// See [`Self::verify_statements`].
    is_eager: bool,
    has_unverified_statements: bool,
    has_uncounted_claims: bool,
    /// Sorted. See [`Self::update_handover`].
    handed_over_logs: Vec<ChargerId>,
    /// See [`Self::update_ratification_support`].
    supports_ratification: bool,
}

impl Committee {
    pub(super) fn new(
        valley: ValleyIndex,
        policy: &QuorumPolicy,
        replica: &Replica,
        follows_oversized_sets: bool,
    ) -> Self {
        let mut committee = Self {
            valley,
            validators: Validators::new(valley, policy, replica, follows_oversized_sets),
            is_nearby: false,
            is_distant: replica.is_distant(valley),
            is_needed_by_members: false,
            is_named_by_member: false,
            convicted_members: BTreeSet::new(),
            members: Members::new(valley),
            ceilings: Ceilings::default(),
            is_eager: false,
            has_unverified_statements: false,
            has_uncounted_claims: false,
            handed_over_logs: Vec::new(),
            supports_ratification: true,
        };
        committee.update_members(replica);
        committee
    }

    /// Takes in the chargers that have enrolled, and the plan records that have arrived, since the last call.
    pub(super) fn update_roster(&mut self, policy: &QuorumPolicy, replica: &Replica) {
        self.validators.update_records(policy, replica);
        if !self.select_plans(replica) {
            self.update_members(replica);
        }
        self.reopen_statements(replica.get_directory().get_valleys());
    }

    /// Returns whether the plans that the node counts have changed.
    pub(super) fn select_plans(&mut self, replica: &Replica) -> bool {
        self.is_nearby = self.validators.is_nearby(replica);
        if !self.validators.select_plans(replica) {
            return false;
        }
        for (_, member) in self.members.list_members() {
            if let Some(statement) = member.get_latest()
                && let Some(Ok(quorum_set)) =
                    member.list_latest_sections().next().map(|section| section.decode_quorum_set())
            {
                self.validators.declare_quorum_set(statement, &quorum_set, replica.get_directory().get_plans());
            }
        }
        self.update_members(replica);
        (self.has_unverified_statements, self.has_uncounted_claims) = (true, true);
        true
    }

    fn reopen_statements(&mut self, valleys: &Valleys) {
        self.members.reopen_statements(valleys);
        (self.has_unverified_statements, self.has_uncounted_claims) = (true, true);
    }

    pub fn get_valley(&self) -> ValleyIndex {
        self.valley
    }

    pub fn get_validators(&self) -> &Validators {
        &self.validators
    }

    pub fn get_succession(&self) -> &Succession {
        self.validators.get_succession()
    }

    /// Returns the federation of the newest plan that the node follows.
    pub fn get_federation(&self) -> &Federation {
        &self.get_succession().get_newest().federation
    }

    /// Returns whether one of the node's own quorum sets for this valley names the node.
    pub fn is_validator(&self) -> bool {
        self.validators.is_validator()
    }

    /// Returns whether the node is no validator, but a member's set names it.
    pub(super) fn is_named_by_member(&self) -> bool {
        self.is_named_by_member
    }

    /// Returns whether the node is no validator, but the members' sets depend on it.
    pub(super) fn is_needed_by_members(&self) -> bool {
        self.is_needed_by_members
    }

    /// Returns whether a plan, in use or not, names the node for `log`, and the node has not handed it over.
    pub(super) fn has_duty(&self, log: ChargerId) -> bool {
        self.validators.has_been_validator() && !self.has_handed_over(log)
    }

    pub fn is_member(&self, id: ChargerId) -> bool {
        self.members.find_member(id).is_some()
    }

    /// Returns whether the node lies on the way from the valley's logs to their validators, so that it relays their
    /// authorizations.
    pub fn is_nearby(&self) -> bool {
        self.is_nearby
    }

    pub(super) fn follow_oversized_sets(&mut self, follows_them: bool, replica: &Replica) {
        if self.validators.follow_oversized_sets(follows_them) {
            self.update_members(replica);
        }
    }

    /// Drops the members of a valley that has become distant, and restores those of one that no longer is. Returns
    /// whether the committee has gained a member.
    pub(super) fn update_distance(&mut self, replica: &Replica) -> bool {
        let is_distant = replica.is_distant(self.valley);
        std::mem::replace(&mut self.is_distant, is_distant) != is_distant && self.update_members(replica)
    }

    /// Returns whether the committee has gained a member.
    fn update_members(&mut self, replica: &Replica) -> bool {
        self.update_need();
        let federation = &self.validators.get_succession().get_newest().federation;
        let mut ids = Vec::from_iter(self.validators.collect_members());
        ids.retain(|&id| Some(id) != federation.get_own_node() && !self.is_distant);
        let log_count = replica.get_directory().get_valleys().get_valley(self.valley).logs.len();
        self.has_unverified_statements = true;
        self.is_named_by_member =
            !self.is_validator() && self.get_succession().list_federations().any(Federation::is_named_by_member);
        self.members.replace_members(&ids, |id| federation.is_non_core(id), log_count)
    }

    fn update_need(&mut self) {
        let is_needed = |federation: &Federation| federation.is_needed_by_members(&self.convicted_members);
        self.is_needed_by_members = !self.is_validator() && self.get_succession().list_federations().any(is_needed);
    }

    /// Notes the members that `is_convicted` selects. The others may have no quorum without this node.
    pub(super) fn update_convicted_members(&mut self, is_convicted: impl Fn(ChargerId) -> bool) {
        if !self.is_named_by_member {
            return;
        }
        let convicted = BTreeSet::from_iter(self.list_members().map(|(id, _)| id).filter(|&id| is_convicted(id)));
        if convicted != self.convicted_members {
            self.convicted_members = convicted;
            self.update_need();
        }
    }

    /// Lists the members but this node, each with its latest statement that covers the valley.
    pub fn list_members(&self) -> impl Iterator<Item = (ChargerId, Option<&Arc<Statement>>)> {
        self.members.list_members().map(|(id, member)| (id, member.get_latest()))
    }

    pub(super) fn select_members(&self, is_selected: impl Fn(&Member) -> bool) -> impl Iterator<Item = ChargerId> {
        self.members.list_members().filter(move |(_, member)| is_selected(member)).map(|(id, _)| id)
    }

    pub(super) fn find_member_mut(&mut self, id: ChargerId) -> Option<&mut Member> {
        self.members.find_member_mut(id)
    }

    pub fn list_latest(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.list_members().filter_map(|(_, latest)| latest)
    }

    /// See [`Members::find_greatest_claim`].
    pub(super) fn find_greatest_claim(&self, log: ChargerId) -> u32 {
        self.members.find_greatest_claim(log)
    }

    /// Starts to load what [`Self::add_statement`] changes for `signer`.
    pub(super) fn prefetch_member(&self, signer: ChargerId) {
        self.members.prefetch_member(signer);
    }

    /// Takes the `sections` of a statement, if its signer is a member and it is new. Returns whether the quorum set
    /// that it declares has added a member.
    pub(super) fn add_statement(
        &mut self,
        statement: &Arc<Statement>,
        sections: Range<u16>,
        replica: &mut Replica,
    ) -> bool {
        let (valley, section) = (self.valley, statement.get_section(sections.start.into()));
        let Some(member) = self.members.find_member(statement.signer) else { return false };
        if member.get_latest().is_some_and(|latest| latest.counter >= statement.counter) {
            return false;
        }
        let is_changed = member.list_latest_sections().next().map(|old| old.get_quorum_set_bytes())
            != Some(section.get_quorum_set_bytes())
            || member.get_latest().is_some_and(|latest| latest.is_version_3 != statement.is_version_3);
        let Ok(quorum_set) = is_changed.then(|| section.decode_quorum_set()).transpose() else { return false };
        self.members.add_statement(statement, sections, replica.get_directory().get_valleys());
        (self.has_unverified_statements, self.has_uncounted_claims) = (true, true);
        let Some(quorum_set) = quorum_set else { return false };
        replica.mark_valley_dirty(valley);
        self.validators.declare_quorum_set(statement, &quorum_set, replica.get_directory().get_plans())
            && self.update_members(replica)
    }

    /// See [`Federation::declare_checkpoint_signer`]. A statement of `signer` takes precedence.
    pub(super) fn declare_checkpoint_signer(&mut self, plan: PlanId, signer: ChargerId, replica: &mut Replica) {
        if self.is_member(signer)
            && self.find_latest(signer).is_none()
            && self.validators.declare_checkpoint_signer(plan, signer)
        {
            replica.mark_valley_dirty(self.valley);
        }
    }

    /// Returns the statements whose echoes or accepts were counted since the last call.
    pub(super) fn take_counted_statements(&mut self) -> Vec<Arc<Statement>> {
        std::mem::take(&mut self.members.counted_statements)
    }

    pub fn find_latest(&self, id: ChargerId) -> Option<&Arc<Statement>> {
        self.members.find_member(id)?.get_latest()
    }

    /// Returns the lengths that `id` claims, on whatever branches.
    #[inline]
    pub fn get_claimed_lengths(&self, id: ChargerId, phase: VotePhase, batch: usize, replica: &Replica) -> Lanes {
        self.members.get_claimed_lengths(id, phase, batch, replica.get_directory().get_valleys())
    }

    /// Returns what `id` has backed on the followed branches. For this node, that is `own_lengths`.
    #[inline(always)]
    pub fn get_backed_lengths(&self, id: ChargerId, phase: VotePhase, batch: usize, own_lengths: &Lanes) -> Lanes {
        match self.members.find_verified_lengths(id, phase, batch) {
            Some(lengths) => lengths,
            None if Some(id) == self.get_federation().get_own_node() => *own_lengths,
            None => Lanes::default(),
        }
    }

    /// Returns what another charger has backed of the followed branch of `log`.
    pub fn get_backed_length(&self, id: ChargerId, phase: VotePhase, log: ChargerId, valleys: &Valleys) -> u32 {
        let index = self.get_log_index(log, valleys);
        self.get_backed_lengths(id, phase, index / LANE_COUNT, &Lanes::default())[index % LANE_COUNT]
    }

    pub fn get_log_index(&self, log: ChargerId, valleys: &Valleys) -> usize {
        valleys.find_log_index(self.valley, log).expect("a log is looked up in its own valley's committee")
    }

    /// Returns statements in which the member backed the followed branch of `log`.
    pub fn list_witnesses(
        &self,
        id: ChargerId,
        phase: VotePhase,
        log: ChargerId,
        valleys: &Valleys,
    ) -> impl Iterator<Item = &Arc<Statement>> {
        let index = self.get_log_index(log, valleys);
        self.members
            .find_member(id)
            .into_iter()
            .flat_map(move |member| member.witnesses.list_statements(phase, log, index))
    }

    /// Returns the explicit claims in latest statements that are not on the followed branches, or not yet.
    pub fn list_foreign_claims(&self) -> impl Iterator<Item = (PhaseClaim, &Arc<Statement>)> {
        self.members.list_foreign_claims()
    }

    pub(super) fn raise_backing(
        &mut self,
        id: ChargerId,
        phase: VotePhase,
        log: ChargerId,
        length: u32,
        valleys: &Valleys,
    ) -> bool {
        self.members.raise_backing(id, phase, self.get_log_index(log, valleys), length)
    }

    pub(super) fn truncate_backing(&mut self, log: ChargerId, length: u32, valleys: &Valleys) {
        self.members.truncate_backing(log, self.get_log_index(log, valleys), length);
        self.reopen_statements(valleys);
    }

    /// Raises each log's claimed accepted length to what a blocking set claims, so that at least one honest member
    /// does. Returns the result of [`Self::update_handover`].
    pub(super) fn count_claims(&mut self, replica: &mut Replica) -> bool {
        if !std::mem::take(&mut self.has_uncounted_claims) {
            return false;
        }
        for batch in 0..replica.count_batches(self.valley) {
            let floors = replica.collect_lanes(self.valley, batch, |log| log.get_blocking_set_length());
            let get_claimed = |id| keep_lengths_above(&self.members.get_claimed_accepts(id, batch), &floors);
            let lengths =
                self.get_succession().find_blocking_lengths(&replica.collect_terms(self.valley, batch), get_claimed);
            replica.raise_claimed_accepted(self.valley, batch, lengths);
        }
        self.update_handover(replica)
    }

    /// Finds the logs that this node, as a former validator, may omit from its statements. Returns whether they
    /// changed.
    ///
    /// That its terms are final here is not enough: its claims may be all that the new validators can learn them from.
    /// A quorum of those must claim to have accepted them, which leaves an honest blocking set for everyone else.
    pub(super) fn update_handover(&mut self, replica: &Replica) -> bool {
        let mut logs = Vec::new();
        if let Some(last_plan) = self.validators.find_last_closed_duty() {
            let federation = &self.get_succession().split_plans().1[0].federation;
            let ids = &replica.get_directory().get_valleys().get_valley(self.valley).logs;
            for (batch, ids) in ids.chunks(LANE_COUNT).enumerate() {
                let is_handed_over = |&(&id, length): &(_, u32)| {
                    length.min(replica.get_log(id).get_confirmed())
                        >= replica.get_terms(id).limit_accepts(last_plan, u32::MAX)
                };
                let lengths = self.find_claimed_quorum_lengths(federation, batch, replica);
                logs.extend(ids.iter().zip(lengths).filter(is_handed_over).map(|(id, _)| id));
            }
            logs.sort_unstable();
        }
        std::mem::replace(&mut self.handed_over_logs, logs) != self.handed_over_logs
    }

    pub fn has_handed_over(&self, log: ChargerId) -> bool {
        self.handed_over_logs.binary_search(&log).is_ok()
    }

    /// Checks whether the node holds the closure's record, and marks the valley as dirty if that has changed. A node
    /// that has lost it ratifies nothing, because it may not know a seal.
    pub(super) fn update_ratification_support(&mut self, replica: &mut Replica) {
        let directory = replica.get_directory();
        let is_supported =
            !directory.get_plans().lacks_closure_record(&directory.get_valleys().get_valley(self.valley).name);
        if std::mem::replace(&mut self.supports_ratification, is_supported) != is_supported {
            replica.mark_valley_dirty(self.valley);
        }
    }

    pub fn supports_ratification(&self) -> bool {
        self.supports_ratification
    }

    /// Returns the lengths that a quorum of `federation` claims to have accepted, on whatever branches.
    pub fn find_claimed_quorum_lengths(&self, federation: &Federation, batch: usize, replica: &Replica) -> Lanes {
        federation.find_quorum_lengths(|id| match Some(id) == replica.get_voter() {
            true => replica.collect_lanes(self.valley, batch, Log::get_accepted),
            false => self.members.get_claimed_accepts(id, batch),
        })
    }

    /// Returns per phase how far its claims could help to finalize, if they all lay on the followed branches.
    fn find_finalizable_lengths(&self, batch: usize, replica: &Replica) -> [Lanes; VotePhase::COUNT] {
        let get_claimed = |id, phase| match Some(id) == self.get_federation().get_own_node() {
            true => [u32::MAX; LANE_COUNT],
            false if phase == VotePhase::Accepted => self.members.get_claimed_accepts(id, batch),
            // An accept may imply an echo.
            false => combine_lanes(
                &self.get_claimed_lengths(id, phase, batch, replica),
                &self.members.get_claimed_accepts(id, batch),
                u32::max,
            ),
        };
        let floors = replica.collect_lanes(self.valley, batch, Log::get_confirmed);
        let get_claimed = |id, phase| keep_lengths_above(&get_claimed(id, phase), &floors);
        let mut lengths = [Lanes::default(); VotePhase::COUNT];
        for plan in self.get_succession().split_plans().1 {
            let tally = plan.federation.find_final_lengths(get_claimed);
            for (phase, finalizable) in
                [(VotePhase::Echoed, tally.by_votes), (VotePhase::Accepted, tally.get_lengths())]
            {
                lengths[phase as usize] = combine_lanes(&lengths[phase as usize], &finalizable, u32::max);
            }
        }
        lengths
    }

    /// Verifies what new statements and entries allow, and marks the valley as dirty if that can change a conclusion.
    ///
    /// A voter's accept helps others, so it verifies every claim beyond the final lengths. Any other node verifies
    /// only as far as the claims could finalize, which spares it most digests of the members that are ahead.
    pub fn verify_statements(&mut self, replica: &mut Replica, is_voter: bool) {
        let is_eager = is_voter || self.get_federation().has_non_core_members();
        if std::mem::replace(&mut self.is_eager, is_eager) != is_eager {
            self.reopen_statements(replica.get_directory().get_valleys());
        }
        if std::mem::take(&mut self.has_unverified_statements) {
            self.ceilings = self.compute_ceilings(replica);
        } else if !replica.is_dirty(self.valley) {
            return;
        }
        if self.members.verify_statements(replica, &self.ceilings) {
            replica.mark_valley_dirty(self.valley);
        }
    }

    fn compute_ceilings(&self, replica: &Replica) -> Ceilings {
        let batch_count = replica.count_batches(self.valley);
        if self.is_eager {
            return VotePhase::ALL.map(|_| vec![[u32::MAX; LANE_COUNT]; batch_count]);
        }
        let mut ceilings = Ceilings::default();
        for lengths in (0..batch_count).map(|batch| self.find_finalizable_lengths(batch, replica)) {
            for phase in [VotePhase::Echoed, VotePhase::Accepted] {
                ceilings[phase as usize].push(lengths[phase as usize]);
            }
        }
        ceilings
    }
}
