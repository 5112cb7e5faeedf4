//! The members of one committee, with the lengths that they claim and those that this node has verified.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Statement, ValleyIndex, Valleys, VotePhase};
use foldhash::HashMap;

use super::length_table::LengthTable;
use super::member::{Member, PhaseClaim};
use super::verification::{Ceilings, Verification, VerificationPriority, collect_batches};
use crate::Replica;
use crate::replica::Lanes;

/// The phases whose claims can finalize an entry. The others matter only to a node that publishes statements.
pub(super) const FINALIZING_SIDES: [VotePhase; 2] = [VotePhase::Accepted, VotePhase::Echoed];

/// The greatest length of `log` in the latest statements, and one `signer` that claims it.
struct GreatestClaim {
    log: ChargerId,
    length: u32,
    signer: ChargerId,
}

/// The lengths in both tables only grow, because a claim counts even once it is released.
pub(super) struct Members {
    valley: ValleyIndex,
    /// In ascending order.
    members: Vec<(ChargerId, Member)>,
    /// Maps a charger to its index in `members`.
    indexes: HashMap<ChargerId, u32>,
    /// Those of [`FINALIZING_SIDES`], on whatever branch.
    claimed: LengthTable,
    /// On the followed branches.
    verified: LengthTable,
    /// See [`Self::find_greatest_claim`].
    greatest_claims: RefCell<Vec<GreatestClaim>>,
    /// Those that have raised an echo or an accept in `verified`, and are not stored yet.
    pub counted_statements: Vec<Arc<Statement>>,
}

impl Members {
    pub fn new(valley: ValleyIndex) -> Self {
        let (claimed, verified) = Default::default();
        Self {
            valley,
            members: Vec::new(),
            indexes: HashMap::default(),
            claimed,
            verified,
            greatest_claims: RefCell::default(),
            counted_statements: Vec::new(),
        }
    }

    /// Makes the ascending `ids` the members, of a valley with `log_count` logs. Returns whether one of them is new.
    pub fn replace_members(
        &mut self,
        ids: &[ChargerId],
        is_non_core: impl Fn(ChargerId) -> bool,
        log_count: usize,
    ) -> bool {
        let old_indexes = Vec::from_iter(ids.iter().map(|&id| self.find_index(id)));
        self.members = Vec::from_iter(ids.iter().zip(&old_indexes).map(|(&id, old_index)| {
            let mut member = old_index.map(|index| std::mem::take(&mut self.members[index].1)).unwrap_or_default();
            member.is_non_core = is_non_core(id);
            (id, member)
        }));
        self.greatest_claims.get_mut().clear();
        self.indexes = ids.iter().copied().zip(0..).collect();
        self.claimed = self.claimed.reshape(&old_indexes, log_count);
        self.verified = self.verified.reshape(&old_indexes, log_count);
        old_indexes.contains(&None)
    }

    #[inline]
    fn find_index(&self, id: ChargerId) -> Option<usize> {
        self.indexes.get(&id).map(|&index| index as usize)
    }

    pub fn find_member(&self, id: ChargerId) -> Option<&Member> {
        Some(&self.members[self.find_index(id)?].1)
    }

    pub fn find_member_mut(&mut self, id: ChargerId) -> Option<&mut Member> {
        self.find_index(id).map(|index| &mut self.members[index].1)
    }

    pub fn list_members(&self) -> impl Iterator<Item = (ChargerId, &Member)> {
        self.members.iter().map(|(id, member)| (*id, member))
    }

    /// Starts to load what [`Self::add_statement`] changes for `signer`.
    pub fn prefetch_member(&self, signer: ChargerId) {
        if let Some(index) = self.find_index(signer) {
            self.claimed.prefetch_rows(index);
            self.members[index].1.prefetch_pending();
        }
    }

    /// `statement` must be newer than the latest one of its signer, who must be a member.
    pub fn add_statement(&mut self, statement: &Arc<Statement>, sections: Range<u16>, valleys: &Valleys) {
        let index = self.find_index(statement.signer).expect("the signer is a member");
        self.members[index].1.add_statement(statement, sections, valleys, self.valley);
        self.greatest_claims.get_mut().retain_mut(|claim| {
            let length = statement.get_greatest_length(claim.log);
            if length >= claim.length {
                (claim.length, claim.signer) = (length, statement.signer);
            }
            length == claim.length || claim.signer != statement.signer
        });
        for phase in FINALIZING_SIDES {
            for (batch, lengths) in self.read_latest_lengths(index, phase, valleys).iter().enumerate() {
                self.claimed.raise_lanes(phase, index, batch, lengths);
            }
        }
    }

    /// Reads the latest statements again, after the followed branches, the valley's logs or the node's role have
    /// changed.
    pub fn reopen_statements(&mut self, valleys: &Valleys) {
        for index in 0..self.members.len() {
            if let Some((statement, sections)) = self.members[index].1.take_latest() {
                self.add_statement(&statement, sections, valleys);
            }
        }
    }

    /// Returns the most entries of `log` that a latest statement claims, in any phase. Every contact asks that for each
    /// convicted log, so the result is kept up to date from the first call on.
    pub fn find_greatest_claim(&self, log: ChargerId) -> u32 {
        let mut claims = self.greatest_claims.borrow_mut();
        if let Some(claim) = claims.iter().find(|claim| claim.log == log) {
            return claim.length;
        }
        let statements = self.members.iter().filter_map(|(_, member)| member.get_latest());
        let (length, signer) = statements.map(|it| (it.get_greatest_length(log), it.signer)).max().unwrap_or_default();
        claims.push(GreatestClaim { log, length, signer });
        length
    }

    /// Returns the lengths that `id` claims to have accepted, on whatever branches.
    #[inline(always)]
    pub fn get_claimed_accepts(&self, id: ChargerId, batch: usize) -> Lanes {
        let Some(index) = self.find_index(id) else { return Lanes::default() };
        self.claimed.get_lanes(VotePhase::Accepted, index, batch)
    }

    /// Returns the lengths that `id` claims on `phase`, on whatever branches.
    #[inline]
    pub fn get_claimed_lengths(&self, id: ChargerId, phase: VotePhase, batch: usize, valleys: &Valleys) -> Lanes {
        match self.find_index(id) {
            Some(index) if FINALIZING_SIDES.contains(&phase) => self.claimed.get_lanes(phase, index, batch),
            Some(index) => self.read_latest_lengths(index, phase, valleys)[batch],
            None => Lanes::default(),
        }
    }

    fn read_latest_lengths(&self, index: usize, phase: VotePhase, valleys: &Valleys) -> Vec<Lanes> {
        let claims = self.members[index].1.list_latest_sections().flat_map(|section| section.list_lengths(phase));
        collect_batches(claims, valleys, self.valley)
    }

    #[inline(always)]
    pub fn find_verified_lengths(&self, id: ChargerId, phase: VotePhase, batch: usize) -> Option<Lanes> {
        Some(self.verified.get_lanes(phase, self.find_index(id)?, batch))
    }

    /// Returns the explicit claims in latest statements that are not on the followed branches, or not yet.
    pub fn list_foreign_claims(&self) -> impl Iterator<Item = (PhaseClaim, &Arc<Statement>)> {
        self.members.iter().flat_map(|(_, member)| member.list_foreign_claims())
    }

    /// Returns whether the verified length grew.
    pub fn raise_backing(&mut self, id: ChargerId, phase: VotePhase, log_index: usize, length: u32) -> bool {
        self.find_index(id).is_some_and(|index| self.verified.raise_length(phase, index, log_index, length))
    }

    /// Cuts what was verified for a log back to `length`, after the followed branch has changed there.
    pub fn truncate_backing(&mut self, log: ChargerId, log_index: usize, length: u32) {
        self.verified.truncate_log(log_index, length);
        self.members.iter_mut().for_each(|(_, member)| member.witnesses.drop_explicit_claims(log));
    }

    /// Verifies claims between the final lengths and `ceilings`. Returns whether the rules must run again.
    pub fn verify_statements(&mut self, replica: &Replica, ceilings: &Ceilings) -> bool {
        self.members.iter().for_each(|(_, member)| member.prefetch_pending());
        let (mut verification, mut needs_tally) =
            (Verification::new(replica, self.valley, ceilings, &mut self.verified), false);
        for (index, (_, member)) in self.members.iter_mut().enumerate().filter(|(_, (_, member))| member.has_pending())
        {
            // Accepts go first, because they imply echoes.
            for phase in [VotePhase::Accepted].into_iter().chain(VotePhase::TENTATIVE) {
                // The table spares most reads of the statements themselves, which are rarely in the processor's cache.
                let get_claims = |batch| self.claimed.get_lanes(phase, index, batch);
                let priority = match phase {
                    _ if !member.has_open_digest(phase) => continue,
                    VotePhase::Voted | VotePhase::Ratified if verification.covers_phase(phase) => {
                        VerificationPriority::Now
                    }
                    _ => verification.assess_priority(phase, index, get_claims),
                };
                match priority {
                    VerificationPriority::Now => needs_tally |= member.verify_digests(phase, index, &mut verification),
                    VerificationPriority::Later if verification.holds_entries(get_claims) => {
                        member.close_digests(phase, 1)
                    }
                    VerificationPriority::Later => {}
                    VerificationPriority::Never => member.close_digests(phase, 0),
                }
            }
            needs_tally |= member.verify_explicit_claims(index, &mut verification);
        }
        self.counted_statements.append(&mut verification.counted_statements);
        needs_tally
    }
}
