//! Sessions with random mixtures of meter faults, checked against the energy that really flowed.

use cowbridge_stations::Version;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::json;

use crate::correct_meter::{MAX_WH_PER_S, Reading, find_correct_session_wh, find_longest_count_wh, measure_rise_wh};
use crate::harness::{Harness, VERSIONS, select_seeds};

const SEED_COUNT: u64 = 6_000;
/// No more than one session in this many may mislead the charger by chance, so the default run allows none.
const SEEDS_PER_AMBIGUOUS_SESSION: u64 = 30_000;
const SAMPLE_INTERVAL_S: u64 = 10;
const STOP_LATENCY_S: u64 = 5;
/// The bound of `docs/reference/metering.md`.
const MAX_EXCESS_WH: u64 = MAX_WH_PER_S * (2 * SAMPLE_INTERVAL_S + STOP_LATENCY_S + 2);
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
    /// If true, wrong readings may also be close to true ones, so that no observer can identify them.
    has_small_errors: bool,
    register_wh: u64,
    delivered_wh: u64,
    /// Energy erased by resets that the readings can hide, because the register or a reading was small before.
    erased_wh: u64,
    distortion: Distortion,
    last_reading_wh: u64,
    /// The energy that a correct meter would have missed, had it shown the start reading and a later true register.
    hidden_wh: u64,
    elapsed_s: u64,
    /// All that the station has reported.
    trace: Vec<Reading>,
}

impl FaultyStation {
    fn new(seed: u64, fault_probability: f64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let register_wh = if rng.random_bool(0.2) { 0 } else { rng.random_range(LARGE_RANGE_WH) };
        let (distortion, last_reading_wh) = (Distortion::None, register_wh);
        Self {
            rng,
            fault_probability,
            has_small_errors: false,
            register_wh,
            delivered_wh: 0,
            erased_wh: 0,
            distortion,
            last_reading_wh,
            hidden_wh: 0,
            elapsed_s: 0,
            trace: Vec::new(),
        }
    }

    fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_probability)
    }

    fn draw_error_wh(&mut self) -> u64 {
        if !self.has_small_errors {
            return self.rng.random_range(LARGE_RANGE_WH);
        }
        let limit_wh = 2 << self.rng.random_range(0..26);
        self.rng.random_range(1..limit_wh)
    }

    fn create_reading(&self, value_wh: u64) -> Reading {
        Reading { elapsed_s: self.elapsed_s, value_wh }
    }

    fn read_register(&mut self) -> u64 {
        if self.draw_fault() {
            let distortions = [
                Distortion::None,
                Distortion::None,
                Distortion::KilowattHoursAsWattHours,
                Distortion::WattHoursAsKilowattHours,
                Distortion::SessionRelative,
                Distortion::Offset(self.draw_error_wh()),
                Distortion::Frozen,
                Distortion::Zero,
            ];
            self.distortion = *distortions.choose(&mut self.rng).unwrap();
        }
        self.last_reading_wh = match self.distortion {
            Distortion::None => self.register_wh,
            Distortion::KilowattHoursAsWattHours => self.register_wh / 1_000,
            Distortion::WattHoursAsKilowattHours
                if !self.has_small_errors && self.register_wh * 1_000 < LARGE_RANGE_WH.start =>
            {
                self.register_wh
            }
            Distortion::WattHoursAsKilowattHours => self.register_wh * 1_000,
            Distortion::SessionRelative if self.has_small_errors => self.delivered_wh,
            Distortion::SessionRelative => self.delivered_wh.min(self.register_wh),
            Distortion::Offset(offset_wh) => self.register_wh + offset_wh,
            Distortion::Frozen => self.last_reading_wh,
            Distortion::Zero => 0,
        };
        let reading = self.create_reading(self.last_reading_wh);
        self.trace.push(reading);
        if let Some(rise_wh) = measure_rise_wh(self.trace[0], reading).filter(|_| reading.value_wh == self.register_wh)
        {
            self.hidden_wh = self.hidden_wh.max(self.delivered_wh.saturating_sub(rise_wh));
        }
        self.last_reading_wh
    }

    fn send_sample(&mut self, harness: &mut Harness) {
        if self.draw_fault() && self.rng.random_bool(0.3) {
            if self.register_wh <= self.delivered_wh
                || self.trace.iter().any(|reading| reading.value_wh <= self.delivered_wh)
            {
                self.erased_wh += self.delivered_wh.min(self.register_wh);
            }
            self.register_wh = 0;
        }
        if self.draw_fault() {
            let foreign_wh = self.draw_error_wh();
            self.trace.push(self.create_reading(foreign_wh));
            harness.send_reading(foreign_wh);
        }
        let (previous_wh, reading_wh) = (self.last_reading_wh, self.read_register());
        // Nothing can contradict a small spike that is the last value before a reset.
        if self.draw_fault() && (self.has_small_errors || reading_wh >= previous_wh) {
            let spike_wh = reading_wh + (1 << self.rng.random_range(0..32));
            self.trace.insert(self.trace.len() - 1, self.create_reading(spike_wh));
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
        let (mut wh_per_s, mut stop_at_s) = (self.rng.random_range(1..=MAX_WH_PER_S), None);
        for elapsed_s in 1.. {
            harness.advance_time(1);
            self.elapsed_s = elapsed_s;
            self.delivered_wh += wh_per_s;
            self.register_wh += wh_per_s;
            if elapsed_s % SAMPLE_INTERVAL_S == 0 {
                self.send_sample(&mut harness);
                if self.rng.random_bool(0.05) {
                    wh_per_s = self.rng.random_range(0..=2 * MAX_WH_PER_S).min(MAX_WH_PER_S);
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

#[derive(Debug, PartialEq)]
enum Verdict {
    Correct,
    /// The bill or the delivery is wrong, but right for a session with a correct register that sends the same readings.
    Ambiguous,
    Violation(String),
}

/// Returns the station after the session, the payment and the bill.
fn run_faulty_session(seed: u64, has_small_errors: bool) -> (FaultyStation, u32, u64) {
    let mut station =
        FaultyStation { has_small_errors, ..FaultyStation::new(seed, [0.02, 0.1, 0.3][seed as usize % 3]) };
    let (paid_wh, demand_wh) = (station.rng.random_range(100..5_000), station.rng.random_range(0..10_000));
    let harness = station.run_session(VERSIONS[seed as usize % 2], paid_wh, demand_wh);
    (station, paid_wh, harness.list_billed_wh()[0].into())
}

fn judge_session(seed: u64) -> Verdict {
    let (FaultyStation { delivered_wh, erased_wh, hidden_wh, trace, .. }, paid_wh, billed_wh) =
        run_faulty_session(seed, false);
    let overrun_wh = delivered_wh.saturating_sub(u64::from(paid_wh) + MAX_EXCESS_WH);
    if billed_wh <= delivered_wh && overrun_wh <= erased_wh {
        Verdict::Correct
    } else if billed_wh <= delivered_wh.max(find_correct_session_wh(&trace).unwrap_or(0))
        && overrun_wh <= erased_wh.max(hidden_wh)
    {
        Verdict::Ambiguous
    } else {
        let trace = Vec::from_iter(trace.iter().map(|reading| (reading.elapsed_s, reading.value_wh)));
        Verdict::Violation(format!("paid_wh={paid_wh} billed_wh={billed_wh} delivered_wh={delivered_wh} {trace:?}"))
    }
}

#[track_caller]
fn assert_verdicts(seeds: &[u64], expected: Verdict) {
    for &seed in seeds {
        assert_eq!(judge_session(seed), expected, "seed={seed}");
    }
}

#[test]
fn no_driver_pays_for_more_than_was_delivered_and_delivery_is_bounded() {
    let seeds = select_seeds(SEED_COUNT);
    let seed_count = seeds.end - seeds.start;
    let (ambiguous, violations): (Vec<_>, Vec<_>) = seeds
        .into_par_iter()
        .map(|seed| (seed, judge_session(seed)))
        .filter(|(_, verdict)| *verdict != Verdict::Correct)
        .partition(|(_, verdict)| *verdict == Verdict::Ambiguous);
    println!("ambiguous_count={}: {ambiguous:?}", ambiguous.len());
    assert!(violations.is_empty(), "violation_count={}: {violations:#?}", violations.len());
    assert!(ambiguous.len() as u64 <= seed_count / SEEDS_PER_AMBIGUOUS_SESSION);
}

/// A small error can look like consumption, so a bill above the delivered energy needs a witness: a session with a
/// correct register that sends the same readings, amid faults that the bill must tolerate, and delivers that much.
#[test]
fn small_errors_bill_no_more_than_a_correct_register_could_show() {
    let seeds = select_seeds(SEED_COUNT);
    let find_overbilling = |seed| {
        let (FaultyStation { delivered_wh, trace, .. }, _, billed_wh) = run_faulty_session(seed, true);
        (billed_wh > delivered_wh).then(|| {
            let is_violation = billed_wh > find_longest_count_wh(&trace);
            let trace = Vec::from_iter(trace.iter().map(|reading| (reading.elapsed_s, reading.value_wh)));
            is_violation.then(|| format!("seed={seed} billed_wh={billed_wh} delivered_wh={delivered_wh} {trace:?}"))
        })
    };
    let overbillings: Vec<_> = seeds.into_par_iter().filter_map(find_overbilling).collect();
    println!("overbilled_count={}", overbillings.len());
    let violations = Vec::from_iter(overbillings.into_iter().flatten());
    assert!(violations.is_empty(), "violation_count={}: {violations:#?}", violations.len());
}

#[test]
fn lifetime_register_in_kwh_does_not_continue_a_count_from_zero() {
    assert_verdicts(&[77_436, 203_873, 263_980, 361_824, 464_344, 545_977], Verdict::Correct);
}

#[test]
fn register_in_kwh_after_a_reset_starts_no_count() {
    assert_verdicts(&[383_668, 449_293, 691_159, 696_136], Verdict::Correct);
}

#[test]
fn value_in_kwh_is_withdrawn_when_the_register_appears_in_wh() {
    assert_verdicts(&[461_303, 760_183, 841_547], Verdict::Correct);
}

#[test]
fn unconfirmed_rise_from_a_start_reading_of_zero_is_not_billed() {
    assert_verdicts(&[48_802, 506_971, 811_057, 821_690, 836_237], Verdict::Correct);
}

#[test]
fn constant_value_below_the_start_reading_verifies_no_time() {
    assert_verdicts(&[291_799, 375_442, 1_286_374], Verdict::Correct);
}

#[test]
fn rejected_register_does_not_hide_a_spike() {
    assert_verdicts(&[95_609, 603_122], Verdict::Correct);
}

#[test]
fn pause_makes_no_step_in_the_wrong_unit_plausible() {
    assert_verdicts(&[344_433, 586_650, 622_431], Verdict::Correct);
}

#[test]
fn withdrawn_spike_does_not_confirm_an_earlier_one() {
    assert_verdicts(&[534_098, 719_339], Verdict::Correct);
}

#[test]
fn sessions_that_a_correct_register_could_report_are_ambiguous() {
    // A reset, and then an offset that returns the readings to just above the start reading.
    assert_verdicts(&[62_008, 161_880, 295_984, 528_578, 712_825], Verdict::Ambiguous);
    // A start reading in kWh, which the register passes after a reset.
    assert_verdicts(&[726_668], Verdict::Ambiguous);
}

/// Known issue: the start reading is in kWh, and samples that count from zero continue it.
#[test]
#[should_panic(expected = "paid_wh=3683 billed_wh=3062 delivered_wh=4470")]
fn count_from_zero_after_a_start_reading_in_kwh_stays_within_the_payment() {
    assert_verdicts(&[2_041_213], Verdict::Correct);
}

/// Known issue: a wrong value continues the start reading, and every later reading is that value or 0.
#[test]
#[should_panic(expected = "paid_wh=3283 billed_wh=429 delivered_wh=332")]
fn wrong_value_at_which_the_register_freezes_is_not_billed() {
    assert_verdicts(&[2_128_966], Verdict::Correct);
}

/// Known issue: a foreign value is within reach of the register, and every later reading is in the wrong unit.
#[test]
#[should_panic(expected = "paid_wh=4778 billed_wh=4581 delivered_wh=4116")]
fn foreign_value_that_is_the_last_consistent_reading_is_not_billed() {
    assert_verdicts(&[1_152_264], Verdict::Correct);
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
        assert!(undelivered_wh <= MAX_WH_PER_S * (SAMPLE_INTERVAL_S + STOP_LATENCY_S), "seed={seed}");
    }
}
