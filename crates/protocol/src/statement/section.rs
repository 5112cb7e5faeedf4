//! The part of a statement that covers one set of logs.

use std::ops::Range;

use cowbridge_fba::QuorumSet;

use super::header::{read_logs, read_quorum_set};
use crate::codec::{Reader, require_range};
use crate::crypto::truncate_hash;
use crate::{ChargerId, Claim, DecodeError, Hash, Side, Single, Statement};

const MAX_LENGTH: u32 = i32::MAX as u32;
/// Covers an accepted length of 65,535 and a vote that leads it by 255.
const MAX_USUAL_LENGTH_BITS: u32 = 24;

pub(super) type Digest = [u8; 16];

/// One bit per log of a section.
#[derive(Clone, Copy, Debug, Default, serde::Deserialize, Eq, PartialEq, serde::Serialize)]
pub(super) struct Masks {
    pub stopped: u64,
    pub single: u64,
}

impl Masks {
    pub fn is_single(self, index: usize) -> bool {
        self.single >> index & 1 == 1
    }

    /// Returns the number of hashes of singles, and the sides with a digest, that follow these lengths.
    pub fn count_commitments(self, accepted: &[u32], backed: &[u32]) -> (usize, [bool; 2]) {
        let claim_masks = (0..).zip(accepted.iter().zip(backed)).fold([0, 0], |masks, (index, (accepted, backed))| {
            [masks[0] | u64::from(backed > accepted) << index, masks[1] | u64::from(*accepted > 0) << index]
        });
        let hash_count = claim_masks.iter().map(|mask| (mask & self.single).count_ones() as usize).sum();
        (hash_count, claim_masks.map(|mask| mask & !self.single != 0))
    }
}

/// Where the parts of a section lie in its [`Statement`].
#[derive(Debug)]
pub(super) struct SectionLayout {
    /// Byte offsets. The accepted lengths follow the header, and then those that are voted for or accepted.
    header: Range<u32>,
    quorum_set_offset: u32,
    logs: Range<u32>,
    singles: Range<u32>,
    masks: Masks,
    /// Indexed by side. `None` if it would cover no claim.
    digests: [Option<Digest>; 2],
    /// The estimated number of bytes by which a flight compresses the lengths.
    pub saved_bytes: u16,
}

fn slice<'a, T>(items: &'a [T], range: &Range<u32>) -> &'a [T] {
    &items[range.start as usize..range.end as usize]
}

/// A vote that does not exceed the accepted length is no claim.
#[inline]
fn select_length(side: Side, accepted: u32, backed: u32) -> u32 {
    match side {
        Side::Accepted => accepted,
        Side::Voted if backed > accepted => backed,
        Side::Voted => 0,
    }
}

/// A flight codes usual lengths in about one byte per log. Wider ones may be random padding, so they count in full.
fn estimate_length_bytes(accepted: &[u32], backed: &[u32]) -> usize {
    let unions = accepted
        .iter()
        .zip(backed)
        .fold([1, 1], |[lengths, leads], (accepted, backed)| [lengths | accepted, leads | (backed - accepted)]);
    let bit_count: u32 = unions.iter().map(|union| union.ilog2() + 1).sum();
    accepted.len() * if bit_count <= MAX_USUAL_LENGTH_BITS { 1 } else { bit_count.div_ceil(8) as usize }
}

pub(super) fn compute_digest(salt: &[u8; 16], section_index: usize, side: Side, hashes: &[Hash]) -> Digest {
    let mut key = [0; 32];
    key[..16].copy_from_slice(salt);
    key[16..20].copy_from_slice(&(section_index as u32 * 2 + side as u32).to_le_bytes());
    truncate_hash(blake3::keyed_hash(&key, hashes.as_flattened()))
}

impl SectionLayout {
    /// Reads a section of a statement of `byte_count` bytes, and appends to that statement's `logs` and `singles`.
    pub fn read(
        reader: &mut Reader,
        byte_count: usize,
        logs: &mut Vec<u16>,
        singles: &mut Vec<Single>,
    ) -> Result<Self, DecodeError> {
        let (first_log, first_single, header_length) =
            (logs.len(), singles.len(), u32::from(u16::from_le_bytes(reader.read_array()?)));
        let mut header = Reader::new(reader.read_bytes(header_length as usize)?);
        let header_end = (byte_count - reader.get_rest().len()) as u32;
        read_logs(&mut header, logs)?;
        let log_count = logs.len() - first_log;
        let (words, _) = reader.read_bytes(2 * log_count * size_of::<u32>())?.as_chunks();
        let lengths = Vec::from_iter(words.iter().copied().map(u32::from_le_bytes));
        let (accepted, backed) = lengths.split_at(log_count);
        for (accepted, &backed) in accepted.iter().zip(backed) {
            require_range((*accepted..=MAX_LENGTH).contains(&backed), "backed_length", backed)?;
        }
        let masks: Masks = reader.read_value()?;
        let union = masks.single | masks.stopped;
        require_range(union.unbounded_shr(log_count as u32) == 0, "log_mask", union)?;
        // Relays rebuild these bytes from their values, so each value must have only one encoding.
        let mask_bytes = byte_count - reader.get_rest().len() - header_end as usize - size_of_val(words);
        let minimal_bytes = [masks.stopped, masks.single].map(|mask| (mask | 1).ilog2() as usize / 7 + 1);
        require_range(mask_bytes == minimal_bytes[0] + minimal_bytes[1], "mask_bytes", mask_bytes)?;
        for index in (0..log_count).filter(|&index| masks.is_single(index)) {
            let mut claims = [None; 2];
            for side in Side::BOTH {
                let length = select_length(side, accepted[index], backed[index]);
                if length > 0 {
                    claims[side as usize] = Some(Claim { length, hash: reader.read_array()? });
                }
            }
            singles.push(Single { log: logs[first_log + index].into(), claims });
        }
        let saved_bytes = (size_of_val(words) - estimate_length_bytes(accepted, backed)) as u16;
        let (_, has_digests) = masks.count_commitments(accepted, backed);
        let [voted, accepted] = has_digests.map(|has_digest| has_digest.then(|| reader.read_array()).transpose());
        Ok(Self {
            header: header_end - header_length..header_end,
            quorum_set_offset: header_end - header.get_rest().len() as u32,
            logs: first_log as u32..logs.len() as u32,
            singles: first_single as u32..singles.len() as u32,
            masks,
            digests: [voted?, accepted?],
            saved_bytes,
        })
    }
}

/// A view of one section.
#[derive(Clone, Copy)]
pub struct Section<'a> {
    statement: &'a Statement,
    index: usize,
    layout: &'a SectionLayout,
}

impl<'a> Section<'a> {
    pub(super) fn new(statement: &'a Statement, index: usize) -> Self {
        Self { statement, index, layout: &statement.sections[index] }
    }

    pub fn list_logs(self) -> impl ExactSizeIterator<Item = ChargerId> + 'a {
        slice(&self.statement.logs, &self.layout.logs).iter().map(|&log| log.into())
    }

    pub fn list_singles(self) -> &'a [Single] {
        slice(&self.statement.singles, &self.layout.singles)
    }

    /// Equal bytes mean equal sets, so a receiver decodes a set only when it changes.
    pub fn get_quorum_set_bytes(self) -> &'a [u8] {
        slice(&self.statement.bytes, &(self.layout.quorum_set_offset..self.layout.header.end))
    }

    pub fn decode_quorum_set(self) -> Result<QuorumSet, DecodeError> {
        read_quorum_set(&mut Reader::new(self.get_quorum_set_bytes()))
    }

    /// Returns each log with its claimed length, which is 0 for no claim. Singles are included.
    #[inline]
    pub fn list_lengths(self, side: Side) -> impl Iterator<Item = (ChargerId, u32)> + 'a {
        let [accepted, backed] = self.get_frontiers().map(|words| words.iter().copied().map(u32::from_le_bytes));
        self.list_logs().zip(accepted.zip(backed).map(move |(accepted, backed)| select_length(side, accepted, backed)))
    }

    /// Returns the claims that the digest of `side` covers.
    #[inline]
    pub fn list_digested(self, side: Side) -> impl Iterator<Item = (ChargerId, u32)> + 'a {
        let claims = self.list_lengths(side).enumerate();
        claims
            .filter(move |(index, (_, length))| *length > 0 && !self.layout.masks.is_single(*index))
            .map(|item| item.1)
    }

    /// Returns whether `hashes`, in the order of [`Self::list_digested`], are the ones that the signer backs.
    pub fn matches_digest(self, side: Side, hashes: &[Hash]) -> bool {
        Some(compute_digest(&self.statement.salt, self.index, side, hashes)) == self.layout.digests[side as usize]
    }

    pub(super) fn find_index(self, log: ChargerId) -> Option<usize> {
        let (logs, log) = (slice(&self.statement.logs, &self.layout.logs), log.try_into().ok()?);
        (logs[0]..=logs[logs.len() - 1]).contains(&log).then(|| logs.binary_search(&log).ok())?
    }

    pub(super) fn get_length(self, index: usize, side: Side) -> u32 {
        let [accepted, backed] = self.get_frontiers().map(|words| u32::from_le_bytes(words[index]));
        select_length(side, accepted, backed)
    }

    pub(super) fn is_stopped(self, index: usize) -> bool {
        self.layout.masks.stopped >> index & 1 == 1
    }

    pub(super) fn get_header(self) -> &'a [u8] {
        slice(&self.statement.bytes, &self.layout.header)
    }

    pub(super) fn get_masks(self) -> Masks {
        self.layout.masks
    }

    pub(super) fn list_digests(self) -> impl Iterator<Item = &'a Digest> {
        self.layout.digests.iter().flatten()
    }

    /// Returns the accepted lengths, and those that are voted for or accepted, in little-endian words.
    #[inline]
    pub(super) fn get_frontiers(self) -> [&'a [[u8; 4]]; 2] {
        let (words, _) = self.statement.bytes[self.layout.header.end as usize..].as_chunks();
        let log_count = self.layout.logs.len();
        [&words[..log_count], &words[log_count..2 * log_count]]
    }
}
