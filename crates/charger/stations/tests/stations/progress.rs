//! What a driver sees of a session, and the driver's stop.

use cowbridge_stations::{SessionPhase, SessionProgress};
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

#[track_caller]
fn assert_progress(harness: &Harness, phase: SessionPhase, delivered_wh: u32, power_w: Option<u32>) {
    assert_eq!(harness.system.get_progress(5).unwrap(), SessionProgress { phase, delivered_wh, power_w });
}

#[test]
fn progress_follows_a_session_that_is_stopped_early() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 5_000);
        harness.advance_time(1);
        assert_progress(&harness, SessionPhase::WaitingForCar, 0, Some(0));
        harness.send_start(1_000);
        assert_progress(&harness, SessionPhase::Charging, 0, None);
        harness.send_readings([1_030]);
        assert_progress(&harness, SessionPhase::Charging, 30, Some(10_800));
        harness.send_charging_state("SuspendedEV");
        assert_progress(&harness, SessionPhase::WaitingForCar, 30, Some(0));
        harness.open_sessions[0].is_stop_requested = true;
        harness.advance_time(1);
        assert_progress(&harness, SessionPhase::Stopping, 30, Some(0));
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(1_033));
        assert_progress(&harness, SessionPhase::Ended, 33, Some(0));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![33], vec![]));
    }
}

#[test]
fn stop_before_the_start_returns_the_payment_at_once() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 5_000);
        harness.advance_time(1);
        harness.open_sessions[0].is_stop_requested = true;
        harness.advance_time(1);
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![0], vec![]));
        assert_eq!(harness.send_start(1_000), "Invalid");
        assert!(harness.has_remote_stop());
    }
}

#[test]
fn stop_during_an_outage_survives_a_restart_and_refunds_no_delivered_energy() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 5_000);
        harness.advance_time(1);
        harness.system.handle_disconnect("north");
        harness.open_sessions[0].is_stop_requested = true;
        harness.advance_time(300);
        harness.open_sessions[0].is_stop_requested = false;
        harness.restart();
        harness.advance_time(5);
        assert_eq!(harness.send_start(1_000), "Accepted");
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(4_000));
        assert_eq!(harness.list_billed_wh(), [3_000]);
    }
}

#[test]
fn power_of_a_disconnected_station_is_unknown() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 5_000);
        harness.advance_time(1);
        harness.system.handle_disconnect("north");
        assert_progress(&harness, SessionPhase::WaitingForCar, 0, None);
    }
}
