//! Finds transfers in their source's log, whatever state the node holds that log in.

use cowbridge_ledger::{Transfer, find_transfer};
use cowbridge_protocol::{ChargerId, EntryId};

use super::account_totals::UNKNOWN_DRIVER;
use super::{Log, LogContent, Notice, NoticeKind, Notices, ValleyState};
use crate::Replica;

impl Replica {
    /// Returns the transfer out in the entry `source`, final or not, if that lies in its log's [prefix](super::LogPrefix).
    pub(crate) fn read_transfer(&self, EntryId { log, sequence }: EntryId) -> Option<Transfer> {
        let content = &self.logs.get(log.to_index())?.content;
        if sequence < self.get_start_length(log) {
            return self.read_snapshot_transfer(EntryId { log, sequence });
        }
        let entry = (sequence < content.get_prefix().get_length()).then(|| self.read_entry(log, sequence))??;
        match content {
            LogContent::Applied(accounts) => accounts.get_state().find_transfer(&entry),
            LogContent::Followed(followed) => followed.read_transfer(&entry, self),
        }
    }

    pub(super) fn read_final_transfer(&self, source: EntryId) -> Option<Transfer> {
        if let Some(transfer) = self.certified_transfers.find_transfer(source) {
            return Some(transfer);
        }
        let is_readable = |log: &&Log| source.sequence < log.get_finalized() && log.content.has_totals();
        let Some(log) = self.logs.get(source.log.to_index()).filter(is_readable) else {
            return self.find_unlisted_transfer(source);
        };
        // A notice spares reading the entry, which may be archived.
        let notices = log.content.list_all_notices().filter(|notice| notice.sequence == source.sequence);
        { notices }.find_map(|notice| notice.find_transfer(self.own_log)).or_else(|| self.read_transfer(source))
    }

    /// Returns whether the log `destination` can take in what the entry `source` holds.
    pub(super) fn has_final_transfer_source(&self, source: EntryId, destination: ChargerId) -> bool {
        let get_length =
            if Some(destination) == self.own_log { Self::get_final_length } else { Self::get_processed_length };
        source.sequence < self.limit_to_totals(source.log, get_length(self, source.log))
            || self.certified_transfers.find_transfer(source).is_some()
            || self.find_unlisted_transfer(source).is_some()
    }

    /// Reads a transfer that neither the final entries nor the lists have from its valley's snapshot, or requests that.
    fn find_unlisted_transfer(&self, source: EntryId) -> Option<Transfer> {
        let transfer = self.find_base_transfer(source);
        if transfer.is_none() {
            self.request_earlier_transfers(source);
        }
        transfer
    }

    /// Returns the amount of the final transfer in the entry `source`, once the rows of that log count it.
    pub(super) fn read_counted_transfer_wh(&self, source: EntryId) -> Option<u32> {
        let is_counted = source.sequence < self.limit_to_totals(source.log, self.get_processed_length(source.log));
        Some(is_counted.then(|| self.read_final_transfer(source))??.amount_wh)
    }

    /// Returns the amount of the final transfer in the entry `source` of a log without totals, whose rows never count it.
    pub(super) fn read_distant_transfer_wh(&self, EntryId { log, sequence }: EntryId) -> Option<u32> {
        let is_readable = !self.has_totals(log) && sequence < self.get_final_length(log);
        let entry = is_readable.then(|| self.read_entry(log, sequence))??;
        Some(find_transfer(&entry, |_| Some(UNKNOWN_DRIVER))?.amount_wh)
    }

    /// Returns whether `destination` is enrolled and has yet to take in the transfer in the entry `source`.
    pub(super) fn is_in_transit(&self, source: EntryId, destination: ChargerId) -> bool {
        self.get_prefix(destination).is_some_and(|prefix| !prefix.has_passed_transfer(source.log, source.sequence))
    }

    /// Adds the notice of the `transfer` in the entry `source` to the `notices` of that log.
    pub(super) fn push_transfer_notice(&self, source: EntryId, transfer: Transfer, notices: &mut Notices) {
        let Transfer { driver, destination, amount_wh } = transfer;
        let kind = if Some(destination) == self.own_log {
            NoticeKind::IncomingTransfer { amount_wh }
        } else {
            // The node would never see a certified destination take a transfer in.
            notices.retain_foreign(|sequence, destination| {
                self.is_in_transit(EntryId { sequence, ..source }, destination)
                    && self.get_log_target(destination) != ValleyState::Certified
            });
            NoticeKind::ForeignTransfer { destination, amount_wh }
        };
        notices.push(Notice { sequence: source.sequence, driver, kind });
        notices.share_foreign(&self.directory);
    }
}
