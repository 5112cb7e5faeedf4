//! What the node knows to be final from certificates, beyond what its ballots have finalized.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Claim, Hash};

use crate::identity::Fingerprint;
use crate::{Identity, Replica};

/// Per log. A node that lags finalizes at each of them as its entries arrive.
const MAX_EARLIER_HEAD_COUNT: usize = 4;

/// A length, and the fingerprint of the hash there.
pub(crate) type GuardedHead = (u32, Fingerprint);

#[derive(Clone)]
pub(crate) struct CertifiedLog {
    /// The longest certified prefix.
    pub last: GuardedHead,
    /// Of `last`. It is lost with the data directory.
    pub last_hash: Option<Hash>,
    /// The longest one that the followed branch has ever reached.
    pub reached: Option<GuardedHead>,
    /// Between `reached` and `last`, in ascending order. They are in memory only.
    earlier: Vec<GuardedHead>,
}

impl CertifiedLog {
    pub fn new(last: GuardedHead, reached: Option<GuardedHead>) -> Self {
        Self { last, last_hash: None, reached, earlier: Vec::new() }
    }

    pub fn get_claim(&self) -> Option<Claim> {
        Some(Claim { length: self.last.0, hash: self.last_hash? })
    }

    fn advance(&mut self, head: GuardedHead) {
        let previous = std::mem::replace(&mut self.last, head);
        self.earlier.extend(Some(previous).filter(|&previous| Some(previous) != self.reached));
        if self.earlier.len() > MAX_EARLIER_HEAD_COUNT {
            let get_length = |index: usize| self.earlier.get(index).unwrap_or(&self.last).0;
            let closest = (1..self.earlier.len()).min_by_key(|&index| get_length(index + 1) - get_length(index - 1));
            closest.into_iter().for_each(|index| _ = self.earlier.remove(index));
        }
    }
}

#[derive(Default)]
pub(crate) struct CertifiedHeads {
    pub logs: BTreeMap<ChargerId, CertifiedLog>,
    /// Those of which `logs` promises more than the guard holds.
    unguarded_logs: Vec<ChargerId>,
}

impl Replica {
    /// Returns the greater of the certified and the final length of `log`. It never decreases, not even with the loss of
    /// the data directory.
    pub fn get_certified_length(&self, log: ChargerId) -> u32 {
        let final_length = self.logs.get(log.to_index()).map_or(0, |log| log.get_ballot().get_finalized());
        self.certified_heads.logs.get(&log).map_or(final_length, |certified| certified.last.0.max(final_length))
    }

    /// Returns the prefix of [`Self::get_certified_length`], or `None` while its hash is lost.
    pub fn get_certified_claim(&self, log: ChargerId) -> Option<Claim> {
        let has_length = |claim: &Claim| claim.length == self.get_certified_length(log);
        let certified = self.certified_heads.logs.get(&log).and_then(CertifiedLog::get_claim);
        certified.filter(has_length).or_else(|| self.get_final_claim(log).filter(has_length))
    }

    pub(crate) fn get_certified_heads(&self) -> &CertifiedHeads {
        &self.certified_heads
    }

    /// Installs what the guard holds of log `id`, whose enrolment may be lost.
    pub(crate) fn restore_certified_log(&mut self, id: ChargerId, certified: CertifiedLog) {
        if let Some((log, reached)) = self.logs.get_mut(id.to_index()).zip(certified.reached) {
            log.votes.lost_certified_length = reached.0;
        }
        self.certified_heads.logs.insert(id, certified);
    }

    /// Notes that `claim` is final, unless a longer prefix of log `id` is known to be, or the seal excludes it.
    /// Returns whether that is news.
    pub(crate) fn certify_claim(&mut self, id: ChargerId, claim: Claim, identity: &Identity) -> bool {
        let old_length = self.certified_heads.logs.get(&id).map_or(0, |certified| certified.last.0);
        if claim.length <= self.logs[id].get_confirmed() || claim.length < old_length || self.is_beyond_seal(id, &claim)
        {
            return false;
        }
        let head = (claim.length, identity.compute_fingerprint(&claim.hash));
        let certified = self.certified_heads.logs.entry(id).or_insert_with(|| CertifiedLog::new(head, None));
        if head.0 > certified.last.0 {
            certified.advance(head);
        } else if head != certified.last {
            tracing::error!(log = id.0, length = claim.length, "two certificates conflict; keeping the first");
            return false;
        }
        self.certified_heads.unguarded_logs.extend((claim.length > old_length).then_some(id));
        let is_new = certified.last_hash.replace(claim.hash) != Some(claim.hash);
        if is_new {
            self.mark_dirty(id);
        }
        is_new
    }

    /// Makes the longest certified prefix of log `id` that the followed branch holds final, unless it exceeds
    /// `max_length`. It changes no ballot.
    pub(crate) fn reach_certified_heads(&mut self, id: ChargerId, max_length: u32, identity: &Identity) {
        let Some(certified) = self.certified_heads.logs.get(&id) else { return };
        // Finality is never reversed, so what was reached before a restart is reached again.
        let max_length = max_length.max(certified.reached.map_or(0, |reached| reached.0));
        let lengths = self.logs[id].votes.certified_length + 1..=self.get_held_length(id).min(max_length);
        let is_held = |&&(length, fingerprint): &&GuardedHead| {
            lengths.contains(&length)
                && self.get_hash(id, length).is_some_and(|hash| identity.compute_fingerprint(&hash) == fingerprint)
        };
        let head = certified.reached.iter().chain(&certified.earlier).chain([&certified.last]).rfind(is_held).copied();
        let votes = &mut self.logs[id].votes;
        votes.claimed_accepted_length = votes.claimed_accepted_length.max(certified.last.0);
        if let Some((head, certified)) = head.zip(self.certified_heads.logs.get_mut(&id)) {
            votes.certified_length = head.0;
            certified.earlier.retain(|earlier| earlier.0 > head.0);
            self.certified_heads.unguarded_logs.extend((certified.reached.replace(head) != Some(head)).then_some(id));
        }
    }

    /// Returns the certified prefix of log `id`, if the followed branch has left it, or may have.
    pub(crate) fn find_foreign_certified_claim(&self, id: ChargerId) -> Option<Claim> {
        let (claim, log) = (self.certified_heads.logs.get(&id)?.get_claim()?, &self.logs[id]);
        let may_have_forked = claim.length <= log.get_held() || (log.get_ballot().is_stopped() && log.get_held() > 0);
        (may_have_forked && log.votes.certified_length < claim.length).then_some(claim)
    }

    /// Forgets the heads that the guarded ballots cover. Returns the logs whose heads must be guarded.
    pub(crate) fn prune_certified_heads(&mut self) -> Vec<ChargerId> {
        let get_confirmed = |id: &ChargerId| self.logs.get(id.to_index()).map_or(0, |log| log.get_confirmed());
        self.certified_heads.logs.retain(|id, certified| certified.last.0 > get_confirmed(id));
        std::mem::take(&mut self.certified_heads.unguarded_logs)
    }
}
