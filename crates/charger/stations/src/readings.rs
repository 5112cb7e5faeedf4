//! Reduces every form of `Energy.Active.Import.Register` that OCPP allows to totals in Wh.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::message::parse_time;
use crate::rating::CLOCK_TOLERANCE_S;

/// Bounds [`RegisterStreams`]. A cleared stream costs at most one sample.
const MAX_STREAM_COUNT: usize = 1_024;

/// Ordered by preference.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Location {
    #[default]
    Outlet,
    Cable,
    Ev,
    Body,
    Inlet,
}

/// The register values of one location in one message, in Wh.
#[derive(Clone, Debug, Default)]
pub(crate) struct Readings {
    /// The value that the station reports for the start of the transaction.
    pub begin_wh: Option<u64>,
    /// Oldest first.
    pub samples_wh: Vec<u64>,
    /// The value that the station reports for the end of the transaction.
    pub end_wh: Option<u64>,
    pub location: Location,
    /// True for the first sum of one or two phases. The next message may supply another phase.
    pub may_lack_phase: bool,
    /// An earlier sum that lacked a phase of this message.
    pub superseded_wh: Option<u64>,
}

/// The transaction ID and the connector ID that a message names.
pub(crate) type StreamKey = (Option<String>, Option<u32>);

/// What one connection has reported so far, because a station may split a reading across messages, or reorder samples.
#[derive(Default)]
pub(crate) struct RegisterStreams(BTreeMap<(StreamKey, Location), RegisterStream>);

#[derive(Default)]
struct RegisterStream {
    phases_wh: [Option<f64>; 3],
    /// True for each phase whose value is in no returned sum yet.
    is_pending: [bool; 3],
    last_total: Option<Total>,
    last_sample: Option<Total>,
}

/// A sum of phases, or the station's own total, which counts as three.
#[derive(Clone, Copy)]
struct Total {
    time: Option<i64>,
    value_wh: u64,
    phase_count: usize,
    is_sum: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum ReadingContext {
    Begin,
    Sample,
    End,
}

/// The values of one location at one time.
struct Measurement {
    time: Option<i64>,
    total_wh: Option<f64>,
    phases_wh: [Option<f64>; 3],
}

impl Location {
    /// Returns true if the meter may also count other connectors, or the station's own consumption.
    pub fn is_shared(self) -> bool {
        self >= Self::Body
    }
}

impl Readings {
    pub fn is_empty(&self) -> bool {
        self.get_first_wh().is_none()
    }

    pub fn get_first_wh(&self) -> Option<u64> {
        self.begin_wh.or(self.samples_wh.first().copied()).or(self.end_wh)
    }
}

impl RegisterStreams {
    /// Parses an array of `MeterValue` objects of either version, and returns the values of its preferred location.
    /// Unusable samples are skipped. With `is_last`, no later message completes a sum of phases.
    pub fn parse_readings(&mut self, key: StreamKey, meter_values: &Value, is_last: bool) -> Readings {
        let meter_values = meter_values.as_array().map_or(&[][..], Vec::as_slice);
        let samples = meter_values.iter().flat_map(list_registers);
        let Some(location) = samples.map(|(sample, _)| parse_location(sample)).min() else {
            return Readings::default();
        };
        if self.0.len() >= MAX_STREAM_COUNT {
            self.0.clear();
        }
        let stream = self.0.entry((key, location)).or_default();
        let previous = stream.last_total;
        let [begin, samples, end] = [ReadingContext::Begin, ReadingContext::Sample, ReadingContext::End]
            .map(|context| stream.compute_totals(list_measurements(meter_values, location, context), is_last));
        let current =
            stream.last_total.filter(|current| previous.is_none_or(|it| it.phase_count < current.phase_count));
        let superseded =
            previous.filter(|previous| current.is_some_and(|current| current.is_simultaneous(previous.time)));
        Readings {
            begin_wh: begin.first().map(|total| total.value_wh),
            samples_wh: samples.into_iter().filter_map(|sample| stream.drop_overtaken_sample(sample)).collect(),
            end_wh: end.last().map(|total| total.value_wh),
            location,
            may_lack_phase: current.is_some_and(|current| current.phase_count < 3) && !is_last,
            superseded_wh: superseded.map(|total| total.value_wh),
        }
    }
}

impl RegisterStream {
    /// Phases are summed once each has a new value, or one has two. The station's total replaces the phases of its
    /// time.
    fn compute_totals(&mut self, measurements: Vec<Measurement>, is_last: bool) -> Vec<Total> {
        let (mut totals, mut pending_time) = (Vec::new(), None);
        for Measurement { time, total_wh, phases_wh } in measurements {
            let total = total_wh.map(|wh| Total { time, value_wh: wh.round() as u64, phase_count: 3, is_sum: false });
            if let Some(total) =
                total.or(self.last_total.filter(|last| !last.is_sum && time.is_some() && last.time == time))
            {
                (self.last_total, self.is_pending, pending_time) = (Some(total), [false; 3], None);
                totals.push(total);
                continue;
            }
            let indexes = (0..3).filter(|&index| phases_wh[index].is_some());
            if indexes.clone().any(|index| self.is_pending[index]) {
                totals.push(self.sum_phases(pending_time.unwrap_or(time)));
            }
            indexes.for_each(|index| (self.phases_wh[index], self.is_pending[index]) = (phases_wh[index], true));
            pending_time = Some(time);
        }
        let (phase_count, last_count) = (self.count_phases(), self.last_total.map_or(0, |total| total.phase_count));
        let is_complete = self.is_pending.iter().filter(|&&is_pending| is_pending).count() >= last_count;
        if let Some(time) = pending_time.filter(|_| is_complete || phase_count > last_count || is_last) {
            totals.push(self.sum_phases(time));
        }
        totals
    }

    fn count_phases(&self) -> usize {
        self.phases_wh.iter().flatten().count()
    }

    fn sum_phases(&mut self, time: Option<i64>) -> Total {
        let value_wh = self.phases_wh.iter().flatten().sum::<f64>().round() as u64;
        self.is_pending = [false; 3];
        *self.last_total.insert(Total { time, value_wh, phase_count: self.count_phases(), is_sum: true })
    }

    /// A triggered or clock-aligned sample can overtake a batch, whose older values are no fall of the register.
    fn drop_overtaken_sample(&mut self, sample: Total) -> Option<u64> {
        let is_overtaken_by =
            |last: Total| sample.time.is_some() && sample.time < last.time && sample.value_wh < last.value_wh;
        (!self.last_sample.is_some_and(is_overtaken_by)).then(|| self.last_sample.insert(sample).value_wh)
    }
}

impl Total {
    fn is_simultaneous(self, time: Option<i64>) -> bool {
        self.time.zip(time).is_some_and(|(own, other)| own.abs_diff(other) <= CLOCK_TOLERANCE_S)
    }
}

impl Measurement {
    /// Takes the values of `next` unless it has another time or repeats a value. Returns whether it did.
    fn merge_from(&mut self, next: &Self) -> bool {
        let is_disjoint = self.total_wh.and(next.total_wh).is_none()
            && (0..3).all(|index| self.phases_wh[index].and(next.phases_wh[index]).is_none());
        if self.time != next.time || !is_disjoint {
            return false;
        }
        self.total_wh = self.total_wh.or(next.total_wh);
        self.phases_wh = std::array::from_fn(|index| self.phases_wh[index].or(next.phases_wh[index]));
        true
    }
}

/// Parses a JSON number or numeric string in Wh, such as `meterStop`.
pub(crate) fn parse_register_wh(value: &Value) -> Option<u64> {
    parse_number(value).filter(is_register_in_range).map(|value_wh| value_wh.round() as u64)
}

/// Returns them oldest first.
fn list_measurements(meter_values: &[Value], location: Location, context: ReadingContext) -> Vec<Measurement> {
    let parse_measurement = |meter_value: &Value| {
        let registers = list_registers(meter_value)
            .filter(|(sample, _)| parse_location(sample) == location && parse_context(sample) == context);
        let registers: Vec<_> = registers.map(|(sample, value_wh)| (sample["phase"].as_str(), value_wh)).collect();
        let find_wh = |phase| registers.iter().filter(|it| it.0 == phase).map(|it| it.1).reduce(f64::max);
        let phases_wh = [["L1", "L1-N", "L1-L2"], ["L2", "L2-N", "L2-L3"], ["L3", "L3-N", "L3-L1"]]
            .map(|names| names.into_iter().find_map(|name| find_wh(Some(name))));
        let time = meter_value["timestamp"].as_str().and_then(parse_time);
        (!registers.is_empty()).then(|| Measurement { time, total_wh: find_wh(None), phases_wh })
    };
    let mut measurements: Vec<_> = meter_values.iter().filter_map(parse_measurement).collect();
    measurements.sort_by_key(|measurement| measurement.time);
    measurements.dedup_by(|next, previous| previous.merge_from(next));
    measurements
}

/// Returns each usable sample of the import register, with its value in Wh. Both versions default `measurand` to it.
fn list_registers(meter_value: &Value) -> impl Iterator<Item = (&Value, f64)> {
    let samples = meter_value["sampledValue"].as_array().into_iter().flatten().filter(|sample| {
        sample["measurand"].as_str().is_none_or(|measurand| measurand == "Energy.Active.Import.Register")
            && sample["format"] != "SignedData"
            && sample["phase"] != "N"
    });
    samples.filter_map(|sample| Some((sample, convert_to_wh(sample).filter(is_register_in_range)?)))
}

fn parse_location(sample: &Value) -> Location {
    match sample["location"].as_str() {
        None | Some("Outlet") => Location::Outlet,
        Some("Cable") => Location::Cable,
        Some("EV") => Location::Ev,
        Some("Body") => Location::Body,
        Some(_) => Location::Inlet,
    }
}

fn parse_context(sample: &Value) -> ReadingContext {
    match sample["context"].as_str() {
        Some("Transaction.Begin") => ReadingContext::Begin,
        Some("Transaction.End") => ReadingContext::End,
        _ => ReadingContext::Sample,
    }
}

fn parse_number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.trim().parse().ok())
}

fn is_register_in_range(value_wh: &f64) -> bool {
    (0.0..1e15).contains(value_wh)
}

fn convert_to_wh(sample: &Value) -> Option<f64> {
    let unit = sample["unit"].as_str().or(sample["unitOfMeasure"]["unit"].as_str()).unwrap_or("Wh");
    let unit_wh = match unit.to_ascii_lowercase().as_str() {
        "wh" => 1.0,
        "kwh" => 1_000.0,
        _ => return None,
    };
    let exponent = sample["unitOfMeasure"]["multiplier"].as_f64().unwrap_or(0.0);
    Some(parse_number(&sample["value"])? * unit_wh * 10f64.powf(exponent))
}
