//! The *dictionary coding* of wire version 5, in which a statement is coded against [`KnownStatements`]. The receiver
//! rebuilds the signed bytes exactly. See `journal/decisions/gossip/statement-dictionary.md`.
//!
//! A flight starts with *references* to statements that both ends hold. A receiver that lacks one of them skips the
//! flight, as if the contact had been cut: its statements would decode to bytes that nobody has signed.

use std::sync::Arc;

use super::flight::{
    CHUNK_LENGTH, MAX_EXPANSION, apply_differences, get_lanes, read_header, read_preamble, write_differences,
    write_header, write_preamble,
};
use super::header::read_logs;
use super::known_statements::{KnownHeader, KnownStatements};
use super::rice::LengthRanges;
use super::section::{Digest, Length, Masks, Section, VotePhases};
use super::{MAX_SECTION_LOG_COUNT, MAX_STATEMENT_BYTES, SIGNATURE_BYTES};
use crate::bits::{BitReader, BitWriter};
use crate::codec::{Reader, Writer, require_range};
use crate::crypto::truncate_hash;
use crate::{ChargerId, DecodeError, Scope, Statement};

pub const MAX_FLIGHT_REFERENCE_COUNT: usize = 128;
/// An upload has two flights. A reference takes a byte, so this bounds the work that a peer can cause.
const MAX_CONTACT_REFERENCE_COUNT: usize = 2 * MAX_FLIGHT_REFERENCE_COUNT;

/// The first byte of a coding is this marker, plus the scope and the two flags. No other coding starts with such a byte.
const MARKER: u8 = 16;
const SCOPE_MASK: u8 = 1;
const STARTS_FLIGHT: u8 = 2;
const HAS_SHORT_PREAMBLE: u8 = 4;

const ZERO_FRONTIER: &[Length] = &[[0; 4]; MAX_SECTION_LOG_COUNT];
/// The cost of a length that differs from a candidate's is this, plus its distance up to [`MAX_COUNTED_DISTANCE`].
const DIFFERENCE_COST: u32 = 8;
const MAX_COUNTED_DISTANCE: u32 = 16;

/// Returns the receiver's statement of a signer and scope.
pub type FindStatement<'a> = &'a dyn Fn(ChargerId, Scope) -> Option<Arc<Statement>>;

pub(super) fn is_dictionary_coding(coding: &[u8]) -> bool {
    coding.first().is_some_and(|flags| flags & !(SCOPE_MASK | STARTS_FLIGHT | HAS_SHORT_PREAMBLE) == MARKER)
}

fn compute_checksum(references: &[Arc<Statement>]) -> Digest {
    let signatures = Vec::from_iter(references.iter().map(|statement| statement.signature.as_bytes()));
    truncate_hash(blake3::hash(&signatures.concat()))
}

fn write_references(output: &mut Vec<u8>, references: &[Arc<Statement>]) {
    output.write_varint(references.len() as u32);
    references.iter().fold(0, |previous_key, statement| {
        let key = statement.signer.0 << 1 | statement.scope as u32;
        output.write_varint(key.wrapping_sub(previous_key));
        key
    });
    if !references.is_empty() {
        output.extend(compute_checksum(references));
    }
}

/// The references at the start of a flight, as the receiver has resolved them.
pub(super) struct FlightStart {
    reference_count: usize,
    /// `None` if the receiver lacks one, or holds another statement of that signer.
    pub references: Option<Vec<Arc<Statement>>>,
}

impl FlightStart {
    /// Reads a dictionary coding up to the statement itself. Returns `None` unless it starts a flight.
    pub fn read(reader: &mut Reader, find_statement: FindStatement) -> Result<Option<Self>, DecodeError> {
        if reader.read_byte()? & STARTS_FLIGHT == 0 {
            return Ok(None);
        }
        let reference_count = reader.read_bounded("reference_count", MAX_FLIGHT_REFERENCE_COUNT)? as usize;
        let (mut references, mut key) = (Vec::with_capacity(reference_count), 0_u32);
        for _ in 0..reference_count {
            key = key.wrapping_add(reader.read_varint()?);
            references.extend(find_statement(ChargerId(key >> 1), Scope::BOTH[key as usize & 1]));
        }
        let is_resolved = reference_count == 0 || reader.read_array()? == compute_checksum(&references);
        Ok(Some(Self { reference_count, references: is_resolved.then_some(references) }))
    }

    /// Adds the references to the `contact_count` of the earlier flights, and fails if that exceeds its limit.
    pub fn count_references(&self, contact_count: &mut usize) -> Result<(), DecodeError> {
        *contact_count += self.reference_count;
        require_range(*contact_count <= MAX_CONTACT_REFERENCE_COUNT, "contact_reference_count", *contact_count)
    }
}

fn build_known_statements(references: &[Arc<Statement>]) -> KnownStatements {
    let mut known = KnownStatements::default();
    references.iter().for_each(|statement| known.add_statement(statement));
    known
}

/// Returns the ranges under an unknown header, for the frontier after `earlier_frontiers` of its section.
fn build_section_ranges<'a>(earlier_frontiers: impl Iterator<Item = &'a [Length]>) -> LengthRanges {
    let mut ranges = LengthRanges::default();
    earlier_frontiers.chain([ZERO_FRONTIER]).for_each(|frontier| ranges.add_frontier(frontier));
    ranges
}

/// The two parts of a coding.
struct Streams<Bytes, Bits> {
    bytes: Bytes,
    bits: Bits,
}

/// The sending end of one flight.
pub struct DictionaryEncoder {
    /// `None` once the first statement has been sent.
    references: Option<Vec<Arc<Statement>>>,
    known: KnownStatements,
}

impl DictionaryEncoder {
    /// `references` are at most [`MAX_FLIGHT_REFERENCE_COUNT`] statements that the peer holds. They take the fewest
    /// bytes in the order of their signers.
    pub fn new(references: Vec<Arc<Statement>>) -> Self {
        assert!(references.len() <= MAX_FLIGHT_REFERENCE_COUNT, "reference_count={}", references.len());
        Self { known: build_known_statements(&references), references: Some(references) }
    }

    /// Returns the coding of `statement`, or `None` if it is older than version 3. Later codings depend on it only after
    /// [`Self::confirm_statement`], so the flight can go on without it.
    pub fn encode_statement(&self, statement: &Statement) -> Option<Vec<u8>> {
        if !statement.is_version_3 {
            return None;
        }
        let mut streams = Streams {
            bytes: Vec::with_capacity(statement.estimate_coded_bytes()),
            bits: BitWriter::from_bytes(Vec::with_capacity(statement.estimate_coded_bytes())),
        };
        let has_short_preamble = write_preamble(statement, &mut streams.bytes);
        statement.list_sections().for_each(|section| write_section(&self.known, section, &mut streams));
        streams.bytes.extend(statement.signature.as_bytes());
        let bits = streams.bits.into_bytes();
        let mut coding = Vec::with_capacity(8 + streams.bytes.len() + bits.len());
        coding.push(MARKER | statement.scope as u8 | (HAS_SHORT_PREAMBLE * u8::from(has_short_preamble)));
        if let Some(references) = &self.references {
            coding[0] |= STARTS_FLIGHT;
            write_references(&mut coding, references);
        }
        coding.write_varint(streams.bytes.len() as u32);
        coding.extend(streams.bytes);
        coding.extend(bits);
        coding.resize(coding.len().max(statement.bytes.len().div_ceil(MAX_EXPANSION)), 0);
        Some(coding)
    }

    /// Call it when the last coding, which is that of `statement`, has been sent. For the first one of the flight, it
    /// returns the references.
    pub fn confirm_statement(&mut self, statement: &Arc<Statement>) -> Vec<Arc<Statement>> {
        self.known.add_statement(statement);
        self.references.take().unwrap_or_default()
    }
}

fn write_section(known: &KnownStatements, section: Section, streams: &mut Streams<Vec<u8>, BitWriter>) {
    let Streams { bytes, bits } = streams;
    let (header_index, header_count) = (known.find_header(section.get_header()), known.headers.len());
    bits.write_index(header_index.unwrap_or(header_count) as u32, header_count as u32 + 1);
    if header_index.is_none() {
        write_header(section.get_header(), true, bytes, bits);
    }
    let (masks, header) = (section.get_masks(), header_index.map(|index| &known.headers[index]));
    bits.write_bits(section.get_phases().get_optional_flags().into(), VotePhases::OPTIONAL_COUNT);
    match section.list_logs().len().div_ceil(CHUNK_LENGTH) {
        1 => write_frontiers::<CHUNK_LENGTH>(known, header, section, bits),
        2 => write_frontiers::<{ 2 * CHUNK_LENGTH }>(known, header, section, bits),
        3 => write_frontiers::<{ 3 * CHUNK_LENGTH }>(known, header, section, bits),
        _ => write_frontiers::<MAX_SECTION_LOG_COUNT>(known, header, section, bits),
    }
    bits.write_flag(masks != Masks::default());
    if masks != Masks::default() {
        masks.write(bytes, true);
    }
    for explicit in section.list_explicit_claims() {
        for claim in explicit.claims.iter().flatten() {
            let is_known = known.find_hash(explicit.log, claim.length) == Some(&claim.hash);
            bits.write_flag(is_known);
            if !is_known {
                bytes.extend(claim.hash);
            }
        }
    }
    section.list_digests().for_each(|digest| bytes.extend(digest));
}

#[inline(always)]
fn subtract_lanes<const N: usize>(frontier: &[Length; N], base: &[Length], lane_masks: &[i32; N]) -> [i32; N] {
    let (base, mut differences) = (get_lanes::<N>(base), [0; N]);
    for lane in 0..N {
        let difference = i32::from_le_bytes(frontier[lane]).wrapping_sub(i32::from_le_bytes(base[lane]));
        differences[lane] = difference & lane_masks[lane];
    }
    differences
}

/// Codes each frontier against the cheapest of the known ones with similar sums. Under an unknown header, the first is
/// coded against zeros, and the others against it. `N` is the section's log count, rounded up to [`CHUNK_LENGTH`].
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512bw+avx512cd+avx512dq+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn write_frontiers<const N: usize>(
    known: &KnownStatements,
    header: Option<&KnownHeader>,
    section: Section,
    bits: &mut BitWriter,
) {
    let (log_count, mut lane_masks) = (section.list_logs().len(), [0; N]);
    for (lane, mask) in lane_masks.iter_mut().enumerate() {
        *mask = -i32::from((lane as u32) < log_count as u32);
    }
    // An array in memory keeps the compiler from splitting the vectors into scalars.
    let lane_masks = std::hint::black_box(&lane_masks);
    for index in 0..section.get_phases().count_frontiers() {
        let (frontier, section_ranges) = (get_lanes::<N>(section.get_padded_frontier(index)), &mut None);
        let (base, ranges) = if let Some(header) = header {
            let mut cheapest = (u32::MAX, 0);
            for candidate in header.find_similar_frontiers(&frontier[..log_count]) {
                let mut cost = 0_u32;
                for difference in subtract_lanes(frontier, known.get_padded_frontier(header, candidate), lane_masks) {
                    let distance = difference.unsigned_abs().min(MAX_COUNTED_DISTANCE);
                    cost = cost.wrapping_add(distance).wrapping_add(distance.min(1).wrapping_mul(DIFFERENCE_COST));
                }
                cheapest = cheapest.min((cost, candidate));
            }
            bits.write_index(cheapest.1 as u32, header.count_frontiers() as u32);
            (known.get_padded_frontier(header, cheapest.1), &*header.ranges)
        } else {
            let earlier_frontiers = (0..index).map(|earlier| &section.get_padded_frontier(earlier)[..log_count]);
            let base = if index == 0 { ZERO_FRONTIER } else { section.get_padded_frontier(0) };
            (base, &*section_ranges.insert(build_section_ranges(earlier_frontiers)))
        };
        let differences = subtract_lanes(frontier, base, lane_masks);
        write_differences(bits, std::hint::black_box(&differences), log_count, Some(ranges));
    }
}

/// The receiving end of one flight.
pub(super) struct DictionaryDecoder(KnownStatements);

impl DictionaryDecoder {
    pub fn new(references: &[Arc<Statement>]) -> Self {
        Self(build_known_statements(references))
    }

    /// `reader` is what [`FlightStart::read`] has left of `coding`. The statement's signature is not verified.
    pub fn decode_statement(&mut self, coding: &[u8], mut reader: Reader) -> Result<Arc<Statement>, DecodeError> {
        let bytes = Reader::new(reader.read_varint().and_then(|length| reader.read_bytes(length as usize))?);
        let mut streams = Streams { bytes, bits: BitReader::new(reader.get_rest()) };
        let short_scope = (coding[0] & HAS_SHORT_PREAMBLE != 0).then_some(coding[0] & SCOPE_MASK);
        let mut output = Vec::with_capacity(8 * coding.len());
        let preamble = read_preamble(short_scope, &mut streams.bytes, &mut output)?;
        require_range(preamble.is_version_3(), "statement_flags", preamble.flags)?;
        let max_bytes = MAX_STATEMENT_BYTES.min(coding.len() * MAX_EXPANSION);
        for _ in 0..preamble.section_count {
            read_section(&self.0, &mut streams, &mut output)?;
            require_range(output.len() <= max_bytes, "statement_bytes", output.len())?;
        }
        output.extend(streams.bytes.read_bytes(SIGNATURE_BYTES)?);
        streams.bytes.finish()?;
        let statement = Arc::new(Statement::decode(&output)?);
        self.0.add_statement(&statement);
        Ok(statement)
    }
}

fn read_section(
    known: &KnownStatements,
    Streams { bytes, bits }: &mut Streams<Reader, BitReader>,
    output: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let header = known.headers.get(bits.read_index(known.headers.len() as u32 + 1)? as usize);
    let header_bytes = header.map_or_else(|| read_header(true, bytes, bits), |header| Ok(header.bytes.to_vec()))?;
    let mut logs = Vec::with_capacity(MAX_SECTION_LOG_COUNT);
    read_logs(&mut Reader::new(&header_bytes), &mut logs)?;
    output.extend((header_bytes.len() as u16).to_le_bytes());
    output.extend(header_bytes);
    let flags = bits.read_bits(VotePhases::OPTIONAL_COUNT)? as u8;
    output.push(flags);
    let (phases, frontiers_offset) = (VotePhases::from_optional_flags(flags)?, output.len());
    for _ in 0..phases.count_frontiers() {
        let (earlier_lengths, mut frontier) =
            (output[frontiers_offset..].as_chunks().0, [[0; 4]; MAX_SECTION_LOG_COUNT]);
        let (frontier, section_ranges) = (&mut frontier[..logs.len()], &mut None);
        let (base, ranges) = if let Some(header) = header {
            let index = bits.read_index(header.count_frontiers() as u32)? as usize;
            (known.get_padded_frontier(header, index), &*header.ranges)
        } else {
            let base = if earlier_lengths.is_empty() { ZERO_FRONTIER } else { earlier_lengths };
            (base, &*section_ranges.insert(build_section_ranges(earlier_lengths.chunks(logs.len()))))
        };
        frontier.copy_from_slice(&base[..logs.len()]);
        apply_differences(bits, frontier, Some(ranges))?;
        output.extend_from_slice(frontier.as_flattened());
    }
    let masks = if bits.read_flag()? { Masks::read(bytes, true)? } else { Masks::default() };
    let lengths = output[frontiers_offset..].as_chunks().0;
    let (_, has_digests) = masks.count_commitments(phases, lengths, logs.len());
    let explicit_lengths = Vec::from_iter(masks.list_explicit_lengths(phases, lengths, logs.len()));
    masks.write(output, true);
    for (index, length) in explicit_lengths {
        let unknown_hash = DecodeError::OutOfRange { field: "known_hash_length", value: length.into() };
        output.extend(match bits.read_flag()? {
            true => *known.find_hash(logs[index], length).ok_or(unknown_hash)?,
            false => bytes.read_array()?,
        });
    }
    let digest_count = has_digests.iter().filter(|&&has_digest| has_digest).count();
    output.extend(bytes.read_bytes(digest_count * size_of::<Digest>())?);
    Ok(())
}
