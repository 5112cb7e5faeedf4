//! The bill of a correct meter does not depend on the form in which the station reports its register.

use cowbridge_stations::{Flag, Version};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Harness, VERSIONS, format_time, is_sample_request, select_seeds};

const SEED_COUNT: u64 = 3_000;
/// In the order of preference.
const LOCATIONS: [&str; 5] = ["Outlet", "Cable", "EV", "Body", "Inlet"];
const PHASE_NAMES: [[&str; 3]; 3] = [["L1", "L2", "L3"], ["L1-N", "L2-N", "L3-N"], ["L1-L2", "L2-L3", "L3-L1"]];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Split {
    /// One meter value holds all samples of a reading.
    None,
    MeterValuePerSample,
    MessagePerSample,
}

#[derive(Debug)]
struct Form {
    version: Version,
    location: &'static str,
    /// A less preferred location, whose register counts twice as fast.
    other_location: Option<&'static str>,
    has_total: bool,
    phase_names: Vec<&'static str>,
    unit: &'static str,
    multiplier: i32,
    split: Split,
    /// Readings per message.
    batch_size: usize,
    is_newest_first: bool,
    /// True if the stop repeats every sample.
    has_history: bool,
}

impl Form {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let (version, index) = (*VERSIONS.choose(rng).unwrap(), rng.random_range(0..LOCATIONS.len()));
        let phase_names = PHASE_NAMES.choose(rng).unwrap()[..rng.random_range(0..=3)].to_vec();
        let split = *[Split::None, Split::MeterValuePerSample, Split::MessagePerSample].choose(rng).unwrap();
        Self {
            version,
            location: LOCATIONS[index],
            other_location: LOCATIONS[index + 1..].choose(rng).copied().filter(|_| rng.random()),
            has_total: phase_names.is_empty() || rng.random(),
            phase_names,
            unit: ["Wh", "kWh"].choose(rng).unwrap(),
            multiplier: if version == Version::V16 { 0 } else { rng.random_range(-3..=3) },
            split,
            batch_size: if split == Split::MessagePerSample { 1 } else { rng.random_range(1..=8) },
            is_newest_first: rng.random(),
            has_history: rng.random(),
        }
    }

    fn encode_sample(&self, value_wh: u64, location: &str, phase: Option<&str>, context: &str) -> Value {
        let value = value_wh as f64 / if self.unit == "kWh" { 1_000.0 } else { 1.0 } / 10f64.powi(self.multiplier);
        let mut sample = match self.version {
            Version::V16 => json!({"value": value.to_string(), "unit": self.unit}),
            Version::V201 => {
                json!({"value": value, "unitOfMeasure": {"unit": self.unit, "multiplier": self.multiplier}})
            }
        };
        (sample["location"], sample["context"]) = (json!(location), json!(context));
        if let Some(phase) = phase {
            sample["phase"] = json!(phase);
        }
        sample
    }

    /// Returns the meter values of one reading.
    fn encode_reading(&self, register_wh: u64, context: &str, time: i64, rng: &mut ChaCha8Rng) -> Vec<Value> {
        let phase_count = self.phase_names.len() as u64;
        let phases =
            (0..).zip(&self.phase_names).map(|(index, &name)| ((register_wh + index) / phase_count, Some(name)));
        let values = phases.chain(self.has_total.then_some((register_wh, None)));
        let mut samples =
            Vec::from_iter(values.map(|(wh, phase)| self.encode_sample(wh, self.location, phase, context)));
        samples.extend(self.other_location.map(|it| self.encode_sample(2 * register_wh + 900_000, it, None, context)));
        samples.shuffle(rng);
        let power = json!({"value": 11_000, "measurand": "Power.Active.Import", "context": context});
        samples.insert(rng.random_range(0..samples.len()), power);
        let chunks = samples.chunks(if self.split == Split::None { samples.len() } else { 1 });
        chunks.map(|samples| json!({"timestamp": format_time(time), "sampledValue": samples})).collect()
    }

    /// A split reading begins in the `Started` event, and ends in the `Ended` event.
    fn send_meter_values(&self, harness: &mut Harness, event_type: &str, meter_values: &[Value]) {
        let chunk_size = if self.split == Split::MessagePerSample { 1 } else { meter_values.len() };
        let event_index = if event_type == "Ended" { meter_values.len() / chunk_size - 1 } else { 0 };
        for (index, chunk) in meter_values.chunks(chunk_size).enumerate() {
            send_message(harness, if index == event_index { event_type } else { "Updated" }, chunk);
        }
    }
}

fn send_message(harness: &mut Harness, event_type: &str, meter_values: &[Value]) {
    let (id, mut payload) = (harness.transaction_id.clone(), json!({"meterValue": meter_values}));
    if harness.version == Version::V16 {
        (payload["connectorId"], payload["transactionId"]) = (json!(1), id);
        harness.send_call("MeterValues", payload);
        return;
    }
    harness.event_count += 1;
    (payload["eventType"], payload["seqNo"]) = (json!(event_type), json!(harness.event_count));
    (payload["evse"], payload["transactionInfo"]) =
        (json!({"id": 1}), json!({"transactionId": id, "remoteStartId": 5}));
    harness.send_call("TransactionEvent", payload);
}

fn create_waiting_station(version: Version, paid_wh: u32) -> Harness {
    let mut harness = Harness::new(version, paid_wh);
    harness.station_epoch_s = Some(harness.epoch_s);
    harness.advance_time(1);
    harness
}

fn create_meter_value(harness: &Harness, register_wh: u64) -> Value {
    json!({"timestamp": format_time(harness.get_station_time().unwrap()), "sampledValue": [{"value": register_wh}]})
}

fn check_session(seed: u64) -> Result<(), String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let form = Form::draw(rng);
    let start_wh = *[0, rng.random_range(1..500), rng.random_range(500..50_000_000)].choose(rng).unwrap();
    // The payment lasts for 200 s at the maximum power, so a form that shows no progress is stopped.
    let mut harness = create_waiting_station(form.version, 2_000);
    let encode_reading = |harness: &Harness, register_wh, context, rng: &mut ChaCha8Rng| {
        form.encode_reading(register_wh, context, harness.get_station_time().unwrap(), rng)
    };
    let mut history = encode_reading(&harness, start_wh, "Transaction.Begin", rng);
    match form.version {
        Version::V16 => assert_eq!(harness.send_start(start_wh), "Accepted"),
        Version::V201 => form.send_meter_values(&mut harness, "Started", &history),
    }
    let (mut register_wh, mut batch) = (start_wh, Vec::new());
    for index in 1..=rng.random_range(0..40) {
        harness.advance_time(10);
        register_wh += rng.random_range(5..=25);
        let meter_values = encode_reading(&harness, register_wh, "Sample.Periodic", rng);
        history.extend(meter_values.clone());
        batch.splice(if form.is_newest_first { 0..0 } else { batch.len()..batch.len() }, meter_values);
        if index % form.batch_size == 0 {
            form.send_meter_values(&mut harness, "Updated", &std::mem::take(&mut batch));
        }
    }
    harness.advance_time(3);
    register_wh += 7;
    if !form.has_history {
        history.clear();
    }
    let end = encode_reading(&harness, register_wh, "Transaction.End", rng);
    if form.version == Version::V16 {
        let stop =
            json!({"transactionId": harness.transaction_id, "meterStop": register_wh, "transactionData": history});
        harness.send_call("StopTransaction", stop);
    } else if form.has_history {
        send_message(&mut harness, "Ended", &[history, end].concat());
    } else {
        form.send_meter_values(&mut harness, "Ended", &end);
    }
    let unattributed_wh = harness.system.get_status().unattributed_wh;
    let actual = (harness.list_billed_wh(), unattributed_wh, harness.list_flags(), harness.has_remote_stop());
    let expected = (vec![(register_wh - start_wh) as u32], 0, vec![], false);
    (actual == expected)
        .then_some(())
        .ok_or(format!("seed={seed} start_wh={start_wh} {actual:?} {expected:?} {form:?}"))
}

#[test]
fn bill_does_not_depend_on_the_form_of_the_readings() {
    let seeds = select_seeds(SEED_COUNT);
    let violations: Vec<_> = seeds.into_par_iter().filter_map(|seed| check_session(seed).err()).collect();
    let examples = &violations[..violations.len().min(12)];
    assert!(violations.is_empty(), "violation_count={}: {examples:#?}", violations.len());
}

#[test]
fn register_of_the_car_lets_a_slow_car_draw_its_payment() {
    let mut harness = Harness::new_started_at(Version::V16, 1_000, 3_000_000);
    for register_wh in (20..=800).step_by(20) {
        harness.advance_time(10);
        harness.send_samples(json!([{"value": register_wh, "location": "EV"}]));
    }
    assert!(!harness.has_remote_stop());
    harness.send_stop(json!(3_000_830));
    assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![830], vec![]));
}

/// The station sends 12 samples per message. The car draws a quarter of the rating.
#[test]
fn batches_are_flagged_only_if_the_register_is_frozen() {
    for version in VERSIONS {
        // Whether requests for a sample are answered, the time at which the register freezes, and the expected result.
        for (answers_requests, frozen_s, minimum_wh, flags) in
            [(true, u64::MAX, 1_800, &[][..]), (false, u64::MAX, 1_100, &[]), (false, 120, 300, &[Flag::MeterFrozen])]
        {
            let mut harness = create_waiting_station(version, 2_000);
            harness.send_start(1_000);
            let count_requests = |harness: &Harness| {
                harness.list_calls("Trigger").iter().filter(|it| is_sample_request(version, it)).count()
            };
            let (mut elapsed_s, mut register_wh, mut batch) = (0, 1_000, Vec::new());
            while !harness.has_remote_stop() {
                let request_count = count_requests(&harness);
                harness.advance_time(1);
                elapsed_s += 1;
                register_wh = 1_000 + elapsed_s.min(frozen_s) * 5 / 2;
                let meter_value = create_meter_value(&harness, register_wh);
                if answers_requests && count_requests(&harness) > request_count {
                    send_message(&mut harness, "Updated", std::slice::from_ref(&meter_value));
                }
                batch.extend((elapsed_s % 10 == 0).then_some(meter_value));
                if batch.len() == 12 {
                    send_message(&mut harness, "Updated", &std::mem::take(&mut batch));
                }
            }
            harness.send_stop(json!(register_wh));
            let case = format!("version={version:?}, answers_requests={answers_requests}, register_wh={register_wh}");
            assert!(register_wh - 1_000 >= minimum_wh, "{case}");
            assert_eq!(harness.list_billed_wh(), [register_wh as u32 - 1_000], "{case}");
            assert_eq!(harness.list_flags(), flags, "{case}");
        }
    }
}

#[test]
fn event_with_a_long_history_is_billed_from_its_first_and_last_reading() {
    let mut harness = create_waiting_station(Version::V201, 50_000);
    send_message(&mut harness, "Started", &[]);
    let mut history = Vec::new();
    for register_wh in 1_000..=21_000 {
        harness.skip_time(1);
        history.push(create_meter_value(&harness, register_wh));
    }
    assert!(json!(history).to_string().len() > 1 << 20);
    send_message(&mut harness, "Ended", &history);
    assert_eq!(harness.list_billed_wh(), [20_000]);
}
