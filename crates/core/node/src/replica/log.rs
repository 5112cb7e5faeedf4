//! One log in a replica, and the lengths that relate its entries, its accounts and its votes.

use cowbridge_fba::{Ballot, PlanId, PlanSwitch, Terms, VotePhase};
use cowbridge_ledger::{Chain, Dependency, Rejection};
use cowbridge_protocol::ChargerId;

use super::log_accounts::LogAccounts;
use super::log_content::LogContent;
use super::log_entries::LogEntries;
use super::log_votes::LogVotes;
use crate::identity::Fingerprint;

/// Agreement reads only lengths, hashes and switch entries. Whatever needs a balance goes through
/// [`Self::get_accounts`].
pub(crate) struct Log {
    pub(super) entries: LogEntries,
    pub(super) content: LogContent,
    pub(super) votes: LogVotes,
}

/// A log that is started under a published plan also cites that plan, in an entry that begins no term.
#[inline]
pub(super) fn select_terms(switches: &[PlanSwitch], first_plan: PlanId) -> Terms<'_> {
    Terms { first_plan, switches: &switches[switches.partition_point(|switch| switch.plan <= first_plan)..] }
}

impl Log {
    pub(super) fn new(id: ChargerId) -> Self {
        Self {
            entries: LogEntries::default(),
            content: LogContent::Applied(LogAccounts::new(id).into()),
            votes: LogVotes::default(),
        }
    }

    #[inline]
    pub fn get_entries(&self) -> &LogEntries {
        &self.entries
    }

    #[inline]
    pub fn get_content(&self) -> &LogContent {
        &self.content
    }

    /// Returns `None` unless the log is applied.
    #[inline]
    pub fn get_accounts(&self) -> Option<&LogAccounts> {
        if let LogContent::Applied(accounts) = &self.content { Some(accounts) } else { None }
    }

    /// For a log that is known to be applied, as the own one always is.
    #[track_caller]
    pub fn expect_accounts(&self) -> &LogAccounts {
        self.get_accounts().expect("the log is applied")
    }

    #[track_caller]
    pub(super) fn expect_accounts_mut(&mut self) -> &mut LogAccounts {
        let LogContent::Applied(accounts) = &mut self.content else { panic!("the log is not applied") };
        accounts
    }

    /// Returns why the next entry is not applied, or in another state not decoded.
    #[inline]
    pub fn get_rejection(&self) -> Option<&Rejection> {
        self.content.get_rejection()
    }

    #[inline]
    pub fn get_chain(&self) -> &Chain {
        self.entries.get_chain()
    }

    #[inline]
    pub fn get_held(&self) -> u32 {
        self.entries.get_length()
    }

    /// Returns the ballot as in the guard. [`Self::get_length`] limits it to what the data confirms.
    pub fn get_ballot(&self) -> Ballot {
        self.votes.ballot
    }

    pub fn get_blocking_set_length(&self) -> u32 {
        self.votes.claimed_accepted_length
    }

    pub fn get_detached_claim(&self, phase: VotePhase) -> Option<Fingerprint> {
        self.votes.detached_claims[phase as usize]
    }

    /// Panics unless the prefixes nest. No input can break this.
    pub fn assert_invariants(&self) {
        let (id, held, archived) = (self.content.get_prefix().get_log(), self.get_held(), self.get_archived_length());
        let (checked, decoded) = (self.get_checked(), self.get_decoded());
        let end = self.get_chain().get_end().max(self.entries.get_start_length());
        assert_eq!(held, end, "log={id}: held is not the end of the chain");
        assert!(archived <= held, "log={id}: archived={archived} exceeds held={held}");
        assert!(checked <= decoded && decoded <= held, "log={id}: checked={checked}, decoded={decoded}, held={held}");
        for phase in VotePhase::ALL {
            let length = self.get_length(phase);
            assert!(length <= held, "log={id}: length={length} of {phase:?} is attached, and exceeds held={held}");
        }
    }

    /// Returns 0 unless the log is applied.
    #[inline]
    pub fn get_checked(&self) -> u32 {
        self.get_accounts().map_or(0, |accounts| accounts.get_state().get_length())
    }

    /// Returns the length of the prefix whose switch entries are known. What the node has not checked of it is final.
    #[inline]
    pub fn get_decoded(&self) -> u32 {
        self.content.get_decoded_length()
    }

    /// Returns the switch entries of the decoded prefix.
    #[inline]
    pub fn list_plan_switches(&self) -> &[PlanSwitch] {
        self.content.list_plan_switches()
    }

    #[inline]
    pub fn get_terms(&self, first_plan: PlanId) -> Terms<'_> {
        select_terms(self.list_plan_switches(), first_plan)
    }

    pub fn get_archived_length(&self) -> u32 {
        self.entries.get_archived().get_length()
    }

    #[inline]
    pub fn is_detached(&self, phase: VotePhase) -> bool {
        self.votes.is_detached(phase)
    }

    /// Returns whether the followed branch is known to be the accepted one, and to hold the claim of `phase`.
    #[inline]
    pub fn can_claim(&self, phase: VotePhase) -> bool {
        !self.is_detached(VotePhase::Accepted) && !self.is_detached(phase)
    }

    /// Returns what the node backs of the followed branch on `phase`.
    #[inline]
    pub fn get_length(&self, phase: VotePhase) -> u32 {
        if self.can_claim(phase) { self.votes.ballot.get_length(phase) } else { 0 }
    }

    /// Like [`Self::get_length`], but 0 for a tentative claim that the accept covers. Neither a statement nor the guard
    /// names such a claim, so nothing may require its hash.
    #[inline]
    pub fn get_claimed_length(&self, phase: VotePhase) -> u32 {
        let length = self.get_length(phase);
        if phase == VotePhase::Accepted || length > self.get_accepted() { length } else { 0 }
    }

    #[inline]
    pub fn get_accepted(&self) -> u32 {
        self.get_length(VotePhase::Accepted)
    }

    /// Returns the length of the prefix that is decoded, and final by votes or by a certificate.
    pub fn get_finalized(&self) -> u32 {
        self.get_confirmed().max(self.get_certified().min(self.get_decoded()))
    }

    /// Returns the length of the longest held prefix that a certificate names.
    pub fn get_certified(&self) -> u32 {
        self.votes.certified_length
    }

    /// Returns the part of the final prefix that the ballot has finalized by votes.
    pub fn get_confirmed(&self) -> u32 {
        let finalized = self.votes.ballot.get_finalized().min(self.get_accepted());
        // Voting goes on from the start, because the node has no hash by which to claim anything shorter.
        finalized.max(self.entries.get_start_length()).min(self.get_decoded())
    }

    /// Returns the length of the prefix that is both final and checked.
    pub fn get_applied(&self) -> u32 {
        self.get_finalized().min(self.get_checked())
    }

    /// Returns the length of the final prefix, as far as it is applied if the log is.
    pub fn get_processed(&self) -> u32 {
        self.get_finalized().min(self.content.get_prefix().get_length())
    }

    /// Returns whether the followed branch has yet to reach again a head that a certificate had made final. The node
    /// may have claimed that head as accepted, so it must back no other branch.
    #[inline]
    pub fn has_lost_certified_head(&self) -> bool {
        let known_length = self.get_certified().max(self.votes.ballot.get_finalized());
        known_length.max(self.entries.get_start_length()) < self.votes.lost_certified_length
    }

    pub fn is_recovering(&self) -> bool {
        // A node never loses a ledger key, so entries that wait for one have never been final here.
        let lacks_key = matches!(self.get_rejection(), Some(Rejection::Pending(Dependency::Key(_))));
        self.get_confirmed() < self.votes.ballot.get_finalized()
            || (self.get_finalized() < self.votes.lost_certified_length && !lacks_key)
            || self.is_detached(VotePhase::Accepted)
    }

    /// Returns the length up to which entries need no authorizations, here or at any voter.
    pub fn get_claimed_accepted(&self) -> u32 {
        self.votes.claimed_accepted_length.max(self.votes.ballot.get_accepted())
    }

    pub fn count_missing_entries(&self) -> u32 {
        self.get_claimed_accepted().saturating_sub(self.get_held())
    }

    /// Counts the claimed entries that are missing, or that wait for a missing record.
    pub fn count_lagging_entries(&self) -> u32 {
        match self.get_rejection() {
            Some(Rejection::Pending(Dependency::Record(_))) => {
                self.get_claimed_accepted().saturating_sub(self.content.get_prefix().get_length())
            }
            _ => self.count_missing_entries(),
        }
    }

    /// Returns the length below which no other branch can matter.
    pub fn get_floor(&self) -> u32 {
        self.get_confirmed().max(self.entries.get_archived().final_length)
    }
}
