//! The transfers and requests that the node has from the lists of certified valleys, whose entries it lacks.
//!
//! Taking in a transfer makes the earlier ones from its source unspendable. So the charger takes one in only if it knows all
//! transfers to itself before it.

use std::collections::BTreeMap;
use std::ops::Range;

use cowbridge_ledger::Transfer;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    ChargerId, DriverId, EntryId, ListedItem, ListedKind, Signed, TransferList, TransferOrder, ValleyIndex,
};
use cowbridge_storage::{StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use super::{Notice, NoticeKind, ValleyState};
use crate::Replica;

const CERTIFIED_TRANSFERS_FILE: &str = "certified-transfers";
const CERTIFIED_TRANSFERS_VERSION: u16 = 1;
/// A transfer that has been taken in stays until its source has grown by this many entries, for replays of its destination.
/// A later replay needs the source's snapshot.
const RETAINED_ENTRY_COUNT: u32 = 32_768;

#[derive(Default, Deserialize, Serialize)]
pub(super) struct CertifiedTransfers {
    /// The log that `notices` and `request_ends` are for.
    own_log: Option<ChargerId>,
    /// The final transfers to applied logs, and to those whose enrolment has not arrived: driver, destination and amount.
    transfers: BTreeMap<EntryId, (DriverId, ChargerId, u32)>,
    /// Indexed by log: below this length, `notices` has every transfer that this charger has yet to take in.
    gapless_lengths: Vec<u32>,
    /// By log, with the transfers in ascending order: what this charger has yet to act on.
    notices: BTreeMap<ChargerId, Vec<Notice>>,
    /// By log: the requests to this charger before it have had their notices.
    request_ends: BTreeMap<ChargerId, u32>,
    /// The own log may cite something that the file lacks.
    #[serde(skip)]
    has_unsaved_notice: bool,
    /// Since when the file lacks anything else. Any certificate of the next months brings that again.
    #[serde(skip)]
    change_round: Option<u32>,
}

impl CertifiedTransfers {
    pub fn find_transfer(&self, source: EntryId) -> Option<Transfer> {
        self.transfers.get(&source).map(|&(driver, destination, amount_wh)| Transfer { driver, destination, amount_wh })
    }

    pub fn list_transfers(&self, driver: DriverId) -> impl Iterator<Item = (EntryId, Transfer)> {
        let transfers = self.transfers.iter().filter(move |(_, transfer)| transfer.0 == driver);
        transfers
            .map(|(&source, &(driver, destination, amount_wh))| (source, Transfer { driver, destination, amount_wh }))
    }

    #[inline]
    pub fn get_gapless_length(&self, log: ChargerId) -> u32 {
        self.gapless_lengths.get(log.to_index()).copied().unwrap_or(0)
    }

    pub fn get_request_end(&self, log: ChargerId) -> u32 {
        self.request_ends.get(&log).copied().unwrap_or(0)
    }

    /// Notes that the requests in the entries of `log` before `end` have had their notices.
    pub fn raise_request_end(&mut self, log: ChargerId, end: u32) {
        if end > self.get_request_end(log) {
            self.request_ends.insert(log, end);
            self.has_unsaved_notice = true;
        }
    }

    /// Lists the own notices, and then those of the `held` entries that they do not replace.
    pub fn merge_notices<'a>(
        &'a self,
        held: impl Iterator<Item = (ChargerId, &'a Notice)>,
    ) -> impl Iterator<Item = (ChargerId, &'a Notice)> {
        let is_kept = |&(log, notice): &(_, &Notice)| {
            !matches!(notice.kind, NoticeKind::IncomingTransfer { .. })
                || notice.sequence >= self.get_gapless_length(log)
        };
        self.notices
            .iter()
            .flat_map(|(&log, notices)| notices.iter().map(move |notice| (log, notice)))
            .chain(held.filter(is_kept))
    }

    pub fn retain_notices(&mut self, mut is_needed: impl FnMut(ChargerId, &Notice) -> bool) {
        self.notices.retain(|&log, notices| {
            notices.retain(|notice| is_needed(log, notice));
            !notices.is_empty()
        });
    }

    fn push_notice(&mut self, log: ChargerId, notice: Notice) {
        self.notices.entry(log).or_default().push(notice);
        self.has_unsaved_notice = true;
    }
}

impl Replica {
    /// A damaged file reads as empty, because the lists and the snapshots bring its contents again.
    pub(crate) fn load_certified_transfers(&mut self) -> Result<(), StorageError> {
        let bytes =
            match load_value::<Vec<u8>>(self.get_data_disk(), CERTIFIED_TRANSFERS_FILE, CERTIFIED_TRANSFERS_VERSION) {
                Err(StorageError::Corrupt { .. }) => None,
                result => result?,
            };
        self.certified_transfers =
            bytes.and_then(|bytes| decode(&self.store_cipher.decrypt(&bytes)?).ok()).unwrap_or_default();
        self.reindex_certified_transfers();
        Ok(())
    }

    /// Replaces the notices, if they are for a log that the charger has left.
    pub(super) fn reindex_certified_transfers(&mut self) {
        let store = &mut self.certified_transfers;
        if std::mem::replace(&mut store.own_log, self.own_log) == self.own_log {
            return;
        }
        (store.notices, store.request_ends) = Default::default();
        for (&EntryId { log, sequence }, &(driver, destination, amount_wh)) in &store.transfers.clone() {
            if Some(destination) == self.own_log && sequence < store.get_gapless_length(log) {
                store.push_notice(log, Notice { sequence, driver, kind: NoticeKind::IncomingTransfer { amount_wh } });
            }
        }
    }

    /// Writes new notices at once, and other changes once per `round`.
    pub(crate) fn save_certified_transfers(&mut self, round: u32) -> Result<(), StorageError> {
        let store = &mut self.certified_transfers;
        if !std::mem::take(&mut store.has_unsaved_notice) && store.change_round.is_none_or(|first| first == round) {
            return Ok(());
        }
        let mut store = std::mem::take(store);
        store.transfers.retain(|&source, &mut (_, destination, _)| {
            let age_count = self.get_certified_length(source.log).saturating_sub(source.sequence);
            self.get_log_target(destination) == ValleyState::Applied
                && (age_count < RETAINED_ENTRY_COUNT || self.is_in_transit(source, destination))
        });
        store.change_round = None;
        let bytes = self.store_cipher.encrypt(&encode(&store));
        self.certified_transfers = store;
        save_value(self.get_data_disk_mut(), CERTIFIED_TRANSFERS_FILE, CERTIFIED_TRANSFERS_VERSION, &bytes)
    }

    /// Returns whether the transfer to this charger in the entry `source` is final, and all earlier ones are known.
    pub fn is_transfer_spendable(&self, EntryId { log, sequence }: EntryId) -> bool {
        sequence < self.get_known_length(log)
    }

    fn decrypt_item(&self, item: &ListedItem) -> Option<Vec<u8>> {
        let mut bytes = item.ciphertext.to_vec();
        item.apply_keystream(self.get_ledger_keys().find_key(item.key_id)?, &mut bytes);
        Some(bytes)
    }

    /// Takes from the certified `list` of `valley` what concerns the applied logs, in `round`.
    pub(crate) fn read_transfer_list(&mut self, valley: ValleyIndex, list: &TransferList, round: u32) {
        let (items, valleys) = (list.list_items(), self.directory.get_valleys().clone());
        for head in list.get_checkpoint().heads.iter().filter(|head| valleys.find_valley(head.log) == Some(valley)) {
            // A head counts only once it has been merged.
            let (log, end) = (head.log, head.prefix.length.min(self.get_certified_length(head.log)));
            if end > self.limit_to_totals(log, self.get_processed_length(log)) {
                let log_items =
                    &items[items.partition_point(|item| item.log < log)..items.partition_point(|item| item.log <= log)];
                self.read_snapshot_log(log);
                self.read_listed_log(log, list.find_gapless_start(log, &items)..end, log_items);
                self.certified_transfers.change_round.get_or_insert(round);
            }
        }
    }

    /// Returns the length of `log` below which the node knows every transfer to this charger.
    fn get_known_length(&self, log: ChargerId) -> u32 {
        self.limit_to_totals(log, self.get_final_length(log)).max(self.certified_transfers.get_gapless_length(log))
    }

    /// Takes the unspent transfers from the valley's snapshot, as from a list that begins with the first entry of `log`.
    /// The log does not start there, so it still takes the earlier entries.
    fn read_snapshot_log(&mut self, log: ChargerId) {
        let Some((start, mut transfers)) = self.read_base_transfers(log, self.get_known_length(log)) else { return };
        transfers.retain(|&(sequence, transfer)| {
            self.get_prefix(transfer.destination).is_none_or(|prefix| !prefix.has_passed_transfer(log, sequence))
        });
        self.insert_transfers(log, transfers, start);
    }

    /// `items` has every transfer of the `entries` of `log`.
    fn read_listed_log(&mut self, log: ChargerId, entries: Range<u32>, items: &[ListedItem]) {
        let Some(own_log) = self.own_log else { return };
        let final_length = self.limit_to_totals(log, self.get_final_length(log));
        let has_passed_gap =
            || self.get_prefix(own_log).is_some_and(|own| own.has_passed_transfer(log, entries.start - 1));
        let known_length = self.get_known_length(log);
        let has_gap = entries.start > known_length && !has_passed_gap();
        let mut gapless_length = if has_gap { 0 } else { entries.end };
        // Those of the held entries are copied, so that damage to the archive opens no gap.
        let notices = self.logs[log].content.list_all_notices().filter(|notice| notice.sequence < final_length);
        let mut transfers =
            BTreeMap::from_iter(notices.filter_map(|it| Some((it.sequence, it.find_transfer(self.own_log)?))));
        for item in items.iter().filter(|item| item.sequence < entries.end) {
            match (item.kind, self.decrypt_item(item)) {
                (ListedKind::Requests, Some(bytes)) => self.read_listed_requests(item, &bytes, own_log),
                (ListedKind::Requests, None) => {}
                (ListedKind::Transfer, bytes) => match bytes.and_then(|bytes| decode(&bytes).ok()) {
                    Some((driver, destination, amount_wh)) => {
                        _ = transfers.insert(item.sequence, Transfer { driver, destination, amount_wh })
                    }
                    // Its key has not arrived, so it may be a transfer to this charger.
                    None => gapless_length = gapless_length.min(item.sequence),
                },
            }
        }
        // A charger that knows nothing of the log is usually new, and would request the snapshots of all valleys.
        if has_gap && (known_length > 0 || transfers.values().any(|transfer| transfer.destination == own_log)) {
            self.request_earlier_transfers(EntryId { log, sequence: known_length });
        }
        self.insert_transfers(log, transfers, gapless_length);
    }

    /// With the known ones, `transfers` has all those to this charger in the first `gapless_length` entries of `log`.
    fn insert_transfers(
        &mut self,
        log: ChargerId,
        transfers: impl IntoIterator<Item = (u32, Transfer)>,
        gapless_length: u32,
    ) {
        let old_length = self.certified_transfers.get_gapless_length(log);
        for (sequence, Transfer { driver, destination, amount_wh }) in transfers {
            if self.get_log_target(destination) == ValleyState::Applied {
                self.certified_transfers.transfers.insert(EntryId { log, sequence }, (driver, destination, amount_wh));
            }
            if Some(destination) == self.own_log && (old_length..gapless_length).contains(&sequence) {
                let notice = Notice { sequence, driver, kind: NoticeKind::IncomingTransfer { amount_wh } };
                self.certified_transfers.push_notice(log, notice);
            }
        }
        let lengths = &mut self.certified_transfers.gapless_lengths;
        lengths.resize(lengths.len().max(log.to_index() + 1), 0);
        lengths[log] = old_length.max(gapless_length);
    }

    fn read_listed_requests(&mut self, item: &ListedItem, plaintext: &[u8], own_log: ChargerId) {
        let (log, sequence) = (item.log, item.sequence);
        let request_end = self.certified_transfers.get_request_end(log);
        if sequence < request_end.max(self.limit_to_totals(log, self.get_final_length(log))) {
            return;
        }
        let orders = decode::<Vec<Signed<TransferOrder>>>(plaintext).into_iter().flatten();
        for order in orders.filter(|order| order.value.source == own_log) {
            let notice =
                Notice { sequence, driver: order.value.driver, kind: NoticeKind::TransferRequest(order.into()) };
            self.certified_transfers.push_notice(log, notice);
            self.certified_transfers.request_ends.insert(log, sequence + 1);
        }
    }
}
