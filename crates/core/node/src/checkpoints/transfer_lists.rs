//! Computes the transfer lists that checkpoints commit to, and reads those of certified valleys.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_ledger::Transfer;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, Checkpoint, Entry, EntryId, ListedItem, ListedKind, Operation, OperationsReader, TransferList,
};

use super::Certifier;
use crate::{Replica, ValleyState};

/// An item without its ciphertext, and that.
type OwnedItem = (ListedItem<'static>, Vec<u8>);

/// Returns whether all signers know `charger` to be of `valley`. They differ in the enrolments that they hold.
fn is_founding_neighbour(charger: ChargerId, valley: &str, replica: &Replica) -> bool {
    replica.get_directory().get_roster().get_charger(charger).is_some_and(|info| info.valley == valley)
}

/// Returns the plaintext of each kind of item that `entry` has, or `None` if the driver of its transfer is unreadable.
fn list_plaintexts(source: EntryId, entry: &Entry, valley: &str, replica: &Replica) -> Option<[Option<Vec<u8>>; 2]> {
    let (mut transfer, mut orders) = (None, Vec::new());
    for operation in &entry.operations {
        match operation {
            &Operation::TransferOut { destination, .. } if !is_founding_neighbour(destination, valley, replica) => {
                let Transfer { driver, destination, amount_wh } = replica.read_transfer(source)?;
                transfer = Some(encode(&(driver, destination, amount_wh)));
            }
            Operation::TransferRequest(order) if !is_founding_neighbour(order.value.source, valley, replica) => {
                orders.push(order);
            }
            _ => {}
        }
    }
    Some([transfer, (!orders.is_empty()).then(|| encode(&orders))])
}

/// Appends the items of `entries` of `log`, which lie in its prefix.
fn scan_entries(
    log: ChargerId,
    entries: Range<u32>,
    valley: &str,
    replica: &Replica,
    items: &mut Vec<OwnedItem>,
) -> Option<()> {
    let (declarations, mut entry, mut start) =
        (replica.get_prefix(log)?.get_declarations(), Entry::default(), entries.start);
    while start < entries.end {
        let segment = replica.read_segment(log, start)?;
        let mut reader = OperationsReader::new(&segment, start..entries.end);
        for sequence in start..entries.end.min(segment.get_end()) {
            let (format, key) = replica.get_entry_coding(declarations, sequence);
            replica.get_directory().decode_entry(&mut entry, reader.decrypt_entry(sequence, key)?, format).ok()?;
            let plaintexts = list_plaintexts(EntryId { log, sequence }, &entry, valley, replica)?;
            for (kind, mut bytes) in
                ListedKind::BOTH.into_iter().zip(plaintexts).filter_map(|(kind, it)| Some((kind, it?)))
            {
                let item =
                    ListedItem { log, kind, sequence, key_id: declarations.get_key_id(sequence), ciphertext: &[] };
                item.apply_keystream(key, &mut bytes);
                items.push((item, bytes));
            }
        }
        start = segment.get_end();
    }
    Some(())
}

/// Returns the list for `checkpoint`, whose heads are final. It reads only the entries beyond the certified `base`.
/// Returns `None` at once if the node lacks one of those.
pub(super) fn compute_transfer_list(
    checkpoint: Arc<Checkpoint>,
    base: Option<&TransferList>,
    replica: &Replica,
) -> Option<TransferList> {
    let ranges = checkpoint.heads.iter().map(|head| {
        let (log, length) = (head.log, head.prefix.length);
        let base_length =
            base.map(|base| base.get_checkpoint().get_length(log)).filter(|&base_length| base_length <= length);
        let start = ListedKind::Transfer.find_window_start(length).max(base_length.unwrap_or(0));
        let is_held = || replica.get_processed_length(log) >= length && replica.read_segment(log, start).is_some();
        (start == length || is_held()).then_some((log, start..length))
    });
    let mut scanned = Vec::new();
    for (log, entries) in ranges.collect::<Option<Vec<_>>>()? {
        scan_entries(log, entries, &checkpoint.valley, replica, &mut scanned)?;
    }
    let mut items = base.map(TransferList::list_items).unwrap_or_default();
    items.extend(scanned.iter().map(|(item, ciphertext)| ListedItem { ciphertext, ..*item }));
    TransferList::from_items(checkpoint, items, replica.get_directory())
}

impl Certifier<'_> {
    /// Near the validators, where certificates arise, the node computes their lists. Elsewhere phones bring them.
    pub fn compute_transfer_lists(&mut self) {
        for valley in self.consensus.list_committees().iter().filter(|it| it.is_nearby()).map(|it| it.get_valley()) {
            let held = self.checkpoints.cache.get_valley(valley);
            let Some(certificate) = held.get_certificate().filter(|_| held.lacks_transfer_list()) else {
                continue;
            };
            if let Some(list) =
                compute_transfer_list(certificate.get_checkpoint().clone(), held.transfers.get_list(), self.replica)
            {
                self.checkpoints.cache.get_valley_mut(valley).transfers.replace_list(list);
            }
        }
    }

    /// Reads each new list of a certified valley, and all of them again in each round and after a change of the valleys' states
    /// or bases.
    pub fn read_transfer_lists(&mut self) {
        let valleys =
            Vec::from_iter(self.replica.get_directory().get_valleys().list_valleys().map(|(valley, _)| valley));
        let find_target = |&valley| match self.replica.get_valley_target(valley) {
            ValleyState::Certified => ValleyState::Certified,
            _ if self.replica.has_log_without_totals(valley) => ValleyState::Certified,
            target => target,
        };
        let targets = Vec::from_iter(valleys.iter().map(find_target));
        // A new base closes gaps before a list.
        let find_base_round = |&valley| Some(u64::from(self.replica.find_base_snapshot(valley)?.scope.round) + 1);
        let certified = valleys.iter().zip(&targets).filter(|&(_, &target)| target < ValleyState::Followed);
        let base_round_sum = certified.filter_map(|(valley, _)| find_base_round(valley)).sum();
        let readers = (targets, self.round, base_round_sum);
        let has_new_readers = self.checkpoints.list_readers.as_ref() != Some(&readers);
        for (&valley, _) in valleys.iter().zip(&readers.0).filter(|&(_, &target)| target < ValleyState::Followed) {
            let list = self.checkpoints.cache.get_valley(valley).transfers.get_list();
            let Some(list) = list.filter(|list| self.find_federation(valley, list.get_checkpoint()).is_some()) else {
                continue;
            };
            let (read_rank, rank) = (
                &mut self.checkpoints.progress.entry(valley).or_default().read_rank,
                list.get_checkpoint().compute_rank(),
            );
            if std::mem::replace(read_rank, rank) != rank || has_new_readers {
                self.replica.read_transfer_list(valley, list, self.round);
            }
        }
        self.checkpoints.list_readers = Some(readers);
    }
}
