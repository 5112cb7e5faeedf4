//! The part of the rollback guard that covers ballots and statements.

use cowbridge_protocol::{ChargerId, Hash, Scope};

use super::Store;
use super::guard_files::{GuardFile, GuardedBallot, MAX_GUARDED_VOTE_COUNT};
use crate::replica::Log;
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

    /// Returns the hash of the vote on log `id`, if the guard has more than its fingerprint.
    pub fn find_vote_hash(&self, id: ChargerId) -> Option<Hash> {
        self.vote_guard.vote_hashes.get(&id).copied()
    }

    /// Gives each log its guarded ballot, which counts once the data is known to match it.
    pub fn restore_ballots(&self, replica: &mut Replica) {
        (0..).zip(&self.vote_guard.ballots).for_each(|(id, guarded)| begin_recovery(replica.get_log_mut(id), guarded));
    }

    /// Empties log `id` but for its ballot, so that phones bring it again.
    pub fn reset_log(&mut self, id: ChargerId, replica: &mut Replica, identity: &Identity) {
        self.update_vote_guard(replica, identity);
        // Phones bring final entries stripped, and the node takes those only below the claimed accepted length.
        let log = replica.get_log_mut(id);
        *log = Log { claimed_accepted_length: log.claimed_accepted_length, ..Log::new(id) };
        begin_recovery(log, &self.vote_guard.ballots[id as usize]);
        replica.mark_dirty(id);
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
        self.persist_own_log(replica)?;
        if std::mem::take(&mut self.is_vote_guard_dirty) {
            self.write_durably(|store| store.vote_guard.save(&mut *store.secure_disk))?;
        }
        Ok(permits)
    }

    /// Copies changed ballots into the in-memory guard.
    fn update_vote_guard(&mut self, replica: &mut Replica, identity: &Identity) {
        self.vote_guard.ballots.resize(replica.list_logs().len(), GuardedBallot::default());
        for id in 0..replica.count_logs() {
            let guarded = self.vote_guard.ballots[id as usize];
            if guarded.ballot != replica.get_log(id).ballot
                && self.guard_ballot(id, guarded, replica, identity).is_none()
            {
                // The next commit repairs the damage. Until then the node claims no more than the guard holds.
                begin_recovery(replica.get_log_mut(id), &guarded);
            }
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
            log.ballot.get_accepted() >= old.ballot.get_accepted()
                && log.ballot.get_finalized() >= old.ballot.get_finalized()
                && log.ballot.is_stopped() >= old.ballot.is_stopped(),
            "log={id}: {:?} retracts the guarded {:?}",
            log.ballot,
            old.ballot
        );
        let compute_fingerprint = |length| Some(identity.compute_fingerprint(&replica.get_hash(id, length)?));
        let (ballot, mut guarded) = (log.ballot, GuardedBallot { ballot: log.ballot, ..old });
        if ballot.get_accepted() != old.ballot.get_accepted() {
            guarded.accepted = compute_fingerprint(ballot.get_accepted())?;
        }
        if ballot.get_voted() <= ballot.get_accepted() {
            guarded.voted = None;
        } else if ballot.get_voted() != old.ballot.get_voted() {
            guarded.voted = Some(compute_fingerprint(ballot.get_voted())?);
        }
        if guarded.voted.is_none() || log.can_claim_vote() {
            let vote_hashes = &mut self.vote_guard.vote_hashes;
            // The archive may have lost the block of an unchanged vote.
            let old_hash = vote_hashes.remove(&id).filter(|_| ballot.get_voted() == old.ballot.get_voted());
            let is_eligible = ballot.is_stopped() || replica.list_logs().len() <= MAX_GUARDED_VOTE_COUNT;
            if guarded.voted.is_some() && is_eligible && vote_hashes.len() < MAX_GUARDED_VOTE_COUNT {
                vote_hashes
                    .extend(old_hash.or_else(|| replica.get_hash(id, ballot.get_voted())).map(|hash| (id, hash)));
            }
        }
        (self.vote_guard.ballots[id as usize], self.is_vote_guard_dirty) = (guarded, true);
        Some(())
    }
}

fn begin_recovery(log: &mut Log, guarded: &GuardedBallot) {
    log.ballot = guarded.ballot;
    log.unrecovered_accept = Some(guarded.accepted).filter(|_| guarded.ballot.get_accepted() > 0);
    log.unrecovered_vote = guarded.voted;
}
