//! The long lists of a summary in the *dense* coding of wire version 5: columns of bits, which take half the bytes of
//! the plain coding. See `journal/decisions/gossip/dense-summaries.md`.

use std::borrow::Cow;

use cowbridge_protocol::codec::require_range;
use cowbridge_protocol::columns::{ColumnReader, ColumnWriter};
use cowbridge_protocol::{ChargerId, DecodeError, MAX_CHARGER_COUNT};

use crate::positions::MAX_LOG_LENGTH;
use crate::statement_cache::{pack_key, unpack_key};
use crate::summary::MAX_RECORD_RUN_COUNT;
use crate::{EntryRequest, LogPosition, StatementPosition};

pub(crate) const DENSE_SUMMARY_WIRE_VERSION: u32 = 5;

/// Flags of a charger's log.
const REQUESTS_AUTHORIZATIONS: u32 = 1;
const IS_CLOSED: u32 = 2;
/// Flags of a signer.
const LACKS_STATEMENT: u32 = 1;
/// The charger lists signers that the phone drops as unknown, so the phone tells where it has used no reference.
const LACKS_REFERENCE: u32 = 2;

/// What the dense coding covers.
#[derive(Default)]
pub(crate) struct SummaryLists<'a> {
    /// The positions that cross the link.
    pub logs: Cow<'a, [LogPosition]>,
    pub statements: Cow<'a, [StatementPosition]>,
    pub entry_requests: Cow<'a, [EntryRequest]>,
    /// The held and the needed records, as (gap, length) per run.
    pub record_runs: [Vec<(u64, u64)>; 2],
}

/// The charger's lists, against which the phone codes its own.
pub(crate) struct Reference<'a> {
    /// The positions that have crossed the link.
    pub logs: Cow<'a, [LogPosition]>,
    /// The log of each of them, ascending. With `None` they are indexed by log.
    pub listed_logs: Option<&'a [ChargerId]>,
    pub statements: &'a [StatementPosition],
}

impl Reference<'_> {
    fn get_log(&self, index: usize) -> LogPosition {
        self.logs.get(index).copied().unwrap_or_default()
    }

    /// Returns the phone's and the charger's length of `log`, which a request usually spans, or 0 if it is not listed.
    fn predict_request(&self, log: ChargerId, phone_logs: &[LogPosition]) -> [u32; 2] {
        let index = self.listed_logs.map_or(Some(log.to_index()), |logs| logs.binary_search(&log).ok());
        [phone_logs, &self.logs].map(|positions| index.and_then(|index| positions.get(index)).map_or(0, |it| it.end))
    }
}

/// Returns a function that finds ascending keys in `positions`, which ascend too.
fn prepare_signer_search(mut positions: &[StatementPosition]) -> impl FnMut(u32) -> Option<StatementPosition> {
    move |key| {
        let get_key = |position: &StatementPosition| pack_key(position.signer, position.scope);
        positions = &positions[positions.iter().take_while(|position| get_key(position) < key).count()..];
        positions.first().copied().filter(|position| get_key(position) == key)
    }
}

/// Maps each of `values` to its difference from the previous one plus `step`. The first has no predecessor.
fn subtract_previous(values: impl IntoIterator<Item = u32>, step: u32) -> impl Iterator<Item = u32> {
    let mut next = 0;
    values.into_iter().map(move |value| value.wrapping_sub(std::mem::replace(&mut next, value.wrapping_add(step))))
}

/// The inverse of [`subtract_previous`].
fn add_previous(differences: Vec<u32>, step: u32) -> impl Iterator<Item = u32> {
    let mut next = 0_u32;
    differences.into_iter().map(move |difference| {
        let value = next.wrapping_add(difference);
        next = value.wrapping_add(step);
        value
    })
}

/// Writes pairs of a fingerprint and its prediction. Those that have one cost next to nothing while it holds.
fn write_fingerprints(writer: &mut ColumnWriter, pairs: impl Iterator<Item = (u8, Option<u8>)> + Clone) {
    writer.write_column(pairs.clone().filter_map(|(actual, predicted)| Some(u32::from(actual ^ predicted?))));
    pairs.filter(|(_, predicted)| predicted.is_none()).for_each(|(actual, _)| writer.write_byte(actual));
}

fn read_fingerprints(
    reader: &mut ColumnReader,
    predictions: impl Iterator<Item = Option<u8>> + Clone,
) -> Result<Vec<u8>, DecodeError> {
    let mut errors = reader.read_column(predictions.clone().flatten().count())?.into_iter();
    let read_fingerprint = |prediction: Option<u8>| match prediction {
        Some(predicted) => Ok(predicted ^ errors.next().unwrap_or(0) as u8),
        None => reader.read_byte(),
    };
    predictions.map(read_fingerprint).collect()
}

fn write_charger_logs(writer: &mut ColumnWriter, logs: &[LogPosition]) {
    let pack_flags = |log: &LogPosition| {
        (u32::from(log.requests_authorizations) * REQUESTS_AUTHORIZATIONS) | (u32::from(log.is_closed) * IS_CLOSED)
    };
    writer.write_column(subtract_previous(logs.iter().map(pack_flags), 0));
    writer.write_column(logs.iter().map(|log| log.end));
    writer.write_scaled_column(logs.iter().map(|log| {
        let has_claimed_length = log.requests_authorizations || log.claimed_length > log.end;
        (if has_claimed_length { log.claimed_length.wrapping_sub(log.end) } else { 0 }, log.end)
    }));
    let requesting = logs.iter().filter(|log| log.requests_authorizations);
    writer.write_scaled_column(requesting.map(|log| (log.authorized_end.wrapping_sub(log.end), log.end)));
    logs.iter().for_each(|log| writer.write_byte(log.fingerprint));
}

fn read_charger_logs(reader: &mut ColumnReader, count: usize) -> Result<Vec<LogPosition>, DecodeError> {
    let (flags, ends) = (add_previous(reader.read_column(count)?, 0), reader.read_column(count)?);
    ends.iter().try_for_each(|&end| require_range(end <= MAX_LOG_LENGTH, "log_length", end))?;
    let claims = reader.read_scaled_column(ends.iter().copied())?;
    let mut logs = Vec::from_iter(flags.zip(ends).zip(claims).map(|((flags, end), claim)| {
        let (requests_authorizations, is_closed) = (flags & REQUESTS_AUTHORIZATIONS != 0, flags & IS_CLOSED != 0);
        let claimed_length = if requests_authorizations || claim != 0 { end.wrapping_add(claim) } else { 0 };
        LogPosition { end, is_closed, requests_authorizations, claimed_length, ..LogPosition::default() }
    }));
    let scales = logs.iter().filter(|log| log.requests_authorizations).map(|log| log.end);
    let mut differences = reader.read_scaled_column(scales)?.into_iter();
    for log in &mut logs {
        if log.requests_authorizations {
            log.authorized_end = log.end.wrapping_add(differences.next().unwrap_or(0));
        }
        log.fingerprint = reader.read_byte()?;
    }
    Ok(logs)
}

fn predict_tip_fingerprint(phone_end: u32, charger: LogPosition) -> Option<u8> {
    if phone_end == 0 { Some(0) } else { (phone_end == charger.end).then_some(charger.fingerprint) }
}

fn write_phone_logs(writer: &mut ColumnWriter, logs: &[LogPosition], reference: &Reference) {
    let pairs = logs.iter().enumerate().map(|(index, log)| (log, reference.get_log(index)));
    writer.write_scaled_column(pairs.clone().map(|(log, charger)| (log.end.wrapping_sub(charger.end), charger.end)));
    let encode_start = |log: &LogPosition| if log.start == 0 { 0 } else { log.end - log.start + 1 };
    writer.write_scaled_column(logs.iter().map(|log| (encode_start(log), log.end)));
    writer.write_scaled_column(
        pairs
            .clone()
            .filter(|(_, charger)| charger.requests_authorizations)
            .map(|(log, charger)| (log.authorized_end.wrapping_sub(log.end.max(charger.claimed_length)), charger.end)),
    );
    write_fingerprints(
        writer,
        pairs.map(|(log, charger)| (log.fingerprint, predict_tip_fingerprint(log.end, charger))),
    );
}

fn read_phone_logs(
    reader: &mut ColumnReader,
    count: usize,
    reference: &Reference,
) -> Result<Vec<LogPosition>, DecodeError> {
    let chargers = (0..count).map(|index| reference.get_log(index));
    let mut ends = reader.read_scaled_column(chargers.clone().map(|charger| charger.end))?;
    ends.iter_mut().zip(chargers.clone()).for_each(|(end, charger)| *end = end.wrapping_add(charger.end));
    let starts = reader.read_scaled_column(ends.iter().copied())?;
    let scales = chargers.clone().filter(|charger| charger.requests_authorizations).map(|charger| charger.end);
    let mut differences = reader.read_scaled_column(scales)?.into_iter();
    let pairs = ends.iter().copied().zip(chargers);
    let fingerprints = read_fingerprints(reader, pairs.clone().map(|(end, it)| predict_tip_fingerprint(end, it)))?;
    let mut logs = Vec::with_capacity(count);
    for (((end, charger), field), fingerprint) in pairs.zip(starts).zip(fingerprints) {
        require_range(field <= end, "run_length", field)?;
        let authorized_end = match charger.requests_authorizations {
            true => end.max(charger.claimed_length).wrapping_add(differences.next().unwrap_or(0)),
            false => 0,
        };
        let start = if field == 0 { 0 } else { end - field + 1 };
        logs.push(LogPosition { start, end, fingerprint, authorized_end, ..LogPosition::default() });
    }
    Ok(logs)
}

/// Predicts each signer's position from the charger's, or else from the preceding ones.
#[derive(Default)]
struct SignerModel {
    counter: u32,
    interest_age_hours: u16,
}

impl SignerModel {
    /// Returns the predicted counter and age.
    fn predict_position(&self, charger: Option<StatementPosition>) -> (u32, u32) {
        let counter = charger.map(|it| it.counter).filter(|&counter| counter > 0).unwrap_or(self.counter);
        (counter, charger.map_or(self.interest_age_hours, |it| it.interest_age_hours).into())
    }

    fn record_position(&mut self, position: &StatementPosition) {
        self.counter = if position.counter > 0 { position.counter } else { self.counter };
        self.interest_age_hours = position.interest_age_hours;
    }
}

fn predict_statement_fingerprint(position: &StatementPosition, charger: &Option<StatementPosition>) -> Option<u8> {
    charger.filter(|it| it.counter == position.counter).map(|it| it.fingerprint)
}

/// `positions` must ascend by signer and scope.
fn write_signers(writer: &mut ColumnWriter, positions: &[StatementPosition], reference: Option<&Reference>) {
    let keys = positions.iter().map(|position| pack_key(position.signer, position.scope));
    let chargers = Vec::from_iter(keys.clone().map(prepare_signer_search(reference.map_or(&[], |it| it.statements))));
    let pairs = positions.iter().zip(&chargers);
    writer.write_column(subtract_previous(keys, 1));
    writer.write_column(pairs.clone().map(|(position, charger)| {
        let lacks_reference = reference.is_some() && charger.is_none();
        (u32::from(position.counter == 0) * LACKS_STATEMENT) | (u32::from(lacks_reference) * LACKS_REFERENCE)
    }));
    let (mut model, mut counters, mut ages) = (SignerModel::default(), Vec::new(), Vec::new());
    for (position, &charger) in pairs.clone() {
        let (counter, age_hours) = model.predict_position(charger);
        counters.extend((position.counter > 0).then(|| position.counter.wrapping_sub(counter)));
        ages.push(u32::from(position.interest_age_hours).wrapping_sub(age_hours));
        model.record_position(position);
    }
    [counters, ages].into_iter().for_each(|column| writer.write_column(column));
    let held = pairs.filter(|(position, _)| position.counter > 0);
    write_fingerprints(writer, held.map(|(it, charger)| (it.fingerprint, predict_statement_fingerprint(it, charger))));
}

fn read_signers(
    reader: &mut ColumnReader,
    count: usize,
    reference: Option<&Reference>,
) -> Result<Vec<StatementPosition>, DecodeError> {
    let (keys, flags) = (add_previous(reader.read_column(count)?, 1), reader.read_column(count)?);
    let mut counters =
        reader.read_column(flags.iter().filter(|&flags| flags & LACKS_STATEMENT == 0).count())?.into_iter();
    let mut find_signer = prepare_signer_search(reference.map_or(&[], |it| it.statements));
    let (mut model, mut positions, mut predictions, mut next_key) =
        (SignerModel::default(), Vec::with_capacity(count), Vec::with_capacity(count), 0);
    for ((key, flags), age_difference) in keys.zip(flags).zip(reader.read_column(count)?) {
        let (signer, scope) = unpack_key(key);
        require_range(key >= next_key && signer.to_index() < MAX_CHARGER_COUNT, "signer", signer.0)?;
        let charger = find_signer(key).filter(|_| flags & LACKS_REFERENCE == 0);
        let (counter, age_hours) = model.predict_position(charger);
        let age_hours = age_hours.wrapping_add(age_difference);
        require_range(age_hours <= u16::MAX.into(), "interest_age_hours", age_hours)?;
        let mut position =
            StatementPosition { signer, scope, interest_age_hours: age_hours as u16, ..StatementPosition::default() };
        if flags & LACKS_STATEMENT == 0 {
            position.counter = counter.wrapping_add(counters.next().unwrap_or(0));
            require_range(position.counter > 0, "counter", position.counter)?;
            predictions.push(predict_statement_fingerprint(&position, &charger));
        }
        model.record_position(&position);
        positions.push(position);
        next_key = key + 1;
    }
    let fingerprints = read_fingerprints(reader, predictions.iter().copied())?;
    let held = positions.iter_mut().filter(|position| position.counter > 0);
    held.zip(fingerprints).for_each(|(position, fingerprint)| position.fingerprint = fingerprint);
    Ok(positions)
}

fn write_requests(writer: &mut ColumnWriter, requests: &[EntryRequest], predict: impl Fn(ChargerId) -> [u32; 2]) {
    writer.write_column(subtract_previous(requests.iter().map(|request| request.log.0), 1));
    let predictions = Vec::from_iter(requests.iter().map(|request| predict(request.log)));
    let pairs = requests.iter().zip(&predictions);
    writer.write_scaled_column(pairs.clone().map(|(request, &[start, end])| (request.start.wrapping_sub(start), end)));
    writer.write_scaled_column(
        pairs.map(|(request, &[_, end])| (request.start.wrapping_add(request.entry_count).wrapping_sub(end), end)),
    );
}

fn read_requests(
    reader: &mut ColumnReader,
    count: usize,
    predict: impl Fn(ChargerId) -> [u32; 2],
) -> Result<Vec<EntryRequest>, DecodeError> {
    let logs = add_previous(reader.read_column(count)?, 1).map(ChargerId);
    let predictions = Vec::from_iter(logs.map(|log| (log, predict(log))));
    let scales = predictions.iter().map(|&(_, [_, end])| end);
    let (starts, ends) = (reader.read_scaled_column(scales.clone())?, reader.read_scaled_column(scales)?);
    let build_request = |((log, [start, end]), (start_error, end_error)): ((_, [u32; 2]), _)| {
        let start = start.wrapping_add(start_error);
        EntryRequest { log, start, entry_count: end.wrapping_add(end_error).wrapping_sub(start) }
    };
    Ok(predictions.into_iter().zip(starts.into_iter().zip(ends)).map(build_request).collect())
}

/// Each length, and each gap but the first, is at least 1. The columns are the low and the high halves of the rest.
fn write_runs(writer: &mut ColumnWriter, runs: &[(u64, u64)]) {
    writer.write_count(runs.len());
    for shift in [0, u32::BITS] {
        let gaps = runs.iter().enumerate().map(|(index, &(gap, _))| gap - u64::from(index > 0));
        writer.write_column(gaps.map(|gap| (gap >> shift) as u32));
        writer.write_column(runs.iter().map(|&(_, length)| ((length - 1) >> shift) as u32));
    }
}

fn read_runs(reader: &mut ColumnReader) -> Result<Vec<(u64, u64)>, DecodeError> {
    let count = reader.read_count("record_run_count", MAX_RECORD_RUN_COUNT)?;
    let mut runs = Vec::from_iter((0..count).map(|index| (u64::from(index > 0), 1_u64)));
    for shift in [0, u32::BITS] {
        let halves = reader.read_column(count)?.into_iter().zip(reader.read_column(count)?);
        for (run, (gap, length)) in runs.iter_mut().zip(halves) {
            *run = (run.0.saturating_add(u64::from(gap) << shift), run.1.saturating_add(u64::from(length) << shift));
        }
    }
    Ok(runs)
}

impl SummaryLists<'_> {
    /// A phone's lists have a `reference`, and a charger's have none.
    pub fn encode_dense(&self, reference: Option<&Reference>) -> Vec<u8> {
        let mut writer = ColumnWriter::default();
        writer.write_count(self.logs.len());
        match reference {
            Some(reference) => write_phone_logs(&mut writer, &self.logs, reference),
            None => write_charger_logs(&mut writer, &self.logs),
        }
        writer.write_count(self.statements.len());
        write_signers(&mut writer, &self.statements, reference);
        writer.write_count(self.entry_requests.len());
        let predict = |log| reference.map_or([0; 2], |reference| reference.predict_request(log, &self.logs));
        write_requests(&mut writer, &self.entry_requests, predict);
        self.record_runs.iter().for_each(|runs| write_runs(&mut writer, runs));
        writer.into_bytes()
    }

    /// A later release may append columns.
    pub fn decode_dense(bytes: &[u8], reference: Option<&Reference>) -> Result<Self, DecodeError> {
        let reader = &mut ColumnReader::new(bytes);
        let count = reader.read_count("log_count", MAX_CHARGER_COUNT)?;
        let logs = match reference {
            Some(reference) => read_phone_logs(reader, count, reference)?,
            None => read_charger_logs(reader, count)?,
        };
        let count = reader.read_count("signer_count", MAX_CHARGER_COUNT)?;
        let statements = read_signers(reader, count, reference)?.into();
        let count = reader.read_count("entry_request_count", MAX_CHARGER_COUNT)?;
        let predict = |log| reference.map_or([0; 2], |reference| reference.predict_request(log, &logs));
        let entry_requests = read_requests(reader, count, predict)?.into();
        let record_runs = [read_runs(reader)?, read_runs(reader)?];
        Ok(Self { logs: logs.into(), statements, entry_requests, record_runs })
    }
}

#[cfg(test)]
mod tests;
