//! The statements of one member of a committee.
//!
//! A section of a statement counts only once its digest has been recomputed from the replica. Statements travel ahead
//! of their entries, so a few older ones are kept until a newer one can be verified.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Claim, Section, Statement, ValleyIndex, Valleys, VotePhase, prefetch_slice};

use super::dead_claims::DeadClaims;
use super::verification::{DigestCheck, Verification};
use super::witnesses::Witnesses;

const MAX_PENDING_COUNT: usize = 6;
/// For a non-core member or a large statement, only the oldest and the newest stay.
const REDUCED_PENDING_COUNT: usize = 2;
/// Exceeds an honest statement on every log at full size.
const LARGE_STATEMENT_BYTES: usize = 32 * 1_024;

/// A claim on a log that is listed singly.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) struct PhaseClaim {
    pub log: ChargerId,
    pub phase: VotePhase,
    pub claim: Claim,
}

/// A statement, and the parts of it that are not yet verified.
struct Pending {
    statement: Arc<Statement>,
    /// From the first to the last section that has a log of the valley.
    sections: Range<u16>,
    /// Per phase, whether a digest may still raise the backing.
    is_open: [bool; VotePhase::COUNT],
    exceptions: Option<Box<Exceptions>>,
}

/// What a statement has only while logs are forked, stopped or flooding.
#[derive(Default)]
struct Exceptions {
    /// Per phase, bit `index % 64` is set if the digest of that section does not match the replica.
    mismatch_masks: [u64; VotePhase::COUNT],
    explicit_claims: Vec<PhaseClaim>,
}

impl Pending {
    fn new(statement: Arc<Statement>, sections: Range<u16>, valleys: &Valleys, valley: ValleyIndex) -> Self {
        let explicit_claims =
            sections.clone().flat_map(|index| statement.get_section(index.into()).list_explicit_claims());
        let explicit_claims =
            explicit_claims.filter(|explicit| valleys.find_valley(explicit.log) == Some(valley)).flat_map(|explicit| {
                let find_claim =
                    |phase| Some(PhaseClaim { log: explicit.log, phase, claim: explicit.claims[phase as usize]? });
                VotePhase::ALL.into_iter().filter_map(find_claim)
            });
        let is_open = VotePhase::ALL
            .map(|phase| sections.clone().any(|index| statement.get_section(index.into()).has_phase(phase)));
        let explicit_claims = Vec::from_iter(explicit_claims);
        let exceptions =
            (!explicit_claims.is_empty()).then(|| Box::new(Exceptions { explicit_claims, ..Exceptions::default() }));
        Self { statement, sections, is_open, exceptions }
    }

    fn list_explicit_claims(&self) -> &[PhaseClaim] {
        self.exceptions.as_ref().map_or(&[], |exceptions| &exceptions.explicit_claims)
    }
}

#[derive(Default)]
pub(super) struct Member {
    /// See [`cowbridge_fba::Federation::is_non_core`]. Such a member gets no witnesses for its digests, which could
    /// each pin a statement.
    pub is_non_core: bool,
    /// With the sections that cover the valley.
    latest: Option<(Arc<Statement>, Range<u16>)>,
    /// Newest first.
    pending: Vec<Pending>,
    pub witnesses: Witnesses,
    pub dead_claims: DeadClaims,
}

impl Member {
    pub fn get_latest(&self) -> Option<&Arc<Statement>> {
        self.latest.as_ref().map(|(statement, _)| statement)
    }

    /// Returns the sections of the latest statement that cover the valley. The first declares the quorum set for it.
    pub fn list_latest_sections(&self) -> impl Iterator<Item = Section<'_>> {
        let latest = self.latest.iter();
        latest.flat_map(|(statement, sections)| sections.clone().map(|index| statement.get_section(index.into())))
    }

    /// Returns whether [`Self::verify_explicit_claims`] has anything to count.
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn prefetch_pending(&self) {
        prefetch_slice(&self.pending);
    }

    pub fn has_open_digest(&self, phase: VotePhase) -> bool {
        self.pending.iter().any(|pending| pending.is_open[phase as usize])
    }

    /// Gives up on the digests of `phase` in all but the newest `kept_count` pending statements.
    pub fn close_digests(&mut self, phase: VotePhase, kept_count: usize) {
        let open = self.pending.iter_mut().filter(|pending| pending.is_open[phase as usize]);
        open.skip(kept_count).for_each(|pending| pending.is_open[phase as usize] = false);
    }

    pub fn add_statement(
        &mut self,
        statement: &Arc<Statement>,
        sections: Range<u16>,
        valleys: &Valleys,
        valley: ValleyIndex,
    ) {
        let is_reduced = self.is_non_core || statement.as_bytes().len() > LARGE_STATEMENT_BYTES;
        while self.pending.len() >= if is_reduced { REDUCED_PENDING_COUNT } else { MAX_PENDING_COUNT } {
            // The oldest stays, because entries catch up with it first. Of the others, evict the one whose neighbours
            // are closest in time, so that verified lengths advance in even steps.
            let counters = self.pending.iter().map(|pending| pending.statement.counter);
            let neighbors = [statement.counter].into_iter().chain(counters.clone()).zip(counters.skip(1));
            let gaps = neighbors.map(|(newer, older)| newer.abs_diff(older));
            self.pending.remove(gaps.zip(0..).min().map_or(0, |(_, index)| index));
        }
        self.pending.reserve_exact(1);
        self.pending.insert(0, Pending::new(statement.clone(), sections.clone(), valleys, valley));
        self.latest = Some((statement.clone(), sections));
    }

    /// Removes the latest statement, so that it can be added again.
    pub fn take_latest(&mut self) -> Option<(Arc<Statement>, Range<u16>)> {
        let (statement, sections) = self.latest.take()?;
        self.pending.retain(|pending| !Arc::ptr_eq(&pending.statement, &statement));
        Some((statement, sections))
    }

    /// Returns the explicit claims of the latest statement that the replica could not confirm.
    pub fn list_foreign_claims(&self) -> impl Iterator<Item = (PhaseClaim, &Arc<Statement>)> {
        let is_latest =
            |pending: &&Pending| self.get_latest().is_some_and(|latest| Arc::ptr_eq(latest, &pending.statement));
        let latest = self.pending.first().filter(is_latest).into_iter();
        latest.flat_map(|pending| pending.list_explicit_claims().iter().map(|&explicit| (explicit, &pending.statement)))
    }

    /// Verifies the newest digests of `phase` that are needed and that the replica allows. Returns whether one matched.
    pub fn verify_digests(&mut self, phase: VotePhase, member_index: usize, verification: &mut Verification) -> bool {
        let (mut has_grown, mut is_superseded) = (false, false);
        for pending in self.pending.iter_mut().filter(|pending| pending.is_open[phase as usize]) {
            let Pending { statement, sections, is_open, exceptions } = pending;
            is_open[phase as usize] = false;
            if is_superseded {
                continue;
            }
            let mut mismatch_mask = exceptions.as_ref().map_or(0, |held| held.mismatch_masks[phase as usize]);
            for index in sections.clone().filter(move |index| mismatch_mask >> (index % 64) & 1 == 0) {
                let keep_witness = |verification: &Verification, batch, omitted_lengths| {
                    if !self.is_non_core {
                        self.witnesses.keep_digest((statement, index), phase, batch, omitted_lengths, verification);
                    }
                };
                match verification.check_digest(statement.get_section(index.into()), phase, member_index, keep_witness)
                {
                    DigestCheck::Obsolete => {}
                    DigestCheck::Deferred => is_open[phase as usize] = true,
                    DigestCheck::Mismatch => mismatch_mask |= 1 << (index % 64),
                    DigestCheck::Match => {
                        has_grown = true;
                        verification.note_counted_statement(statement, phase);
                    }
                }
            }
            if mismatch_mask != 0 {
                exceptions.get_or_insert_default().mismatch_masks[phase as usize] = mismatch_mask;
            }
            is_superseded = has_grown && !is_open[phase as usize] && mismatch_mask == 0;
        }
        has_grown
    }

    /// Counts the explicit claims that lie on followed branches, and drops statements with nothing left to verify. Returns
    /// whether the backing grew, or a claim is on no followed branch or may contradict such a claim.
    pub fn verify_explicit_claims(&mut self, member_index: usize, verification: &mut Verification) -> bool {
        let (replica, mut pending, mut needs_tally) =
            (verification.get_replica(), std::mem::take(&mut self.pending), false);
        for Pending { statement, exceptions, .. } in &mut pending {
            let Some(Exceptions { explicit_claims, .. }) = exceptions.as_deref_mut() else { continue };
            let is_latest = self.get_latest().is_some_and(|latest| Arc::ptr_eq(latest, statement));
            explicit_claims.retain(|&explicit @ PhaseClaim { log: id, phase, claim }| {
                let log = replica.get_log(id);
                // A stopped log repeats its last claims, and each check of an archived one would read the disk.
                if claim.length <= log.get_floor()
                    && (self.dead_claims.renew_claim(explicit, statement)
                        || self.witnesses.renew_explicit_claim(explicit, statement)
                        || replica.get_hash(id, claim.length).is_none())
                {
                    return false;
                }
                if !replica.holds_claim(id, &claim) {
                    needs_tally |= is_latest;
                    let is_pending = is_latest || (claim.length > log.get_held() && !log.get_ballot().is_stopped());
                    if !is_pending {
                        self.dead_claims.keep_superseded_claim(explicit, statement);
                    }
                    return is_pending;
                }
                if verification.count_claim(phase, member_index, id, claim.length) {
                    needs_tally = true;
                    verification.note_counted_statement(statement, phase);
                }
                self.witnesses.keep_explicit_claim(explicit, statement, replica);
                false
            });
        }
        pending.retain(|pending| pending.is_open != [false; _] || !pending.list_explicit_claims().is_empty());
        pending.shrink_to(REDUCED_PENDING_COUNT);
        self.pending = pending;
        needs_tally || self.get_latest().is_some_and(|latest| self.dead_claims.is_comparison_due(latest))
    }
}
