//! Codes each statement of a flight against the earlier ones. The receiver rebuilds the signed bytes exactly, so the
//! signature is all that vouches for this coding.
//!
//! The validators of a valley sign sections with the same header, and learn each log from the same few heads. So a
//! section refers to an earlier header, and codes each of its *frontiers* (the lengths of one phase)
//! as the difference from an earlier frontier under that header.

use super::header::read_logs;
use super::rice::{LengthRanges, apply_distances, write_distances};
use super::section::{Digest, Length, Masks, Section, VotePhases, list_indexes};
use super::{MAX_SECTION_LOG_COUNT, Preamble, SHORT_SALT_BYTES, SIGNATURE_BYTES, VERSION_3_FLAG};
use crate::bits::{BitReader, BitWriter, NumberCode};
use crate::codec::{Reader, Writer, append_encoding, require_range};
use crate::{ChargerId, DecodeError, Extensions, Hash, Statement};

/// A reference is the distance back to an earlier value, or 0 for none. These are the widths of each kind.
const HEADER_REFERENCE_BITS: u32 = 8;
const FRONTIER_REFERENCE_BITS: u32 = 6;
const HASH_REFERENCE_BITS: u32 = 8;
/// A statement is at most this many times as long as its coding, which bounds the work that a peer's bytes can cause.
pub(super) const MAX_EXPANSION: usize = 32;

/// A frontier starts with two flags: whether any length is above its reference, and whether any is below.
const HAS_INCREASE: u32 = 1;
const HAS_DECREASE: u32 = 2;
const DIRECTION_BITS: u32 = 2;
/// Holds `width - 1` of a frontier's differences.
const WIDTH_BITS: u32 = 5;

/// Most bytes of a header are small, even differences between validators, so each is rotated right by one bit first.
const HEADER_BYTE: NumberCode = NumberCode { width: 2, step: 2 };

/// Earlier values, oldest first. References of `BITS` bits reach the last [`Self::REACH`] of them.
struct History<T, const BITS: u32>(Vec<T>);

impl<T, const BITS: u32> Default for History<T, BITS> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T, const BITS: u32> History<T, BITS> {
    const REACH: usize = (1 << BITS) - 1;

    /// Returns the index of `value`. Earlier indexes become invalid.
    fn push(&mut self, value: T) -> usize {
        if self.0.len() == 4 * Self::REACH {
            self.0.drain(..3 * Self::REACH);
        }
        self.0.push(value);
        self.0.len() - 1
    }

    fn get_first_reachable_index(&self) -> usize {
        self.0.len().saturating_sub(Self::REACH)
    }

    fn find_index(&self, is_match: impl Fn(&T) -> bool) -> Option<usize> {
        let first_index = self.get_first_reachable_index();
        Some(first_index + self.0[first_index..].iter().position(is_match)?)
    }

    fn write_reference(&self, bits: &mut BitWriter, index: Option<usize>) {
        bits.write_bits(index.map_or(0, |index| (self.0.len() - index) as u32), BITS);
    }

    fn read_reference(&self, bits: &mut BitReader) -> Result<Option<usize>, DecodeError> {
        read_reference(bits, BITS, self.0.len())
    }
}

/// Returns an index below `value_count`.
fn read_reference(bits: &mut BitReader, width: u32, value_count: usize) -> Result<Option<usize>, DecodeError> {
    let distance = bits.read_bits(width)? as usize;
    require_range(distance <= value_count, "reference", distance)?;
    Ok((distance > 0).then(|| value_count - distance))
}

/// The signer, the counter, the salt without its zeros and the section count of a usual statement of version 3. Its
/// coding starts with the scope and [`DENSE_FLAG`], which are less than any first byte of a byte count.
type ShortPreamble = (ChargerId, u32, [u8; SHORT_SALT_BYTES], u32);
const DENSE_FLAG: u8 = 2;

fn expand_preamble((signer, counter, short_salt, section_count): ShortPreamble, scope: u8) -> Preamble {
    let mut salt = [0; _];
    salt[..SHORT_SALT_BYTES].copy_from_slice(&short_salt);
    Preamble { signer, counter, salt, flags: scope | VERSION_3_FLAG, extensions: Extensions::default(), section_count }
}

/// Writes the preamble into the empty `bytes`. Returns whether it is a short one.
pub(super) fn write_preamble(statement: &Statement, bytes: &mut Vec<u8>) -> bool {
    let short_salt = *statement.salt.first_chunk().expect("a salt is longer than a short one");
    let short = (statement.signer, statement.counter, short_salt, statement.sections.len() as u32);
    append_encoding(bytes, &expand_preamble(short, statement.scope as u8));
    let signed = &statement.bytes[..statement.preamble_length];
    let is_short = bytes == signed;
    bytes.clear();
    if is_short {
        append_encoding(bytes, &short)
    } else {
        bytes.extend(signed)
    }
    is_short
}

/// Appends the signed bytes of the preamble to the empty `output`.
pub(super) fn read_preamble(
    short_scope: Option<u8>,
    bytes: &mut Reader,
    output: &mut Vec<u8>,
) -> Result<Preamble, DecodeError> {
    if let Some(scope) = short_scope {
        append_encoding(output, &expand_preamble(bytes.read_value()?, scope));
        return Preamble::read(&mut Reader::new(output));
    }
    let (rest, preamble) = (bytes.get_rest(), Preamble::read(bytes)?);
    output.extend(&rest[..rest.len() - bytes.get_rest().len()]);
    Ok(preamble)
}

pub(super) fn write_header(header: &[u8], is_version_3: bool, bytes: &mut Vec<u8>, bits: &mut BitWriter) {
    bytes.write_varint(header.len() as u32);
    let numbers = header.iter().map(|byte| u32::from(byte.rotate_right(1)));
    // Plans count a header at its signed size, so its coding must not be longer.
    let is_packed = is_version_3
        && numbers.clone().map(|number| HEADER_BYTE.count_bits(number)).sum::<u32>() < header.len() as u32 * u8::BITS;
    if is_version_3 {
        bits.write_flag(is_packed);
    }
    match is_packed {
        true => numbers.for_each(|number| bits.write_number(HEADER_BYTE, number)),
        false => bytes.extend(header),
    }
}

pub(super) fn read_header(
    is_version_3: bool,
    bytes: &mut Reader,
    bits: &mut BitReader,
) -> Result<Vec<u8>, DecodeError> {
    let length = bytes.read_bounded("header_bytes", u16::MAX.into())?;
    match is_version_3 && bits.read_flag()? {
        true => (0..length).map(|_| Ok((bits.read_number(HEADER_BYTE)? as u8).rotate_left(1))).collect(),
        false => Ok(bytes.read_bytes(length as usize)?.to_vec()),
    }
}

/// Returns the width of a reference to one of `frontier_count` frontiers.
#[inline(always)]
fn select_reference_bits(frontier_count: usize, is_dense: bool) -> u32 {
    let bit_length = usize::BITS - frontier_count.leading_zeros();
    if is_dense { bit_length.min(FRONTIER_REFERENCE_BITS) } else { FRONTIER_REFERENCE_BITS }
}

/// Loops over a frontier take a constant multiple of this many lanes, and mask those beyond its end. The signature pads
/// the last frontier of a statement.
pub(super) const CHUNK_LENGTH: usize = 16;
const _: () = assert!(size_of::<[Length; CHUNK_LENGTH]>() <= SIGNATURE_BYTES);

#[inline(always)]
pub(super) fn get_lanes<const N: usize>(padded_frontier: &[Length]) -> &[Length; N] {
    padded_frontier.first_chunk().expect("N is the log count, rounded up to CHUNK_LENGTH")
}

/// Returns one bit per value, set if it is not zero.
#[inline(always)]
fn compute_nonzero_mask<const N: usize>(values: &[i32; N]) -> u64 {
    let mut mask = 0;
    for (lane, &value) in values.iter().enumerate() {
        mask |= u64::from(value != 0) << lane;
    }
    mask
}

/// Writes the directions, a mask of the logs that differ, and for each of them its distance less 1, at one width. Only
/// a frontier with both directions needs signs. In a dense coding, which has `ranges`, Rice codes usually follow the
/// directions instead. Returns whether any log differs.
#[inline(always)]
pub(super) fn write_differences<const N: usize>(
    bits: &mut BitWriter,
    differences: &[i32; N],
    log_count: usize,
    ranges: Option<&LengthRanges>,
) -> bool {
    // Unions of bits, because the compiler vectorizes no minimum or maximum here.
    let (mut decreases, mut increases, mut distances) = (0, 0, 0);
    for &difference in differences {
        (decreases, increases) = (decreases | difference, increases | difference.wrapping_neg());
        distances |= difference.unsigned_abs().saturating_sub(1);
    }
    let directions = (u32::from(increases < 0) * HAS_INCREASE) | (u32::from(decreases < 0) * HAS_DECREASE);
    bits.write_bits(directions, DIRECTION_BITS);
    if directions == 0 {
        return false;
    }
    let sign_bits = u32::from(directions == HAS_INCREASE | HAS_DECREASE);
    let width = (distances << sign_bits | 1).ilog2() + 1;
    let mask = compute_nonzero_mask(differences);
    if let Some(ranges) = ranges
        && write_distances(bits, (differences, log_count), ranges, (mask, sign_bits, width))
    {
        return true;
    }
    bits.write_mask(mask, log_count as u32);
    bits.write_bits(width - 1, WIDTH_BITS);
    for difference in list_indexes(mask).map(|index| differences[index]) {
        bits.write_bits((difference.unsigned_abs() - 1) << sign_bits | u32::from(difference < 0) & sign_bits, width);
    }
    true
}

/// The inverse of [`write_differences`]. `frontier` starts as the reference.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt"))]
pub(super) fn apply_differences(
    reader: &mut BitReader,
    frontier: &mut [Length],
    ranges: Option<&LengthRanges>,
) -> Result<bool, DecodeError> {
    let directions = reader.read_bits(DIRECTION_BITS)?;
    if directions == 0 {
        return Ok(false);
    }
    // A local reader stays in registers.
    let (sign_bits, mut bits) = (u32::from(directions == HAS_INCREASE | HAS_DECREASE), reader.clone());
    let apply_field = |length: &mut Length, field: u32| {
        let is_decrease = (directions == HAS_DECREASE) | (field & sign_bits == 1);
        let distance = (field >> sign_bits).wrapping_add(1);
        let difference = if is_decrease { distance.wrapping_neg() } else { distance };
        *length = u32::from_le_bytes(*length).wrapping_add(difference).to_le_bytes();
    };
    if let Some(ranges) = ranges
        && bits.read_flag()?
    {
        apply_distances(&mut bits, frontier, ranges, sign_bits, apply_field)?;
    } else {
        let (mask, width) = (bits.read_mask(frontier.len() as u32)?, bits.read_bits(WIDTH_BITS)? + 1);
        for index in list_indexes(mask) {
            apply_field(&mut frontier[index], bits.read_bits(width)?);
        }
    }
    *reader = bits;
    Ok(true)
}

/// The frontiers that a reference can reach, and the one before them.
const FRONTIER_SLOT_COUNT: usize = 1 << FRONTIER_REFERENCE_BITS;

/// What the encoder has sent under one header.
struct SentSections<'a> {
    /// Tells most headers apart without reading them.
    first_log: Option<ChargerId>,
    header: &'a [u8],
    frontiers: Box<SentFrontiers<'a>>,
    hashes: History<&'a Hash, HASH_REFERENCE_BITS>,
}

/// Ring buffers. Their fixed size lets the search run without a branch.
struct SentFrontiers<'a> {
    padded_frontiers: [&'a [Length]; FRONTIER_SLOT_COUNT],
    /// The low bits of the sum of each frontier. Logs only grow, so similar sums mean similar frontiers.
    sums: [i16; FRONTIER_SLOT_COUNT],
    /// Including those that have been overwritten.
    count: usize,
    ranges: LengthRanges,
}

impl<'a> SentFrontiers<'a> {
    fn new() -> Self {
        Self {
            padded_frontiers: [&[[0; 4]; MAX_SECTION_LOG_COUNT]; _],
            sums: [0; _],
            count: 0,
            ranges: LengthRanges::default(),
        }
    }

    /// Returns the reference to the latest of the frontiers whose sum is closest.
    #[inline(always)]
    fn find_nearest_frontier(&self, sum: i16) -> usize {
        let (count, reach) = (self.count as i32, self.count.min(FRONTIER_SLOT_COUNT - 1) as i32);
        let mut minimum = i32::MAX;
        for (slot, other) in (0..FRONTIER_SLOT_COUNT as i32).zip(self.sums) {
            let age = count.wrapping_sub(slot + 1) & (FRONTIER_SLOT_COUNT as i32 - 1);
            let key = i32::from(other.wrapping_sub(sum).saturating_abs()) << FRONTIER_REFERENCE_BITS | age;
            minimum = minimum.min(if age < reach { key } else { i32::MAX });
        }
        (minimum as usize + 1) % FRONTIER_SLOT_COUNT
    }
}

/// `N` is the section's log count, rounded up to [`CHUNK_LENGTH`].
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512bw+avx512cd+avx512dq+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn write_frontiers<'a, const N: usize>(
    sent: &mut SentFrontiers<'a>,
    section: Section<'a>,
    is_dense: bool,
    bits: &mut BitWriter,
) {
    let (log_count, mut lane_masks) = (section.list_logs().len(), [0; N]);
    for (lane, mask) in lane_masks.iter_mut().enumerate() {
        *mask = -i32::from((lane as u32) < log_count as u32);
    }
    // An array in memory keeps the compiler from splitting the vectors into scalars.
    let lane_masks = std::hint::black_box(&lane_masks);
    for index in 0..section.get_phases().count_frontiers() {
        let (frontier, mut sum) = (get_lanes::<N>(section.get_padded_frontier(index)), 0_i32);
        for lane in 0..N {
            sum = sum.wrapping_add(i32::from_le_bytes(frontier[lane]) & lane_masks[lane]);
        }
        let sum = sum as i16;
        // Only the first frontier has no reference, and its own slot still holds zeros.
        let distance = sent.find_nearest_frontier(sum);
        bits.write_bits(distance as u32, select_reference_bits(sent.count, is_dense));
        let reference = get_lanes::<N>(sent.padded_frontiers[(sent.count - distance) % FRONTIER_SLOT_COUNT]);
        let mut differences = [0; N];
        for lane in 0..N {
            let difference = i32::from_le_bytes(frontier[lane]).wrapping_sub(i32::from_le_bytes(reference[lane]));
            differences[lane] = difference & lane_masks[lane];
        }
        // A repeated frontier is no new reference, so the next one overwrites it.
        let ranges = is_dense.then_some(&sent.ranges);
        let is_new = write_differences(bits, std::hint::black_box(&differences), log_count, ranges) || distance == 0;
        if !is_dense {
            bits.write_flag(is_new);
        } else if is_new {
            // The ranges of the padding have no effect, because its differences are 0.
            sent.ranges.add_frontier(frontier);
        }
        let slot = sent.count % FRONTIER_SLOT_COUNT;
        (sent.padded_frontiers[slot], sent.sums[slot]) = (frontier, sum);
        sent.count += usize::from(is_new);
    }
}

/// The sending end of one flight.
#[derive(Default)]
pub struct StatementEncoder<'a> {
    headers: History<SentSections<'a>, HEADER_REFERENCE_BITS>,
    /// Empty between calls. They are kept for their capacity.
    buffers: [Vec<u8>; 2],
}

impl<'a> StatementEncoder<'a> {
    /// Returns the coding of `statement`, or `None` if it has to travel as it is. Later codings refer to this one, so
    /// the flight ends with the first coding that is not sent.
    pub fn encode_statement(&mut self, statement: &'a Statement) -> Option<Vec<u8>> {
        self.encode_with_density(statement, false)
    }

    /// Like [`Self::encode_statement`]. With `is_dense`, a usual statement of version 3 takes about a tenth fewer
    /// bytes, and 1.7 times as long to encode and to decode.
    pub fn encode_with_density(&mut self, statement: &'a Statement, is_dense: bool) -> Option<Vec<u8>> {
        if statement.v1_bytes.is_some() {
            return None;
        }
        let [mut bytes, mut bits] = std::mem::take(&mut self.buffers);
        bytes.reserve(statement.bytes.len());
        bits.reserve(statement.bytes.len());
        let mut bits = BitWriter::from_bytes(bits);
        let has_short_preamble = write_preamble(statement, &mut bytes);
        let is_dense = is_dense && has_short_preamble;
        for section in statement.list_sections() {
            self.write_section(section, (statement.is_version_3, is_dense), &mut bytes, &mut bits);
        }
        bytes.extend(statement.signature.as_bytes());
        let mut bits = bits.into_bytes();
        let mut coding = Vec::with_capacity(4 + bytes.len() + bits.len());
        coding.extend(has_short_preamble.then_some(statement.scope as u8 | (DENSE_FLAG * u8::from(is_dense))));
        coding.write_varint(bytes.len() as u32);
        coding.append(&mut bytes);
        coding.append(&mut bits);
        self.buffers = [bytes, bits];
        coding.resize(coding.len().max(statement.bytes.len().div_ceil(MAX_EXPANSION)), 0);
        Some(coding)
    }

    fn write_section(
        &mut self,
        section: Section<'a>,
        (is_version_3, is_dense): (bool, bool),
        bytes: &mut Vec<u8>,
        bits: &mut BitWriter,
    ) {
        let (header, masks) = (section.get_header(), section.get_masks());
        let first_log = section.list_logs().next();
        let index = self.headers.find_index(|sent| sent.first_log == first_log && sent.header == header);
        self.headers.write_reference(bits, index);
        let index = index.unwrap_or_else(|| {
            write_header(header, is_version_3, bytes, bits);
            self.headers.push(SentSections {
                first_log,
                header,
                frontiers: SentFrontiers::new().into(),
                hashes: History::default(),
            })
        });
        let sent = &mut self.headers.0[index];
        if is_version_3 {
            bits.write_bits(section.get_phases().get_optional_flags().into(), VotePhases::OPTIONAL_COUNT);
        }
        match section.list_logs().len().div_ceil(CHUNK_LENGTH) {
            1 => write_frontiers::<CHUNK_LENGTH>(&mut sent.frontiers, section, is_dense, bits),
            2 => write_frontiers::<{ 2 * CHUNK_LENGTH }>(&mut sent.frontiers, section, is_dense, bits),
            3 => write_frontiers::<{ 3 * CHUNK_LENGTH }>(&mut sent.frontiers, section, is_dense, bits),
            _ => write_frontiers::<MAX_SECTION_LOG_COUNT>(&mut sent.frontiers, section, is_dense, bits),
        }
        bits.write_flag(masks != Masks::default());
        if masks != Masks::default() {
            masks.write(bytes, is_version_3);
        }
        for claim in section.list_explicit_claims().iter().flat_map(|explicit| explicit.claims.iter().flatten()) {
            let index = sent.hashes.find_index(|&hash| *hash == claim.hash);
            sent.hashes.write_reference(bits, index);
            if index.is_none() {
                bytes.extend(claim.hash);
                sent.hashes.push(&claim.hash);
            }
        }
        section.list_digests().for_each(|digest| bytes.extend(digest));
    }
}

/// What the decoder has received under one header.
#[derive(Default)]
struct ReceivedSections {
    header: Vec<u8>,
    log_count: usize,
    /// A ring buffer of the frontiers that a reference can reach.
    frontiers: Vec<Length>,
    /// Including those that the ring buffer has overwritten.
    frontier_count: usize,
    ranges: Box<LengthRanges>,
    hashes: History<Hash, HASH_REFERENCE_BITS>,
}

impl ReceivedSections {
    /// Appends the next frontier to `output`.
    fn read_frontier(&mut self, is_dense: bool, bits: &mut BitReader, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let (offset, log_count) = (output.len(), self.log_count);
        let find_slot = |index: usize| index % FRONTIER_SLOT_COUNT * log_count;
        let reference_bits = select_reference_bits(self.frontier_count, is_dense);
        let reference = read_reference(bits, reference_bits, self.frontier_count)?;
        match reference {
            Some(index) => output.extend_from_slice(self.frontiers[find_slot(index)..][..log_count].as_flattened()),
            None => output.resize(offset + log_count * size_of::<Length>(), 0),
        }
        let (frontier, _) = output[offset..].as_chunks_mut();
        let has_differences = apply_differences(bits, frontier, is_dense.then_some(&self.ranges))?;
        let is_new = if is_dense { has_differences || reference.is_none() } else { bits.read_flag()? };
        if is_new {
            if is_dense {
                self.ranges.add_frontier(frontier);
            }
            match self.frontiers[find_slot(self.frontier_count)..].get_mut(..log_count) {
                Some(slot) => slot.copy_from_slice(frontier),
                None => self.frontiers.extend_from_slice(frontier),
            }
            self.frontier_count += 1;
        }
        Ok(())
    }
}

/// The receiving end. References count backwards, so one decoder serves successive flights.
#[derive(Default)]
pub struct StatementDecoder(History<ReceivedSections, HEADER_REFERENCE_BITS>);

impl StatementDecoder {
    /// Returns the bytes of a statement, which are as untrusted as `coding`. An error spoils later references, so it
    /// must end the contact.
    pub fn decode_statement(&mut self, coding: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let short_flags = coding.first().copied().filter(|&byte| byte < 2 * DENSE_FLAG);
        let is_dense = short_flags.is_some_and(|flags| flags & DENSE_FLAG != 0);
        let mut reader = Reader::new(&coding[short_flags.iter().len()..]);
        let copied = reader.read_varint().and_then(|length| reader.read_bytes(length as usize))?;
        let (mut bytes, mut bits) = (Reader::new(copied), BitReader::new(reader.get_rest()));
        let mut output = Vec::with_capacity(8 * coding.len());
        let preamble = read_preamble(short_flags.map(|flags| flags & !DENSE_FLAG), &mut bytes, &mut output)?;
        for _ in 0..preamble.section_count {
            self.read_section((preamble.is_version_3(), is_dense), &mut bytes, &mut bits, &mut output)?;
            require_range(output.len() <= coding.len() * MAX_EXPANSION, "statement_bytes", output.len())?;
        }
        output.extend(bytes.read_bytes(SIGNATURE_BYTES)?);
        bytes.finish().map(|()| output)
    }

    fn read_section(
        &mut self,
        (is_version_3, is_dense): (bool, bool),
        bytes: &mut Reader,
        bits: &mut BitReader,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let index = match self.0.read_reference(bits)? {
            Some(index) => index,
            None => {
                let (header, mut logs) = (read_header(is_version_3, bytes, bits)?, Vec::new());
                read_logs(&mut Reader::new(&header), &mut logs)?;
                self.0.push(ReceivedSections { header, log_count: logs.len(), ..ReceivedSections::default() })
            }
        };
        let received = &mut self.0.0[index];
        output.extend((received.header.len() as u16).to_le_bytes());
        output.extend(&received.header);
        let flags =
            is_version_3.then(|| bits.read_bits(VotePhases::OPTIONAL_COUNT)).transpose()?.map(|flags| flags as u8);
        output.extend(flags);
        let (phases, frontiers_offset) = (VotePhases::from_optional_flags(flags.unwrap_or(0))?, output.len());
        (0..phases.count_frontiers()).try_for_each(|_| received.read_frontier(is_dense, bits, output))?;
        let masks = if bits.read_flag()? { Masks::read(bytes, is_version_3)? } else { Masks::default() };
        let (hash_count, has_digests) =
            masks.count_commitments(phases, output[frontiers_offset..].as_chunks().0, received.log_count);
        masks.write(output, is_version_3);
        for _ in 0..hash_count {
            let index = match received.hashes.read_reference(bits)? {
                Some(index) => index,
                None => received.hashes.push(bytes.read_array()?),
            };
            output.extend(received.hashes.0[index]);
        }
        let digest_count = has_digests.iter().filter(|&&has_digest| has_digest).count();
        output.extend(bytes.read_bytes(digest_count * size_of::<Digest>())?);
        Ok(())
    }
}
