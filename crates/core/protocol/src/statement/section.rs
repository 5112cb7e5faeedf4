//! The part of a statement that covers one set of logs.

use std::ops::Range;

use cowbridge_fba::QuorumSet;

use super::header::{read_logs, read_quorum_set};
use crate::codec::{Reader, append_encoding, require_range};
use crate::crypto::truncate_hash;
use crate::{ChargerId, Claim, DecodeError, ExplicitClaim, Hash, Statement, VotePhase};

const MAX_LENGTH: u32 = i32::MAX as u32;
/// Covers an accepted length of 65,535 and a vote that leads it by 255.
const MAX_USUAL_LENGTH_BITS: u32 = 24;

pub(super) type Digest = [u8; 16];
/// A log's length as it is signed: little-endian.
pub(super) type Length = [u8; 4];

/// The phases that a section has a frontier for, with one bit per phase. A *frontier* has a length per log: the
/// accepted one, or the greater of that and the phase's own. The next bit is [`Self::IMPLIED_VOTES`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct VotePhases(u8);

impl VotePhases {
    /// Those of every section.
    pub const REQUIRED: Self = Self(1 << VotePhase::Echoed as u8 | 1 << VotePhase::Accepted as u8);
    pub const OPTIONAL_COUNT: u32 = 3;
    /// The votes outside the explicit claims are prefixes of the echoes, so they need no digest of their own.
    const IMPLIED_VOTES: u8 = 1 << VotePhase::COUNT;

    /// `flags` has a bit for votes, one for ratifications, and one for implied votes.
    pub fn from_optional_flags(flags: u8) -> Result<Self, DecodeError> {
        require_range(flags >> Self::OPTIONAL_COUNT == 0, "side_flags", flags)?;
        Ok(Self(Self::REQUIRED.0 | flags << VotePhase::Voted as u8))
    }

    pub fn get_optional_flags(self) -> u8 {
        self.0 >> VotePhase::Voted as u8
    }

    pub fn with_phase(self, phase: VotePhase) -> Self {
        Self(self.0 | 1 << phase as u8)
    }

    pub fn with_implied_votes(self) -> Self {
        Self(self.0 | Self::IMPLIED_VOTES)
    }

    /// See [`Section::find_binding_phase`].
    #[inline]
    pub fn find_binding_phase(self, phase: VotePhase) -> VotePhase {
        if phase == VotePhase::Voted && self.0 & Self::IMPLIED_VOTES != 0 { VotePhase::Echoed } else { phase }
    }

    pub fn count_frontiers(self) -> usize {
        (self.0 & !Self::IMPLIED_VOTES).count_ones() as usize
    }

    /// The accepted frontier comes first, and stands for each phase without its own.
    #[inline]
    fn find_frontier_index(self, phase: VotePhase) -> usize {
        match phase {
            VotePhase::Accepted => 0,
            VotePhase::Echoed => 1,
            _ if self.0 >> phase as u8 & 1 == 0 => 0,
            _ => (self.0 & ((1 << phase as u8) - 1)).count_ones() as usize,
        }
    }

    /// Lists the phases in the order of their frontiers.
    pub fn list_phases(self) -> impl Iterator<Item = VotePhase> {
        [VotePhase::Accepted].into_iter().chain(VotePhase::TENTATIVE).filter(move |&phase| self.has_phase(phase))
    }

    #[inline]
    fn has_phase(self, phase: VotePhase) -> bool {
        self.0 >> phase as u8 & 1 == 1
    }
}

/// One bit per log of a section.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) struct Masks {
    pub stopped: u64,
    pub explicit: u64,
    /// 0 before version 3.
    pub sealed: u64,
}

impl Masks {
    pub fn is_explicit(self, index: usize) -> bool {
        self.explicit >> index & 1 == 1
    }

    pub fn write(self, output: &mut Vec<u8>, is_version_3: bool) {
        if self == Self::default() {
            return output.extend_from_slice(&[0; 3][..2 + usize::from(is_version_3)]);
        }
        append_encoding(output, &(self.stopped, self.explicit));
        if is_version_3 {
            append_encoding(output, &self.sealed);
        }
    }

    pub fn read(reader: &mut Reader, is_version_3: bool) -> Result<Self, DecodeError> {
        let mut read_mask = || {
            let (old_length, mask) = (reader.get_rest().len(), reader.read_value::<u64>()?);
            // Relays rebuild these bytes from their values, so each value must have only one encoding.
            let mask_bytes = old_length - reader.get_rest().len();
            require_range(mask_bytes == (mask | 1).ilog2() as usize / 7 + 1, "mask_bytes", mask_bytes).map(|()| mask)
        };
        Ok(Self { stopped: read_mask()?, explicit: read_mask()?, sealed: if is_version_3 { read_mask()? } else { 0 } })
    }

    /// Lists the index of the log and the length of each explicit claim in `frontiers`, in the order of their hashes.
    pub fn list_explicit_lengths(
        self,
        phases: VotePhases,
        frontiers: &[Length],
        log_count: usize,
    ) -> impl Iterator<Item = (usize, u32)> {
        let find_length = move |index: usize, phase| {
            let backed = frontiers[phases.find_frontier_index(phase) * log_count + index];
            select_length(phase, u32::from_le_bytes(frontiers[index]), u32::from_le_bytes(backed))
        };
        let indexes = list_indexes(self.explicit).take_while(move |&index| index < log_count);
        let lengths = indexes.flat_map(move |index| VotePhase::ALL.map(|phase| (index, find_length(index, phase))));
        lengths.filter(|&(_, length)| length > 0)
    }

    /// Returns the number of hashes of explicit claims, and the phases with a digest, that follow `frontiers`.
    #[inline]
    pub fn count_commitments(
        self,
        phases: VotePhases,
        frontiers: &[Length],
        log_count: usize,
    ) -> (usize, [bool; VotePhase::COUNT]) {
        let (mut hash_count, mut has_digests) = (0, [false; VotePhase::COUNT]);
        for phase in VotePhase::ALL.into_iter().filter(|&phase| phases.has_phase(phase)) {
            let frontier = &frontiers[phases.find_frontier_index(phase) * log_count..][..log_count];
            let is_claim = |&index: &usize| {
                select_length(phase, u32::from_le_bytes(frontiers[index]), u32::from_le_bytes(frontier[index])) > 0
            };
            hash_count += list_indexes(self.explicit).take_while(|&index| index < log_count).filter(is_claim).count();
            has_digests[phase as usize] = phases.find_binding_phase(phase) == phase
                && (0..log_count).any(|index| is_claim(&index) && !self.is_explicit(index));
        }
        (hash_count, has_digests)
    }
}

/// Where the parts of a section lie in its [`Statement`].
#[derive(Debug)]
pub(super) struct SectionLayout {
    /// In bytes, like the offsets.
    header: Range<u32>,
    quorum_set_offset: u32,
    frontiers_offset: u32,
    phases: VotePhases,
    logs: Range<u32>,
    explicit_claims: Range<u32>,
    masks: Masks,
    /// Indexed by phase. `None` if it would cover no claim.
    digests: [Option<Digest>; VotePhase::COUNT],
    /// The estimated number of bytes by which a flight compresses the lengths.
    pub saved_bytes: u16,
    /// The most entries by which an echo leads its implied vote. It saturates.
    pub implied_lead: u16,
}

/// Returns the indexes of the bits that are set in `mask`.
#[inline]
pub(super) fn list_indexes(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

fn slice<'a, T>(items: &'a [T], range: &Range<u32>) -> &'a [T] {
    &items[range.start as usize..range.end as usize]
}

/// A tentative length that does not exceed the accepted length is no claim.
#[inline]
fn select_length(phase: VotePhase, accepted: u32, backed: u32) -> u32 {
    if phase == VotePhase::Accepted || backed > accepted { backed } else { 0 }
}

/// A flight codes usual lengths in about one byte per log. Wider ones may be random padding, so they count in full.
fn estimate_length_bytes(accepted: &[u32], tentative_frontiers: &[u32]) -> usize {
    let count_bits = |union: u32| (union | 1).ilog2() + 1;
    let accepted_bits = count_bits(accepted.iter().fold(0, |union, length| union | length));
    let lead_bits = tentative_frontiers.chunks(accepted.len()).map(|frontier| {
        count_bits(frontier.iter().zip(accepted).fold(0, |union, (backed, accepted)| union | (backed - accepted)))
    });
    let is_usual = lead_bits.clone().all(|bit_count| accepted_bits + bit_count <= MAX_USUAL_LENGTH_BITS);
    accepted.len() * if is_usual { 1 } else { (accepted_bits + lead_bits.sum::<u32>()).div_ceil(8) as usize }
}

pub(super) fn compute_digest(salt: &[u8; 16], section_index: usize, phase: VotePhase, hashes: &[Hash]) -> Digest {
    let mut key = [0; 32];
    key[..16].copy_from_slice(salt);
    key[16..20].copy_from_slice(&(section_index as u32 * 2 + phase as u32 % 2).to_le_bytes());
    key[20] = phase as u8 / 2;
    truncate_hash(blake3::keyed_hash(&key, hashes.as_flattened()))
}

impl SectionLayout {
    /// Reads a section of a statement of `byte_count` bytes, and appends to that statement's `logs` and `explicit_claims`.
    pub fn read(
        reader: &mut Reader,
        byte_count: usize,
        is_version_3: bool,
        logs: &mut Vec<ChargerId>,
        explicit_claims: &mut Vec<ExplicitClaim>,
    ) -> Result<Self, DecodeError> {
        let (first_log, first_explicit_claim, header_length) =
            (logs.len(), explicit_claims.len(), u32::from(u16::from_le_bytes(reader.read_array()?)));
        let mut header = Reader::new(reader.read_bytes(header_length as usize)?);
        let header_end = (byte_count - reader.get_rest().len()) as u32;
        read_logs(&mut header, logs)?;
        let log_count = logs.len() - first_log;
        let phases =
            if is_version_3 { VotePhases::from_optional_flags(reader.read_value()?)? } else { VotePhases::REQUIRED };
        let frontiers_offset = (byte_count - reader.get_rest().len()) as u32;
        let (words, _) = reader.read_bytes(phases.count_frontiers() * log_count * size_of::<u32>())?.as_chunks();
        let lengths = Vec::from_iter(words.iter().copied().map(u32::from_le_bytes));
        let get_frontier = |index: usize| &lengths[index * log_count..][..log_count];
        let (accepted, tentative_frontiers) = lengths.split_at(log_count);
        for (accepted, &backed) in accepted.iter().cycle().zip(tentative_frontiers) {
            require_range((*accepted..=MAX_LENGTH).contains(&backed), "backed_length", backed)?;
        }
        let masks = Masks::read(reader, is_version_3)?;
        let union = masks.explicit | masks.stopped | masks.sealed;
        require_range(union.unbounded_shr(log_count as u32) == 0, "log_mask", union)?;
        let [voted, binding] = [VotePhase::Voted, phases.find_binding_phase(VotePhase::Voted)]
            .map(|phase| get_frontier(phases.find_frontier_index(phase)));
        let mut implied_lead = 0;
        for index in (0..log_count).filter(|&index| !masks.is_explicit(index) && voted[index] > accepted[index]) {
            require_range(voted[index] <= binding[index], "implied_vote_length", voted[index])?;
            implied_lead = implied_lead.max(binding[index] - voted[index]);
        }
        for index in (0..log_count).filter(|&index| masks.is_explicit(index)) {
            let mut claims = [None; VotePhase::COUNT];
            for phase in VotePhase::ALL {
                let length =
                    select_length(phase, accepted[index], get_frontier(phases.find_frontier_index(phase))[index]);
                if length > 0 {
                    claims[phase as usize] = Some(Claim { length, hash: reader.read_array()? });
                }
            }
            explicit_claims.push(ExplicitClaim { log: logs[first_log + index], claims });
        }
        let saved_bytes = (size_of_val(words) - estimate_length_bytes(accepted, tentative_frontiers)) as u16;
        let mut digests = [None; VotePhase::COUNT];
        for (digest, has_digest) in digests.iter_mut().zip(masks.count_commitments(phases, words, log_count).1) {
            *digest = has_digest.then(|| reader.read_array()).transpose()?;
        }
        Ok(Self {
            header: header_end - header_length..header_end,
            quorum_set_offset: header_end - header.get_rest().len() as u32,
            frontiers_offset,
            phases,
            logs: first_log as u32..logs.len() as u32,
            explicit_claims: first_explicit_claim as u32..explicit_claims.len() as u32,
            masks,
            digests,
            saved_bytes,
            implied_lead: implied_lead.try_into().unwrap_or(u16::MAX),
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
        slice(&self.statement.logs, &self.layout.logs).iter().copied()
    }

    pub fn list_explicit_claims(self) -> &'a [ExplicitClaim] {
        slice(&self.statement.explicit_claims, &self.layout.explicit_claims)
    }

    /// Equal bytes mean equal sets, so a receiver decodes a set only when it changes.
    pub fn get_quorum_set_bytes(self) -> &'a [u8] {
        slice(&self.statement.bytes, &(self.layout.quorum_set_offset..self.layout.header.end))
    }

    pub fn decode_quorum_set(self) -> Result<QuorumSet, DecodeError> {
        read_quorum_set(&mut Reader::new(self.get_quorum_set_bytes()))
    }

    /// Returns each log with its claimed length, which is 0 for no claim. Explicit claims are included.
    #[inline]
    pub fn list_lengths(self, phase: VotePhase) -> impl Iterator<Item = (ChargerId, u32)> + 'a {
        let [accepted, backed] = [VotePhase::Accepted, phase]
            .map(|phase| self.get_frontier(phase))
            .map(|words| words.iter().copied().map(u32::from_le_bytes));
        self.list_logs().zip(accepted.zip(backed).map(move |(accepted, backed)| select_length(phase, accepted, backed)))
    }

    /// Returns the phase whose digest binds the claims of `phase`. A hash covers every shorter prefix, so the digest of
    /// the echoes usually binds the votes too.
    #[inline]
    pub fn find_binding_phase(self, phase: VotePhase) -> VotePhase {
        self.layout.phases.find_binding_phase(phase)
    }

    /// Returns the claims of `phase` that are not explicit.
    #[inline]
    pub fn list_digested(self, phase: VotePhase) -> impl Iterator<Item = (ChargerId, u32)> + 'a {
        let claims = self.list_lengths(phase).enumerate();
        claims
            .filter(move |(index, (_, length))| *length > 0 && !self.layout.masks.is_explicit(*index))
            .map(|item| item.1)
    }

    /// Returns whether the section can hold a claim on `phase`.
    #[inline]
    pub fn has_phase(self, phase: VotePhase) -> bool {
        self.layout.phases.has_phase(phase)
    }

    /// Returns the accepts that are echoes too: those under the digest, of logs that the signer has not stopped. A node
    /// that may have echoed a conflicting entry has stopped the log, or lists it singly.
    #[inline]
    pub fn list_implied_echoes(self) -> impl Iterator<Item = (ChargerId, u32)> + 'a {
        let excluded_mask = self.layout.masks.stopped | self.layout.masks.explicit;
        let accepts = self.list_lengths(VotePhase::Accepted).enumerate();
        accepts.filter(move |(index, _)| excluded_mask >> index & 1 == 0).map(|item| item.1)
    }

    /// Returns whether `hashes`, in the order of [`Self::list_digested`], are the ones that the signer backs.
    pub fn matches_digest(self, phase: VotePhase, hashes: &[Hash]) -> bool {
        Some(compute_digest(&self.statement.salt, self.index, phase, hashes)) == self.layout.digests[phase as usize]
    }

    pub(super) fn find_index(self, log: ChargerId) -> Option<usize> {
        let logs = slice(&self.statement.logs, &self.layout.logs);
        (logs[0]..=logs[logs.len() - 1]).contains(&log).then(|| logs.binary_search(&log).ok())?
    }

    pub(super) fn get_length(self, index: usize, phase: VotePhase) -> u32 {
        let [accepted, backed] = [VotePhase::Accepted, phase]
            .map(|phase| self.get_frontier(phase))
            .map(|words| u32::from_le_bytes(words[index]));
        select_length(phase, accepted, backed)
    }

    /// Returns whether both sections have the same logs, and the same length for each log and phase.
    pub(super) fn has_same_lengths(self, other: Self) -> bool {
        VotePhase::ALL.into_iter().all(|phase| self.get_frontier(phase) == other.get_frontier(phase))
            && slice(&self.statement.logs, &self.layout.logs) == slice(&other.statement.logs, &other.layout.logs)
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

    pub(super) fn get_phases(self) -> VotePhases {
        self.layout.phases
    }

    #[inline]
    fn get_frontier(self, phase: VotePhase) -> &'a [Length] {
        &self.get_padded_frontier(self.layout.phases.find_frontier_index(phase))[..self.layout.logs.len()]
    }

    /// Returns where the frontier at `index` starts in the bytes of the statement.
    pub(super) fn get_frontier_offset(self, index: usize) -> u32 {
        self.layout.frontiers_offset + (index * self.layout.logs.len() * size_of::<Length>()) as u32
    }

    /// Returns the frontier at `index`, followed by the rest of the statement, which includes its signature.
    #[inline]
    pub(super) fn get_padded_frontier(self, index: usize) -> &'a [Length] {
        let (words, _) = self.statement.bytes[self.layout.frontiers_offset as usize..].as_chunks();
        &words[index * self.layout.logs.len()..]
    }
}
