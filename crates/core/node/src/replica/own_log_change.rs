//! What a replica indexes by its own log, when the charger moves to a successor log.

use cowbridge_protocol::{ChargerId, EntryId, RecordNumber};

use super::{LogContent, Notice, NoticeKind};
use crate::Replica;

impl Replica {
    /// Records and entries that are applied from now on are indexed for `log`.
    pub(crate) fn set_own_log(&mut self, log: ChargerId) {
        self.extend_logs(log.to_index() + 1);
        self.own_log = Some(log);
    }

    /// Indexes for the own log what has been indexed for an earlier one. It is idempotent. Only a record after
    /// `first_record`, the abandonment, can name a successor log.
    pub(crate) fn reindex_own_log(&mut self, first_record: RecordNumber) {
        self.records.index.grants.clear();
        self.records.index.allowances.clear_own_records();
        self.reapply_records(first_record);
        self.reindex_certified_transfers();
        for id in self.list_log_ids() {
            let notices = self.logs[id].content.get_notices().list_all();
            let mut notices = Vec::from_iter(notices.filter_map(|notice| self.reclassify_notice(id, notice)));
            notices.sort_by_key(|notice| notice.sequence);
            if self.has_totals(id) {
                *self.logs[id].content.get_notices_mut() = notices.into();
            }
            if let LogContent::Applied(accounts) = &mut self.logs[id].content {
                let mut lookahead = accounts.take_lookahead();
                lookahead.clear_incoming_transfers();
                accounts.restore_lookahead(lookahead);
            }
        }
    }

    fn reclassify_notice(&self, log: ChargerId, notice: Notice) -> Option<Notice> {
        let transfer = match &notice.kind {
            NoticeKind::TransferRequest(order) => return (Some(order.value.source) == self.own_log).then_some(notice),
            NoticeKind::IncomingTransfer { .. } => self.read_transfer(EntryId { log, sequence: notice.sequence })?,
            NoticeKind::ForeignTransfer { .. } => notice.find_transfer(None)?,
        };
        let (destination, amount_wh) = (transfer.destination, transfer.amount_wh);
        let kind = match Some(destination) == self.own_log {
            true => NoticeKind::IncomingTransfer { amount_wh },
            false => NoticeKind::ForeignTransfer { destination, amount_wh },
        };
        Some(Notice { kind, ..notice })
    }
}
