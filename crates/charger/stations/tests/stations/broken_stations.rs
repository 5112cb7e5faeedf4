//! Stations that reuse transaction IDs, deliver nothing, or are replaced.

use cowbridge_stations::{ConnectorState, Version};
use serde_json::json;

use crate::harness::Harness;

fn send_boot(harness: &mut Harness) {
    harness.event_count = 0;
    harness.send_call("BootNotification", json!({}));
    harness.send_status("Available");
}

#[test]
fn reused_transaction_id_is_billed_and_stopped() {
    for (has_stop, starts_at_plug_in) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut harness = Harness::new_started(Version::V201, 5_000);
        harness.send_readings([1_100; 9]);
        if has_stop {
            harness.send_stop(json!(1_100));
        }
        send_boot(&mut harness);
        harness.advance_time(181);
        harness.add_payment(6, 300);
        if starts_at_plug_in {
            harness.send_event("Started", json!([{"value": 1_100}]), json!({"evse": {"id": 1}}));
            harness.send_event("Updated", json!([{"value": 1_100}]), json!({"transactionInfo": {"remoteStartId": 6}}));
        } else {
            harness.send_start(1_100);
        }
        harness.send_readings([1_200, 1_300]);
        let case = format!("has_stop={has_stop}, starts_at_plug_in={starts_at_plug_in}");
        assert!(harness.has_remote_stop(), "{case}");
        harness.send_stop(json!(1_350));
        assert_eq!(harness.list_billed_wh(), [100, 250], "{case}");
    }
}

#[test]
fn unpaid_transaction_with_a_reused_id_is_refused_and_counted() {
    let mut harness = Harness::new_started(Version::V201, 5_000);
    harness.send_readings([1_100]);
    harness.send_stop(json!(1_100));
    send_boot(&mut harness);
    harness.station_epoch_s = Some(1_700_000_000);
    let fields = json!({"evse": {"id": 1}, "idToken": {"idToken": "CARD"}});
    let response = harness.send_event("Started", json!([{"value": 1_100}]), fields);
    assert_eq!((&response["idTokenInfo"]["status"], harness.has_remote_stop()), (&json!("Invalid"), true));
    harness.send_stop(json!(1_150));
    assert_eq!((harness.list_billed_wh(), harness.system.get_status().unattributed_wh), (vec![100], 50));
}

#[test]
fn reused_id_with_an_equal_or_missing_start_reading_is_refused_and_counted() {
    for first_samples in [json!([{"value": 0}]), json!([])] {
        let mut harness = Harness::new(Version::V201, 5_000);
        harness.open_sessions.clear();
        harness.station_epoch_s = Some(1_700_000_000);
        let fields = json!({"evse": {"id": 1}, "idToken": {"idToken": "CARD"}});
        harness.send_event("Started", first_samples, fields.clone());
        harness.send_stop(json!(0));
        harness.advance_time(60);
        send_boot(&mut harness);
        harness.send_event("Started", json!([{"value": 0}]), fields);
        assert!(!harness.is_selling());
        harness.send_stop(json!(50));
        assert_eq!(harness.system.get_status().unattributed_wh, 50);
    }
}

fn run_session(harness: &mut Harness, delivered_wh: u64) {
    harness.add_payment(harness.closes.len() as u32 + 5, 5_000);
    harness.send_start(1_000);
    harness.send_stop(json!(1_000 + delivered_wh));
}

/// Returns a station that has ended every session at once for `duration_s`, while drivers paid whenever they could.
fn create_broken_station(duration_s: u64) -> Harness {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.open_sessions.clear();
    while harness.get_time().monotonic_s < duration_s {
        harness.skip_time(299);
        harness.advance_time(1);
        if harness.is_selling() {
            run_session(&mut harness, 0);
            send_boot(&mut harness);
        }
    }
    harness
}

#[test]
fn connector_that_delivers_nothing_sells_once_a_day() {
    let harness = create_broken_station(5 * 86_400);
    assert_eq!((harness.closes.len(), harness.is_selling()), (22, false));
    assert_eq!(harness.system.get_status().count_faults(), 1);
}

#[test]
fn repaired_connector_sells_again() {
    let repairs: [fn(&mut Harness); 3] = [send_boot, Harness::restart, |harness| harness.skip_time(86_400)];
    for repair in repairs {
        let mut harness = create_broken_station(86_400);
        assert!(!harness.is_selling());
        repair(&mut harness);
        harness.advance_time(1);
        for delivered_wh in [80, 0, 0] {
            assert!(harness.is_selling());
            run_session(&mut harness, delivered_wh);
        }
    }
}

#[test]
fn payments_without_a_car_suspend_no_connector() {
    let mut harness = Harness::new(Version::V16, 5_000);
    for sequence in 6..20 {
        harness.advance_time(182);
        assert!(harness.is_selling());
        harness.add_payment(sequence, 5_000);
    }
}

#[test]
fn socket_of_a_replaced_station_hides_no_fault() {
    let mut harness = Harness::new(Version::V201, 5_000);
    harness.open_sessions.clear();
    harness.send_call("StatusNotification", json!({"evseId": 1, "connectorId": 2, "connectorStatus": "Available"}));
    send_boot(&mut harness);
    harness.send_status("Faulted");
    assert_eq!(harness.system.get_status().stations[0].connectors[0].state, ConnectorState::Faulted);
}
