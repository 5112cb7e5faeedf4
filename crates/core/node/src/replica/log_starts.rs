//! Logs without their earliest entries: those that start from a snapshot, and those that the node has pruned.

use cowbridge_fba::VotePhase;
use cowbridge_ledger::LogState;
use cowbridge_protocol::{ChargerId, Claim, ValleyIndex};

use super::log_entries::{LogEntries, LogStart};
use super::{AccountEvictor, FollowedLog, LogContent, Notices};
use crate::{Replica, ValleyState};

impl Replica {
    /// Returns how many of the earliest entries of `log` the node does not hold. They are certified.
    pub fn get_start_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, |log| log.entries.get_start_length())
    }

    /// Returns whether the node has pruned or skipped nothing that a replay of `log` from its first entry may read. That
    /// includes the other logs of its valley, because a snapshot omits the transfers that `log` has taken in from them.
    pub fn has_whole_history(&self, log: ChargerId) -> bool {
        let valleys = self.directory.get_valleys();
        let valley_logs = valleys.find_valley(log).into_iter().flat_map(|valley| &valleys.get_valley(valley).logs);
        valley_logs.chain([&log]).all(|&id| self.get_start_length(id) == 0) && !self.has_sparse_records()
    }

    /// Returns whether log `id` could still name and recover each claim of its ballot without the hashes before
    /// `length`.
    pub(super) fn can_start_at(&self, id: ChargerId, length: u32) -> bool {
        let (log, ballot) = (self.get_log(id), self.get_log(id).get_ballot());
        // Any two final prefixes agree. So a ballot that claims nothing else needs only its own hash, which the start
        // keeps.
        let is_final = ballot.get_backed() == ballot.get_finalized() && !log.is_detached(VotePhase::Accepted);
        // Likewise after a certificate. A ballot of a certified valley gets no votes, and so stays as it was when
        // applied.
        let is_certified =
            ballot.get_backed() <= log.get_finalized() && !VotePhase::ALL.iter().any(|&it| log.is_detached(it));
        is_final || is_certified || ballot.can_start_from_snapshot(length)
    }

    fn describe_start(&self, id: ChargerId, claim: Claim) -> Option<LogStart> {
        let mut backed_claims = [None; VotePhase::COUNT];
        for phase in VotePhase::ALL {
            let length = self.get_log(id).get_claimed_length(phase);
            if (1..claim.length).contains(&length) {
                backed_claims[phase as usize] = Some(self.get_claim(id, length)?);
            }
        }
        self.can_start_at(id, claim.length).then_some(LogStart { claim, backed_claims })
    }

    /// Drops the entries and the state of log `id`, and continues after the certified prefix `claim`, which is longer.
    pub(super) fn restart_log(&mut self, id: ChargerId, claim: Claim) -> Option<()> {
        self.logs[id].entries = LogEntries::from_start(self.describe_start(id, claim)?);
        self.logs[id].content = self.logs[id].content.create_empty();
        self.valley_states.discard_replay(id);
        self.mark_dirty(id);
        Some(())
    }

    /// Forgets the archived entries of log `id` below `length`, unless its ballot needs their hashes.
    pub(super) fn prune_log(&mut self, id: ChargerId, length: u32) {
        if let Some(start) = self.get_claim(id, length).and_then(|claim| self.describe_start(id, claim)) {
            self.logs[id].entries.set_start(start);
        }
    }

    /// Replaces what the node has computed of a log by the `state` of a final, held prefix.
    pub(super) fn adopt_state(&mut self, state: LogState, notices: Notices) {
        let (id, account_count) = (state.get_log(), state.count_accounts() as usize);
        self.logs[id].content = match self.get_log_target(id) {
            ValleyState::Applied => LogContent::from_state(state, notices),
            _ => LogContent::Followed(FollowedLog::from_state(&state, notices, self).expect("no account is evicted")),
        };
        self.valley_states.discard_replay(id);
        self.mark_dirty(id);
        AccountEvictor::new(self).limit_account_growth(account_count);
        self.schedule_conversion(id);
    }

    /// Begins again the promotions and the switches of branch in `valley` that have lacked its base.
    pub(super) fn retry_replays(&mut self, valley: ValleyIndex) {
        for &id in &self.directory.get_valleys().get_valley(valley).logs {
            self.valley_states.discard_replay(id);
        }
        self.mark_valley_dirty(valley);
    }
}
