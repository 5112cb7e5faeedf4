//! Keeps a party's [`TransferList`] of one valley in step with its certificate.

use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, Checkpoint, CommitmentTag, DecodeError, Directory, ListedItem, TransferList, decode_listed_items,
};
use serde::{Deserialize, Serialize};

/// A sender assumes that each log has grown by twice its share of the valley's new entries, and by this many more.
const SLACK_ENTRY_COUNT: u64 = 32;

/// The items that a peer may lack of the list of its certificate.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TransferUpdate {
    /// Any log of the valley.
    pub log: ChargerId,
    /// That of the certificate's rank.
    pub entry_count: u64,
    #[serde(with = "serde_bytes")]
    pub items: Vec<u8>,
}

impl TransferUpdate {
    /// `lag_count` is how many entries the checkpoint of the peer's list has fewer. `None` selects all items.
    pub fn new(list: &TransferList, log: ChargerId, lag_count: Option<u64>) -> Self {
        let (checkpoint, entry_count) = (list.get_checkpoint(), list.get_checkpoint().compute_rank().entry_count);
        let is_recent = |item: &ListedItem| {
            let length = u64::from(checkpoint.get_length(item.log));
            let estimate_growth =
                |lag_count: u64| lag_count.saturating_mul(2 * length) / entry_count + SLACK_ENTRY_COUNT;
            lag_count.is_none_or(|lag_count| length - u64::from(item.sequence) <= estimate_growth(lag_count))
        };
        Self { log, entry_count, items: ListedItem::encode_all(list.list_items().into_iter().filter(is_recent)) }
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct HeldTransfers {
    /// A certificate has committed to it.
    list: Option<TransferList>,
    /// An update has not completed it.
    needs_all_items: bool,
}

impl HeldTransfers {
    pub(super) const EMPTY: Self = Self { list: None, needs_all_items: false };

    pub fn get_list(&self) -> Option<&TransferList> {
        self.list.as_ref()
    }

    /// Returns whether `checkpoint` commits to a list that is not the held one.
    pub(super) fn lacks_list(&self, checkpoint: &Arc<Checkpoint>) -> bool {
        checkpoint.find_commitment(CommitmentTag::TRANSFERS).is_some()
            && self.list.as_ref().is_none_or(|list| list.get_checkpoint() != checkpoint)
    }

    /// Returns by how many entries the list is behind `checkpoint`, or `None` if the party needs all items.
    pub(super) fn count_lag_entries(&self, checkpoint: &Arc<Checkpoint>) -> Option<u64> {
        let list = self.list.as_ref().filter(|_| !self.needs_all_items)?;
        if Arc::ptr_eq(list.get_checkpoint(), checkpoint) {
            return Some(self.lacks_list(checkpoint).into());
        }
        let [own_count, count] = [list.get_checkpoint(), checkpoint].map(|it| it.compute_rank().entry_count);
        Some(count.saturating_sub(own_count).max(self.lacks_list(checkpoint).into()))
    }

    /// Takes `list`, whose checkpoint is certified, if that commits to it. Returns whether it does.
    pub fn replace_list(&mut self, list: TransferList) -> bool {
        let is_committed = list.is_committed();
        if is_committed {
            *self = Self { list: Some(list), needs_all_items: false };
        }
        is_committed
    }

    /// Builds the list of the certified `checkpoint` from the held and the `received` items. Returns whether that succeeds.
    pub fn advance_list(
        &mut self,
        checkpoint: &Arc<Checkpoint>,
        received: Vec<ListedItem>,
        directory: &Directory,
    ) -> bool {
        let held = self.list.clone();
        let items = held.iter().flat_map(TransferList::list_items).chain(received).collect();
        TransferList::from_items(checkpoint.clone(), items, directory).is_some_and(|list| self.replace_list(list))
    }

    /// `checkpoint` is that of the party's certificate.
    pub(super) fn receive_update(
        &mut self,
        update: &TransferUpdate,
        checkpoint: &Arc<Checkpoint>,
        directory: &Directory,
    ) -> Result<(), DecodeError> {
        if self.lacks_list(checkpoint) && checkpoint.compute_rank().entry_count == update.entry_count {
            self.needs_all_items = !self.advance_list(checkpoint, decode_listed_items(&update.items)?, directory);
        }
        Ok(())
    }
}
