//! The bit-packed list of (charger, energy) pairs that makes up most of a grant. For `#[serde(with)]`.
//!
//! A wallet splits a top-up among about a dozen chargers of one valley, which are neighbours in the roster, and nearly
//! always in whole steps. See `journal/decisions/gossip/record-runs.md` for the choice of the codes.

use serde::{Deserializer, Serializer};
use serde_bytes::ByteBuf;

use crate::bits::{BitReader, BitWriter, NumberCode};
use crate::codec::require_range;
use crate::{ChargerId, DecodeError, MAX_AMOUNT_WH, STEP_WH};

const FIRST_CHARGER: NumberCode = NumberCode { width: 9, step: 2 };
/// The number of roster indexes skipped since the previous pair.
const CHARGER_GAP: NumberCode = NumberCode { width: 1, step: 2 };
/// A running total grows with the account's age.
const STEP_COUNT: NumberCode = NumberCode { width: 7, step: 2 };
/// Only if some energy of the list is not a multiple of [`STEP_WH`]. It is 0 for most of them even then.
const REMAINDER_WH: NumberCode = NumberCode { width: 0, step: 7 };

/// Returns the code and the base value of the charger that follows `previous`.
fn select_charger_code(previous: Option<&(ChargerId, u32)>) -> (NumberCode, u32) {
    previous.map_or((FIRST_CHARGER, 0), |&(charger, _)| (CHARGER_GAP, charger.0.wrapping_add(1)))
}

fn write_energy(bits: &mut BitWriter, energy_wh: u32, has_remainders: bool) {
    bits.write_number(STEP_COUNT, energy_wh / STEP_WH);
    if has_remainders {
        bits.write_number(REMAINDER_WH, energy_wh % STEP_WH);
    }
}

#[inline(always)]
fn read_energy(bits: &mut BitReader, has_remainders: bool) -> Result<u32, DecodeError> {
    let step_count = bits.read_number(STEP_COUNT)?;
    let remainder_wh = if has_remainders { bits.read_number(REMAINDER_WH)? } else { 0 };
    let total_wh = u64::from(step_count) * u64::from(STEP_WH) + u64::from(remainder_wh);
    require_range(total_wh <= MAX_AMOUNT_WH.into(), "total_wh", total_wh).map(|()| total_wh as u32)
}

/// Appends a list of energies without chargers to `bytes`. An empty list takes no bytes.
pub(crate) fn append_parts(bytes: Vec<u8>, parts_wh: &[u32]) -> Vec<u8> {
    let mut bits = BitWriter::from_bytes(bytes);
    let has_remainders = parts_wh.iter().any(|part_wh| !part_wh.is_multiple_of(STEP_WH));
    if !parts_wh.is_empty() {
        bits.write_flag(has_remainders);
    }
    parts_wh.iter().for_each(|&part_wh| write_energy(&mut bits, part_wh, has_remainders));
    bits.into_bytes()
}

pub(crate) fn decode_parts(bytes: &[u8], part_count: usize) -> Result<Vec<u32>, DecodeError> {
    let mut bits = BitReader::new(bytes);
    let has_remainders = part_count > 0 && bits.read_flag()?;
    (0..part_count).map(|_| read_energy(&mut bits, has_remainders)).collect()
}

fn encode_totals(totals_wh: &[(ChargerId, u32)]) -> Vec<u8> {
    let (mut bits, mut previous) = (BitWriter::default(), None);
    let has_remainders = totals_wh.iter().any(|(_, total_wh)| !total_wh.is_multiple_of(STEP_WH));
    bits.write_flag(has_remainders);
    for pair @ &(charger, total_wh) in totals_wh {
        let (code, base) = select_charger_code(previous.replace(pair));
        bits.write_number(code, charger.0.wrapping_sub(base));
        write_energy(&mut bits, total_wh, has_remainders);
    }
    bits.into_bytes()
}

fn decode_totals(bytes: &[u8]) -> Result<Vec<(ChargerId, u32)>, DecodeError> {
    let (mut bits, mut totals_wh) = (BitReader::new(bytes), Vec::with_capacity(bytes.len().min(16)));
    let has_remainders = bits.read_flag()?;
    while !bits.is_finished() {
        let (code, base) = select_charger_code(totals_wh.last());
        let charger = base.wrapping_add(bits.read_number(code)?);
        totals_wh.push((ChargerId(charger), read_energy(&mut bits, has_remainders)?));
    }
    Ok(totals_wh)
}

pub fn serialize<S: Serializer>(totals_wh: &[(ChargerId, u32)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_totals(totals_wh))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(ChargerId, u32)>, D::Error> {
    decode_totals(&serde_bytes::deserialize::<ByteBuf, _>(deserializer)?).map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_survive_encoding() {
        let pairs = [(0, 0), (1, 100), (2, 99), (8_191, 12_800), (u32::MAX, MAX_AMOUNT_WH), (7, 40_001)];
        for mask in 0..1 << pairs.len() {
            let selected = (0..).zip(pairs).filter(|(index, _)| mask >> index & 1 == 1);
            let totals_wh = Vec::from_iter(selected.map(|(_, (charger, total_wh))| (ChargerId(charger), total_wh)));
            assert_eq!(decode_totals(&encode_totals(&totals_wh)), Ok(totals_wh));
        }
    }

    #[test]
    fn total_above_the_limit_is_rejected() {
        let result = decode_totals(&encode_totals(&[(ChargerId(0), MAX_AMOUNT_WH + 1)]));
        assert_eq!(result, Err(DecodeError::OutOfRange { field: "total_wh", value: u64::from(MAX_AMOUNT_WH) + 1 }));
    }
}
