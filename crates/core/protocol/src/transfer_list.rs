//! The recent transfers and transfer requests that leave a valley. A checkpoint commits to that list, so a charger that
//! holds none of the valley's entries can take them in. See `journal/decisions/agreement/certified-transfers.md`.

use std::sync::Arc;

use crate::codec::{Reader, Writer, require_range};
use crate::{ChargerId, Checkpoint, Commitment, CommitmentTag, DecodeError, Directory, KeyId, LedgerKey, Stream};

/// It fits into one message.
const MAX_LIST_BYTES: usize = 200 * 1_024;
const IS_REQUEST: u32 = 1;
const HAS_KEY_ID: u32 = 2;
const FLAG_BITS: u32 = 2;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum ListedKind {
    Transfer,
    Requests,
}

impl ListedKind {
    pub const BOTH: [Self; 2] = [Self::Transfer, Self::Requests];

    /// Returns the first of `length` entries whose items of this kind a list can hold.
    pub fn find_window_start(self, length: u32) -> u32 {
        // Three months, and a week, of an average log of the full region.
        length.saturating_sub([8_192, 512][self as usize])
    }

    /// Returns how many items of one log a list holds at most.
    fn get_max_count(self) -> usize {
        [128, 8][self as usize]
    }
}

/// The transfer or the requests of one entry. Phones cannot read them.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct ListedItem<'a> {
    pub log: ChargerId,
    pub kind: ListedKind,
    pub sequence: u32,
    /// That of the entry. `None` is the founding key.
    pub key_id: Option<KeyId>,
    pub ciphertext: &'a [u8],
}

impl ListedItem<'_> {
    /// Encrypts or decrypts the contents of this item. Only final entries are listed, so a nonce names one plaintext.
    pub fn apply_keystream(&self, key: &LedgerKey, bytes: &mut [u8]) {
        key.apply_keystream(Stream::TransferList, self.log.0, self.sequence, &[self.kind as u8; _], bytes);
    }

    /// Encodes `items`, which are in ascending order.
    pub fn encode_all(items: impl IntoIterator<Item = Self>) -> Vec<u8> {
        let (mut bytes, mut last_log, mut last_sequence) = (Vec::new(), 0, 0);
        for Self { log, kind, sequence, key_id, ciphertext } in items {
            let flags =
                (u32::from(kind == ListedKind::Requests) * IS_REQUEST) | (u32::from(key_id.is_some()) * HAS_KEY_ID);
            bytes.write_varint((log.0 - std::mem::replace(&mut last_log, log.0)) << FLAG_BITS | flags);
            bytes.write_difference(sequence, std::mem::replace(&mut last_sequence, sequence));
            bytes.extend(key_id.iter().flat_map(|id| id.0));
            bytes.write_varint(ciphertext.len() as u32);
            bytes.extend(ciphertext);
        }
        bytes
    }
}

pub fn decode_listed_items(bytes: &[u8]) -> Result<Vec<ListedItem<'_>>, DecodeError> {
    require_range(bytes.len() <= MAX_LIST_BYTES, "transfer_list_bytes", bytes.len())?;
    let (mut reader, mut items, mut log, mut sequence) = (Reader::new(bytes), Vec::new(), ChargerId(0), 0);
    while !reader.is_empty() {
        let field = reader.read_varint()?;
        (log, sequence) = (ChargerId(log.0.saturating_add(field >> FLAG_BITS)), reader.read_difference(sequence)?);
        let key_id = (field & HAS_KEY_ID != 0).then(|| reader.read_array().map(KeyId)).transpose()?;
        let (kind, byte_count) = (ListedKind::BOTH[(field & IS_REQUEST) as usize], reader.read_varint()?);
        items.push(ListedItem { log, kind, sequence, key_id, ciphertext: reader.read_bytes(byte_count as usize)? });
    }
    Ok(items)
}

/// Per log and kind, the last items within the window below the head of `checkpoint`. Cheap to clone.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct TransferList {
    checkpoint: Arc<Checkpoint>,
    bytes: Arc<Vec<u8>>,
}

impl TransferList {
    /// Returns the list for `checkpoint`, from `items` that include all of its own. Returns `None` if it is too large.
    pub fn from_items(checkpoint: Arc<Checkpoint>, mut items: Vec<ListedItem>, directory: &Directory) -> Option<Self> {
        items.sort();
        items.dedup_by_key(|item| (item.log, item.kind, item.sequence));
        let groups = items.chunk_by(|left, right| (left.log, left.kind) == (right.log, right.kind));
        let kept_items = groups.flat_map(|group| {
            let (kind, length) = (group[0].kind, checkpoint.get_length(group[0].log));
            let [start, end] = [kind.find_window_start(length), length]
                .map(|bound| group.partition_point(|item| item.sequence < bound));
            group[start.max(end.saturating_sub(kind.get_max_count()))..end].iter().copied()
        });
        let mut bytes = Arc::new(ListedItem::encode_all(kept_items));
        directory.share_value(&mut bytes);
        (bytes.len() <= MAX_LIST_BYTES).then_some(Self { checkpoint, bytes })
    }

    pub fn compute_commitment(&self) -> Commitment {
        let hash = blake3::derive_key("cowbridge transfer list v1", &self.bytes);
        Commitment { tag: CommitmentTag::TRANSFERS, parameters: Vec::new(), hash }
    }

    /// Returns whether its checkpoint commits to it.
    pub fn is_committed(&self) -> bool {
        self.checkpoint.find_commitment(CommitmentTag::TRANSFERS) == Some(&self.compute_commitment())
    }

    pub fn get_checkpoint(&self) -> &Arc<Checkpoint> {
        &self.checkpoint
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the items in ascending order.
    pub fn list_items(&self) -> Vec<ListedItem<'_>> {
        decode_listed_items(&self.bytes).expect("the list has encoded these bytes")
    }

    /// Returns the entry of `log` from which the list has every transfer. `items` are those of [`Self::list_items`].
    pub fn find_gapless_start(&self, log: ChargerId, items: &[ListedItem]) -> u32 {
        let [start, end] =
            ListedKind::BOTH.map(|kind| items.partition_point(|item| (item.log, item.kind) < (log, kind)));
        match end - start < ListedKind::Transfer.get_max_count() {
            true => ListedKind::Transfer.find_window_start(self.checkpoint.get_length(log)),
            false => items[start].sequence,
        }
    }
}
