//! The committees of all valleys, and the statements that they draw on.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_fba::QuorumPolicy;
use cowbridge_protocol::{ChargerId, Proof, Scope, Statement, ValleyIndex, VotePhase};
use cowbridge_sync::{Insertion, Salt, StatementCache, StatementPosition};

use super::committee::Committee;
use super::member::Member;
use crate::{Replica, ValleyState};

pub(crate) struct Committees {
    policy: QuorumPolicy,
    /// Indexed by valley.
    committees: Vec<Committee>,
    statements: StatementCache,
    follows_oversized_sets: bool,
    /// The enrolled chargers and the plan records that `committees` accounts for.
    roster_size: usize,
    /// The moves of logs between valleys that `committees` accounts for.
    move_count: usize,
    has_coverage_change: bool,
    is_validator: bool,
    /// Whether a plan, in use or not, names this node for any valley.
    has_been_validator: bool,
}

impl Committees {
    pub fn new(policy: QuorumPolicy, follows_oversized_sets: bool) -> Self {
        Self {
            policy,
            committees: Vec::new(),
            statements: StatementCache::default(),
            follows_oversized_sets,
            roster_size: 0,
            move_count: 0,
            has_coverage_change: false,
            is_validator: false,
            has_been_validator: false,
        }
    }

    /// Takes in new chargers, valleys and plans. It must follow every change of the directory.
    pub fn update_roster(&mut self, replica: &mut Replica) {
        let move_count = replica.get_directory().get_valleys().count_moves();
        if std::mem::replace(&mut self.move_count, move_count) != move_count {
            // Committees store lengths by the index of a log in its valley.
            (self.committees, self.roster_size) = (Vec::new(), 0);
        }
        let valleys = replica.get_directory().get_valleys().list_valleys();
        let roster_size = valleys.clone().map(|(_, valley)| valley.logs.len()).sum::<usize>()
            + replica.get_directory().get_plans().count_records();
        if std::mem::replace(&mut self.roster_size, roster_size) != roster_size {
            let create = |(valley, _)| Committee::new(valley, &self.policy, replica, self.follows_oversized_sets);
            self.committees.extend(valleys.skip(self.committees.len()).map(create));
            self.committees.iter_mut().for_each(|committee| committee.update_roster(&self.policy, replica));
            self.apply_plan_change(replica);
        }
    }

    /// Drops the closed plans that the last log of `valley` has left, and takes up those that one is found to be under.
    pub fn select_plans(&mut self, valley: ValleyIndex, replica: &mut Replica) {
        if self.committees[usize::from(valley)].select_plans(replica) {
            self.apply_plan_change(replica);
        }
        self.has_coverage_change |= self.committees[usize::from(valley)].update_handover(replica);
    }

    fn apply_plan_change(&mut self, replica: &mut Replica) {
        (self.is_validator, self.has_coverage_change) = (self.committees.iter().any(Committee::is_validator), true);
        self.has_been_validator =
            self.committees.iter().any(|committee| committee.get_validators().has_been_validator());
        self.distribute_cached_statements(replica);
    }

    /// See [`Committee::update_distance`].
    pub fn update_distances(&mut self, replica: &mut Replica) {
        if self.committees.iter_mut().fold(false, |has_grown, it| it.update_distance(replica) | has_grown) {
            self.distribute_cached_statements(replica);
        }
    }

    /// See [`Committee::count_claims`].
    pub fn count_claims(&mut self, replica: &mut Replica) {
        self.committees.iter_mut().for_each(|committee| self.has_coverage_change |= committee.count_claims(replica));
    }

    /// Returns whether the logs that the node's statements cover may have changed since the last call.
    pub fn take_coverage_change(&mut self) -> bool {
        std::mem::take(&mut self.has_coverage_change)
    }

    pub fn get_policy(&self) -> &QuorumPolicy {
        &self.policy
    }

    pub fn get_statements(&self) -> &StatementCache {
        &self.statements
    }

    pub fn list_committees(&self) -> &[Committee] {
        &self.committees
    }

    pub fn list_committees_mut(&mut self) -> &mut [Committee] {
        &mut self.committees
    }

    /// Returns `None` for a log whose enrolment has not arrived.
    pub fn find_committee(&self, log: ChargerId, replica: &Replica) -> Option<&Committee> {
        self.committees.get(usize::from(replica.get_directory().get_valleys().find_valley(log)?))
    }

    pub fn find_member_mut(&mut self, valley: ValleyIndex, id: ChargerId) -> Option<&mut Member> {
        self.committees[usize::from(valley)].find_member_mut(id)
    }

    /// Counts a member's claim on another branch for the prefix that it shares with the followed one.
    pub fn raise_backing(
        &mut self,
        member: ChargerId,
        phase: VotePhase,
        log: ChargerId,
        length: u32,
        replica: &mut Replica,
    ) {
        let valleys = replica.get_directory().get_valleys();
        let raise = |valley| self.committees[usize::from(valley)].raise_backing(member, phase, log, length, valleys);
        if valleys.find_valley(log).is_some_and(raise) {
            replica.mark_dirty(log);
        }
    }

    /// Cuts what was verified for `log` back to `length`, after the followed branch has changed there.
    pub fn truncate_backing(&mut self, log: ChargerId, length: u32, replica: &Replica) {
        let valleys = replica.get_directory().get_valleys();
        if let Some(valley) = valleys.find_valley(log) {
            self.committees[usize::from(valley)].truncate_backing(log, length, valleys);
        }
    }

    /// Returns whether the node validates any valley by its own quorum sets.
    pub fn is_validator(&self) -> bool {
        self.is_validator
    }

    /// Returns the scope of this node's statements that covers the valley of `committee`.
    pub fn get_own_scope(&self, committee: &Committee) -> Scope {
        let is_primary = committee.get_validators().has_been_validator() || !self.has_been_validator;
        if is_primary { Scope::Primary } else { Scope::Secondary }
    }

    pub fn follow_oversized_sets(&mut self, follows_them: bool, replica: &mut Replica) {
        if std::mem::replace(&mut self.follows_oversized_sets, follows_them) != follows_them {
            tracing::warn!(follows_them, "the need for oversized quorum sets has changed");
            self.committees.iter_mut().for_each(|committee| committee.follow_oversized_sets(follows_them, replica));
            self.distribute_cached_statements(replica);
        }
    }

    /// Takes a verified statement, this node's own included.
    pub fn insert_statement(&mut self, statement: &Arc<Statement>, replica: &mut Replica, time: i64) -> Insertion {
        let Statement { signer, scope, .. } = **statement;
        if !self.statements.is_requested(signer, scope)
            && Some(signer) != replica.get_voter()
            && self.committees.iter().any(|committee| committee.is_member(signer))
        {
            self.statements.note_interest(signer, scope, time);
        }
        let is_uncached = self.statements.get_statement(signer, scope).inspect(|old| old.prefetch_sections()).is_none();
        let insertion = self.statements.insert_arrival(statement, time);
        if matches!(insertion, Insertion::New) {
            // The cache may have evicted a statement that a committee still holds.
            let mut held = self.committees.iter().filter_map(|committee| committee.find_latest(signer));
            if is_uncached && let Some(proof) = held.find_map(|held| Proof::from_statements(held, statement)) {
                return Insertion::Conflict(proof);
            }
            if distribute_statement(&mut self.committees, statement, replica) {
                self.distribute_cached_statements(replica);
            }
        }
        insertion
    }

    /// Gives new members their statements, which can name further members.
    fn distribute_cached_statements(&mut self, replica: &mut Replica) {
        let mut distribute =
            |has_changed, statement| distribute_statement(&mut self.committees, statement, replica) | has_changed;
        while self.statements.list_statements().fold(false, &mut distribute) {}
        replica.mark_all_dirty();
    }

    /// Adopts the interest in a phone's summary.
    pub fn merge_interest(&mut self, positions: &[StatementPosition], replica: &mut Replica, time: i64) {
        let voter = replica.get_voter();
        let list_requests =
            |cache: &StatementCache| voter.map(|id| Scope::BOTH.map(|scope| cache.is_requested(id, scope)));
        let old_requests = list_requests(&self.statements);
        self.statements.merge_interest(positions, time);
        // A new voter verifies more, and a former validator covers more logs.
        if list_requests(&self.statements) != old_requests {
            self.has_coverage_change = true;
            replica.mark_all_dirty();
        }
    }

    /// Requests the statements of every member, except in certified valleys. With `defers_peripheral`, non-core ones
    /// get a low priority.
    pub fn request_statements(&mut self, replica: &Replica, defers_non_core: bool, time: i64) {
        let mut is_requested = vec![false; replica.count_logs() as usize];
        let mut primary_counters = vec![None; replica.count_logs() as usize];
        for statement in self.statements.list_statements().filter(|statement| statement.scope == Scope::Primary) {
            primary_counters
                .get_mut(statement.signer.to_index())
                .into_iter()
                .for_each(|it| *it = Some(statement.counter));
        }
        let is_followed = |it: &&Committee| replica.get_valley_target(it.get_valley()) != ValleyState::Certified;
        for committee in self.committees.iter().filter(is_followed) {
            // A Byzantine node's quorum set can name chargers that do not exist.
            for (id, latest) in
                committee.list_members().filter(|(id, _)| replica.get_directory().get_charger(*id).is_some())
            {
                let is_weak = defers_non_core && committee.get_federation().is_non_core(id);
                let request = if is_weak { StatementCache::note_weak_interest } else { StatementCache::note_interest };
                if is_weak || !std::mem::replace(&mut is_requested[id], true) {
                    request(&mut self.statements, id, Scope::Primary, time);
                }
                let omits_valley = primary_counters[id].is_some_and(|counter| {
                    latest.is_none_or(|latest| latest.scope != Scope::Primary || latest.counter < counter)
                });
                if committee.get_validators().needs_secondary_scope(
                    id,
                    omits_valley,
                    replica.get_directory().get_plans(),
                ) {
                    request(&mut self.statements, id, Scope::Secondary, time);
                }
            }
        }
        if let Some(id) = replica.get_voter().filter(|_| self.is_validator()) {
            self.statements.note_interest(id, Scope::Primary, time);
        }
    }

    pub fn summarize_statements(&mut self, replica: &Replica, time: i64, salt: &Salt) -> Vec<StatementPosition> {
        self.statements.summarize(replica.count_logs() as usize, time, salt)
    }
}

/// Hands each committee the sections that cover its valley. Returns whether one has gained a member.
fn distribute_statement(committees: &mut [Committee], statement: &Arc<Statement>, replica: &mut Replica) -> bool {
    let (valleys, mut parts) = (replica.get_directory().get_valleys(), Vec::<(ValleyIndex, Range<u16>)>::new());
    for (index, section) in (0..).zip(statement.list_sections()) {
        let mut last_valley = None;
        let is_new = |&valley: &_| last_valley.replace(valley) != Some(valley);
        for valley in section.list_logs().filter_map(|log| valleys.find_valley(log)).filter(is_new) {
            match parts.iter_mut().rfind(|(other, _)| *other == valley) {
                Some((_, sections)) => sections.end = index + 1,
                None => parts.push((valley, index..index + 1)),
            }
        }
    }
    parts.iter().for_each(|&(valley, _)| committees[usize::from(valley)].prefetch_member(statement.signer));
    let add_part = |(valley, sections): (ValleyIndex, _)| {
        committees[usize::from(valley)].add_statement(statement, sections, replica)
    };
    parts.into_iter().map(add_part).fold(false, |has_grown, is_new| has_grown | is_new)
}
