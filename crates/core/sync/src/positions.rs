//! The two long lists of a summary: a position per log and one per signer.

use cowbridge_protocol::codec::{Reader, Writer, require_range};
use cowbridge_protocol::{DecodeError, MAX_CHARGER_COUNT};

use crate::StatementPosition;
use crate::statement_cache::{pack_key, unpack_key};

const IS_CLOSED: u32 = 1;
const HAS_CLAIMED_LENGTH: u32 = 2;
const REQUESTS_AUTHORIZATIONS: u32 = 4;
const FLAG_BITS: u32 = 3;
/// No coding lets a charger claim more, so a phone can add to a length without an overflow.
pub(crate) const MAX_LOG_LENGTH: u32 = u32::MAX >> FLAG_BITS;

/// The contiguous entries of a log that end at a party's tip.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct LogPosition {
    /// Always 0 for a charger.
    pub start: u32,
    pub end: u32,
    /// Of the hash at `end`.
    pub fingerprint: u8,
    /// A charger takes no more entries of this log: it is convicted, far ahead of its votes, or about to start from a
    /// snapshot. It still takes authorizations.
    pub is_closed: bool,
    /// The peer has not told its position, because the window has no room for the valley. The other fields repeat the own
    /// tip, so that nothing is planned. At a phone `is_closed` is set too.
    pub is_skipped: bool,
    /// A charger votes on this log, or relays it to those that do.
    pub requests_authorizations: bool,
    /// From a charger: the entries below it need no more votes. It may be 0 if the charger holds them all and requests
    /// no authorizations.
    pub claimed_length: u32,
    /// If the charger of the contact requests authorizations: the first entry from its `claimed_length` on whose
    /// authorizations this party lacks.
    pub authorized_end: u32,
}

/// A phone's positions are coded against the `reference` that the charger has just sent; a charger's have none.
pub(crate) fn encode_logs(positions: &[LogPosition], reference: Option<&[LogPosition]>) -> Vec<u8> {
    let mut output = Vec::with_capacity(5 * positions.len());
    for (index, position) in positions.iter().enumerate() {
        let charger = reference.map_or(*position, |reference| reference.get(index).copied().unwrap_or_default());
        if reference.is_some() {
            output.write_difference(position.end, charger.end);
            output.write_varint(position.end - position.start);
        } else {
            let has_claimed_length = position.requests_authorizations || position.claimed_length > position.end;
            let flags = (u32::from(position.is_closed) * IS_CLOSED)
                | (u32::from(has_claimed_length) * HAS_CLAIMED_LENGTH)
                | (u32::from(position.requests_authorizations) * REQUESTS_AUTHORIZATIONS);
            output.write_varint(position.end << FLAG_BITS | flags);
            if has_claimed_length {
                output.write_difference(position.claimed_length, position.end);
            }
        }
        if charger.requests_authorizations {
            output.write_difference(position.authorized_end, position.end);
        }
        output.push(position.fingerprint);
    }
    output
}

pub(crate) fn decode_logs(bytes: &[u8], reference: Option<&[LogPosition]>) -> Result<Vec<LogPosition>, DecodeError> {
    let (mut reader, mut positions) =
        (Reader::new(bytes), Vec::with_capacity((bytes.len() / 3).min(MAX_CHARGER_COUNT)));
    while !reader.is_empty() {
        require_range(positions.len() < MAX_CHARGER_COUNT, "log_count", positions.len())?;
        let charger = reference.map(|reference| reference.get(positions.len()).copied().unwrap_or_default());
        let mut position = LogPosition::default();
        if let Some(charger) = charger {
            position.end = reader.read_difference(charger.end)?;
            position.start = position.end - reader.read_bounded("run_length", position.end as usize)?;
        } else {
            let field = reader.read_varint()?;
            (position.end, position.is_closed) = (field >> FLAG_BITS, field & IS_CLOSED != 0);
            position.requests_authorizations = field & REQUESTS_AUTHORIZATIONS != 0;
            if field & HAS_CLAIMED_LENGTH != 0 {
                position.claimed_length = reader.read_difference(position.end)?;
            }
        }
        if charger.unwrap_or(position).requests_authorizations {
            position.authorized_end = reader.read_difference(position.end)?;
        }
        positions.push(LogPosition { fingerprint: reader.read_byte()?, ..position });
    }
    Ok(positions)
}

/// `positions` must ascend by signer and scope.
pub(crate) fn encode_statements(positions: &[StatementPosition]) -> Vec<u8> {
    let (mut output, mut next_key, mut previous) =
        (Vec::with_capacity(5 * positions.len()), 0, StatementPosition::default());
    for &position in positions {
        let key = pack_key(position.signer, position.scope);
        let has_age = position.interest_age_hours != previous.interest_age_hours;
        output
            .write_varint(key.wrapping_sub(next_key) << 2 | u32::from(position.counter > 0) << 1 | u32::from(has_age));
        if has_age {
            output.write_varint(position.interest_age_hours.into());
        }
        if position.counter > 0 {
            output.write_difference(position.counter, std::mem::replace(&mut previous.counter, position.counter));
            output.push(position.fingerprint);
        }
        (next_key, previous.interest_age_hours) = (key.wrapping_add(1), position.interest_age_hours);
    }
    output
}

pub(crate) fn decode_statements(bytes: &[u8]) -> Result<Vec<StatementPosition>, DecodeError> {
    let (mut reader, mut positions) =
        (Reader::new(bytes), Vec::with_capacity((bytes.len() / 3).min(MAX_CHARGER_COUNT)));
    let (mut next_key, mut counter, mut interest_age_hours) = (0, 0, 0);
    while !reader.is_empty() {
        let field = reader.read_varint()?;
        let key = next_key + (field >> 2);
        let (signer, scope) = unpack_key(key);
        require_range(signer.to_index() < MAX_CHARGER_COUNT, "signer", signer.0)?;
        if field & 1 != 0 {
            interest_age_hours = reader.read_bounded("interest_age_hours", u16::MAX.into())? as u16;
        }
        let mut position = StatementPosition { signer, scope, interest_age_hours, ..StatementPosition::default() };
        if field & 2 != 0 {
            counter = reader.read_difference(counter)?;
            (position.counter, position.fingerprint) = (counter, reader.read_byte()?);
        }
        positions.push(position);
        next_key = key + 1;
    }
    Ok(positions)
}
