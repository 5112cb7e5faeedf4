//! The part of the rollback guard that covers ballots and statements.

use cowbridge_fba::PlanId;
use cowbridge_ledger::ChainAccess;
use cowbridge_protocol::{ChargerId, Hash, Scope, VotePhase};

use super::Store;
use super::guard_files::GuardFile;
use super::vote_guard_file::{GuardedBallot, MAX_GUARDED_ECHO_COUNT, hash_valley};
use crate::replica::BallotEditor;
use crate::{Identity, NodeError, Replica};

/// Permits one statement. Only [`Store::save_ballots`] creates it, so its counter and every ballot are on disk.
pub(crate) struct StatementPermit {
    scope: Scope,
    counter: u32,
}

impl StatementPermit {
    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    pub fn into_counter(self) -> u32 {
        self.counter
    }
}

impl Store {
    pub fn get_statement_counter(&self) -> u32 {
        self.vote_guard.statement_counter
    }

    #[cfg(feature = "tamper")]
    pub fn take_unguarded_counter(&mut self) -> u32 {
        self.vote_guard.statement_counter += 1;
        self.vote_guard.statement_counter
    }

    /// Returns the hash of the echo on log `id`, if the guard has more than its fingerprint.
    pub fn find_echo_hash(&self, id: ChargerId) -> Option<Hash> {
        self.vote_guard.echo_hashes.get(&id).copied()
    }

    /// Lets a charger go on under the open plans even if every copy of a closure is lost.
    pub fn restore_closures(&self, replica: &mut Replica) {
        self.vote_guard.first_open_plans.values().for_each(|&plan| replica.restore_closure(plan));
    }

    /// Returns whether the node once held a closure of `valley` that the replica cannot apply. The closed validators
    /// may be compromised by now, so the node must not judge that valley's logs.
    pub fn has_lost_closure(&self, valley: &str, replica: &Replica) -> bool {
        let plans = &self.vote_guard.first_open_plans;
        let is_lost =
            |&plan| PlanId::Published(plan) > replica.get_directory().get_plans().find_first_open_plan(valley);
        !plans.is_empty() && plans.get(&hash_valley(valley)).is_some_and(is_lost)
    }

    /// Gives each log its guarded ballot, which counts once the data is known to match it.
    pub fn restore_ballots(&self, replica: &mut Replica) {
        ChargerId::enumerate(&self.vote_guard.ballots).for_each(|(id, guarded)| begin_recovery(replica, id, guarded));
    }

    /// Empties log `id` but for its ballot, so that phones bring it again. Its unarchived entries become detached.
    pub fn reset_log(&mut self, id: ChargerId, replica: &mut Replica, identity: &Identity) {
        self.update_vote_guard(replica, identity);
        for segment in replica.get_log(id).get_chain().list_segments() {
            self.detached_segments.insert(segment.clone());
        }
        replica.clear_log(id);
        begin_recovery(replica, id, &self.vote_guard.ballots[id]);
    }

    /// Makes the journal and all ballots durable, and returns a permit for each of `scopes`.
    pub fn save_ballots(
        &mut self,
        scopes: &[Scope],
        replica: &mut Replica,
        identity: &Identity,
        time: i64,
    ) -> Result<Vec<StatementPermit>, NodeError> {
        let minute = replica.get_directory().get_roster().count_minutes(time);
        let permits = Vec::from_iter(scopes.iter().map(|&scope| {
            self.vote_guard.statement_counter = minute.max(self.vote_guard.statement_counter + 1);
            self.is_vote_guard_dirty = true;
            StatementPermit { scope, counter: self.vote_guard.statement_counter }
        }));
        self.update_vote_guard(replica, identity);
        self.guard_closures(replica);
        self.persist_own_log(replica)?;
        if std::mem::take(&mut self.is_vote_guard_dirty) {
            self.write_durably(|store| store.vote_guard.save(&mut *store.secure_disk))?;
        }
        Ok(permits)
    }

    fn guard_closures(&mut self, replica: &Replica) {
        for (valley, plan) in replica.get_directory().get_plans().list_closing_plans() {
            let key = hash_valley(valley);
            if self.vote_guard.first_open_plans.get(&key) < Some(&plan) {
                self.vote_guard.first_open_plans.insert(key, plan);
                self.is_vote_guard_dirty = true;
            }
        }
    }

    /// Copies changed ballots into the in-memory guard.
    fn update_vote_guard(&mut self, replica: &mut Replica, identity: &Identity) {
        self.vote_guard.ballots.resize(replica.list_logs().len(), GuardedBallot::default());
        let is_stale = |&id: &ChargerId| {
            let guarded = &self.vote_guard.ballots[id];
            // A released claim can grow back to its old length, on another branch.
            let may_be_released = |phase: VotePhase| {
                guarded.ballot.is_stopped() && phase.is_releasable() && guarded.fingerprints[phase as usize].is_some()
            };
            guarded.ballot != replica.get_log(id).get_ballot() || VotePhase::ALL.into_iter().any(may_be_released)
        };
        let stale_ids = Vec::from_iter(replica.list_log_ids().filter(is_stale));
        let ids = replica.prefetch_logs(stale_ids.iter().copied(), |_, log| ChainAccess::Hash(log.get_accepted()));
        let is_damaged =
            |&id: &ChargerId| self.guard_ballot(id, self.vote_guard.ballots[id], replica, identity).is_none();
        for id in Vec::from_iter(ids.filter(is_damaged)) {
            // The next commit repairs the damage. Until then the node claims no more than the guard holds.
            begin_recovery(replica, id, &self.vote_guard.ballots[id]);
        }
    }

    /// Replaces `old` with the ballot of log `id`. Returns `None`, and changes nothing, if the archive has lost a hash.
    fn guard_ballot(
        &mut self,
        id: ChargerId,
        old: GuardedBallot,
        replica: &Replica,
        identity: &Identity,
    ) -> Option<()> {
        let log = replica.get_log(id);
        assert!(
            log.get_ballot().get_accepted() >= old.ballot.get_accepted()
                && log.get_ballot().get_finalized() >= old.ballot.get_finalized()
                && log.get_ballot().is_stopped() >= old.ballot.is_stopped(),
            "log={id}: {:?} retracts the guarded {:?}",
            log.get_ballot(),
            old.ballot
        );
        let (ballot, mut guarded) = (log.get_ballot(), GuardedBallot { ballot: log.get_ballot(), ..old });
        for (phase, fingerprint) in VotePhase::ALL.into_iter().zip(&mut guarded.fingerprints) {
            let length = ballot.get_length(phase);
            if !GuardedBallot::has_claim(&ballot, phase) {
                *fingerprint = None;
            } else if log.is_detached(phase) {
                *fingerprint = log.get_detached_claim(phase);
            } else if length != old.ballot.get_length(phase) || (phase.is_releasable() && ballot.is_stopped()) {
                *fingerprint = Some(identity.compute_fingerprint(&replica.get_hash(id, length)?));
            }
        }
        let has_echo = GuardedBallot::has_claim(&ballot, VotePhase::Echoed);
        if !has_echo || log.can_claim(VotePhase::Echoed) {
            let (echo_hashes, length) = (&mut self.vote_guard.echo_hashes, ballot.get_length(VotePhase::Echoed));
            // The archive may have lost the block of an unchanged echo.
            let old_hash = echo_hashes.remove(&id).filter(|_| length == old.ballot.get_length(VotePhase::Echoed));
            let is_eligible = ballot.is_stopped() || replica.list_logs().len() <= MAX_GUARDED_ECHO_COUNT;
            if has_echo && is_eligible && echo_hashes.len() < MAX_GUARDED_ECHO_COUNT {
                echo_hashes.extend(old_hash.or_else(|| replica.get_hash(id, length)).map(|hash| (id, hash)));
            }
        }
        self.vote_guard.ballots[id] = guarded;
        self.is_vote_guard_dirty |= guarded != old;
        Some(())
    }
}

fn begin_recovery(replica: &mut Replica, id: ChargerId, guarded: &GuardedBallot) {
    BallotEditor::new(replica, id).restore_ballot(guarded.ballot, guarded.fingerprints);
}
