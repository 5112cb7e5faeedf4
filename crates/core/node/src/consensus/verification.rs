//! Checks the digests of one valley against the replica.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Section, Statement, ValleyIndex, Valleys, VotePhase};

use super::length_table::LengthTable;
use super::member::PhaseClaim;
use super::members::FINALIZING_SIDES;
use crate::Replica;
use crate::replica::{LANE_COUNT, Lanes, Log, combine_lanes, exceeds_anywhere, keep_lengths_above};

/// Per phase and batch, the lengths beyond which verifying a claim cannot change what the node concludes. It is empty
/// for a phase that the node does not verify.
pub(super) type Ceilings = [Vec<Lanes>; VotePhase::COUNT];

/// When verifying some claims can change a conclusion.
pub(super) enum VerificationPriority {
    Never,
    Later,
    Now,
}

pub(super) enum DigestCheck {
    /// It covers nothing beyond what is final or verified.
    Obsolete,
    /// Its entries have not arrived, or it cannot change a conclusion yet.
    Deferred,
    /// There is an undiscovered fork in this section. Later statements will list that log singly.
    Mismatch,
    Match,
}

/// Returns the lengths of those `claims` that are on logs of `valley`, by batch.
#[inline]
pub(super) fn collect_batches(
    claims: impl Iterator<Item = (ChargerId, u32)>,
    valleys: &Valleys,
    valley: ValleyIndex,
) -> Vec<Lanes> {
    let mut batches = vec![Lanes::default(); valleys.get_valley(valley).logs.len().div_ceil(LANE_COUNT)];
    let lengths = batches.as_flattened_mut();
    claims.for_each(|(log, length)| {
        valleys.find_log_index(valley, log).into_iter().for_each(|index| lengths[index] = length)
    });
    batches
}

/// One pass over the members of a committee. A `member` argument is the index of a row in `verified`.
pub(super) struct Verification<'a> {
    replica: &'a Replica,
    valley: ValleyIndex,
    final_lengths: Vec<Lanes>,
    held_lengths: Vec<Lanes>,
    /// No greater than the held lengths.
    ceilings: Ceilings,
    verified: &'a mut LengthTable,
    /// Those with an echo or an accept that this pass has counted.
    pub counted_statements: Vec<Arc<Statement>>,
}

impl<'a> Verification<'a> {
    pub fn new(replica: &'a Replica, valley: ValleyIndex, ceilings: &Ceilings, verified: &'a mut LengthTable) -> Self {
        let [final_lengths, held_lengths] = [Log::get_confirmed, |log: &Log| log.get_held()].map(|get_length| {
            Vec::from_iter(
                (0..replica.count_batches(valley)).map(|batch| replica.collect_lanes(valley, batch, get_length)),
            )
        });
        let ceilings = ceilings.each_ref().map(|ceilings| {
            ceilings.iter().zip(&held_lengths).map(|(ceiling, held)| combine_lanes(ceiling, held, u32::min)).collect()
        });
        Self { replica, valley, final_lengths, held_lengths, ceilings, verified, counted_statements: Vec::new() }
    }

    pub fn get_replica(&self) -> &'a Replica {
        self.replica
    }

    pub fn note_counted_statement(&mut self, statement: &Arc<Statement>, phase: VotePhase) {
        self.counted_statements.extend(FINALIZING_SIDES.contains(&phase).then(|| statement.clone()));
    }

    pub fn covers_phase(&self, phase: VotePhase) -> bool {
        !self.ceilings[phase as usize].is_empty()
    }

    /// `get_claims` takes the index of a batch.
    #[inline]
    pub fn assess_priority(
        &self,
        phase: VotePhase,
        member: usize,
        get_claims: impl Fn(usize) -> Lanes,
    ) -> VerificationPriority {
        let mut priority = VerificationPriority::Never;
        for (batch, (ceilings, floors)) in self.ceilings[phase as usize].iter().zip(&self.final_lengths).enumerate() {
            let (claims, known) =
                (get_claims(batch), combine_lanes(&self.verified.get_lanes(phase, member, batch), floors, u32::max));
            if exceeds_anywhere(&combine_lanes(&claims, ceilings, u32::min), &known) {
                return VerificationPriority::Now;
            } else if exceeds_anywhere(&claims, &known) {
                priority = VerificationPriority::Later;
            }
        }
        priority
    }

    /// Returns whether the replica holds as many entries as `get_claims` returns for each batch.
    #[inline]
    pub fn holds_entries(&self, get_claims: impl Fn(usize) -> Lanes) -> bool {
        !self.held_lengths.iter().enumerate().any(|(batch, held)| exceeds_anywhere(&get_claims(batch), held))
    }

    /// Counts the claims under a digest if it is needed and matches. Calls `visit` with each batch that has grown, and
    /// with the lengths that the member had backed there and that `section` neither repeats nor supersedes.
    pub fn check_digest(
        &mut self,
        section: Section,
        phase: VotePhase,
        member: usize,
        mut visit: impl FnMut(&Self, usize, Lanes),
    ) -> DigestCheck {
        let valleys = self.replica.get_directory().get_valleys();
        let claims = collect_batches(section.list_digested(phase), valleys, self.valley);
        match self.assess_priority(phase, member, |batch| claims[batch]) {
            VerificationPriority::Never => return DigestCheck::Obsolete,
            VerificationPriority::Now if self.holds_entries(|batch| claims[batch]) => {}
            _ => return DigestCheck::Deferred,
        }
        let binding_phase = section.find_binding_phase(phase);
        let Some(hashes) = self.replica.collect_hashes(section.list_digested(binding_phase)) else {
            return DigestCheck::Deferred;
        };
        if !section.matches_digest(binding_phase, &hashes) {
            return DigestCheck::Mismatch;
        }
        let implied_echoes = (phase == VotePhase::Accepted).then(|| self.collect_implied_echoes(section));
        // Only an accept that implies an echo stands for an earlier one, and only a verified one stands for an echo.
        let accepts = (phase != VotePhase::Accepted)
            .then(|| collect_batches(section.list_digested(VotePhase::Accepted), valleys, self.valley));
        for (batch, lengths) in claims.iter().enumerate() {
            if self.verified.raise_lanes(phase, member, batch, lengths) {
                let claimed = accepts.as_ref().map_or(*lengths, |it| combine_lanes(lengths, &it[batch], u32::max));
                let covered = match &implied_echoes {
                    Some(implied_echoes) => implied_echoes[batch],
                    None if phase.is_releasable() => claimed,
                    None => *lengths,
                };
                // A final claim stays a witness only if the section drops it in every phase, which few honest ones do.
                let floors =
                    combine_lanes(&covered, &combine_lanes(&claimed, &self.final_lengths[batch], u32::min), u32::max);
                visit(self, batch, keep_lengths_above(&self.verified.get_lanes(phase, member, batch), &floors));
            }
        }
        for (batch, lengths) in implied_echoes.iter().flatten().enumerate() {
            self.verified.raise_lanes(VotePhase::Echoed, member, batch, lengths);
        }
        DigestCheck::Match
    }

    pub fn collect_implied_echoes(&self, section: Section) -> Vec<Lanes> {
        collect_batches(section.list_implied_echoes(), self.replica.get_directory().get_valleys(), self.valley)
    }

    /// Lists the claims under the verified digest of `statement`, on the logs of `batch` with a nonzero lane in `mask`.
    pub fn list_digested_claims(
        &self,
        statement: &Statement,
        phase: VotePhase,
        batch: usize,
        mask: Lanes,
    ) -> impl Iterator<Item = PhaseClaim> {
        let logs = &self.replica.get_directory().get_valleys().get_valley(self.valley).logs[batch * LANE_COUNT..];
        let logs =
            logs.iter().zip(mask).filter(|&(&log, lane)| lane > 0 && statement.find_explicit_claim(log).is_none());
        logs.filter_map(move |(&log, _)| {
            let length = Some(statement.get_length(log, phase)).filter(|&length| length > 0)?;
            Some(PhaseClaim { log, phase, claim: self.replica.get_claim(log, length)? })
        })
    }

    pub fn find_batch(&self, log: ChargerId) -> Option<usize> {
        Some(self.replica.get_directory().get_valleys().find_log_index(self.valley, log)? / LANE_COUNT)
    }

    /// Counts a claim that is known to lie on the followed branch of `log`. Returns whether the verified length grew.
    pub fn count_claim(&mut self, phase: VotePhase, member: usize, log: ChargerId, length: u32) -> bool {
        let log_index = self.replica.get_directory().get_valleys().find_log_index(self.valley, log);
        self.verified.raise_length(phase, member, log_index.expect("the log is of this valley"), length)
    }
}
