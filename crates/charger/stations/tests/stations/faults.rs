//! The faults that the status lists, and a technician's commands.

use cowbridge_protocol::FaultCause::{self, *};
use cowbridge_stations::{MaintenanceError, MaintenanceRequest, Version};
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

fn create_idle_station(version: Version) -> Harness {
    let mut harness = Harness::new(version, 1_000);
    harness.open_sessions.clear();
    harness
}

/// Returns each cause, and whether it stops sales.
fn list_faults(harness: &mut Harness) -> Vec<(FaultCause, bool)> {
    harness.system.poll_status().faults.iter().map(|it| (it.fault.cause, it.fault.is_out_of_service)).collect()
}

fn send_error(harness: &mut Harness, ocpp_id: u32, status: &str, error_code: &str) {
    harness.send_call("StatusNotification", json!({"connectorId": ocpp_id, "status": status, "errorCode": error_code}));
}

fn send_problem(harness: &mut Harness, component: &str, value: &str) {
    let event = json!({"component": {"name": component}, "variable": {"name": "problem"}, "actualValue": value});
    harness.send_call("NotifyEvent", json!({"eventData": [event]}));
}

fn request_reset(harness: &mut Harness) {
    let request = MaintenanceRequest::ResetStation { station_id: "north".into(), is_hard: true };
    harness.system.request_maintenance(request, harness.get_time()).unwrap();
}

#[test]
fn error_code_lasts_until_another_cause_or_a_recovery_and_keeps_its_duration() {
    let mut harness = create_idle_station(Version::V16);
    send_error(&mut harness, 1, "Available", "HighTemperature");
    assert_eq!(list_faults(&mut harness), [(HighTemperature, false)]);
    harness.advance_time(90);
    send_error(&mut harness, 1, "Faulted", "HighTemperature");
    assert_eq!(harness.system.poll_status().faults[0].duration_s, 90);
    for (status, error_code, expected) in [
        ("Faulted", "NoError", vec![(HighTemperature, true)]),
        ("Faulted", "Offline", vec![(OtherError, true)]),
        ("Unavailable", "NoError", vec![(Unavailable, true)]),
        ("Available", "WeakSignal", vec![(WeakSignal, false)]),
        ("Faulted", "NoError", vec![(Faulted, true)]),
        ("Available", "NoError", vec![]),
    ] {
        send_error(&mut harness, 1, status, error_code);
        assert_eq!(list_faults(&mut harness), expected, "status={status} error_code={error_code}");
    }
}

#[test]
fn error_of_the_whole_station_ends_when_a_connector_recovers() {
    let mut harness = create_idle_station(Version::V16);
    send_error(&mut harness, 0, "Faulted", "UnderVoltage");
    assert_eq!(list_faults(&mut harness), [(UnderVoltage, true)]);
    send_error(&mut harness, 1, "Preparing", "NoError");
    assert_eq!(list_faults(&mut harness), []);
}

#[test]
fn problems_of_components_end_separately_and_survive_a_reconnection() {
    let mut harness = create_idle_station(Version::V201);
    ["FiscalMetering", "PowerContactor"].into_iter().for_each(|name| send_problem(&mut harness, name, "true"));
    harness.send_status("Faulted");
    assert_eq!(list_faults(&mut harness), [(PowerSwitchFailure, true), (PowerMeterFailure, true)]);
    harness.system.handle_disconnect("north");
    assert_eq!(list_faults(&mut harness), [(PowerSwitchFailure, true), (PowerMeterFailure, true), (Offline, true)]);
    harness.connect();
    assert_eq!(list_faults(&mut harness), [(PowerSwitchFailure, true), (PowerMeterFailure, true)]);
    send_problem(&mut harness, "PowerContactor", "false");
    assert_eq!(list_faults(&mut harness), [(PowerMeterFailure, true)]);
    harness.send_status("Available");
    assert_eq!(list_faults(&mut harness), []);
}

#[test]
fn cause_outlasts_a_power_cut_of_the_station_until_the_connector_recovers() {
    let mut harness = create_idle_station(Version::V16);
    send_error(&mut harness, 1, "Faulted", "GroundFailure");
    assert_eq!(list_faults(&mut harness), [(GroundFailure, true)]);
    harness.system.handle_disconnect("north");
    harness.advance_time(700);
    assert_eq!(list_faults(&mut harness), [(GroundFailure, true), (Offline, true)]);
    harness.connect();
    harness.send_call("BootNotification", json!({}));
    send_error(&mut harness, 1, "Faulted", "NoError");
    assert_eq!(list_faults(&mut harness), [(GroundFailure, true)]);
    assert_eq!(harness.system.poll_status().faults[0].duration_s, 700);
    send_error(&mut harness, 1, "Available", "NoError");
    assert_eq!(list_faults(&mut harness), []);
}

#[test]
fn warning_does_not_hide_a_suspension() {
    let mut harness = create_idle_station(Version::V16);
    for sequence in 6..20 {
        if harness.is_selling() {
            harness.add_payment(sequence, 1_000);
            harness.send_start(1_000);
            harness.send_stop(json!(1_000));
            send_error(&mut harness, 1, "Available", "WeakSignal");
        }
    }
    assert_eq!(list_faults(&mut harness), [(WeakSignal, true), (FailedSessions, true)]);
}

#[test]
fn implausible_readings_are_a_fault_until_a_correct_session() {
    let mut harness = Harness::new_started(Version::V16, 1_000);
    harness.send_stop(json!(null));
    harness.send_status("Available");
    assert_eq!(list_faults(&mut harness), [(ImplausibleReadings, false)]);
    harness.add_payment(6, 1_000);
    harness.send_start(1_000);
    harness.send_readings([1_100]);
    harness.send_stop(json!(1_100));
    assert_eq!(list_faults(&mut harness), []);
}

#[test]
fn reset_of_a_hung_station_bills_the_last_reading() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 1_000);
        harness.send_readings([1_100]);
        harness.ignores_call = |action, _| action != "Reset";
        request_reset(&mut harness);
        harness.advance_time(29);
        assert!(harness.has_remote_stop() && harness.list_calls("Reset").is_empty());
        harness.advance_time(12);
        let expected = json!({"type": if version == Version::V16 { "Hard" } else { "Immediate" }});
        assert_eq!((harness.list_calls("Reset"), &harness.maintenance_results[..]), (vec![expected], &[Ok(())][..]));
        harness.ignores_call = |_, _| false;
        harness.connect();
        harness.send_call("BootNotification", json!({}));
        harness.send_status("Available");
        harness.advance_time(600);
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![100], true), "version={version:?}");
    }
}

#[test]
fn reset_returns_a_payment_that_has_not_started() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 1_000);
        request_reset(&mut harness);
        harness.advance_time(5);
        assert_eq!((harness.list_billed_wh(), harness.list_calls("Reset").len()), (vec![0], 1));
    }
}

#[test]
fn failed_command_is_reported_and_never_repeated() {
    let mut harness = create_idle_station(Version::V16);
    harness.rejects_call = |action, _| action == "Reset";
    request_reset(&mut harness);
    assert!(!harness.is_selling());
    harness.advance_time(1);
    harness.ignores_call = |action, _| action == "Reset";
    request_reset(&mut harness);
    harness.advance_time(60);
    request_reset(&mut harness);
    harness.advance_time(1);
    harness.connect();
    harness.advance_time(60);
    let expected =
        [MaintenanceError::Refused("Rejected".into()), MaintenanceError::NoAnswer, MaintenanceError::NoAnswer];
    assert_eq!(harness.maintenance_results, expected.map(Err));
    assert_eq!((harness.list_calls("Reset").len(), harness.is_selling()), (3, true));
}
