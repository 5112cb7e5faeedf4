//! Codes each statement of a flight against the earlier ones. The receiver rebuilds the signed bytes exactly, so the
//! signature is all that vouches for this coding.
//!
//! A statement's lengths form two *frontiers*: the accepted lengths, and those plus the votes' leads. Voters learn a
//! log from the same few heads, so some earlier frontier, of either kind, usually has the same length for many logs.

use std::collections::VecDeque;

use crate::bits::{BitReader, BitWriter};
use crate::codec::{Reader, Writer, require_range};
use crate::statement::{StatementParts, read_header, write_lengths};
use crate::{DecodeError, GROUP_SIZE, Lanes, MAX_CHARGER_COUNT, Side, Statement};

/// A reference is the distance back to an earlier frontier, or 0 for a frontier of zeros.
const REFERENCE_BITS: u32 = 7;
const MAX_REFERENCE: usize = (1 << REFERENCE_BITS) - 1;
/// The reference is chosen by the lengths of this many logs.
const SAMPLE_COUNT: usize = 32;
/// A statement is at most this many times as long as its coding, which bounds the work that a peer's bytes can cause.
const MAX_EXPANSION: usize = 32;

/// A group starts with two flags: whether any length is above its reference, and whether any is below.
const HAS_INCREASE: u32 = 1;
const HAS_DECREASE: u32 = 2;
const DIRECTION_BITS: u32 = 2;
/// Holds `width - 1` of a group's differences.
const WIDTH_BITS: u32 = 5;

type Frontier = Vec<Lanes>;
type Samples = [u32; SAMPLE_COUNT];

fn get_lanes(frontier: &[Lanes], group: usize) -> &Lanes {
    frontier.get(group).unwrap_or(&[0; GROUP_SIZE])
}

fn sample_frontier(frontier: &[Lanes]) -> Samples {
    let lengths = frontier.as_flattened();
    std::array::from_fn(|index| lengths.get(index * lengths.len() / SAMPLE_COUNT).copied().unwrap_or(0))
}

/// Returns a measure of the bits that one frontier costs against the other: the exponent of a float is a logarithm.
fn estimate_cost(samples: &Samples, reference: &Samples) -> u32 {
    let estimate_lane = |(&length, &base): (&u32, &u32)| {
        ((length.wrapping_sub(base) as i32 as f32).abs() + 0.25).to_bits() >> (f32::MANTISSA_DIGITS - 1)
    };
    samples.iter().zip(reference).map(estimate_lane).sum()
}

/// Returns the indexes of the bits that are set in `mask`.
fn list_lanes(mut mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(lane)
    })
}

/// Writes the directions, a mask of the lanes that differ, and for each of them its distance less 1, at one width. Only
/// a group with both directions needs signs.
fn write_group(bits: &mut BitWriter, lanes: &Lanes, reference: &Lanes) {
    let differences: [i32; GROUP_SIZE] = std::array::from_fn(|lane| lanes[lane].wrapping_sub(reference[lane]) as i32);
    let (mut directions, mut mask) = (0, 0);
    for (lane, &difference) in differences.iter().enumerate() {
        directions |= (u32::from(difference > 0) * HAS_INCREASE) | (u32::from(difference < 0) * HAS_DECREASE);
        mask |= u32::from(difference != 0) << lane;
    }
    bits.write_bits(directions, DIRECTION_BITS);
    if directions == 0 {
        return;
    }
    let sign_bits = u32::from(directions == HAS_INCREASE | HAS_DECREASE);
    let fields = differences.map(|difference| {
        (difference.unsigned_abs() - u32::from(difference != 0)) << sign_bits | u32::from(difference < 0) & sign_bits
    });
    let width = fields.iter().fold(1, |union, field| union | field).ilog2() + 1;
    bits.write_bits(mask, GROUP_SIZE as u32);
    bits.write_bits(width - 1, WIDTH_BITS);
    list_lanes(mask).for_each(|lane| bits.write_bits(fields[lane], width));
}

fn read_group(bits: &mut BitReader, reference: &Lanes) -> Result<Lanes, DecodeError> {
    let (mut lanes, directions) = (*reference, bits.read_bits(DIRECTION_BITS)?);
    if directions == 0 {
        return Ok(lanes);
    }
    let sign_bits = u32::from(directions == HAS_INCREASE | HAS_DECREASE);
    let (mask, width) = (bits.read_bits(GROUP_SIZE as u32)?, bits.read_bits(WIDTH_BITS)? + 1);
    for lane in list_lanes(mask) {
        let field = bits.read_bits(width)?;
        let is_decrease = (directions == HAS_DECREASE) | (field & sign_bits == 1);
        let distance = (field >> sign_bits).wrapping_add(1);
        lanes[lane] = lanes[lane].wrapping_add(if is_decrease { distance.wrapping_neg() } else { distance });
    }
    Ok(lanes)
}

/// The sending end of one flight.
#[derive(Default)]
pub struct StatementEncoder {
    /// The newest first.
    frontiers: VecDeque<(Samples, Frontier)>,
    quorum_set: Vec<u8>,
}

impl StatementEncoder {
    /// Returns a lower bound on the coding of `statement`: the bytes that it copies.
    pub fn count_copied_bytes(statement: &Statement) -> usize {
        let StatementParts { header, trailer, .. } = statement.split_parts();
        header.len() + trailer.len()
    }

    /// Offers the coding of `statement` to `send`, which returns whether the decoder will receive it. Only then may
    /// later statements refer to this one.
    ///
    /// Returns `None`, without calling `send`, if the statement must travel as it is.
    pub fn send_statement(&mut self, statement: &Statement, send: impl FnOnce(Vec<u8>) -> bool) -> Option<bool> {
        let StatementParts { header, quorum_set, log_count, trailer } = statement.split_parts();
        let mut output = Vec::with_capacity(statement.as_bytes().len());
        output.extend(header);
        let new_quorum_set = if quorum_set == self.quorum_set { &[] } else { quorum_set };
        for bytes in [new_quorum_set, trailer] {
            output.write_varint(bytes.len() as u32);
            output.extend(bytes);
        }
        output.write_varint(log_count);

        let groups = 0..statement.count_groups();
        let accepted = Frontier::from_iter(groups.clone().map(|group| statement.get_lengths(group, Side::Accepted)));
        let backed = Frontier::from_iter(groups.map(|group| {
            let voted = statement.get_lengths(group, Side::Voted);
            std::array::from_fn(|lane| voted[lane].max(accepted[group][lane]))
        }));
        let mut bits = BitWriter::from_bytes(output);
        self.write_frontier(&mut bits, accepted);
        self.write_frontier(&mut bits, backed);
        let output = bits.into_bytes();

        let is_sent = (statement.as_bytes().len() <= output.len() * MAX_EXPANSION).then(|| send(output));
        if is_sent == Some(true) {
            self.frontiers.truncate(MAX_REFERENCE);
            quorum_set.clone_into(&mut self.quorum_set);
        } else {
            self.frontiers.drain(..Side::BOTH.len());
        }
        is_sent
    }

    fn write_frontier(&mut self, bits: &mut BitWriter, frontier: Frontier) {
        let samples = sample_frontier(&frontier);
        let zeros = ([0; SAMPLE_COUNT], Frontier::new());
        let candidates = std::iter::once(&zeros).chain(self.frontiers.iter().take(MAX_REFERENCE));
        let (distance, (_, reference)) = (0..)
            .zip(candidates)
            .min_by_key(|(_, (reference, _))| estimate_cost(&samples, reference))
            .expect("zeros are a candidate");
        bits.write_bits(distance, REFERENCE_BITS);
        for (group, lanes) in frontier.iter().enumerate() {
            write_group(bits, lanes, get_lanes(reference, group));
        }
        self.frontiers.push_front((samples, frontier));
    }
}

/// The receiving end. References count backwards, so one decoder serves successive flights.
#[derive(Default)]
pub struct StatementDecoder {
    /// The newest first.
    frontiers: VecDeque<Frontier>,
    quorum_set: Vec<u8>,
}

impl StatementDecoder {
    /// Returns the bytes of a statement, which are as untrusted as `coding`. An error spoils later references, so it
    /// must end the contact.
    pub fn decode_statement(&mut self, coding: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let mut reader = Reader::new(coding);
        read_header(&mut reader)?;
        let header = &coding[..coding.len() - reader.get_rest().len()];
        let mut read_field = || reader.read_varint().and_then(|length| reader.read_bytes(length as usize));
        let (new_quorum_set, trailer) = (read_field()?, read_field()?);
        if !new_quorum_set.is_empty() {
            new_quorum_set.clone_into(&mut self.quorum_set);
        }
        let log_count = reader.read_bounded("log_count", MAX_CHARGER_COUNT)? as usize;
        let mut bits = BitReader::new(reader.get_rest());
        for _ in Side::BOTH {
            self.read_frontier(&mut bits, log_count.div_ceil(GROUP_SIZE))?;
        }
        if !bits.is_finished() {
            return Err(DecodeError::Malformed("bits follow the statement's frontiers".into()));
        }

        let mut output = [header, &self.quorum_set].concat();
        let (backed, accepted) = (self.frontiers[0].as_flattened(), self.frontiers[1].as_flattened());
        let lengths = accepted.iter().zip(backed).map(|(&accepted, backed)| (accepted, backed.wrapping_sub(accepted)));
        write_lengths(&mut output, lengths.take(log_count));
        output.extend(trailer);
        require_range(output.len() <= coding.len() * MAX_EXPANSION, "statement_bytes", output.len()).map(|()| output)
    }

    fn read_frontier(&mut self, bits: &mut BitReader, group_count: usize) -> Result<(), DecodeError> {
        let distance = bits.read_bits(REFERENCE_BITS)? as usize;
        require_range(distance <= self.frontiers.len(), "reference", distance)?;
        let reference = distance.checked_sub(1).map_or(&[][..], |index| &self.frontiers[index]);
        let mut frontier = Frontier::with_capacity(group_count);
        for group in 0..group_count {
            frontier.push(read_group(bits, get_lanes(reference, group))?);
        }
        self.frontiers.push_front(frontier);
        self.frontiers.truncate(MAX_REFERENCE);
        Ok(())
    }
}
