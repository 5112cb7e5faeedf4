//! The cutoff follows the payment, whichever origin the station gives a relative profile and however old its messages are.

use cowbridge_stations::{Flag, Version};
use serde_json::{Value, json};

use crate::harness::{CONFIG, Harness, VERSIONS, is_sample_request, parse_schedule};

/// Returns a station that has delivered 500 of 5,000 Wh in 100 s.
pub fn create_charging_station(version: Version, clock_error_s: i64, rejects_absolute_profile: bool) -> Harness {
    let mut harness = Harness::new(version, 5_000);
    harness.station_epoch_s = Some(harness.epoch_s + clock_error_s);
    if rejects_absolute_profile {
        harness.rejects_call = |_, payload| payload.to_string().contains("Absolute");
    }
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_readings((1_050..=1_500).step_by(50));
    harness
}

#[test]
fn renewed_profile_is_absolute_if_the_clocks_agree() {
    for version in VERSIONS {
        let harness = create_charging_station(version, 0, false);
        assert_eq!(harness.get_schedule(), (Some(harness.epoch_s + 1), 100 + 450 + 20));
    }
}

#[test]
fn renewed_profile_is_relative_if_the_clocks_differ_or_the_station_rejects_an_absolute_one() {
    for version in VERSIONS {
        for (clock_error_s, rejects_absolute_profile) in [(7_200, false), (-7_200, false), (0, true)] {
            let harness = create_charging_station(version, clock_error_s, rejects_absolute_profile);
            assert_eq!((harness.get_schedule(), harness.list_flags()), ((None, 100 + 450 + 20), vec![]));
        }
    }
}

#[test]
fn station_that_rejects_absolute_profiles_gets_relative_ones_after_a_restart() {
    for version in VERSIONS {
        let mut harness = create_charging_station(version, 0, true);
        harness.restart();
        harness.send_readings((1_550..=2_000).step_by(50));
        let (start_time, cutoff_s) = harness.get_schedule();
        assert!(start_time.is_none() && cutoff_s > 100 + 450 + 20, "start_time={start_time:?} cutoff_s={cutoff_s}");
    }
}

/// Returns the time until the latest profile cuts the power of a transaction that began at `start_time`.
fn get_remaining_s(harness: &Harness, start_time: i64) -> i64 {
    let (origin, cutoff_s) = harness.get_schedule();
    origin.unwrap_or(start_time) + cutoff_s as i64 - harness.get_station_time().unwrap()
}

/// Calls `send` with timestamps that are `age_s` old.
pub fn send_queued(harness: &mut Harness, age_s: i64, send: impl FnOnce(&mut Harness)) {
    let epoch_s = harness.station_epoch_s;
    harness.station_epoch_s = epoch_s.map(|epoch_s| epoch_s - age_s);
    send(harness);
    harness.station_epoch_s = epoch_s;
}

#[test]
fn cutoff_of_a_car_that_pauses_without_samples_moves_on_after_an_outage() {
    for (version, clock_error_s) in VERSIONS.into_iter().flat_map(|version| [(version, 0), (version, -7_200)]) {
        for (has_restart, has_queue) in [(false, false), (false, true), (true, false), (true, true)] {
            for has_status_time in [true, false] {
                let mut harness = create_charging_station(version, clock_error_s, false);
                let start_time = harness.epoch_s + clock_error_s + 1;
                harness.send_charging_state("SuspendedEV");
                harness.skip_time(3_600);
                (if has_restart { Harness::restart } else { Harness::connect })(&mut harness);
                let mut status =
                    json!({"evseId": 1, "connectorId": 1, "status": "SuspendedEV", "connectorStatus": "Occupied"});
                if !has_status_time {
                    status["timestamp"] = json!(null);
                }
                harness.send_call("StatusNotification", status);
                if has_queue {
                    send_queued(&mut harness, 3_000, |harness| harness.send_reading(1_500));
                }
                harness.advance_time(30);
                let is_sample_requested =
                    harness.list_calls("Trigger").iter().any(|payload| is_sample_request(harness.version, payload));
                if is_sample_requested && !has_status_time {
                    harness.send_reading(1_500);
                }
                harness.advance_time(600);
                let remaining_s = get_remaining_s(&harness, start_time);
                assert!(
                    remaining_s.abs_diff(450 + 20) < 10,
                    "remaining_s={remaining_s}, version={version:?}, clock_error_s={clock_error_s}, \
                     has_restart={has_restart}, has_queue={has_queue}, has_status_time={has_status_time}"
                );
            }
        }
    }
}

#[test]
fn pause_from_before_an_outage_moves_no_cutoff_until_the_queue_is_empty() {
    let mut harness = create_charging_station(Version::V16, 0, false);
    harness.send_status("SuspendedEV");
    let profile_count = harness.list_calls("SetChargingProfile").len();
    harness.skip_time(3_600);
    harness.connect();
    harness.ignores_call = |action, _| action == "GetConfiguration";
    harness.send_status("SuspendedEVSE");
    harness.advance_time(60);
    assert_eq!(harness.list_calls("SetChargingProfile").len(), profile_count);
}

#[test]
fn cutoff_of_a_paused_car_follows_a_clock_that_is_set_back() {
    let mut harness = create_charging_station(Version::V16, 0, false);
    harness.send_status("SuspendedEV");
    harness.restart();
    harness.send_readings([1_500]);
    harness.station_epoch_s = Some(harness.epoch_s - 3_600);
    harness.send_readings([1_500]);
    assert_eq!(get_remaining_s(&harness, 0), 450 + 20);
}

pub fn send_undated_status(harness: &mut Harness, status: &str) {
    harness.send_call("StatusNotification", json!({"connectorId": 1, "status": status, "timestamp": null}));
}

/// Advances the time at a station that sends a sample of 1,500 Wh only on request, and only if `answers_requests`.
pub fn advance_silent_pause(harness: &mut Harness, duration_s: u64, answers_requests: bool) {
    let count_requests = |harness: &Harness| {
        harness.list_calls("Trigger").iter().filter(|it| is_sample_request(harness.version, it)).count()
    };
    for _ in 0..duration_s {
        let request_count = count_requests(harness);
        harness.advance_time(1);
        if answers_requests && count_requests(harness) > request_count {
            harness.send_reading(1_500);
        }
    }
}

/// Returns whether the cutoff follows a step of the station's clock, after `earlier_pause_s` without power.
fn is_clock_step_followed(has_restart: bool, earlier_pause_s: u64) -> bool {
    let mut harness = create_charging_station(Version::V16, 0, false);
    if has_restart {
        harness.restart();
        harness.send_reading(1_500);
    }
    send_undated_status(&mut harness, "SuspendedEVSE");
    advance_silent_pause(&mut harness, earlier_pause_s, true);
    harness.station_epoch_s = Some(harness.epoch_s + 3_600);
    advance_silent_pause(&mut harness, 60, true);
    get_remaining_s(&harness, harness.epoch_s + 3_600 + 1).abs_diff(450 + 20) < 10
}

#[test]
fn power_returns_after_a_step_of_the_stations_clock_that_no_status_shows() {
    for (has_restart, earlier_pause_s) in [(false, 0), (false, 300), (true, 0), (true, 300)] {
        assert!(
            is_clock_step_followed(has_restart, earlier_pause_s),
            "has_restart={has_restart}, earlier_pause_s={earlier_pause_s}"
        );
    }
}

#[test]
fn unanswered_requests_for_a_sample_are_repeated_with_backoff() {
    for version in VERSIONS {
        let mut harness = create_charging_station(version, 0, false);
        harness.ignores_call = |action, _| action == "TriggerMessage";
        harness.send_charging_state("SuspendedEV");
        let request_times = Vec::from_iter((1..=2_000).filter(|_| {
            let request_count = harness.list_calls("Trigger").len();
            harness.advance_time(1);
            harness.list_calls("Trigger").len() > request_count
        }));
        // Each pause follows a timeout of 10 s.
        assert_eq!(request_times, [21, 111, 281, 611, 1_261, 1_911], "version={version:?}");
    }
}

#[test]
fn power_returns_after_a_clock_step_that_follows_one_unanswered_sample_request() {
    let [control_s, remaining_s] = [false, true].map(|has_timeout| {
        let mut harness = create_charging_station(Version::V16, 0, false);
        send_undated_status(&mut harness, "SuspendedEVSE");
        if has_timeout {
            harness.ignores_call = |action, _| action == "TriggerMessage";
        }
        // The first request for a sample is sent after 21 s, and the second one after 42 s.
        advance_silent_pause(&mut harness, 30, !has_timeout);
        let request_count =
            harness.list_calls("Trigger").iter().filter(|it| is_sample_request(Version::V16, it)).count();
        assert_eq!(request_count, 1, "has_timeout={has_timeout}");
        harness.ignores_call = |_, _| false;
        advance_silent_pause(&mut harness, 300, true);
        harness.station_epoch_s = Some(harness.epoch_s + 3_600);
        advance_silent_pause(&mut harness, 60, true);
        get_remaining_s(&harness, harness.epoch_s + 3_600 + 1)
    });
    assert!(control_s.abs_diff(450 + 20) < 10, "control: remaining_s={control_s}");
    assert!(remaining_s.abs_diff(450 + 20) < 10, "the cutoff follows the clock step: remaining_s={remaining_s}");
}

#[test]
fn profile_is_confirmed_without_a_reading_and_repeated_after_a_rejection() {
    let mut harness = Harness::new(Version::V201, 5_000);
    harness.rejects_call = |action, _| action == "SetChargingProfile";
    harness.advance_time(1);
    harness.send_event("Started", json!([]), json!({"evse": {"id": 1}, "transactionInfo": {"remoteStartId": 5}}));
    assert_eq!(
        (harness.list_calls("SetChargingProfile").len(), harness.list_flags()),
        (1, vec![Flag::ProfileRejected])
    );
    harness.rejects_call = |_, _| false;
    harness.advance_time(60);
    assert_eq!((harness.list_calls("SetChargingProfile").len(), harness.get_cutoff_s()), (2, 520));
}

#[test]
fn remote_start_that_is_accepted_with_an_error_is_flagged() {
    for (reason_code, expected) in [("UnsupportedRateUnit", &[Flag::ProfileRejected][..]), ("TxStarted", &[])] {
        let mut harness = Harness::new(Version::V201, 5_000);
        harness.status_info = Some(json!({"reasonCode": reason_code}));
        harness.advance_time(1);
        assert_eq!(harness.list_flags(), expected);
    }
}

#[test]
fn profile_names_the_phases_of_a_single_phase_connector() {
    for (rating, expected) in [
        ("7400", json!(1)),
        ("11000", json!(null)),
        ("11500, phase_count = 1", json!(1)),
        ("6900, phase_count = 3", json!(3)),
        ("6900, maximum_current_a = 10", json!(null)),
    ] {
        let mut harness = Harness::new_configured(Version::V16, 5_000, &CONFIG.replace("36000", rating));
        harness.advance_time(1);
        let periods = &harness.list_calls("Start")[0]["chargingProfile"]["chargingSchedule"]["chargingSchedulePeriod"];
        assert_eq!([&periods[0]["numberPhases"], &periods[1]["numberPhases"]], [&expected; 2], "rating={rating}");
    }
}

#[test]
fn renewal_precedes_a_request_for_a_timestamp() {
    // Both calls are due in the same second for one value of `delay_s`.
    let mut coincidence_count = 0;
    for delay_s in 0..10 {
        let mut harness = create_charging_station(Version::V16, 0, false);
        harness.send_status("SuspendedEV");
        harness.advance_time(delay_s);
        harness.send_reading(1_500);
        harness.advance_time(20);
        harness.defers_responses = true;
        harness.advance_time(1);
        let actions: Vec<_> =
            (0..2).flat_map(|_| harness.send_deferred_responses()).map(|(action, _)| action).collect();
        assert_eq!(actions.last().unwrap(), "TriggerMessage", "delay_s={delay_s}");
        coincidence_count += actions.len() - 1;
    }
    assert_eq!(coincidence_count, 1);
}

#[test]
fn profile_stays_absolute_in_a_pause_that_no_step_of_the_clock_has_caused() {
    for (status, answers_requests) in
        [("SuspendedEVSE", true), ("SuspendedEVSE", false), ("SuspendedEV", true), ("SuspendedEV", false)]
    {
        let mut harness = create_charging_station(Version::V16, 0, false);
        send_undated_status(&mut harness, status);
        advance_silent_pause(&mut harness, 600, answers_requests);
        let has_relative =
            harness.list_calls("SetChargingProfile").iter().any(|it| it.to_string().contains("Relative"));
        let remaining_s = get_remaining_s(&harness, 0);
        assert!(!has_relative && remaining_s.abs_diff(450 + 20) < 10, "remaining_s={remaining_s}, status={status}");
    }
}

/// Returns whether a car whose register stays at 1,500 Wh is stopped after an outage of 600 s.
pub fn is_stopped_after_outage(has_queue: bool, is_status_first: bool, status: &str) -> bool {
    let mut harness = create_charging_station(Version::V16, 0, false);
    harness.system.handle_disconnect("north");
    harness.advance_time(600);
    harness.connect();
    if is_status_first {
        harness.send_status(status);
    }
    for age_s in (10..600).rev().step_by(10).filter(|_| has_queue) {
        send_queued(&mut harness, age_s, |harness| harness.send_reading(1_500));
    }
    harness.send_reading(1_500);
    harness.send_status(status);
    harness.send_readings([1_500; 3]);
    harness.send_status("SuspendedEV");
    harness.send_readings([1_500; 10]);
    harness.has_remote_stop()
}

/// The car may have charged up to the cutoff, whichever status follows.
#[test]
fn frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_samples_in_a_pause() {
    for (has_queue, is_status_first) in [(false, false), (false, true), (true, false), (true, true)] {
        for status in ["Charging", "SuspendedEVSE", "SuspendedEV"] {
            assert!(
                is_stopped_after_outage(has_queue, is_status_first, status),
                "has_queue={has_queue}, is_status_first={is_status_first}, status={status}"
            );
        }
    }
}

#[test]
fn rejected_profile_of_one_transaction_leaves_those_of_the_next_absolute() {
    for version in VERSIONS {
        let mut harness = create_charging_station(version, 0, false);
        harness.rejects_call = |action, _| action == "SetChargingProfile";
        harness.send_readings([1_510, 1_520]);
        harness.send_stop(json!(1_520));
        harness.rejects_call = |_, _| false;
        harness.transaction_id = json!("second");
        harness.add_payment(6, 5_000);
        let start_time = harness.get_station_time();
        harness.send_start(1_520);
        harness.send_readings((1_570..=2_020).step_by(50));
        assert_eq!(harness.get_schedule(), (start_time, 100 + 450 + 20), "version={version:?}");
    }
}

fn has_phase_count(request: &Value) -> bool {
    request.to_string().contains("numberPhases")
}

#[test]
fn small_dc_connector_gets_profiles_without_a_phase_count() {
    for (version, drops_first_profile) in VERSIONS.into_iter().flat_map(|version| [(version, false), (version, true)]) {
        let mut harness = Harness::new_configured(version, 5_000, &CONFIG.replace("36000", "7200"));
        harness.station_epoch_s = Some(harness.epoch_s);
        harness.rejects_call = |_, payload| has_phase_count(payload);
        if drops_first_profile {
            harness.rejects_call = |action, payload| action == "SetChargingProfile" && has_phase_count(payload);
            harness.status_info = Some(json!({"reasonCode": "InvalidSchedule"}));
        }
        harness.advance_time(1);
        assert!(parse_schedule(&harness.list_calls("Start").pop().unwrap()).is_some());
        harness.send_start(1_000);
        assert!(!has_phase_count(&harness.list_calls("SetChargingProfile").pop().unwrap()));
        assert!(harness.get_schedule().0.is_some(), "the renewal must be absolute");
        harness.send_readings([1_020, 1_040]);
        harness.send_stop(json!(1_040));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![40], vec![]));
    }
}

/// The station cannot switch phases, and only the profile limits it to `maximum_power_w`, which is 2 Wh per second.
#[test]
fn three_phase_car_at_a_small_connector_gets_and_pays_its_energy() {
    const PAID_WH: u64 = 5_000;
    for version in VERSIONS {
        let mut harness = Harness::new_configured(version, PAID_WH as u32, &CONFIG.replace("36000", "7200"));
        harness.advance_time(1);
        harness.send_start(1_000_000);
        let mut delivered_wh = 0;
        while !harness.has_remote_stop() {
            delivered_wh +=
                if has_phase_count(&harness.list_calls("SetChargingProfile").pop().unwrap()) { 60 } else { 20 };
            harness.send_readings([1_000_000 + delivered_wh]);
        }
        harness.send_stop(json!(1_000_000 + delivered_wh));
        assert!((PAID_WH - 30..=PAID_WH + 54).contains(&delivered_wh), "delivered_wh={delivered_wh}");
        assert_eq!(harness.list_billed_wh(), [delivered_wh.min(PAID_WH) as u32]);
    }
}

#[test]
fn spike_does_not_withdraw_the_assumed_phase_count() {
    let mut harness = Harness::new_configured(Version::V16, 5_000, &CONFIG.replace("36000", "7200"));
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_readings([1_010, 90_000, 0, 1_040, 1_050, 1_060]);
    assert!(harness.list_calls("SetChargingProfile").iter().all(has_phase_count));
}
