//! Sessions with random mixtures of meter faults, checked against the energy that really flowed.

use cowbridge_stations::Version;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

const SEED_COUNT: u64 = 6_000;
const MAXIMUM_WH_PER_S: u64 = 10;
const SAMPLE_INTERVAL_S: u64 = 10;
const STOP_LATENCY_S: u64 = 5;
/// The bound of `docs/stations.md`.
const MAXIMUM_EXCESS_WH: u64 = MAXIMUM_WH_PER_S * (2 * SAMPLE_INTERVAL_S + STOP_LATENCY_S + 2);
/// More than the connector delivers in the longest session here. A smaller error that the stop reading shares can
/// equal real consumption, so that no observer could tell the two apart.
const LARGE_RANGE_WH: std::ops::Range<u64> = 100_000..50_000_000;

/// How the station turns its register into a reading.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Distortion {
    None,
    KilowattHoursAsWattHours,
    WattHoursAsKilowattHours,
    SessionRelative,
    Offset(u64),
    Frozen,
    Zero,
}

struct FaultyStation {
    rng: ChaCha8Rng,
    /// Probability of each kind of fault at each sample.
    fault_probability: f64,
    register_wh: u64,
    delivered_wh: u64,
    /// Energy erased by resets that the readings can hide, because the register or a reading was small before.
    erased_wh: u64,
    distortion: Distortion,
    last_reading_wh: u64,
    /// Delivered energy and reported value, for the failure message.
    trace: Vec<(u64, u64)>,
}

impl FaultyStation {
    fn new(seed: u64, fault_probability: f64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let register_wh = if rng.random_bool(0.2) { 0 } else { rng.random_range(LARGE_RANGE_WH) };
        let (distortion, last_reading_wh) = (Distortion::None, register_wh);
        Self {
            rng,
            fault_probability,
            register_wh,
            delivered_wh: 0,
            erased_wh: 0,
            distortion,
            last_reading_wh,
            trace: Vec::new(),
        }
    }

    fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_probability)
    }

    fn read_register(&mut self) -> u64 {
        if self.draw_fault() {
            let distortions = [
                Distortion::None,
                Distortion::None,
                Distortion::KilowattHoursAsWattHours,
                Distortion::WattHoursAsKilowattHours,
                Distortion::SessionRelative,
                Distortion::Offset(self.rng.random_range(LARGE_RANGE_WH)),
                Distortion::Frozen,
                Distortion::Zero,
            ];
            self.distortion = *distortions.choose(&mut self.rng).unwrap();
        }
        self.last_reading_wh = match self.distortion {
            Distortion::None => self.register_wh,
            Distortion::KilowattHoursAsWattHours => self.register_wh / 1_000,
            Distortion::WattHoursAsKilowattHours if self.register_wh * 1_000 < LARGE_RANGE_WH.start => self.register_wh,
            Distortion::WattHoursAsKilowattHours => self.register_wh * 1_000,
            Distortion::SessionRelative => self.delivered_wh.min(self.register_wh),
            Distortion::Offset(offset_wh) => self.register_wh + offset_wh,
            Distortion::Frozen => self.last_reading_wh,
            Distortion::Zero => 0,
        };
        self.trace.push((self.delivered_wh, self.last_reading_wh));
        self.last_reading_wh
    }

    fn send_sample(&mut self, harness: &mut Harness) {
        if self.draw_fault() && self.rng.random_bool(0.3) {
            if self.register_wh <= self.delivered_wh
                || self.trace.iter().any(|&(_, value_wh)| value_wh <= self.delivered_wh)
            {
                self.erased_wh += self.delivered_wh.min(self.register_wh);
            }
            self.register_wh = 0;
        }
        if self.draw_fault() {
            let foreign_wh = self.rng.random_range(LARGE_RANGE_WH);
            self.trace.push((self.delivered_wh, foreign_wh));
            harness.send_reading(foreign_wh);
        }
        let (previous_wh, reading_wh) = (self.last_reading_wh, self.read_register());
        // Nothing can contradict a small spike that is the last value before a reset.
        if self.draw_fault() && reading_wh >= previous_wh {
            let spike_wh = reading_wh + (1 << self.rng.random_range(0..32));
            self.trace.insert(self.trace.len() - 1, (self.delivered_wh, spike_wh));
            harness.send_reading(spike_wh);
        }
        harness.send_reading(reading_wh);
        if self.draw_fault() {
            harness.send_samples(json!([{"value": reading_wh + self.rng.random_range(0..500), "location": "Inlet"}]));
        }
    }

    /// Charges until the car has `demand_wh` or a remote stop takes effect. The station enforces no profile.
    fn run_session(&mut self, version: Version, paid_wh: u32, demand_wh: u64) -> Harness {
        let mut harness = Harness::new_started_at(version, paid_wh, self.read_register());
        let (mut wh_per_s, mut stop_at_s) = (self.rng.random_range(1..=MAXIMUM_WH_PER_S), None);
        for elapsed_s in 1.. {
            harness.advance_time(1);
            self.delivered_wh += wh_per_s;
            self.register_wh += wh_per_s;
            if elapsed_s % SAMPLE_INTERVAL_S == 0 {
                self.send_sample(&mut harness);
                if self.rng.random_bool(0.05) {
                    wh_per_s = self.rng.random_range(0..=2 * MAXIMUM_WH_PER_S).min(MAXIMUM_WH_PER_S);
                    harness.send_charging_state(if wh_per_s == 0 { "SuspendedEV" } else { "Charging" });
                }
            }
            stop_at_s = stop_at_s.or(harness.has_remote_stop().then_some(elapsed_s + STOP_LATENCY_S));
            if self.delivered_wh >= demand_wh || stop_at_s == Some(elapsed_s) {
                break;
            }
        }
        harness.send_stop(if self.draw_fault() { json!(null) } else { json!(self.read_register()) });
        harness
    }
}

/// Describes the session of `seed` if it overbills or exceeds the bound.
fn find_violation(seed: u64) -> Option<String> {
    let mut station = FaultyStation::new(seed, [0.02, 0.1, 0.3][seed as usize % 3]);
    let (paid_wh, demand_wh) = (station.rng.random_range(100..5_000), station.rng.random_range(0..10_000));
    let harness = station.run_session(VERSIONS[seed as usize % 2], paid_wh, demand_wh);
    let FaultyStation { delivered_wh, erased_wh, trace, .. } = station;
    let billed_wh = u64::from(harness.list_billed_wh()[0]);
    (billed_wh > delivered_wh || delivered_wh > u64::from(paid_wh) + MAXIMUM_EXCESS_WH + erased_wh)
        .then(|| format!("seed={seed} paid_wh={paid_wh} billed_wh={billed_wh} delivered_wh={delivered_wh} {trace:?}"))
}

/// The environment variable `SEED_COUNT` selects a longer run.
#[test]
fn no_driver_pays_for_more_than_was_delivered_and_delivery_is_bounded() {
    let seed_count = std::env::var("SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let violations: Vec<_> = (0..seed_count).into_par_iter().filter_map(find_violation).collect();
    assert!(violations.is_empty(), "violation_count={}: {violations:#?}", violations.len());
}

#[test]
fn lifetime_register_in_kwh_does_not_continue_a_count_from_zero() {
    let violations =
        Vec::from_iter([77_436, 203_873, 263_980, 361_824, 464_344, 545_977].into_iter().filter_map(find_violation));
    assert_eq!(violations, [""; 0]);
}

#[test]
fn correct_meter_is_billed_exactly_and_delivers_the_payment() {
    for seed in 0..SEED_COUNT / 10 {
        let mut station = FaultyStation::new(seed, 0.0);
        let paid_wh = station.rng.random_range(200..5_000);
        let harness = station.run_session(VERSIONS[seed as usize % 2], paid_wh, u64::MAX);
        assert_eq!(
            (harness.list_billed_wh(), harness.list_flags()),
            (vec![station.delivered_wh as u32], vec![]),
            "seed={seed}"
        );
        let undelivered_wh = u64::from(paid_wh) - station.delivered_wh;
        assert!(undelivered_wh <= MAXIMUM_WH_PER_S * (SAMPLE_INTERVAL_S + STOP_LATENCY_S), "seed={seed}");
    }
}
