//! Sessions of a correct station with random outages, pauses, boots and restarts, and a second car. Each bill is
//! checked against the energy that the payer's car has received.

use std::collections::VecDeque;

use cowbridge_stations::{Flag, Version};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::correct_meter::MAX_WH_PER_S;
use crate::harness::{Harness, VERSIONS, format_time, is_sample_request, parse_schedule, select_seeds};

const SEED_COUNT: u64 = 2_000;
const SAMPLE_INTERVAL_S: u64 = 10;
const PLUG_TIMEOUT_S: u64 = 120;
const REPORT_TIMEOUT_S: u64 = 180;
/// No fault begins after this time.
const FAULT_PERIOD_S: u64 = 1_000;
const SESSION_TIMEOUT_S: u64 = 6_000;
/// A profile allows two sampling intervals, is renewed once it is off by a third, and has 2 s of clock resolution.
const MAX_EXCESS_WH: u64 = MAX_WH_PER_S * (3 * SAMPLE_INTERVAL_S + 2);
/// The remote stop precedes the payment by one sampling interval and the stop latency.
const MAX_SHORTFALL_WH: u64 = MAX_WH_PER_S * (SAMPLE_INTERVAL_S + 5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    LinkLoss { has_boot: bool },
    Pause,
    Downtime { clock_step_s: i64, is_state_lost: bool },
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    /// The station has a correct clock, and counts a relative profile from its receipt.
    CountsFromReceipt,
    /// The car pauses once. The station reports each change of the charging state, and samples only while power flows.
    SilentPause,
}

struct Transaction {
    started_at: u64,
    cutoff_at: u64,
    event_count: u32,
}

/// It queues its transaction messages, and obeys profiles and remote stops. Its times are the harness's monotonic ones.
struct Station {
    version: Version,
    epoch_s: i64,
    variant: Variant,
    is_car_paused: bool,
    /// The charging state in the last second.
    previous_state: &'static str,
    now: u64,
    register_wh: u64,
    has_car: bool,
    /// The request, and when it arrived.
    remote_start: Option<(Value, u64)>,
    transaction: Option<Transaction>,
    transaction_count: u32,
    queue: VecDeque<(&'static str, Value)>,
    reported_status: &'static str,
}

impl Fault {
    fn loses_state(self) -> bool {
        matches!(self, Self::Downtime { is_state_lost: true, .. })
    }
}

impl Station {
    fn get_status(&self) -> &'static str {
        match (&self.transaction, self.has_car, self.version) {
            (_, false, _) => "Available",
            (_, _, Version::V201) => "Occupied",
            (None, ..) => "Preparing",
            _ => self.get_charging_state(),
        }
    }

    fn get_charging_state(&self) -> &'static str {
        let is_charging = self.transaction.as_ref().is_some_and(|transaction| self.now < transaction.cutoff_at);
        match (is_charging, self.is_car_paused) {
            (true, false) => "Charging",
            (true, true) => "SuspendedEV",
            (false, _) => "SuspendedEVSE",
        }
    }

    fn queue_message(&mut self, action: &'static str, event_type: &str, mut payload: Value) {
        let (timestamp, state) = (format_time(self.epoch_s + self.now as i64), self.get_charging_state());
        let Some(transaction) = &mut self.transaction else { return };
        let meter_values = json!([{"timestamp": timestamp, "sampledValue": [{"value": self.register_wh}]}]);
        if self.version == Version::V201 {
            transaction.event_count += 1;
            let information = json!({"transactionId": self.transaction_count.to_string(), "chargingState": state});
            payload = json!({
                "eventType": event_type, "seqNo": transaction.event_count, "timestamp": timestamp, "evse": {"id": 1},
                "idToken": payload["idToken"], "transactionInfo": information, "meterValue": meter_values,
            });
        } else if action == "MeterValues" {
            payload["meterValue"] = meter_values;
        } else {
            payload["timestamp"] = json!(timestamp);
        }
        self.queue.push_back((if self.version == Version::V201 { "TransactionEvent" } else { action }, payload));
    }

    fn apply_profile(&mut self, request: &Value) {
        let (Some(transaction), Some((start_time, cutoff_s))) = (&mut self.transaction, parse_schedule(request)) else {
            return;
        };
        let relative_origin =
            if self.variant == Variant::CountsFromReceipt { self.now } else { transaction.started_at };
        let origin = start_time.map_or(relative_origin as i64, |time| time - self.epoch_s);
        transaction.cutoff_at = cutoff_s.saturating_add_signed(origin);
    }

    fn stop_transaction(&mut self) {
        self.queue_message("StopTransaction", "Ended", json!({"meterStop": self.register_wh}));
        self.transaction = None;
    }

    /// Returns the energy of the last second.
    fn run_second(&mut self, wh_per_s: u64) -> u64 {
        let energy_wh = if self.get_charging_state() == "Charging" { wh_per_s } else { 0 };
        (self.register_wh, self.now) = (self.register_wh + energy_wh, self.now + 1);
        self.remote_start.take_if(|(_, received_at)| self.now - *received_at > PLUG_TIMEOUT_S);
        if !self.has_car {
            self.stop_transaction();
        } else if let Some(transaction) = &self.transaction {
            let (state, is_silent) = (self.get_charging_state(), self.variant == Variant::SilentPause);
            let is_changed = std::mem::replace(&mut self.previous_state, state) != state;
            let is_sample_due = (self.now - transaction.started_at).is_multiple_of(SAMPLE_INTERVAL_S);
            if is_sample_due && !(is_silent && state != "Charging")
                || is_silent && is_changed && self.version == Version::V201
            {
                self.queue_message("MeterValues", "Updated", json!({"connectorId": 1}));
            }
        } else if let Some((mut request, _)) = self.remote_start.take() {
            self.transaction = Some(Transaction { started_at: self.now, cutoff_at: u64::MAX, event_count: 0 });
            self.transaction_count += 1;
            self.apply_profile(&request);
            request["meterStart"] = json!(self.register_wh);
            self.queue_message("StartTransaction", "Started", request);
        }
        energy_wh
    }

    /// The status overtakes the queue, and calls cross with it.
    fn exchange_messages(&mut self, harness: &mut Harness) {
        if self.reported_status != self.get_status() {
            harness.send_status(self.get_status());
        }
        self.reported_status = self.get_status();
        loop {
            if let Some((action, mut payload)) = self.queue.pop_front() {
                if ["MeterValues", "StopTransaction"].contains(&action) {
                    payload["transactionId"] = harness.transaction_id.clone();
                }
                let mut response = harness.send_call(action, payload);
                if action == "StartTransaction" {
                    harness.transaction_id = response["transactionId"].take();
                }
            }
            let calls = harness.send_deferred_responses();
            if calls.is_empty() && self.queue.is_empty() {
                return;
            }
            for (action, payload) in calls {
                if action.ends_with("StartTransaction") && self.transaction.is_none() {
                    self.remote_start = Some((payload, self.now));
                } else if action.ends_with("StopTransaction") {
                    self.stop_transaction();
                } else if is_sample_request(self.version, &payload) && self.variant == Variant::SilentPause {
                    self.queue_message("MeterValues", "Updated", json!({"connectorId": 1}));
                } else if action == "SetChargingProfile" {
                    self.apply_profile(&payload);
                }
            }
        }
    }
}

fn draw_fault(rng: &mut ChaCha8Rng, duration_s: u64) -> Fault {
    let clock_step_s = *[0, -(duration_s as i64), -3_600, 300, 3_600].choose(rng).unwrap();
    let downtime = Fault::Downtime { clock_step_s, is_state_lost: rng.random_bool(0.2) };
    *[Fault::LinkLoss { has_boot: rng.random() }, Fault::Pause, downtime].choose(rng).unwrap()
}

fn check_session(seed: u64, variant: Variant) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (version, paid_wh) = (VERSIONS[seed as usize % 2], rng.random_range(300..5_000));
    let wh_per_s = rng.random_range(2..=MAX_WH_PER_S);
    // The payer may never arrive, and may stay to the end. No station can tell cars apart within the payment's timeout.
    let arrival_s = if rng.random_bool(0.8) { rng.random_range(1..PLUG_TIMEOUT_S) } else { SESSION_TIMEOUT_S };
    let departure_s = if rng.random() { arrival_s + rng.random_range(2..600) } else { SESSION_TIMEOUT_S };
    let vacated_s = if arrival_s == SESSION_TIMEOUT_S { 0 } else { departure_s };
    let second_arrival_s = vacated_s.max(REPORT_TIMEOUT_S) + rng.random_range(3..100);
    let stop_request_s = rng.random_bool(0.3).then(|| rng.random_range(1..400));
    let pause = (variant == Variant::SilentPause).then(|| rng.random_range(1..300)..rng.random_range(300..1_500));

    let mut harness = Harness::new(version, paid_wh as u32);
    // Any other station's clock is wrong by years.
    let epoch_s = if variant == Variant::CountsFromReceipt { harness.epoch_s } else { 1_000_000_000 };
    (harness.station_epoch_s, harness.defers_responses) = (Some(epoch_s), true);
    harness.open_sessions[0].start_time = harness.epoch_s;
    let mut station = Station {
        version,
        epoch_s,
        variant,
        is_car_paused: false,
        previous_state: "",
        now: 0,
        register_wh: 4_321_987,
        has_car: false,
        remote_start: None,
        transaction: None,
        transaction_count: 0,
        queue: VecDeque::new(),
        reported_status: "",
    };
    station.exchange_messages(&mut harness);
    let (mut delivered_wh, mut fault, mut faults) = (0, None, Vec::new());
    while harness.closes.is_empty() && station.now < SESSION_TIMEOUT_S || station.transaction.is_some() {
        let now = station.now + 1;
        let is_payer = now < second_arrival_s;
        station.has_car = !is_payer || (arrival_s..departure_s).contains(&now);
        station.is_car_paused = pause.as_ref().is_some_and(|pause| pause.contains(&now));
        delivered_wh += station.run_second(wh_per_s) * u64::from(is_payer);
        if fault.is_none() && now < FAULT_PERIOD_S && rng.random_bool(0.015) {
            let duration_s = *[1, 5, 30, 100, 250, 600].choose(&mut rng).unwrap();
            let kind = draw_fault(&mut rng, duration_s);
            if matches!(kind, Fault::LinkLoss { .. }) {
                harness.system.handle_disconnect("north");
            }
            fault = Some((kind, now + duration_s));
            faults.push((now, duration_s, kind));
        }
        match fault.take_if(|(_, end_s)| *end_s == now).map(|(kind, _)| kind) {
            None | Some(Fault::Pause) => {}
            Some(Fault::LinkLoss { has_boot }) => {
                harness.connect();
                if has_boot {
                    harness.send_call("BootNotification", json!({}));
                }
                station.reported_status = "";
            }
            Some(Fault::Downtime { clock_step_s, is_state_lost }) => {
                harness.epoch_s += clock_step_s;
                if is_state_lost {
                    harness.disk = MemoryDisk::new();
                }
                harness.restart();
                station.reported_status = "";
            }
        }
        if matches!(fault, None | Some((Fault::LinkLoss { .. }, _))) {
            for session in &mut harness.open_sessions {
                session.is_stop_requested = stop_request_s.is_some_and(|time| now >= time);
            }
            harness.advance_time(1);
        } else {
            harness.skip_time(1);
        }
        if fault.is_none() {
            station.exchange_messages(&mut harness);
        }
        if now > 2 * SESSION_TIMEOUT_S {
            return Err(format!("seed={seed}: the transaction never ends, faults={faults:?}"));
        }
    }
    let billed_wh = harness.list_billed_wh();
    let is_complete = departure_s == SESSION_TIMEOUT_S && stop_request_s.is_none() && delivered_wh > 0;
    // A car that comes after a cancellation is refused, and gets at most what its profile allows until then.
    let is_refused = billed_wh == [0] && stop_request_s.is_some_and(|time| time < arrival_s);
    // A car that pauses before the sample after the last stored reading sends what a frozen register sends,
    // unless the charger has seen the pause begin and has not lost that record.
    let hides_pause = |&(start_s, duration_s, kind): &(u64, u64, Fault), pause_s: u64| {
        let stored_age_s = if kind.loses_state() && pause_s < start_s { 0 } else { start_s.saturating_sub(arrival_s) };
        let next_sample_s = arrival_s + stored_age_s.max(1).next_multiple_of(SAMPLE_INTERVAL_S);
        // OCPP 2.0.1 queues an event for the pause. A later loss of the state returns to the checkpoint of this
        // restart.
        let is_event_lost =
            matches!(kind, Fault::Downtime { .. }) && faults.iter().any(|it| it.0 > start_s && it.2.loses_state());
        (version == Version::V16 || is_event_lost)
            && (kind.loses_state() || start_s <= pause_s)
            && pause_s < start_s + duration_s
            && pause_s <= next_sample_s
    };
    let is_pause_unproven = harness.list_flags().contains(&Flag::MeterFrozen)
        && pause.as_ref().is_some_and(|pause| faults.iter().any(|fault| hides_pause(fault, pause.start)));
    let is_correct = (is_refused || billed_wh == [delivered_wh.min(paid_wh) as u32])
        && delivered_wh <= paid_wh + MAX_EXCESS_WH
        && (!is_complete || is_pause_unproven || delivered_wh + MAX_SHORTFALL_WH >= paid_wh);
    is_correct.then_some(()).ok_or_else(|| {
        format!(
            "seed={seed} paid_wh={paid_wh} billed_wh={billed_wh:?} delivered_wh={delivered_wh} wh_per_s={wh_per_s} \
             arrival_s={arrival_s} departure_s={departure_s} stop_request_s={stop_request_s:?} pause={pause:?} flags={:?} faults={faults:?}",
            harness.list_flags()
        )
    })
}

fn check_sessions(variant: Variant) {
    let seeds = select_seeds(SEED_COUNT);
    let violations: Vec<_> = seeds.into_par_iter().filter_map(|seed| check_session(seed, variant).err()).collect();
    assert!(violations.is_empty(), "violation_count={}: {violations:#?}", violations.len());
}

#[test]
fn each_bill_is_the_energy_of_the_payers_car() {
    check_sessions(Variant::Plain);
}

#[test]
fn profile_bounds_a_station_that_counts_from_its_receipt() {
    check_sessions(Variant::CountsFromReceipt);
}

#[test]
fn car_that_pauses_without_samples_gets_its_energy() {
    check_sessions(Variant::SilentPause);
    // A queued pause without new energy, one that only a lost state file has recorded, and one that the queue ends.
    // The last three pause right after a checkpoint, and then lose the state file.
    [9_813, 16_941, 58_694, 12_394, 31_378, 72_613]
        .into_iter()
        .for_each(|seed| check_session(seed, Variant::SilentPause).unwrap());
}
