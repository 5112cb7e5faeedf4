//! After an outage, a payment still bills only its own car, and all of that car's energy.

use cowbridge_stations::Version;
use serde_json::{Value, json};

use crate::harness::{Harness, VERSIONS};

fn interrupt_link(harness: &mut Harness, duration_s: u64) {
    harness.system.handle_disconnect("north");
    harness.advance_time(duration_s);
    harness.connect();
}

fn send_unnamed_sample(harness: &mut Harness, register_wh: u64) {
    let meter_values = json!([{"sampledValue": [{"value": register_wh}]}]);
    harness.send_call("MeterValues", json!({"connectorId": 1, "evseId": 1, "meterValue": meter_values}));
}

#[test]
fn no_reconnection_repeats_a_start_that_could_begin_after_its_timeout() {
    for version in VERSIONS {
        // Outage, status after it, expected remote starts.
        for (outage_s, status, start_count) in
            [(30, "Available", 2), (100, "Available", 1), (100, "Occupied", 2), (540, "Occupied", 1)]
        {
            let mut harness = Harness::new(version, 5_000);
            harness.advance_time(1);
            interrupt_link(&mut harness, outage_s);
            harness.send_status(status);
            harness.advance_time(181);
            let case = format!("version={version:?}, outage_s={outage_s}, status={status}");
            assert_eq!((harness.list_calls("Start").len(), harness.list_billed_wh()), (start_count, vec![0]), "{case}");
        }
    }
}

#[test]
fn payment_from_before_a_long_downtime_is_returned_without_a_start() {
    for (downtime_s, start_count) in [(20, 1), (3_600, 0)] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.open_sessions[0].start_time = harness.epoch_s;
        harness.epoch_s += downtime_s;
        harness.restart();
        harness.send_status("Preparing");
        harness.advance_time(181);
        assert_eq!((harness.list_calls("Start").len(), harness.list_billed_wh()), (start_count, vec![0]));
    }
}

#[test]
fn lost_stop_does_not_bill_the_next_car() {
    for status in ["Available", "Charging"] {
        for has_boot in [false, true] {
            let mut harness = Harness::new_started(Version::V16, 5_000);
            harness.send_readings([1_100, 1_200]);
            interrupt_link(&mut harness, 120);
            if has_boot {
                harness.send_call("BootNotification", json!({}));
            }
            harness.send_status(status);
            send_unnamed_sample(&mut harness, 1_300);
            let start = json!({"connectorId": 1, "idTag": "CARD", "meterStart": 1_200});
            let other_id = harness.send_call("StartTransaction", start)["transactionId"].take();
            harness.send_status("Charging");
            harness.send_call("StopTransaction", json!({"transactionId": other_id, "meterStop": 1_900}));
            for _ in 0..19 {
                harness.advance_time(10);
                send_unnamed_sample(&mut harness, 1_900);
            }
            let energies_wh = (harness.list_billed_wh(), harness.system.get_status().unattributed_wh);
            assert_eq!(energies_wh, (vec![200], 700), "status={status}, has_boot={has_boot}");
        }
    }
}

#[test]
fn station_that_never_names_its_transaction_is_metered_again_after_an_outage() {
    let mut harness = Harness::new_started(Version::V16, 5_000);
    interrupt_link(&mut harness, 60);
    for register_wh in [1_700, 1_800, 1_900, 2_000] {
        harness.advance_time(10);
        send_unnamed_sample(&mut harness, register_wh);
    }
    harness.send_status("Available");
    harness.advance_time(181);
    assert_eq!(harness.list_billed_wh(), [1_000]);
}

#[test]
fn idle_consumption_after_a_reboot_neither_extends_nor_bills_the_session() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 5_000);
        harness.send_readings([1_100]);
        harness.send_call("BootNotification", json!({}));
        harness.send_status("Available");
        for register_wh in 1_101..1_120 {
            harness.advance_time(10);
            send_unnamed_sample(&mut harness, register_wh);
        }
        assert_eq!((harness.list_billed_wh(), harness.is_selling()), (vec![100], true));
    }
}

#[test]
fn queued_events_are_billed_after_the_status_that_shows_the_departure() {
    for is_marked_offline in [false, true] {
        let mut harness = Harness::new_started(Version::V201, 5_000);
        harness.send_charging_state("Charging");
        harness.send_readings([1_100]);
        interrupt_link(&mut harness, 120);
        harness.send_status("Available");
        for (state, register_wh) in
            [("Charging", 1_200), ("SuspendedEV", 1_300), ("Charging", 1_300), ("Charging", 1_400)]
        {
            let fields = json!({"offline": is_marked_offline, "transactionInfo": {"chargingState": state}});
            harness.send_event("Updated", json!([{"value": register_wh}]), fields);
        }
        harness.send_stop(json!(1_500));
        assert_eq!(harness.list_billed_wh(), [500], "is_marked_offline={is_marked_offline}");
    }
}

#[test]
fn queued_departure_still_keeps_a_second_car_off_the_payment() {
    let mut harness = Harness::new_started(Version::V201, 5_000);
    harness.send_charging_state("Charging");
    interrupt_link(&mut harness, 120);
    harness.send_status("Available");
    for (state, register_wh) in [("Charging", 1_200), ("Idle", 1_300), ("Charging", 1_400)] {
        let fields = json!({"offline": true, "transactionInfo": {"chargingState": state}});
        harness.send_event("Updated", json!([{"value": register_wh}]), fields);
    }
    harness.send_stop(json!(1_500));
    assert_eq!(harness.list_billed_wh(), [300]);
}

#[test]
fn paused_transaction_that_sends_events_survives_a_boot() {
    let mut harness = Harness::new_started(Version::V201, 5_000);
    harness.send_readings([1_100]);
    harness.send_charging_state("SuspendedEV");
    harness.send_call("BootNotification", json!({}));
    harness.send_readings([1_100; 40]);
    harness.send_charging_state("Charging");
    harness.send_readings([1_200]);
    harness.send_stop(json!(1_200));
    assert_eq!(harness.list_billed_wh(), [200]);
}

/// Returns the start of an absolute profile and its cutoff, in seconds of the station's clock.
fn parse_absolute_profile(call: &Value) -> (i64, i64) {
    assert_eq!(call["chargingProfile"]["chargingProfileKind"], "Absolute");
    let schedule = &call["chargingProfile"]["chargingSchedule"][0];
    let start_s = schedule["startSchedule"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap().as_second();
    (start_s, start_s + schedule["chargingSchedulePeriod"][1]["startPeriod"].as_i64().unwrap())
}

#[test]
fn profile_of_a_transaction_that_began_at_plug_in_ends_with_the_payment_by_the_stations_clock() {
    const CLOCK_ERROR_S: i64 = -7_200;
    let get_station_time = |harness: &Harness| harness.get_time().unix_s + CLOCK_ERROR_S;
    let send_event = |harness: &mut Harness, event_type, register_wh: u64, mut fields: Value| {
        fields["timestamp"] = json!(jiff::Timestamp::from_second(get_station_time(harness)).unwrap().to_string());
        fields["evse"] = json!({"id": 1});
        harness.send_event(event_type, json!([{"value": register_wh}]), fields);
    };
    let mut harness = Harness::new(Version::V201, 5_000);
    harness.open_sessions.clear();
    harness.send_status("Occupied");
    let plug_in_time = get_station_time(&harness);
    send_event(&mut harness, "Started", 1_000, json!({}));
    for (sequence, register_wh) in [(5, 1_000), (6, 1_050)] {
        harness.advance_time(900);
        harness.add_payment(sequence, 5_000);
        // 5,000 Wh take 500 s, and the profile allows two more sampling intervals.
        let expected = (plug_in_time, get_station_time(&harness) + 520);
        assert_eq!(parse_absolute_profile(&harness.list_calls("Start").pop().unwrap()), expected);
        send_event(&mut harness, "Updated", register_wh, json!({"transactionInfo": {"remoteStartId": sequence}}));
        harness.advance_time(20);
        send_event(&mut harness, "Updated", register_wh + 50, json!({}));
        let expected = (plug_in_time, get_station_time(&harness) + 515);
        assert_eq!(parse_absolute_profile(&harness.list_calls("SetChargingProfile").pop().unwrap()), expected);
        send_event(&mut harness, "Updated", register_wh + 50, json!({"triggerReason": "RemoteStop"}));
    }
}

#[test]
fn slow_car_with_unnamed_samples_is_not_stopped_after_a_long_outage() {
    let mut harness = Harness::new_started(Version::V16, 2_000);
    interrupt_link(&mut harness, 300);
    for register_wh in (1_310..1_400).step_by(10) {
        harness.advance_time(10);
        send_unnamed_sample(&mut harness, register_wh);
    }
    assert!(!harness.has_remote_stop());
}

#[test]
fn no_later_status_or_boot_unconfirms_a_departure() {
    for has_boot in [false, true] {
        let mut harness = Harness::new_started(Version::V201, 5_000);
        harness.send_charging_state("Charging");
        harness.send_readings([1_100]);
        harness.send_event("Updated", json!([]), json!({"triggerReason": "EVDeparted"}));
        harness.send_status("Available");
        interrupt_link(&mut harness, 120);
        if has_boot {
            harness.send_call("BootNotification", json!({}));
        }
        let fields = json!({"offline": true, "transactionInfo": {"chargingState": "Charging"}});
        harness.send_event("Updated", json!([{"value": 1_200}]), fields);
        harness.send_stop(json!(1_900));
        assert_eq!(harness.list_billed_wh(), [100], "has_boot={has_boot}");
    }
}

#[test]
fn car_that_leaves_without_energy_does_not_pay_for_the_next() {
    let send_state = |harness: &mut Harness, state: &str, register_wh: u64| {
        harness.send_event(
            "Updated",
            json!([{"value": register_wh}]),
            json!({"transactionInfo": {"chargingState": state}}),
        );
    };
    for steps in [
        ["Idle", "Available", "outage"],
        ["Available", "Idle", "outage"],
        ["Available", "restart", "Idle"],
        ["outage", "Available", "Idle"],
        ["restart", "Occupied", "Idle"],
    ] {
        let mut harness = Harness::new_started(Version::V201, 5_000);
        harness.send_charging_state("SuspendedEV");
        for step in steps {
            harness.advance_time(20);
            match step {
                "Idle" => send_state(&mut harness, step, 1_000),
                "outage" => interrupt_link(&mut harness, 120),
                "restart" => harness.restart(),
                status => harness.send_status(status),
            }
        }
        harness.send_status("Occupied");
        send_state(&mut harness, "Charging", 1_100);
        harness.send_stop(json!(1_200));
        assert_eq!(harness.list_billed_wh(), [0], "steps={steps:?}");
    }
}

#[test]
fn idle_events_before_the_arrival_confirm_no_departure() {
    for has_restart in [false, true] {
        let mut harness = Harness::new_started(Version::V201, 5_000);
        harness.send_charging_state("Idle");
        interrupt_link(&mut harness, 120);
        if has_restart {
            harness.restart();
        }
        harness.send_status("Available");
        for (state, register_wh) in [("Idle", 1_000), ("Charging", 1_100), ("Idle", 1_200)] {
            let fields = json!({"offline": true, "transactionInfo": {"chargingState": state}});
            harness.send_event("Updated", json!([{"value": register_wh}]), fields);
        }
        harness.send_stop(json!(1_200));
        assert_eq!(harness.list_billed_wh(), [200], "has_restart={has_restart}");
    }
}

#[test]
fn messages_of_another_connector_stop_no_slow_car_after_an_outage() {
    // Samples between which the other connector sends a message, rise per sample, whether a stop is expected.
    for (busy_indices, rise_wh, is_stop_expected) in
        [(0..4, 10, false), (5..60, 10, false), (0..4, 0, true), (0..60, 10, true)]
    {
        let mut harness = Harness::new_started(Version::V16, 2_000);
        interrupt_link(&mut harness, 300);
        for index in 0..60 {
            harness.advance_time(10);
            if busy_indices.contains(&index) {
                harness.send_call("StopTransaction", json!({"transactionId": 900 + index, "meterStop": 5}));
            }
            send_unnamed_sample(&mut harness, 1_000 + rise_wh * (30 + index));
        }
        assert_eq!(harness.has_remote_stop(), is_stop_expected, "busy_indices={busy_indices:?}, rise_wh={rise_wh}");
    }
}
