//! A voter's signed position on every log.
//!
//! A statement gives two lengths per log. One digest per group of [`GROUP_SIZE`] logs binds them to content, so a
//! receiver can count a group once it holds all of its logs up to those lengths. Logs that would hold their group back
//! are listed singly, with full hashes.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_fba::{MAX_QUORUM_SET_DEPTH, QuorumSet};
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, Writer, encode, require_range};
use crate::crypto::truncate_hash;
use crate::{ChargerId, DecodeError, Directory, Hash, MAX_CHARGER_COUNT, SecretKey, Signable, Signature, VerifyError};

pub const GROUP_SIZE: usize = 32;

/// One length for each log of a group.
pub type Lanes = [u32; GROUP_SIZE];

/// The most members, at all levels together, that a statement's quorum set may have.
const MAX_QUORUM_SET_SIZE: usize = 1_024;
const MAX_LENGTH: usize = i32::MAX as usize / 2;

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Side {
    Voted = 0,
    Accepted = 1,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Voted, Self::Accepted];
}

/// A prefix of a log, named by its hash.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Claim {
    pub length: u32,
    pub hash: Hash,
}

/// A log that is outside its group's digests.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Single {
    pub log: ChargerId,
    /// The signer will never again vote for this log.
    pub is_stopped: bool,
    /// Indexed by [`Side`].
    pub claims: [Option<Claim>; 2],
}

/// The input of [`Statement::sign`].
pub struct StatementDraft<'a> {
    pub signer: ChargerId,
    pub counter: u32,
    pub quorum_set: &'a QuorumSet,
    /// Per log, indexed by [`Side`]. A vote that does not exceed the accepted length is left out.
    pub claims: &'a [[Option<Claim>; 2]],
    /// The logs to list singly, in ascending order, each with its `is_stopped`.
    pub singles: &'a [(ChargerId, bool)],
}

/// A statement whose signature has been verified.
#[derive(Debug)]
pub struct Statement {
    pub signer: ChargerId,
    /// Rises with each statement. It follows the signer's clock in minutes where it can, so that a difference tells how
    /// stale a copy is.
    pub counter: u32,
    pub quorum_set: QuorumSet,
    /// Indexed by side, then group. 0 means no claim. Singles are included.
    lengths: [Vec<Lanes>; 2],
    digests: [Vec<[u8; 16]>; 2],
    pub singles: Vec<Single>,
    /// Per group, a bit for each lane that is listed singly.
    single_masks: Vec<u32>,
    /// Unknown to origins until after the voter has chosen its branches, so they cannot search for colliding digests.
    salt: [u8; 16],
    /// The body, followed by the signature.
    bytes: Box<[u8]>,
    /// Where the quorum set starts in `bytes`.
    quorum_set_offset: usize,
    /// What [`write_lengths`] wrote in `bytes`.
    lengths_range: Range<usize>,
    log_count: u32,
}

/// All of a statement's bytes but the lengths, which come before `trailer`.
pub(crate) struct StatementParts<'a> {
    pub header: &'a [u8],
    pub quorum_set: &'a [u8],
    pub log_count: u32,
    /// Singles, digests and the signature.
    pub trailer: &'a [u8],
}

#[derive(Serialize)]
struct Body<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl Signable for Body<'_> {
    const DOMAIN: &'static str = "cowbridge statement v1";
}

fn compute_digest(salt: &[u8; 16], group: usize, side: Side, hashes: &[Hash]) -> [u8; 16] {
    let mut key = [0; 32];
    key[..16].copy_from_slice(salt);
    key[16..20].copy_from_slice(&(group as u32 * 2 + side as u32).to_le_bytes());
    truncate_hash(blake3::keyed_hash(&key, hashes.as_flattened()))
}

/// Reads the signer, the counter and the salt.
pub(crate) fn read_header(reader: &mut Reader) -> Result<(ChargerId, u32, [u8; 16]), DecodeError> {
    reader.read_value()
}

/// Writes the log count, then the accepted length and the vote's lead of each log.
pub(crate) fn write_lengths(output: &mut Vec<u8>, lengths: impl ExactSizeIterator<Item = (u32, u32)>) {
    output.reserve(8 * lengths.len());
    output.write_varint(lengths.len() as u32);
    for (accepted, lead) in lengths {
        output.write_varint(accepted);
        output.write_varint(lead);
    }
}

fn write_quorum_set(output: &mut Vec<u8>, set: &QuorumSet) {
    for field in [set.threshold, set.validators.len() as u32, set.inner_sets.len() as u32] {
        output.write_varint(field);
    }
    set.validators.iter().fold(0, |previous, &node| {
        output.write_difference(node, previous);
        node
    });
    set.inner_sets.iter().for_each(|inner| write_quorum_set(output, inner));
}

fn read_quorum_set(reader: &mut Reader, depth: usize, size_left: &mut usize) -> Result<QuorumSet, DecodeError> {
    require_range(depth <= MAX_QUORUM_SET_DEPTH, "quorum_set_depth", depth)?;
    let mut set = QuorumSet { threshold: reader.read_varint()?, ..QuorumSet::default() };
    let validator_count = reader.read_bounded("validator_count", *size_left)? as usize;
    let inner_count = reader.read_bounded("inner_set_count", *size_left - validator_count)? as usize;
    *size_left -= validator_count + inner_count;
    for _ in 0..validator_count {
        let node = reader.read_difference(set.validators.last().copied().unwrap_or(0))?;
        require_range((node as usize) < MAX_CHARGER_COUNT, "validator", node)?;
        set.validators.push(node);
    }
    for _ in 0..inner_count {
        set.inner_sets.push(read_quorum_set(reader, depth + 1, size_left)?);
    }
    Ok(set)
}

impl Statement {
    /// Fails if `quorum_set` cannot be put into a statement.
    pub fn check_quorum_set(quorum_set: &QuorumSet) -> Result<(), DecodeError> {
        quorum_set.validate().map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let mut bytes = Vec::new();
        write_quorum_set(&mut bytes, quorum_set);
        read_quorum_set(&mut Reader::new(&bytes), 1, &mut { MAX_QUORUM_SET_SIZE }).map(drop)
    }

    /// `draft.quorum_set` must have passed [`Self::check_quorum_set`].
    pub fn sign(directory: &Directory, key: &SecretKey, draft: &StatementDraft) -> Arc<Self> {
        let salt: [u8; 16] = key.derive("statement salt", &draft.counter);
        let mut output = encode(&(draft.signer, draft.counter, salt));
        write_quorum_set(&mut output, draft.quorum_set);
        let get_claim = |log: usize, side: Side| {
            let [voted, accepted] = draft.claims[log];
            let accepted_length = accepted.map_or(0, |claim| claim.length);
            [voted.filter(|claim| claim.length > accepted_length), accepted][side as usize]
                .filter(|claim| claim.length > 0)
        };
        let lengths = (0..draft.claims.len()).map(|log| {
            let [voted, accepted] = Side::BOTH.map(|side| get_claim(log, side).map_or(0, |claim| claim.length));
            (accepted, voted.saturating_sub(accepted))
        });
        write_lengths(&mut output, lengths);
        output.write_varint(draft.singles.len() as u32);
        let mut is_single = vec![false; draft.claims.len()];
        for &(log, is_stopped) in draft.singles {
            is_single[log as usize] = true;
            output.write_varint(log << 1 | u32::from(is_stopped));
            Side::BOTH
                .iter()
                .filter_map(|&side| get_claim(log as usize, side))
                .for_each(|claim| output.extend(claim.hash));
        }
        let mut hashes = Vec::with_capacity(GROUP_SIZE);
        for group in 0..draft.claims.len().div_ceil(GROUP_SIZE) {
            for side in Side::BOTH {
                let logs = group * GROUP_SIZE..draft.claims.len().min((group + 1) * GROUP_SIZE);
                hashes.clear();
                hashes.extend(logs.filter(|&log| !is_single[log]).filter_map(|log| Some(get_claim(log, side)?.hash)));
                if !hashes.is_empty() {
                    output.extend(compute_digest(&salt, group, side, &hashes));
                }
            }
        }
        let signature = key.sign(directory.get_network(), Body(&output)).signature;
        output.extend(signature.as_bytes());
        Self::intern(directory, signature, Self::decode(&output).expect("a signed draft decodes"))
    }

    /// Decodes `bytes` and verifies the signature.
    pub fn verify(directory: &Directory, bytes: &[u8]) -> Result<Arc<Self>, VerifyError> {
        let (body, signature) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let signature = Signature::from_bytes(*signature);
        let key = directory.get_key(Reader::new(body).read_varint()?)?;
        let cached = directory.cache.as_ref().and_then(|cache| cache.statements.get(&signature));
        if let Some(cached) = cached.filter(|cached| *cached.bytes == *bytes) {
            return Ok(cached);
        }
        if !key.verify(directory.get_network(), &Body(body), &signature) {
            return Err(VerifyError::Signature("statement"));
        }
        Ok(Self::intern(directory, signature, Self::decode(bytes)?))
    }

    fn intern(directory: &Directory, signature: Signature, statement: Self) -> Arc<Self> {
        let statement = Arc::new(statement);
        if let Some(cache) = &directory.cache {
            cache.statements.insert(signature, &statement);
        }
        statement
    }

    /// Decodes `bytes` without checking the signature.
    #[doc(hidden)]
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let get_offset = |reader: &Reader| bytes.len() - reader.get_rest().len();
        let (signer, counter, salt) = read_header(&mut reader)?;
        let quorum_set_offset = get_offset(&reader);
        let quorum_set = read_quorum_set(&mut reader, 1, &mut { MAX_QUORUM_SET_SIZE })?;
        quorum_set.validate().map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let lengths_offset = get_offset(&reader);
        let log_count = reader.read_bounded("log_count", MAX_CHARGER_COUNT)? as usize;
        let group_count = log_count.div_ceil(GROUP_SIZE);
        let [mut voted, mut accepted] = [(); 2].map(|()| vec![[0; GROUP_SIZE]; group_count]);
        for (voted, accepted) in voted.as_flattened_mut().iter_mut().zip(accepted.as_flattened_mut()).take(log_count) {
            *accepted = reader.read_bounded("accepted_length", MAX_LENGTH)?;
            let lead = reader.read_bounded("voted_lead", MAX_LENGTH)?;
            *voted = if lead == 0 { 0 } else { *accepted + lead };
        }
        // Relays rebuild these bytes from the lengths, so each length must have only one encoding.
        let lengths_range = lengths_offset..get_offset(&reader);
        let varints = &bytes[lengths_range.clone()];
        let padded_count =
            varints.iter().zip(&varints[1..]).filter(|&(&byte, &next)| (byte >= 0x80) & (next == 0)).count();
        require_range(padded_count == 0, "padded_varint_count", padded_count)?;
        let mut statement = Self {
            signer,
            counter,
            quorum_set,
            lengths: [voted, accepted],
            digests: [(); 2].map(|()| vec![[0; 16]; group_count]),
            singles: Vec::new(),
            single_masks: vec![0; group_count],
            salt,
            bytes: bytes.into(),
            quorum_set_offset,
            lengths_range,
            log_count: log_count as u32,
        };
        for _ in 0..reader.read_bounded("single_count", log_count)? {
            let field = reader.read_varint()?;
            let log = field >> 1;
            let is_ascending = statement.singles.last().is_none_or(|previous| previous.log < log);
            require_range(is_ascending && (log as usize) < log_count, "single_log", log)?;
            let mut claims = [None; 2];
            for side in Side::BOTH {
                let length = statement.get_length(log, side);
                if length > 0 {
                    claims[side as usize] = Some(Claim { length, hash: reader.read_array()? });
                }
            }
            statement.single_masks[log as usize / GROUP_SIZE] |= 1 << (log as usize % GROUP_SIZE);
            statement.singles.push(Single { log, is_stopped: field & 1 == 1, claims });
        }
        for group in 0..group_count {
            for side in Side::BOTH {
                if statement.get_digested_lengths(group, side) != [0; GROUP_SIZE] {
                    statement.digests[side as usize][group] = reader.read_array()?;
                }
            }
        }
        reader.read_bytes(64)?;
        reader.finish().map(|()| statement)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the signed bytes. Two signatures of one body are the same statement.
    pub fn get_body(&self) -> &[u8] {
        &self.bytes[..self.bytes.len() - 64]
    }

    pub(crate) fn split_parts(&self) -> StatementParts<'_> {
        let (header, quorum_set) = self.bytes[..self.lengths_range.start].split_at(self.quorum_set_offset);
        StatementParts { header, quorum_set, log_count: self.log_count, trailer: &self.bytes[self.lengths_range.end..] }
    }

    pub fn count_groups(&self) -> usize {
        self.single_masks.len()
    }

    /// Returns the claimed length of a log, or 0.
    pub fn get_length(&self, log: ChargerId, side: Side) -> u32 {
        self.lengths[side as usize].as_flattened().get(log as usize).copied().unwrap_or(0)
    }

    /// Returns the claimed lengths of a group, singles included.
    pub fn get_lengths(&self, group: usize, side: Side) -> Lanes {
        self.lengths[side as usize].get(group).copied().unwrap_or_default()
    }

    /// Returns the lengths that a group's digest covers, with 0 for singles.
    #[inline]
    pub fn get_digested_lengths(&self, group: usize, side: Side) -> Lanes {
        let (mut lengths, mut mask) = (self.lengths[side as usize][group], self.single_masks[group]);
        while mask != 0 {
            lengths[mask.trailing_zeros() as usize] = 0;
            mask &= mask - 1;
        }
        lengths
    }

    pub fn find_single(&self, log: ChargerId) -> Option<&Single> {
        self.singles.binary_search_by_key(&log, |single| single.log).ok().map(|index| &self.singles[index])
    }

    /// Returns whether `hashes`, one per nonzero digested length in lane order, are the ones that the signer backs.
    pub fn matches_digest(&self, group: usize, side: Side, hashes: &[Hash]) -> bool {
        compute_digest(&self.salt, group, side, hashes) == self.digests[side as usize][group]
    }

    /// Returns the signer's claim on `log`. A log that is not listed singly needs the `opening` of its group's digest.
    pub fn open_claim(&self, log: ChargerId, side: Side, opening: &[Hash]) -> Option<Claim> {
        if let Some(single) = self.find_single(log) {
            return single.claims[side as usize];
        }
        let length = Some(self.get_length(log, side)).filter(|&length| length > 0)?;
        let (group, lane) = (log as usize / GROUP_SIZE, log as usize % GROUP_SIZE);
        let index = self.get_digested_lengths(group, side)[..lane].iter().filter(|&&length| length > 0).count();
        self.matches_digest(group, side, opening).then_some(Claim { length, hash: *opening.get(index)? })
    }
}
