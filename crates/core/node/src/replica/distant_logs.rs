//! The logs of which a charger keeps no account totals: those of the certified valleys beyond the nearest few thousand
//! logs.
//!
//! It decodes, finalizes and archives their entries. For balances, debts and transfers they read like a certified log
//! without entries. A log gets its totals back by a replay, once its valley is followed or one of its transfers is
//! needed.
//! See `journal/decisions/charger/charger-memory-at-size.md`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{ChargerId, EntryId, LedgerFormat, ValleyIndex};

use super::certified_transfers::CertifiedTransfers;
use super::decoder::DecodingLimit;
use super::valley_states::{Conversion, ENTRIES_PER_STEP};
use super::{FollowedLog, LogContent, NoticeKind, ValleyState};
use crate::{DEFAULT_MIN_FOLLOWED_LOG_COUNT, Replica};

pub(super) struct DistantLogs {
    /// The totals of a log take about 7 kB.
    max_near_log_count: usize,
    /// Indexed by valley. A missing one is near.
    is_beyond_limit: Vec<bool>,
    /// The distant logs that keep their totals until the next start.
    needed_logs: BTreeSet<ChargerId>,
    /// Those that [`Replica::take_needed_logs`] has yet to move there.
    requested_logs: RefCell<BTreeSet<ChargerId>>,
    /// The logs whose totals are being restored. They are not stored.
    pub replays: BTreeMap<ChargerId, FollowedLog>,
}

impl Default for DistantLogs {
    fn default() -> Self {
        Self {
            max_near_log_count: DEFAULT_MIN_FOLLOWED_LOG_COUNT,
            is_beyond_limit: Vec::new(),
            needed_logs: BTreeSet::new(),
            requested_logs: RefCell::default(),
            replays: BTreeMap::new(),
        }
    }
}

/// Waits until the charger has acted on the notices of `followed`.
pub(super) fn drop_totals(
    followed: &FollowedLog,
    transfers: &mut CertifiedTransfers,
) -> Result<LogContent, Conversion> {
    followed.get_notices().own.is_empty().then_some(()).ok_or(Conversion::Blocked)?;
    transfers.raise_request_end(followed.get_decoder().get_log(), followed.find_request_end());
    Ok(LogContent::Followed(followed.clone_without_totals()))
}

impl Replica {
    /// See [`Node::set_max_near_log_count`](crate::Node::set_max_near_log_count).
    pub(crate) fn set_max_near_log_count(&mut self, count: usize) {
        self.valley_states.distant_logs.max_near_log_count = count;
    }

    /// `order` has all valleys, nearest first. [`Self::set_valley_target`] must follow for each.
    pub(crate) fn mark_distant_valleys(&mut self, order: &[ValleyIndex]) {
        let (distant_logs, mut log_count) = (&mut self.valley_states.distant_logs, 0);
        distant_logs.is_beyond_limit = vec![false; order.len()];
        for &valley in order {
            log_count += self.directory.get_valleys().get_valley(valley).logs.len();
            distant_logs.is_beyond_limit[usize::from(valley)] =
                log_count > distant_logs.max_near_log_count && valley != order[0];
        }
    }

    /// Returns whether `valley` is among the nearest logs. Every valley is, at the office and before ledger format 4.
    #[inline]
    pub(crate) fn is_near(&self, valley: ValleyIndex) -> bool {
        self.valley_states.distant_logs.is_beyond_limit.get(usize::from(valley)) != Some(&true)
            || !self.directory.can_write_format(LedgerFormat::VERSION_4)
    }

    /// Returns whether `valley` is certified, and beyond the nearest logs.
    #[inline]
    pub(crate) fn is_distant(&self, valley: ValleyIndex) -> bool {
        !self.is_near(valley) && self.get_valley_target(valley) < ValleyState::Followed
    }

    pub(super) fn needs_totals(&self, log: ChargerId) -> bool {
        self.directory.get_valleys().find_valley(log).is_none_or(|valley| !self.is_distant(valley))
            || Some(log) == self.own_log
            || self.valley_states.distant_logs.needed_logs.contains(&log)
    }

    /// Returns whether the node knows the accounts after the [prefix](Self::get_prefix) of `log`.
    #[inline]
    pub fn has_totals(&self, log: ChargerId) -> bool {
        self.logs.get(log.to_index()).is_none_or(|log| log.content.has_totals())
    }

    /// Returns whether a log of `valley` lacks its totals, so that only transfer lists show its transfers.
    pub(crate) fn has_log_without_totals(&self, valley: ValleyIndex) -> bool {
        self.directory.get_valleys().get_valley(valley).logs.iter().any(|&log| !self.has_totals(log))
    }

    /// Returns the part of `length` within which the node has read the transfers of `log` from its entries.
    #[inline]
    pub(super) fn limit_to_totals(&self, log: ChargerId, length: u32) -> u32 {
        if self.has_totals(log) { length } else { 0 }
    }

    /// Schedules the replay of a log without totals, if the node has finalized the entry `source`.
    pub(super) fn request_totals(&self, source: EntryId) {
        if !self.has_totals(source.log) && source.sequence < self.get_final_length(source.log) {
            self.valley_states.distant_logs.requested_logs.borrow_mut().insert(source.log);
        }
    }

    /// Returns the logs whose totals have been requested for the first time since the last call.
    pub(super) fn take_needed_logs(&mut self) -> Vec<ChargerId> {
        let DistantLogs { needed_logs, requested_logs, .. } = &mut self.valley_states.distant_logs;
        requested_logs.take().into_iter().filter(|&log| needed_logs.insert(log)).collect()
    }

    /// Replays the decoded prefix of log `id`. It waits for its valley's snapshot if the node has pruned the first
    /// entries.
    pub(super) fn restore_totals(&mut self, id: ChargerId) -> Result<LogContent, Conversion> {
        let begin_replay = |replica: &Self| {
            let (state, mut notices) = replica.read_replay_start(id);
            notices.own.retain(|notice| !matches!(notice.kind, NoticeKind::TransferRequest(_)));
            let mut followed = FollowedLog::from_state(&state, notices, replica)?;
            followed.skip_requests(replica.certified_transfers.get_request_end(id));
            Some(followed)
        };
        let replay = self.valley_states.distant_logs.replays.remove(&id).or_else(|| begin_replay(self));
        let (mut followed, log) = (replay.ok_or(Conversion::Blocked)?, &self.logs[id]);
        let end = log.get_decoded().min(followed.get_decoder().get_length() + ENTRIES_PER_STEP);
        followed.decode_entries(self, log.get_chain(), DecodingLimit::from_end(end));
        match followed.get_decoder().get_length() {
            length if length >= log.get_decoded() => Ok(LogContent::Followed(followed)),
            length if length < end => Err(Conversion::Blocked),
            _ => {
                self.valley_states.distant_logs.replays.insert(id, followed);
                Err(Conversion::Incomplete)
            }
        }
    }

    /// Frees the hashes of the entries in memory of log `id`, if it has no totals. No statement's digest needs them.
    /// The nodes of a simulation share those hashes instead.
    #[inline]
    pub(crate) fn drop_distant_hashes(&mut self, id: ChargerId) {
        if !self.has_totals(id) && !self.directory.has_shared_cache() {
            self.logs[id].entries.drop_hashes();
        }
    }
}
