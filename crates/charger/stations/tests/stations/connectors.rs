//! A connector that can sell is never stuck, and a session ends with its car's departure.

use cowbridge_stations::{Flag, Version};
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

#[test]
fn second_car_does_not_charge_on_the_first_payment() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 5_000);
        harness.send_charging_state("Charging");
        harness.send_readings([1_100]);
        harness.send_status("Available");
        assert!(harness.has_remote_stop());
        harness.send_readings([1_100]);
        harness.send_charging_state("Charging");
        harness.send_readings([1_200, 1_300]);
        harness.send_stop(json!(1_300));
        assert_eq!((harness.list_billed_wh(), harness.system.get_status().unattributed_wh), (vec![100], 200));
    }
}

#[test]
fn samples_after_a_departure_do_not_keep_the_session_open() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 5_000);
        harness.send_charging_state("Charging");
        harness.send_readings([1_100]);
        harness.send_status("Available");
        harness.send_readings([1_100; 20]);
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![100], true));
    }
}

#[test]
fn statuses_that_overtake_a_queued_stop_do_not_lower_the_bill() {
    let mut harness = Harness::new_started(Version::V16, 5_000);
    harness.send_status("Charging");
    harness.system.handle_disconnect("north");
    harness.advance_time(600);
    harness.connect();
    harness.send_status("Available");
    harness.send_status("Preparing");
    harness.send_stop(json!(4_000));
    assert_eq!(harness.list_billed_wh(), [3_000]);
}

#[test]
fn reboot_without_a_stop_releases_the_connector() {
    for (version, status) in [(Version::V16, "Preparing"), (Version::V201, "Occupied")] {
        let mut harness = Harness::new_started(version, 40_000);
        harness.send_readings([1_009]);
        harness.send_call("BootNotification", json!({}));
        harness.send_status(status);
        harness.advance_time(181);
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![9], true));
    }
}

#[test]
fn accepted_stop_that_is_never_reported_releases_the_connector() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 300);
        harness.send_readings([1_100, 1_200]);
        harness.advance_time(181);
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![200], true));
    }
}

#[test]
fn connector_sells_after_a_stop_while_the_cable_is_in() {
    let mut harness = Harness::new_started(Version::V16, 5_000);
    harness.send_status("Charging");
    harness.send_stop(json!(1_000));
    assert!(harness.is_selling());
    harness.send_status("Finishing");
    assert!(harness.is_selling());
    harness.add_payment(6, 500);
    assert_eq!(harness.list_calls("Start").len(), 2);
}

#[test]
fn start_is_repeated_once_the_cable_is_in() {
    for (version, status) in [(Version::V16, "Preparing"), (Version::V201, "Occupied")] {
        let mut harness = Harness::new(version, 5_000);
        harness.rejects_call = |action, _| action.contains("Start");
        harness.advance_time(5);
        harness.rejects_call = |_, _| false;
        harness.send_status(status);
        let has_profile = harness.list_calls("Start").into_iter().map(|call| call.get("chargingProfile").is_some());
        assert_eq!(has_profile.collect::<Vec<_>>(), [true, false, true]);
        assert_eq!(harness.list_flags(), []);
    }
}

#[test]
fn transaction_that_lasts_until_the_cable_is_removed_serves_two_sessions() {
    let mut harness = Harness::new_started(Version::V201, 300);
    harness.send_status("Occupied");
    harness.send_readings([1_100, 1_200]);
    harness.send_event("Updated", json!([{"value": 1_210}]), json!({"triggerReason": "RemoteStop"}));
    harness.send_readings([1_210; 3]);
    assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![210], true));
    harness.add_payment(6, 5_000);
    harness.send_event("Updated", json!([]), json!({"transactionInfo": {"remoteStartId": 6}}));
    harness.send_readings([1_310, 1_410]);
    harness.send_stop(json!(1_410));
    assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![210, 200], vec![]));
    assert_eq!(harness.system.get_status().unattributed_wh, 0);
}

#[test]
fn fault_of_the_whole_station_ends_without_a_notification() {
    let recoveries: [fn(&mut Harness); 3] =
        [Harness::connect, Harness::restart, |harness| harness.send_status("Preparing")];
    for recover in recoveries {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.open_sessions.clear();
        harness.send_call("StatusNotification", json!({"connectorId": 0, "status": "Faulted"}));
        assert_eq!(harness.system.get_status().count_faults(), 1);
        recover(&mut harness);
        assert!(harness.is_selling());
    }
}

#[test]
fn connector_that_cannot_sell_is_asked_for_its_status() {
    for (status, expected_count) in [("Available", 0), ("Unavailable", 2)] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.open_sessions.clear();
        harness.send_status(status);
        let initial_count = harness.list_calls("Trigger").len();
        harness.advance_time(120);
        assert_eq!(harness.list_calls("Trigger").len() - initial_count, expected_count);
    }
}

#[test]
fn each_socket_of_an_evse_is_asked_for_its_status() {
    for (reported_ids, expected_ids) in [(&[1][..], &[1, 2][..]), (&[1, 2], &[1, 2, 3]), (&[1, 3], &[1, 2, 3])] {
        let mut harness = Harness::new(Version::V201, 5_000);
        harness.open_sessions.clear();
        for socket_id in reported_ids {
            let status = json!({"evseId": 1, "connectorId": socket_id, "connectorStatus": "Faulted"});
            harness.send_call("StatusNotification", status);
        }
        harness.connect();
        // The requests of a new connection, and then those of the next minute.
        for duration_s in [2, 60] {
            let request_count = harness.list_calls("Trigger").len();
            harness.advance_time(duration_s);
            let requests = harness.list_calls("Trigger").split_off(request_count);
            assert_eq!(Vec::from_iter(requests.iter().map(|it| it["evse"]["connectorId"].clone())), expected_ids);
        }
    }
}

#[test]
fn availability_events_count_as_statuses() {
    let create_event = |component, variable, socket_id, value| {
        let component = json!({"name": component, "evse": {"id": 1, "connectorId": socket_id}});
        json!({"component": component, "variable": {"name": variable}, "actualValue": value})
    };
    let mut harness = Harness::new(Version::V201, 5_000);
    harness.open_sessions.clear();
    for (events, is_selling) in [
        (vec![create_event("Connector", "Problem", 1, "true"), create_event("EVSE", "Power", 1, "0")], true),
        (vec![create_event("Connector", "AvailabilityState", 1, "Faulted")], false),
        (
            vec![
                create_event("Connector", "AvailabilityState", 1, "Unavailable"),
                create_event("connector", "availabilityState", 2, "Occupied"),
            ],
            true,
        ),
    ] {
        assert_eq!(harness.send_call("NotifyEvent", json!({"eventData": events})), json!({}));
        assert_eq!(harness.is_selling(), is_selling, "events={events:?}");
    }
}

#[test]
fn unanswered_profile_delays_a_stop_by_at_most_two_seconds() {
    for version in VERSIONS {
        let mut harness = Harness::new(version, 160);
        harness.ignores_call = |action, _| action == "SetChargingProfile";
        harness.advance_time(1);
        harness.send_start(1_000);
        harness.advance_time(1);
        harness.send_reading(1_010);
        harness.advance_time(1);
        assert_eq!((harness.has_remote_stop(), harness.list_flags()), (true, vec![Flag::ProfileRejected]));
    }
}

#[test]
fn unanswered_settings_delay_a_start_by_at_most_two_seconds() {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.ignores_call = |action, _| action == "ChangeConfiguration";
    harness.send_call("BootNotification", json!({}));
    harness.advance_time(2);
    assert_eq!(harness.list_calls("Start").len(), 1);
    assert_eq!(harness.system.get_status().stations[0].rejected_settings, ["MeterValueSampleInterval"]);
}
