//! Statements in which one member backed the followed branches, as evidence in case it backs another.

use std::hash::BuildHasher;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Statement, VotePhase};
use foldhash::fast::FixedState;

use super::member::PhaseClaim;
use super::verification::Verification;
use crate::Replica;
use crate::replica::{LANE_COUNT, Lanes, keep_lengths_above};

/// Bounds the statements that the claims within final prefixes pin. An honest member's claims pin none but its latest.
const MAX_FINAL_CLAIM_COUNT: usize = 8;

/// The last statement verified in one phase of one batch.
struct DigestWitness {
    phase: VotePhase,
    batch: u16,
    /// The index of the verified section.
    section: u16,
    statement: Arc<Statement>,
}

#[derive(Default)]
pub(super) struct Witnesses {
    digests: Vec<DigestWitness>,
    /// For the claims that `digests` do not cover: at most one per log and phase, and one more accept that implies an
    /// echo.
    explicit_claims: Vec<(PhaseClaim, Arc<Statement>)>,
}

impl Witnesses {
    /// `log` has `log_index` in its valley.
    pub fn list_statements(
        &self,
        phase: VotePhase,
        log: ChargerId,
        log_index: usize,
    ) -> impl Iterator<Item = &Arc<Statement>> {
        let key = (phase, (log_index / LANE_COUNT) as u16);
        let digested = self.digests.iter().find(|held| (held.phase, held.batch) == key).map(|held| &held.statement);
        let explicit_claims =
            self.explicit_claims.iter().filter(move |(explicit, _)| (explicit.log, explicit.phase) == (log, phase));
        digested
            .filter(|statement| statement.find_explicit_claim(log).is_none())
            .into_iter()
            .chain(explicit_claims.map(|item| &item.1))
    }

    /// Makes `statement` the witness of `batch`. The previous one stays for the logs that are nonzero in
    /// `omitted_lengths`: a member that backs another branch lists that log singly, or not at all.
    pub fn keep_digest(
        &mut self,
        (statement, section): (&Arc<Statement>, u16),
        phase: VotePhase,
        batch: usize,
        mut omitted_lengths: Lanes,
        verification: &Verification,
    ) {
        if phase == VotePhase::Echoed
            && omitted_lengths != Lanes::default()
            && let Some(accept) =
                self.digests.iter().find(|held| (held.phase, held.batch) == (VotePhase::Accepted, batch as u16))
        {
            let implied_echoes =
                verification.collect_implied_echoes(accept.statement.get_section(accept.section.into()));
            omitted_lengths = keep_lengths_above(&omitted_lengths, &implied_echoes[batch]);
        }
        self.explicit_claims.retain(|(explicit, held)| {
            let is_verified =
                statement.get_section(section.into()).list_digested(phase).any(|(log, _)| log == explicit.log);
            !(is_verified
                && verification.find_batch(explicit.log) == Some(batch)
                && supersedes_claim(statement, phase, *explicit, held))
        });
        let witness = DigestWitness { phase, batch: batch as u16, section, statement: statement.clone() };
        let Some(held) = self.digests.iter_mut().find(|held| (held.phase, held.batch) == (phase, batch as u16)) else {
            self.digests.reserve_exact(1);
            return self.digests.push(witness);
        };
        let previous = std::mem::replace(held, witness).statement;
        for explicit in verification.list_digested_claims(&previous, phase, batch, omitted_lengths) {
            self.keep_explicit_claim(explicit, &previous, verification.get_replica());
        }
    }

    /// `explicit` must lie on the followed branch.
    pub fn keep_explicit_claim(&mut self, explicit: PhaseClaim, statement: &Arc<Statement>, replica: &Replica) {
        let PhaseClaim { log, phase, claim } = explicit;
        let is_same_kind =
            |other: &Statement| phase != VotePhase::Accepted || other.implies_echo(log) == statement.implies_echo(log);
        match self
            .explicit_claims
            .iter_mut()
            .find(|(held, other)| (held.log, held.phase) == (log, phase) && is_same_kind(other))
        {
            // A stopped log repeats its last claims. Moving their witnesses on lets the older statements go.
            Some(held) if held.0.claim.length <= claim.length => *held = (explicit, statement.clone()),
            Some(_) => {}
            None => {
                self.explicit_claims.push((explicit, statement.clone()));
                self.evict_final_claim(statement, replica);
            }
        }
    }

    /// Returns whether `explicit` is kept already, and moves it on to `statement`, which lists its log singly.
    pub fn renew_explicit_claim(&mut self, explicit: PhaseClaim, statement: &Arc<Statement>) -> bool {
        let is_same = |(held, other): &&mut (_, Arc<Statement>)| *held == explicit && !other.implies_echo(explicit.log);
        self.explicit_claims.iter_mut().find(is_same).map(|held| held.1 = statement.clone()).is_some()
    }

    /// Each charger ranks the logs differently, so that no member can make all of them evict the same claim.
    fn evict_final_claim(&mut self, newest: &Statement, replica: &Replica) {
        let hasher = FixedState::with_seed(replica.get_voter().map_or(0, |voter| voter.0.into()));
        let ranks = self.explicit_claims.iter().enumerate().filter_map(|(index, (explicit, statement))| {
            let is_final = explicit.claim.length <= replica.get_log(explicit.log).get_floor();
            (is_final && statement.counter < newest.counter).then(|| (hasher.hash_one(explicit.log.0), index))
        });
        let ranks = Vec::from_iter(ranks);
        if let Some(&(_, index)) = ranks.iter().max().filter(|_| ranks.len() > MAX_FINAL_CLAIM_COUNT) {
            self.explicit_claims.remove(index);
        }
    }

    pub fn drop_explicit_claims(&mut self, log: ChargerId) {
        self.explicit_claims.retain(|(explicit, _)| explicit.log != log);
    }
}

/// Returns whether the verified digest of `phase` in `statement` is evidence of all that `explicit` in `held` is.
fn supersedes_claim(statement: &Statement, phase: VotePhase, explicit: PhaseClaim, held: &Statement) -> bool {
    let log = explicit.log;
    let has_same_role = match (explicit.phase, phase) {
        (VotePhase::Echoed, VotePhase::Accepted) => statement.implies_echo(log),
        (VotePhase::Accepted, VotePhase::Accepted) => statement.implies_echo(log) || !held.implies_echo(log),
        (held_phase, phase) => held_phase == phase || (held_phase.is_releasable() && phase == VotePhase::Accepted),
    };
    has_same_role && statement.get_length(log, phase) >= explicit.claim.length
}
