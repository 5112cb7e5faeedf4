//! The state in which a node holds each valley, and the conversion of its logs from one state to another.
//!
//! Logs are converted one by one, in bounded steps. Each answers in its old state until it is complete in the new one, so
//! no final length shrinks and no sale waits.

use std::collections::{BTreeMap, VecDeque};

use cowbridge_ledger::{LogState, Rejection};
use cowbridge_protocol::{ChargerId, ValleyIndex};
use serde::{Deserialize, Serialize};

use super::decoder::DecodingLimit;
use super::distant_logs::{DistantLogs, drop_totals};
use super::{AccountEvictor, FollowedLog, LogContent, Replayer};
use crate::Replica;

/// A step replays entries without their authorizations, like one of an upload.
pub(super) const ENTRIES_PER_STEP: u32 = 2_048;

/// In ascending order of what the node holds.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ValleyState {
    /// The node asks only for certificates. The entries that it has from earlier stay, as in a followed valley.
    Certified,
    /// The node holds entries and statements, and decodes what is final. It checks nothing, and casts no vote.
    Followed,
    /// The node checks every entry against the accounts and the records that it cites.
    Applied,
}

impl ValleyState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Certified => "certified",
            Self::Followed => "followed",
            Self::Applied => "applied",
        }
    }
}

#[derive(Default)]
pub(super) struct ValleyStates {
    /// Indexed by valley. A missing one is [`ValleyState::Applied`].
    targets: Vec<ValleyState>,
    /// The logs that the next steps convert.
    queue: VecDeque<ChargerId>,
    /// The logs whose replay waits for a citation, or for the repair of the archive.
    blocked_logs: Vec<ChargerId>,
    /// The replays of the logs that are being promoted. They are not stored.
    replays: BTreeMap<ChargerId, LogState>,
    pub distant_logs: DistantLogs,
}

impl ValleyStates {
    /// Notes that the entries of log `id` have been replaced.
    pub fn discard_replay(&mut self, id: ChargerId) {
        self.replays.remove(&id);
        self.distant_logs.replays.remove(&id);
    }
}

pub(super) enum Conversion {
    Complete,
    Incomplete,
    Blocked,
}

impl Replica {
    /// Returns [`ValleyState::Applied`] only if all logs of `valley` are applied.
    pub fn get_valley_state(&self, valley: ValleyIndex) -> ValleyState {
        let has_followed_log =
            || self.directory.get_valleys().get_valley(valley).logs.iter().any(|&id| !self.is_applied(id));
        match self.get_valley_target(valley) {
            ValleyState::Applied if self.is_converting() && has_followed_log() => ValleyState::Followed,
            target => target,
        }
    }

    /// Returns the state that the node has selected for `valley`. A promotion may not have reached it yet.
    #[inline]
    pub fn get_valley_target(&self, valley: ValleyIndex) -> ValleyState {
        self.valley_states.targets.get(usize::from(valley)).copied().unwrap_or(ValleyState::Applied)
    }

    pub(super) fn get_log_target(&self, log: ChargerId) -> ValleyState {
        let valley = self.directory.get_valleys().find_valley(log).filter(|_| Some(log) != self.own_log);
        valley.map_or(ValleyState::Applied, |valley| self.get_valley_target(valley))
    }

    /// Like [`Self::get_valley_state`], for one log.
    pub fn get_log_state(&self, log: ChargerId) -> ValleyState {
        if self.is_applied(log) { ValleyState::Applied } else { self.get_log_target(log).min(ValleyState::Followed) }
    }

    fn is_applied(&self, log: ChargerId) -> bool {
        self.logs.get(log.to_index()).is_none_or(|log| log.get_accounts().is_some())
    }

    fn is_converting(&self) -> bool {
        !(self.valley_states.queue.is_empty() && self.valley_states.blocked_logs.is_empty())
    }

    /// Converts the logs of `valley` that have no decoded entry at once, and queues the others.
    pub(crate) fn set_valley_target(&mut self, valley: ValleyIndex, target: ValleyState) {
        let targets = &mut self.valley_states.targets;
        targets.resize(targets.len().max(usize::from(valley) + 1), ValleyState::Applied);
        targets[usize::from(valley)] = target;
        for id in self.directory.get_valleys().get_valley(valley).logs.clone() {
            self.schedule_conversion(id);
        }
    }

    pub(super) fn schedule_conversion(&mut self, id: ChargerId) {
        let mut conversion = if self.is_converted(id) { Conversion::Complete } else { Conversion::Incomplete };
        while matches!(conversion, Conversion::Incomplete) && self.logs[id].get_decoded() == 0 {
            conversion = self.convert_log(id);
        }
        if !matches!(conversion, Conversion::Complete) && !self.valley_states.queue.contains(&id) {
            self.valley_states.blocked_logs.retain(|&other| other != id);
            self.valley_states.queue.push_back(id);
        }
    }

    fn is_converted(&self, id: ChargerId) -> bool {
        self.is_applied(id) == (self.get_log_target(id) == ValleyState::Applied)
            && self.has_totals(id) == self.needs_totals(id)
    }

    /// Queues the conversions again that have waited for something.
    pub(crate) fn resume_conversions(&mut self) {
        self.valley_states.queue.extend(self.valley_states.blocked_logs.drain(..));
        self.take_needed_logs().into_iter().for_each(|id| self.schedule_conversion(id));
    }

    /// Restores at once the totals that have been requested since the last call. Returns whether there was a request.
    pub(crate) fn restore_needed_totals(&mut self) -> bool {
        let logs = self.take_needed_logs();
        for &id in &logs {
            while !self.has_totals(id) && matches!(self.convert_log(id), Conversion::Incomplete) {}
            self.schedule_conversion(id);
        }
        !logs.is_empty()
    }

    /// See [`Node::run_conversion_step`](crate::Node::run_conversion_step).
    pub(crate) fn run_conversion_step(&mut self) -> bool {
        let Some(id) = self.valley_states.queue.pop_front() else { return false };
        match self.convert_log(id) {
            Conversion::Complete => self.valley_states.discard_replay(id),
            Conversion::Incomplete => self.valley_states.queue.push_front(id),
            Conversion::Blocked => self.valley_states.blocked_logs.push(id),
        }
        !self.valley_states.queue.is_empty()
    }

    fn convert_log(&mut self, id: ChargerId) -> Conversion {
        let resident_count = self.count_log_accounts(id);
        let content = match &self.logs[id].content {
            _ if self.is_converted(id) => return Conversion::Complete,
            LogContent::Applied(_) => self.demote_log(id),
            LogContent::Followed(followed) if !followed.has_totals() => self.restore_totals(id),
            LogContent::Followed(followed) if !self.needs_totals(id) => {
                drop_totals(followed, &mut self.certified_transfers)
            }
            LogContent::Followed(_) => self.promote_log(id),
        };
        content.map_or_else(
            |conversion| conversion,
            |content| {
                self.logs[id].content = content;
                self.mark_dirty(id);
                let account_growth = self.count_log_accounts(id).saturating_sub(resident_count);
                AccountEvictor::new(self).limit_account_growth(account_growth);
                if self.is_converted(id) { Conversion::Complete } else { Conversion::Incomplete }
            },
        )
    }

    fn demote_log(&self, id: ChargerId) -> Result<LogContent, Conversion> {
        let (log, accounts) = (&self.logs[id], self.logs[id].expect_accounts());
        // It has stopped growing, and only its state shows how much of it is worth relaying.
        if matches!(accounts.get_rejection(), Some(Rejection::Invalid(_))) {
            return Err(Conversion::Complete);
        }
        let followed = FollowedLog::from_state(accounts.get_state(), accounts.get_notices().clone(), self);
        let mut followed = followed.ok_or(Conversion::Blocked)?;
        followed.decode_entries(self, log.get_chain(), DecodingLimit::from_end(log.get_decoded()));
        let is_complete = followed.get_decoder().get_length() == log.get_decoded();
        is_complete.then_some(LogContent::Followed(followed)).ok_or(Conversion::Blocked)
    }

    /// Replays the decoded prefix. It needs no authorizations: this node has checked it before, or it is final.
    fn promote_log(&mut self, id: ChargerId) -> Result<LogContent, Conversion> {
        let mut state = self.valley_states.replays.remove(&id).unwrap_or_else(|| self.find_replay_start(id));
        let log = &self.logs[id];
        let end = log.get_decoded().min(state.get_length() + ENTRIES_PER_STEP);
        // A rejection shows in the length.
        _ = Replayer::new(self).advance_state(&mut state, log.get_chain(), (end, end), |_| {});
        if state.get_length() >= log.get_decoded() {
            // The replay's own notices would revive the requests that the charger has handled.
            let mut notices = log.content.get_notices().clone();
            notices.own.retain(|notice| notice.sequence < state.get_length());
            return Ok(LogContent::from_state(state, notices));
        }
        let conversion = if state.get_length() == end { Conversion::Incomplete } else { Conversion::Blocked };
        self.valley_states.replays.insert(id, state);
        Err(conversion)
    }
}
