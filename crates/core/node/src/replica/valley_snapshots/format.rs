//! The bytes of a valley's snapshot: a header, two sections per log, and then sections of office records. Certificates
//! commit to them, so the layout must never change.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_ledger::{LogState, Transfer};
use cowbridge_protocol::codec::{Reader, decode, encode};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, Hash, KeyId, LedgerKey, LedgerKeys, RELEASE_PIECE_BYTES, Record, RecordNumber,
    Signed, SnapshotDescriptor, Stream, TransferOrder,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::piece_file::PieceFile;

const NONCE_BYTES: usize = 16;

/// It follows its own size in 4 bytes, little-endian. It holds nothing that phones may not know.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct Header {
    pub round: u32,
    /// Indexed like the scope's lengths: the hash at each of [`list_anchor_lengths`].
    pub anchor_hashes: Vec<Vec<Hash>>,
    /// The numbers of all office records below the scope's end, whether the snapshot has them or not.
    pub covered_records: Vec<Range<RecordNumber>>,
    pub section_sizes: Vec<u32>,
}

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct DatedRequest {
    pub sequence: u32,
    /// The time of its entry.
    pub minute: u32,
    pub order: Signed<TransferOrder>,
}

/// What the entries before a log's state offer to other logs.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct LogExports {
    /// By ascending sequence number. It omits those that a log of the same snapshot has passed.
    pub transfers: Vec<(u32, Transfer)>,
    /// The recent transfer requests, by ascending sequence number.
    pub requests: VecDeque<DatedRequest>,
}

impl LogExports {
    pub fn find_transfer(&self, sequence: u32) -> Option<Transfer> {
        Some(self.transfers[self.transfers.binary_search_by_key(&sequence, |&(sequence, _)| sequence).ok()?].1)
    }
}

/// Lists `start`, and then earlier lengths at doubling distances, without 0. A node whose guard names an earlier length
/// takes its entries from the nearest of them.
///
/// Those of a later start that do not exceed `start` are among them, so each snapshot follows from the previous one.
pub(super) fn list_anchor_lengths(start: u32) -> Vec<u32> {
    let list_level =
        |level: u32| [0, 1].map(|offset| ((start / BLOCK_LENGTH) >> level).saturating_sub(offset) << level);
    let mut lengths = Vec::from_iter((0..u32::BITS).flat_map(list_level).map(|block| block * BLOCK_LENGTH));
    lengths.sort_unstable_by(|left, right| right.cmp(left));
    lengths.dedup();
    lengths.retain(|&length| length > 0);
    lengths
}

fn apply_keystream(key: &LedgerKey, nonce: &[u8; NONCE_BYTES], bytes: &mut [u8]) {
    let mut context = Hash::default();
    context[..NONCE_BYTES].copy_from_slice(nonce);
    key.apply_keystream(Stream::Snapshot, 0, 0, &context, bytes);
}

/// Returns the identifier of the key, a nonce and the ciphertext. The nonce is a keyed hash of the plaintext, so that all
/// validators arrive at the same bytes.
pub(super) fn seal_section(mut plaintext: Vec<u8>, key_id: Option<KeyId>, keys: &LedgerKeys) -> Vec<u8> {
    let key = keys.find_key(key_id).expect("a state selects only keys that the node holds");
    let hash = blake3::keyed_hash(&blake3::derive_key("cowbridge snapshot nonce v1", &key.0), &plaintext);
    let nonce = hash.as_bytes().first_chunk().expect("a hash is longer than a nonce");
    apply_keystream(key, nonce, &mut plaintext);
    [encode(&(key_id, nonce)), plaintext].concat()
}

/// Returns the file, and the size of its part without the sections of records.
pub(super) fn join_sections(mut header: Header, sections: &[Vec<u8>]) -> (Vec<u8>, usize) {
    header.section_sizes = sections.iter().map(|section| section.len() as u32).collect();
    let encoded = encode(&header);
    let mut file = Vec::with_capacity(4 + encoded.len() + sections.iter().map(Vec::len).sum::<usize>());
    file.extend((encoded.len() as u32).to_le_bytes().iter().chain(&encoded));
    let log_bytes = file.len() + sections[..2 * header.anchor_hashes.len()].iter().map(Vec::len).sum::<usize>();
    sections.iter().for_each(|section| file.extend_from_slice(section));
    (file, log_bytes)
}

/// Reads a stored snapshot. A method returns `None` if a piece is damaged or missing, or if the node lacks a key.
pub(super) struct SnapshotReader<'a> {
    replica: &'a Replica,
    pub descriptor: &'a SnapshotDescriptor,
    file: &'a PieceFile,
    pub header: Header,
    first_section_offset: usize,
}

impl<'a> SnapshotReader<'a> {
    pub fn open(replica: &'a Replica, descriptor: &'a SnapshotDescriptor, file: &'a PieceFile) -> Option<Self> {
        let reader = Self { replica, descriptor, file, header: Header::default(), first_section_offset: 0 };
        let header_bytes = u32::from_le_bytes(reader.read_bytes(0..4)?.try_into().ok()?);
        let first_section_offset = (header_bytes as usize).checked_add(4)?;
        let header = decode(&reader.read_bytes(4..first_section_offset)?).ok()?;
        Some(Self { header, first_section_offset, ..reader })
    }

    fn read_bytes(&self, range: Range<usize>) -> Option<Vec<u8>> {
        let (first_index, mut bytes) = (range.start / RELEASE_PIECE_BYTES, Vec::new());
        for index in first_index..range.end.div_ceil(RELEASE_PIECE_BYTES) {
            bytes.extend(self.file.read_piece(self.replica.get_data_disk(), self.descriptor.file, index as u32)?.bytes);
        }
        Some(bytes.get(range.start - first_index * RELEASE_PIECE_BYTES..)?.get(..range.len())?.to_vec())
    }

    fn read_section(&self, index: usize) -> Option<Vec<u8>> {
        let (earlier_sizes, later_sizes) = self.header.section_sizes.split_at_checked(index)?;
        let start =
            earlier_sizes.iter().try_fold(self.first_section_offset, |sum, &it| sum.checked_add(it as usize))?;
        let section = self.read_bytes(start..start.checked_add(*later_sizes.first()? as usize)?)?;
        let mut reader = Reader::new(&section);
        let (key_id, nonce) = reader.read_value().ok()?;
        let mut plaintext = reader.get_rest().to_vec();
        apply_keystream(self.replica.get_ledger_keys().find_key(key_id)?, &nonce, &mut plaintext);
        Some(plaintext)
    }

    fn decode_section<T: DeserializeOwned>(&self, index: usize) -> Option<T> {
        decode(&self.read_section(index)?).ok()
    }

    /// Returns the prefix of `log` at one of its [anchor lengths](list_anchor_lengths).
    pub fn find_anchor(&self, log: ChargerId, length: u32) -> Option<Claim> {
        let scope = &self.descriptor.scope;
        let index = list_anchor_lengths(scope.get_start(log)).iter().position(|&anchor| anchor == length)?;
        Some(Claim { length, hash: *self.header.anchor_hashes.get(scope.find_log_index(log)?)?.get(index)? })
    }

    pub fn read_state(&self, log: ChargerId) -> Option<LogState> {
        let section = self.read_section(2 * self.descriptor.scope.find_log_index(log)?)?;
        LogState::decode_canonical(&section).ok().filter(|state| {
            (state.get_log(), state.get_length()) == (log, self.descriptor.scope.get_start(log))
                && state.list_key_ids().all(|id| self.replica.get_ledger_keys().has_key(id))
        })
    }

    pub fn read_exports(&self, log: ChargerId) -> Option<LogExports> {
        self.decode_section(2 * self.descriptor.scope.find_log_index(log)? + 1)
    }

    pub fn count_record_sections(&self) -> usize {
        self.header.section_sizes.len().saturating_sub(2 * self.descriptor.scope.lengths.len())
    }

    pub fn read_records(&self, section_index: usize) -> Option<Vec<Arc<Record>>> {
        self.decode_section(2 * self.descriptor.scope.lengths.len() + section_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anchors_are_near_every_length_and_follow_from_those_of_any_earlier_start() {
        let list_blocks = |block| Vec::from_iter(list_anchor_lengths(block * BLOCK_LENGTH).iter().map(|it| it / 64));
        assert_eq!(list_blocks(21), [21, 20, 18, 16, 8]);
        for block in 1..300 {
            let anchors = list_blocks(block);
            for earlier in 0..block {
                let nearest = anchors.iter().copied().find(|&anchor| anchor <= earlier).unwrap_or(0);
                assert!(block - nearest < 4 * (block - earlier), "block={block}, earlier={earlier}");
                let inherited = list_blocks(earlier);
                assert!(anchors.iter().all(|anchor| *anchor > earlier || inherited.contains(anchor)), "block={block}");
            }
        }
    }
}
