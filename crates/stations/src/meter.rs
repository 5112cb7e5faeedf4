//! Readings of `Energy.Active.Import.Register`, and the energy of one transaction.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::state::Flag;

/// More than a car's battery holds. Energy this far above the payment is a wrapped register or a wrong unit.
const MAXIMUM_EXCESS_WH: u64 = 200_000;

/// The register values in one message, in Wh.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Readings {
    /// The value that the station reports for the start of the transaction.
    pub begin_wh: Option<u64>,
    pub lowest_wh: Option<u64>,
    pub highest_wh: Option<u64>,
}

impl Readings {
    /// Parses an array of `MeterValue` objects of either version. Unusable samples are skipped.
    pub fn parse(meter_values: &Value) -> Self {
        let mut readings = Self::default();
        for meter_value in meter_values.as_array().into_iter().flatten() {
            let samples = meter_value["sampledValue"].as_array().map_or(&[][..], Vec::as_slice);
            let (begin, others): (Vec<_>, Vec<_>) = samples
                .iter()
                .filter(|sample| is_import_register(sample))
                .partition(|sample| sample["context"] == "Transaction.Begin");
            let begin_wh = sum_phases(&begin);
            readings.begin_wh = readings.begin_wh.or(begin_wh);
            readings.insert(begin_wh);
            readings.insert(sum_phases(&others));
        }
        readings
    }

    pub fn insert(&mut self, value_wh: Option<u64>) {
        self.lowest_wh = self.lowest_wh.into_iter().chain(value_wh).min();
        self.highest_wh = self.highest_wh.max(value_wh);
    }
}

/// Invariant: `start_wh` never rises and `last_wh` never falls except in `take_energy_wh`, and `start_wh <= last_wh`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Meter {
    start_wh: Option<u64>,
    last_wh: u64,
    /// False while `start_wh` is only the lowest sample of the first message.
    is_start_exact: bool,
}

impl Meter {
    pub fn get_energy_wh(&self) -> u64 {
        self.start_wh.map_or(0, |start_wh| self.last_wh - start_wh)
    }

    /// Applies `readings`. On an error the last valid reading stands.
    pub fn update(&mut self, readings: Readings, paid_wh: u32) -> Result<(), Flag> {
        let (lowest_wh, highest_wh) = readings.lowest_wh.zip(readings.highest_wh).ok_or(Flag::ReadingMissing)?;
        let start_wh = match (self.start_wh, readings.begin_wh) {
            (None, begin_wh) => begin_wh.unwrap_or(lowest_wh),
            (Some(start_wh), Some(begin_wh)) if !self.is_start_exact => start_wh.min(begin_wh),
            (Some(start_wh), _) => start_wh,
        };
        let last_wh = self.last_wh.max(highest_wh);
        if last_wh - start_wh > u64::from(paid_wh) + MAXIMUM_EXCESS_WH {
            return Err(Flag::ReadingImplausible);
        }
        let is_start_exact = self.is_start_exact || readings.begin_wh.is_some();
        *self = Self { start_wh: Some(start_wh), last_wh, is_start_exact };
        if highest_wh < last_wh { Err(Flag::MeterReset) } else { Ok(()) }
    }

    /// Returns the energy and restarts the count from the last reading, so that each Wh is accounted for once.
    pub fn take_energy_wh(&mut self) -> u64 {
        let energy_wh = self.get_energy_wh();
        if energy_wh > 0 {
            (self.start_wh, self.is_start_exact) = (Some(self.last_wh), true);
        }
        energy_wh
    }
}

/// Parses a JSON number or numeric string in Wh, such as `meterStop`.
pub(crate) fn parse_register_wh(value: &Value) -> Option<u64> {
    round_wh(parse_number(value)?)
}

fn parse_number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.trim().parse().ok())
}

fn round_wh(value_wh: f64) -> Option<u64> {
    (0.0..1e15).contains(&value_wh).then(|| value_wh.round() as u64)
}

/// Both versions default `measurand` to the import register and `location` to `Outlet`.
fn is_import_register(sample: &Value) -> bool {
    sample["measurand"].as_str().is_none_or(|measurand| measurand == "Energy.Active.Import.Register")
        && sample["location"] != "EV"
        && sample["format"] != "SignedData"
}

/// Returns the total if there is one, or else the sum of the phases, from one location: the outlet if it has samples.
fn sum_phases(samples: &[&Value]) -> Option<u64> {
    let is_outlet = |sample: &Value| sample["location"].as_str().is_none_or(|location| location == "Outlet");
    let has_outlet = samples.iter().any(|sample| is_outlet(sample));
    let find_wh = |phases: &[Option<&str>]| {
        samples
            .iter()
            .filter(|sample| is_outlet(sample) == has_outlet && phases.contains(&sample["phase"].as_str()))
            .filter_map(|sample| convert_to_wh(sample))
            .reduce(f64::max)
    };
    let phases = [[Some("L1"), Some("L1-N")], [Some("L2"), Some("L2-N")], [Some("L3"), Some("L3-N")]];
    round_wh(find_wh(&[None]).or_else(|| phases.iter().filter_map(|names| find_wh(names)).reduce(|a, b| a + b))?)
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
