//! The changes that agreement and recovery make to a log's ballot.

use cowbridge_fba::{Ballot, VotePhase};
use cowbridge_protocol::{ChargerId, Directory};

use super::log::select_terms;
use super::{Log, Replica};
use crate::identity::Fingerprint;

/// Changes what the node backs of one log, and nothing that it holds.
pub(crate) struct BallotEditor<'a> {
    id: ChargerId,
    log: &'a mut Log,
    directory: &'a Directory,
}

impl<'a> BallotEditor<'a> {
    #[inline]
    pub fn new(replica: &'a mut Replica, id: ChargerId) -> Self {
        Self { id, log: &mut replica.logs[id], directory: &replica.directory }
    }

    /// Installs a guarded ballot. Each claim is detached until the data is known to match its fingerprint.
    pub fn restore_ballot(self, ballot: Ballot, fingerprints: [Option<Fingerprint>; VotePhase::COUNT]) {
        (self.log.votes.ballot, self.log.votes.detached_claims) = (ballot, fingerprints);
    }

    /// Extends the claim of `phase` along the checked prefix, or an accept along the decoded one, unless that claim is
    /// detached or a certified head is lost. A prefix that ends before the log's start has no hash, and is not backed.
    #[inline]
    pub fn back_followed_branch(self, phase: VotePhase, length: u32) {
        if self.log.can_claim(phase) && !self.log.has_lost_certified_head() {
            let old_accepted_length = self.log.votes.ballot.get_accepted();
            let limit = if phase == VotePhase::Accepted { self.log.get_decoded() } else { self.log.get_checked() };
            let length = Some(length.min(limit)).filter(|&length| length >= self.log.entries.get_start_length());
            self.log.votes.ballot.extend_claim(phase, length.unwrap_or(0));
            self.release_superseded_claims(old_accepted_length);
        }
    }

    /// Extends a tentative claim along a branch that the node does not follow. That proves a fork, so the log stops.
    pub fn back_other_branch(self, phase: VotePhase, length: u32, fingerprint: Fingerprint) {
        let (id, old_length) = (self.id, self.log.votes.ballot.get_length(phase));
        assert!(phase != VotePhase::Accepted, "log={id}: the node accepts only the followed branch");
        assert!(length > old_length, "log={id}: length={length} does not extend old_length={old_length} of {phase:?}");
        self.log.votes.ballot.extend_claim(phase, length);
        self.log.votes.ballot.stop();
        self.log.votes.detached_claims[phase as usize] = Some(fingerprint);
    }

    /// Accepts the decoded prefix of a newly followed branch, which leaves the previous one after `common_length`.
    pub fn accept_new_branch(self, common_length: u32) {
        let log = &mut *self.log;
        let (decoded, old_accepted_length) = (log.get_decoded(), log.votes.ballot.get_accepted());
        // A detached claim may be for this branch, so it is not cut back.
        let followed_phases = Vec::from_iter(VotePhase::TENTATIVE.into_iter().filter(|&phase| !log.is_detached(phase)));
        log.votes.ballot.switch_branch(common_length, decoded, followed_phases);
        self.release_superseded_claims(old_accepted_length);
    }

    /// Stops the log, and detaches the tentative claims in `fingerprints`, whose branch the node leaves for a certified
    /// one. They stay on record until an accept supersedes them.
    pub fn detach_claims(self, fingerprints: impl IntoIterator<Item = (VotePhase, Fingerprint)>) {
        self.log.votes.ballot.stop();
        for (phase, fingerprint) in fingerprints {
            assert!(phase != VotePhase::Accepted, "log={}: the node never leaves the accepted branch", self.id);
            self.log.votes.detached_claims[phase as usize] = Some(fingerprint);
        }
    }

    #[inline]
    fn release_superseded_claims(self, old_accepted_length: u32) {
        let Self { id, log: Log { content, votes, .. }, directory } = self;
        let list_switches = || select_terms(content.list_plan_switches(), directory.get_first_plan(id)).switches;
        votes.release_superseded_claims(old_accepted_length, list_switches);
    }

    /// Notes that the detached claim of `phase` lies on the followed branch.
    pub fn attach_claim(self, phase: VotePhase) {
        self.assert_detached(phase);
        self.log.votes.detached_claims[phase as usize] = None;
    }

    /// Drops a detached claim that conflicts with the accepted prefix.
    pub fn release_claim(self, phase: VotePhase) {
        self.assert_detached(phase);
        self.log.votes.release_claim(phase);
    }

    /// A tally covers only the decoded prefix, whose switch entries it knew.
    pub fn finalize_prefix(self, quorum_length: u32) {
        self.log.votes.ballot.finalize(quorum_length.min(self.log.get_decoded()));
    }

    /// Accepts and finalizes the checked part of a prefix that a certificate names. Only the office may.
    pub fn finalize_certified_prefix(self, length: u32) {
        let Self { id, log, directory } = self;
        let length = length.min(log.get_checked());
        BallotEditor { id, log, directory }.back_followed_branch(VotePhase::Accepted, length);
        if length > log.get_confirmed() && length <= log.get_accepted() {
            log.votes.ballot.finalize(length);
            log.votes.certified_length = length;
        }
    }

    pub fn stop_log(self) {
        self.log.votes.ballot.stop();
    }

    pub fn seal_log(self) {
        self.log.votes.ballot.seal();
    }

    #[track_caller]
    fn assert_detached(&self, phase: VotePhase) {
        assert!(self.log.is_detached(phase), "log={}: the claim of {phase:?} is not detached", self.id);
    }
}
