//! The body of a top-up from format 3 on. Nearly every record is one, and every charger receives it.
//!
//! It holds what a [`Grant`] and its [`RecordMetadata`] hold, but each total as its part and the earlier total. Most
//! parts are small multiples of the unit in which the wallet planned, and many earlier totals are 0. See
//! `journal/decisions/gossip/entropy-coding.md`.

use crate::ans::{AnsReader, AnsWriter, NumberDistribution};
use crate::codec::require_range;
use crate::entry_wire::format_3::{CHARGER, DRIVER};
use crate::{ChargerId, DecodeError, DriverId, Grant, GrantKind, GrantValue, MAX_AMOUNT_WH, RecordMetadata, STEP_WH};

/// The first byte of the body. No variant of `PrivateRecord` has this tag, so an earlier release only relays the
/// record.
pub(crate) const PACKED_TOP_UP_TAG: u8 = 127;
/// Bounds the decoder's loop. It exceeds the parts of a request and the reserve's.
const MAX_PART_COUNT: usize = 255;

const ELAPSED_S: NumberDistribution = NumberDistribution::new(20, &[96, 24, 12, 12, 16, 20, 24, 24, 16, 8, 4]);
const PART_COUNT: NumberDistribution = NumberDistribution::new(2, &[10, 110, 70, 60, 5, 1]);
/// The unit's count of steps, less 1.
const UNIT: NumberDistribution = NumberDistribution::new(2, &[4, 28, 80, 76, 40, 27, 1]);
const MAX_UNIT_STEP_COUNT: u32 = 128;
/// The number of roster indexes skipped since the previous part.
const CHARGER_GAP: NumberDistribution = NumberDistribution::new(0, &[86, 46, 52, 36, 19, 8, 3, 1, 2, 1, 1, 1]);
/// A part as a count of the unit, or 0 if its energy follows. The second one applies after a part of that kind.
const UNIT_COUNTS: [NumberDistribution; 2] = [
    NumberDistribution::new(0, &[48, 10, 42, 100, 26, 19, 8, 2, 1]),
    NumberDistribution::new(0, &[104, 16, 54, 50, 20, 8, 2, 1, 1]),
];
const PART_STEP_COUNT: NumberDistribution = NumberDistribution::new(4, &[2, 5, 24, 46, 78, 74, 23, 2, 1, 1]);
/// It grows with the account's age.
const EARLIER_STEP_COUNT: NumberDistribution =
    NumberDistribution::new(5, &[26, 30, 48, 52, 40, 26, 13, 6, 5, 4, 3, 2, 1]);
const REMAINDER_BITS: u32 = 7;
/// Most payments are whole amounts of the currency's major unit.
const MINOR_PER_MAJOR: u32 = 100;
const VALUE_MAJOR: NumberDistribution = NumberDistribution::new(4, &[40, 72, 72, 40, 16, 16]);
const VALUE_MINOR: NumberDistribution = NumberDistribution::new(10, &[40, 72, 72, 40, 16, 16]);
/// A smaller part often goes to a charger where the driver has had no credit yet.
const MIN_LARGE_PART_WH: u32 = 8_000;

// The probabilities of the flags, in 256ths.
const HAS_REMAINDERS_WEIGHT: u32 = 96;
const PART_REMAINDER_WEIGHT: u32 = 128;
const EARLIER_REMAINDER_WEIGHT: u32 = 64;
/// At most 128, so that the exhausted input of a record without a value yields a clear flag.
const HAS_VALUE_WEIGHT: u32 = 128;
const IS_WHOLE_VALUE_WEIGHT: u32 = 128;
const HAS_REPAYMENT_WEIGHT: u32 = 4;

fn select_earlier_weight(part_wh: u32) -> u32 {
    if part_wh < MIN_LARGE_PART_WH { 112 } else { 208 }
}

/// Returns the distribution and the base value of the charger after `previous`.
fn select_chargers(previous: Option<&(ChargerId, u32)>) -> (&'static NumberDistribution, u32) {
    previous.map_or((&CHARGER, 0), |&(charger, _)| (&CHARGER_GAP, charger.0.wrapping_add(1)))
}

/// Returns the count of `unit_wh` that stands for the part, or 0, and about the bits that the part then takes.
fn count_units(part_wh: u32, unit_wh: u32) -> (u32, u32) {
    let energy = (0, UNIT_COUNTS[0].count_bits(0) + PART_STEP_COUNT.count_bits(part_wh / STEP_WH));
    let unit_count = Some(part_wh / unit_wh).filter(|&count| count > 0 && part_wh.is_multiple_of(unit_wh));
    let units = unit_count.map(|count| (count, UNIT_COUNTS[0].count_bits(count)));
    units.filter(|units| units.1 <= energy.1).unwrap_or(energy)
}

fn select_unit_wh(parts_wh: &[u32]) -> u32 {
    let estimate_bits = |step_count: &u32| {
        let part_bits = parts_wh.iter().map(|&part_wh| count_units(part_wh, step_count * STEP_WH).1);
        UNIT.count_bits(step_count - 1) + part_bits.sum::<u32>()
    };
    (1..=MAX_UNIT_STEP_COUNT).min_by_key(estimate_bits).expect("there are units") * STEP_WH
}

/// `remainder_weight` is `None` if no energy of the record has a remainder.
fn write_energy(writer: &mut AnsWriter, steps: &NumberDistribution, energy_wh: u32, remainder_weight: Option<u32>) {
    let remainder_wh = energy_wh % STEP_WH;
    writer.write_number(steps, energy_wh / STEP_WH);
    remainder_weight.into_iter().for_each(|weight| writer.write_flag(remainder_wh > 0, weight));
    if remainder_wh > 0 {
        writer.write_bits(remainder_wh, REMAINDER_BITS);
    }
}

/// The result saturates.
#[inline(always)]
fn read_energy(reader: &mut AnsReader, steps: &NumberDistribution, remainder_weight: Option<u32>) -> u32 {
    let whole_wh = reader.read_number(steps).saturating_mul(STEP_WH);
    let has_remainder = remainder_weight.is_some_and(|weight| reader.read_flag(weight));
    whole_wh.saturating_add(if has_remainder { reader.read_bits(REMAINDER_BITS) } else { 0 })
}

/// Returns `None` if an amount is outside the range of `u32`.
fn write_value(writer: &mut AnsWriter, value: GrantValue) -> Option<()> {
    let (value_minor, repaid_minor) = (u32::try_from(value.value_minor).ok()?, u32::try_from(value.repaid_minor).ok()?);
    let is_whole = value_minor.is_multiple_of(MINOR_PER_MAJOR);
    writer.write_flag(is_whole, IS_WHOLE_VALUE_WEIGHT);
    match is_whole {
        true => writer.write_number(&VALUE_MAJOR, value_minor / MINOR_PER_MAJOR),
        false => writer.write_number(&VALUE_MINOR, value_minor),
    }
    writer.write_flag(repaid_minor > 0, HAS_REPAYMENT_WEIGHT);
    if repaid_minor > 0 {
        writer.write_number(&VALUE_MINOR, repaid_minor);
    }
    Some(())
}

fn read_value(reader: &mut AnsReader) -> GrantValue {
    let value_minor = match reader.read_flag(IS_WHOLE_VALUE_WEIGHT) {
        true => i64::from(reader.read_number(&VALUE_MAJOR)) * i64::from(MINOR_PER_MAJOR),
        false => reader.read_number(&VALUE_MINOR).into(),
    };
    let repaid_minor = if reader.read_flag(HAS_REPAYMENT_WEIGHT) { reader.read_number(&VALUE_MINOR) } else { 0 };
    GrantValue { value_minor, repaid_minor: repaid_minor.into() }
}

/// Returns `None` unless `grant` is a top-up, each of its totals includes a part of `metadata`, and the packed fields
/// hold all of `metadata`.
pub(crate) fn encode_top_up(grant: &Grant, metadata: &RecordMetadata) -> Option<Vec<u8>> {
    let (&GrantKind::TopUp { reference }, []) = (&grant.kind, &metadata.office_data[..]) else { return None };
    Some([&[PACKED_TOP_UP_TAG][..], &reference, &write_top_up(grant, metadata)?.into_bytes(0, 0)].concat())
}

fn write_top_up(grant: &Grant, metadata: &RecordMetadata) -> Option<AnsWriter> {
    let part_count = Some(metadata.parts_wh.len()).filter(|&it| it == grant.totals_wh.len() && it <= MAX_PART_COUNT)?;
    let pairs = grant.totals_wh.iter().zip(&metadata.parts_wh);
    let has_remainders = pairs.clone().any(|((_, total_wh), part_wh)| total_wh % STEP_WH + part_wh % STEP_WH > 0);
    let (unit_wh, mut writer) = (select_unit_wh(&metadata.parts_wh), AnsWriter::default());
    writer.write_number(&DRIVER, grant.driver.0);
    writer.write_number(&PART_COUNT, part_count as u32);
    writer.write_number(&UNIT, unit_wh / STEP_WH - 1);
    writer.write_flag(has_remainders, HAS_REMAINDERS_WEIGHT);
    let (mut previous, mut follows_energy) = (None, false);
    for (pair @ &(charger, total_wh), &part_wh) in pairs {
        let (chargers, base) = select_chargers(previous.replace(pair));
        writer.write_number(chargers, charger.0.wrapping_sub(base));
        let (unit_count, earlier_wh) = (count_units(part_wh, unit_wh).0, total_wh.checked_sub(part_wh)?);
        writer.write_number(&UNIT_COUNTS[usize::from(follows_energy)], unit_count);
        follows_energy = unit_count == 0;
        if unit_count == 0 {
            write_energy(&mut writer, &PART_STEP_COUNT, part_wh, has_remainders.then_some(PART_REMAINDER_WEIGHT));
        }
        writer.write_flag(earlier_wh > 0, select_earlier_weight(part_wh));
        if earlier_wh > 0 {
            let remainder_weight = has_remainders.then_some(EARLIER_REMAINDER_WEIGHT);
            write_energy(&mut writer, &EARLIER_STEP_COUNT, earlier_wh, remainder_weight);
        }
    }
    writer.write_number(&ELAPSED_S, metadata.elapsed_s);
    writer.write_flag(metadata.value.is_some(), HAS_VALUE_WEIGHT);
    metadata.value.into_iter().try_for_each(|value| write_value(&mut writer, value))?;
    Some(writer)
}

/// `bytes` follow the tag. It skips the symbols that a later release has appended.
pub(crate) fn decode_top_up(bytes: &[u8]) -> Result<(Grant, RecordMetadata), DecodeError> {
    let (&reference, bytes) = bytes.split_first_chunk().ok_or(DecodeError::Truncated)?;
    let reader = &mut AnsReader::new(bytes, 0)?;
    let (driver, part_count) = (reader.read_number(&DRIVER), reader.read_number(&PART_COUNT) as usize);
    require_range(part_count <= MAX_PART_COUNT, "part_count", part_count)?;
    let unit_wh = reader.read_number(&UNIT).saturating_add(1).saturating_mul(STEP_WH);
    let (has_remainders, mut follows_energy) = (reader.read_flag(HAS_REMAINDERS_WEIGHT), false);
    let (mut totals_wh, mut parts_wh) = (Vec::with_capacity(part_count), Vec::with_capacity(part_count));
    for _ in 0..part_count {
        let (chargers, base) = select_chargers(totals_wh.last());
        let charger = base.wrapping_add(reader.read_number(chargers));
        let unit_count = reader.read_number(&UNIT_COUNTS[usize::from(follows_energy)]);
        follows_energy = unit_count == 0;
        let part_wh = match unit_count {
            0 => read_energy(reader, &PART_STEP_COUNT, has_remainders.then_some(PART_REMAINDER_WEIGHT)),
            _ => unit_count.saturating_mul(unit_wh),
        };
        let earlier_wh = match reader.read_flag(select_earlier_weight(part_wh)) {
            true => read_energy(reader, &EARLIER_STEP_COUNT, has_remainders.then_some(EARLIER_REMAINDER_WEIGHT)),
            false => 0,
        };
        let total_wh = earlier_wh.saturating_add(part_wh);
        require_range(total_wh <= MAX_AMOUNT_WH, "total_wh", total_wh)?;
        totals_wh.push((ChargerId(charger), total_wh));
        parts_wh.push(part_wh);
    }
    let grant = Grant { driver: DriverId(driver), kind: GrantKind::TopUp { reference }, totals_wh };
    let elapsed_s = reader.read_number(&ELAPSED_S);
    let value = reader.read_flag(HAS_VALUE_WEIGHT).then(|| read_value(reader));
    Ok((grant, RecordMetadata { elapsed_s, parts_wh, value, ..RecordMetadata::default() }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DriverId;

    /// Each row is a charger, its earlier total and its part.
    fn build_top_up(rows: impl Iterator<Item = (u32, u32, u32)>) -> (Grant, RecordMetadata) {
        let (totals_wh, parts_wh) =
            rows.map(|(charger, earlier_wh, part_wh)| ((ChargerId(charger), earlier_wh + part_wh), part_wh)).unzip();
        let grant = Grant { driver: DriverId(39_999), kind: GrantKind::TopUp { reference: [7; 8] }, totals_wh };
        (grant, RecordMetadata { elapsed_s: u32::MAX, parts_wh, ..RecordMetadata::default() })
    }

    #[test]
    fn top_ups_survive_encoding_and_appended_fields() {
        let rows = [
            (0, 0, 0),
            (1, 0, 2_100),
            (2, 99, 6_300),
            (5, 18_000, 25_551),
            (8_191, 12_800, 0),
            (u32::MAX, 0, MAX_AMOUNT_WH),
            (7, MAX_AMOUNT_WH - 12_800, 12_800),
        ];
        for mask in 0..1 << rows.len() {
            let selected = (0..).zip(rows).filter(|(index, _)| mask >> index & 1 == 1);
            let (grant, metadata) = build_top_up(selected.map(|(_, row)| row));
            let body = encode_top_up(&grant, &metadata).unwrap();
            let mut writer = write_top_up(&grant, &metadata).unwrap();
            (0..5).for_each(|_| writer.write_bits(u32::MAX - mask, u32::BITS));
            let extended = [&body[1..9], &writer.into_bytes(0, 0)].concat();
            let expected = Ok((grant, metadata));
            assert_eq!([decode_top_up(&body[1..]), decode_top_up(&extended)], [expected.clone(), expected]);
        }
    }

    #[test]
    fn part_count_above_the_limit_is_neither_written_nor_read() {
        let (grant, metadata) = build_top_up((0..256).map(|charger| (charger, 0, 100)));
        assert_eq!(encode_top_up(&grant, &metadata), None);
        let mut writer = AnsWriter::default();
        writer.write_number(&DRIVER, 0);
        writer.write_number(&PART_COUNT, 256);
        let error = decode_top_up(&[&[0; 8][..], &writer.into_bytes(0, 0)].concat()).unwrap_err();
        assert_eq!(error, DecodeError::OutOfRange { field: "part_count", value: 256 });
    }

    #[test]
    fn total_above_the_limit_is_rejected() {
        let (grant, metadata) = build_top_up([(0, MAX_AMOUNT_WH, 1)].into_iter());
        let error = decode_top_up(&encode_top_up(&grant, &metadata).unwrap()[1..]).unwrap_err();
        assert_eq!(error, DecodeError::OutOfRange { field: "total_wh", value: u64::from(MAX_AMOUNT_WH) + 1 });
    }
}
