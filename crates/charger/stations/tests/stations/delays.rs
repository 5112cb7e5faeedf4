//! A session closes only once its station has been heard, and then starts no other car.

use cowbridge_stations::Version;
use serde_json::json;

use crate::harness::{CONFIG, Harness, VERSIONS};

/// Returns a station whose messages have timestamps, and that has accepted the remote start.
fn create_waiting_station(version: Version) -> Harness {
    let mut harness = Harness::new(version, 5_000);
    harness.station_epoch_s = Some(1_700_000_000);
    harness.advance_time(1);
    harness
}

#[test]
fn dead_link_refunds_no_running_session() {
    for version in VERSIONS {
        for (is_stop_requested, outage_s) in [(true, 20), (false, 300)] {
            let mut harness = create_waiting_station(version);
            harness.ignores_call = |_, _| true;
            harness.open_sessions[0].is_stop_requested = is_stop_requested;
            harness.advance_time(outage_s);
            harness.ignores_call = |_, _| false;
            assert_eq!(harness.send_start(1_000), "Accepted");
            harness.send_stop(json!(1_200));
            assert_eq!(harness.list_billed_wh(), [200]);
        }
    }
}

#[test]
fn cancelled_session_waits_for_a_start_behind_other_messages() {
    let mut harness = create_waiting_station(Version::V16);
    harness.defers_responses = true;
    harness.open_sessions[0].is_stop_requested = true;
    harness.advance_time(1);
    for _ in 0..5 {
        harness.send_call("Heartbeat", json!({}));
        harness.send_deferred_responses();
    }
    assert_eq!(harness.send_start(1_000), "Accepted");
}

#[test]
fn station_that_answers_no_probe_still_releases_its_connector() {
    let mut harness = create_waiting_station(Version::V16);
    harness.ignores_call = |action, _| action == "GetConfiguration";
    for _ in 0..14 {
        harness.advance_time(30);
        harness.send_call("Heartbeat", json!({}));
    }
    assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![0], true));
}

#[test]
fn stop_that_waited_for_a_paused_charger_is_billed() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 5_000);
        harness.open_sessions[0].is_stop_requested = true;
        harness.advance_time(1);
        harness.skip_time(300);
        harness.defers_responses = true;
        harness.advance_time(1);
        harness.send_stop(json!(1_060));
        assert_eq!(harness.list_billed_wh(), [60]);
    }
}

#[test]
fn energy_before_a_delayed_start_message_is_billed_and_moves_the_cutoff() {
    for version in VERSIONS {
        let mut harness = create_waiting_station(version);
        harness.skip_time(100);
        harness.station_epoch_s = Some(1_700_000_000 - 100);
        harness.send_start(1_000);
        for index in 1..=10 {
            harness.station_epoch_s = harness.station_epoch_s.map(|epoch_s| epoch_s + 10);
            harness.send_reading(1_000 + 50 * index);
        }
        // A profile is renewed once its cutoff is off by one sampling interval.
        assert!(harness.get_cutoff_s().abs_diff(100 + 450 + 20) < 10);
        harness.send_stop(json!(1_500));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![500], vec![]));
    }
}

#[test]
fn slow_car_is_not_stopped_after_a_pause_of_the_charger() {
    let mut harness = Harness::new_started(Version::V16, 2_000);
    harness.skip_time(300);
    harness.advance_time(1);
    harness.send_readings([1_300]);
    assert!(!harness.has_remote_stop());
}

#[test]
fn event_that_a_departure_overtakes_is_billed() {
    let mut harness = create_waiting_station(Version::V201);
    harness.send_start(1_000);
    harness.send_status("Occupied");
    harness.advance_time(10);
    harness.send_status("Available");
    harness.send_event("Updated", json!([{"value": 1_090}]), json!({"transactionInfo": {"chargingState": "Charging"}}));
    harness.send_stop(json!(1_100));
    assert_eq!(harness.list_billed_wh(), [100]);
}

#[test]
fn lapsed_payment_bills_a_queued_start_and_refuses_a_later_car() {
    for version in VERSIONS {
        for (is_stop_requested, outage_s) in [(true, 10), (false, 200)] {
            for (start_age_s, expected) in [(0, "Invalid"), (10, "Accepted")] {
                let mut harness = create_waiting_station(version);
                harness.system.handle_disconnect("north");
                harness.open_sessions[0].is_stop_requested = is_stop_requested;
                harness.advance_time(outage_s);
                (if is_stop_requested { Harness::restart } else { Harness::connect })(&mut harness);
                harness.send_status("Available");
                harness.advance_time(3);
                harness.station_epoch_s = Some(1_700_000_000 - start_age_s);
                assert_eq!(harness.send_start(1_000), expected);
                harness.send_stop(json!(1_030));
                assert_eq!(harness.list_billed_wh(), [if expected == "Accepted" { 30 } else { 0 }]);
            }
        }
    }
}

#[test]
fn lapsed_payment_refuses_a_later_car_without_a_timestamp_in_the_status() {
    // Error of the station's clock, age of the start, whether a status shows a new car.
    for (clock_error_s, start_age_s, has_new_car, expected) in [
        (0, 0, false, "Invalid"),
        (0, 0, true, "Invalid"),
        (0, 10, false, "Accepted"),
        (0, 10, true, "Accepted"),
        (-7_200, 0, true, "Invalid"),
        (7_200, 0, true, "Invalid"),
        (-7_200, 10, false, "Invalid"),
        (7_200, 10, false, "Invalid"),
    ] {
        for (is_stop_requested, outage_s) in [(true, 10), (false, 200)] {
            let mut harness = Harness::new(Version::V16, 5_000);
            harness.advance_time(1);
            harness.system.handle_disconnect("north");
            harness.open_sessions[0].is_stop_requested = is_stop_requested;
            harness.advance_time(outage_s);
            harness.connect();
            harness.send_status("Available");
            harness.advance_time(3);
            if has_new_car {
                harness.send_status("Preparing");
            }
            harness.station_epoch_s = Some(harness.epoch_s + clock_error_s - start_age_s);
            let case = format!("clock_error_s={clock_error_s}, start_age_s={start_age_s}, has_new_car={has_new_car}");
            assert_eq!(harness.send_start(1_000), expected, "{case}");
            harness.send_stop(json!(1_030));
            assert_eq!(harness.list_billed_wh(), [if expected == "Accepted" { 30 } else { 0 }], "{case}");
        }
    }
}

#[test]
fn preparing_shows_a_car_only_if_the_station_holds_no_remote_start() {
    for is_accepted in [false, true] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.rejects_call = if is_accepted { |_, _| false } else { |action, _| action.contains("Start") };
        harness.advance_time(100);
        let start_count = harness.list_calls("Start").len();
        harness.rejects_call = |_, _| false;
        if is_accepted {
            harness.send_status("Preparing");
            harness.connect();
        }
        harness.send_status("Preparing");
        assert_eq!(harness.list_calls("Start").len() - start_count, usize::from(!is_accepted));
    }
}

#[test]
fn outage_before_the_first_remote_start_does_not_extend_the_payment() {
    for (status, start_count) in [("Available", 0), ("Preparing", 1)] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.system.handle_disconnect("north");
        harness.advance_time(170);
        harness.connect();
        harness.send_status(status);
        harness.advance_time(200);
        assert_eq!((harness.list_calls("Start").len(), harness.list_billed_wh()), (start_count, vec![0]));
    }
}

#[test]
fn station_that_keeps_reconnecting_releases_its_connector() {
    for is_started in [false, true] {
        let mut harness = create_waiting_station(Version::V16);
        if is_started {
            harness.send_start(1_000);
        }
        for _ in 0..10 {
            harness.connect();
            harness.send_status("Available");
            harness.advance_time(40);
        }
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![0], true));
    }
}

#[test]
fn heartbeats_keep_a_paused_session_open() {
    let mut harness = Harness::new_configured(Version::V16, 5_000, &format!("maximum_pause_s = 100000{CONFIG}"));
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_status("SuspendedEV");
    for _ in 0..25 {
        harness.advance_time(3_600);
        harness.send_call("Heartbeat", json!({}));
    }
    assert!(harness.closes.is_empty());
}
