//! Open bugs of metering. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_stations::Version;
use serde_json::json;

use crate::harness::Harness;
use crate::restarts::{create_charging_station, restart_after};

#[test]
#[should_panic(expected = "the lifetime register does not change the bill")]
fn count_from_zero_is_billed_in_full_after_a_clock_aligned_sample() {
    let [control, billed_wh] = [false, true].map(|has_lifetime_sample| {
        let mut harness = Harness::new_started_at(Version::V16, 5_000, 0);
        harness.send_readings([100, 200]);
        if has_lifetime_sample {
            let samples = json!([{"value": 120_200, "context": "Sample.Clock"}]);
            harness.send_call("MeterValues", json!({"connectorId": 1, "meterValue": [{"sampledValue": samples}]}));
        }
        harness.send_readings([300, 400]);
        harness.advance_time(10);
        harness.send_stop(json!(500));
        harness.list_billed_wh()
    });
    assert_eq!(control, [500], "control");
    assert_eq!(billed_wh, [500], "the lifetime register does not change the bill");
}

/// The payer has requested no long pause. Release 0.4.0 stops the station after two hours.
#[test]
#[should_panic(expected = "a false pause ends within two hours")]
fn frozen_meter_that_reports_a_pause_is_stopped_within_two_hours() {
    let [control, is_stopped] = ["Charging", "SuspendedEV"].map(|state| {
        let mut harness = Harness::new_started(Version::V16, 1_000);
        harness.send_readings([1_100]);
        harness.send_charging_state(state);
        harness.send_readings([1_100; 730]);
        harness.has_remote_stop()
    });
    assert!(control, "control");
    assert!(is_stopped, "a false pause ends within two hours");
}

/// In the control, the car takes another 100 Wh before its pause.
#[test]
#[should_panic(expected = "a paused car keeps its session")]
fn car_that_pauses_for_a_whole_downtime_is_not_stopped() {
    let [control, is_stopped] = [1_200, 1_100].map(|register_wh| {
        let mut harness = create_charging_station(Version::V16, 2_000);
        restart_after(&mut harness, 600, 0);
        for age_s in (0..=590).rev().step_by(10) {
            harness.advance_time(1);
            harness.station_epoch_s = Some(1_700_000_000 - age_s);
            harness.send_reading(register_wh);
        }
        harness.send_status("SuspendedEV");
        harness.send_readings([register_wh; 10]);
        harness.has_remote_stop()
    });
    assert!(!control, "control");
    assert!(!is_stopped, "a paused car keeps its session");
}

#[test]
#[should_panic(expected = "the energy of the downtime is billed")]
fn energy_of_a_downtime_is_billed_although_both_clocks_have_stopped() {
    let [control, billed_wh] = [0, 300].map(|lag_s| {
        let mut harness = create_charging_station(Version::V16, 20_000);
        harness.station_epoch_s = harness.station_epoch_s.map(|epoch_s| epoch_s - lag_s);
        restart_after(&mut harness, 300, -lag_s);
        harness.send_reading(4_100);
        harness.send_stop(json!(4_100));
        harness.list_billed_wh()
    });
    assert_eq!(control, [3_100], "control");
    assert_eq!(billed_wh, [3_100], "the energy of the downtime is billed");
}
