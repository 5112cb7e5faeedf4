//! The bill and the remote stop under wrong readings. The connector delivers at most 100 Wh per sample interval.

use cowbridge_stations::{Flag, Version};
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

/// `registers_wh` holds the start reading, the samples and the stop reading.
#[track_caller]
fn assert_session(registers_wh: &[u64], billed_wh: u32, unattributed_wh: u64, flags: &[Flag]) {
    let [start_wh, samples_wh @ .., stop_wh] = registers_wh else { panic!("registers_wh={registers_wh:?}") };
    for version in VERSIONS {
        let mut harness = Harness::new_started_at(version, 20_000, *start_wh);
        harness.send_readings(samples_wh.iter().copied());
        harness.advance_time(10);
        assert!(!harness.has_remote_stop());
        harness.send_stop(json!(stop_wh));
        let status = harness.system.get_status();
        let actual = (harness.list_billed_wh(), status.unattributed_wh, status.excess_wh, harness.list_flags());
        assert_eq!(actual, (vec![billed_wh], unattributed_wh, 0, flags.to_vec()), "version={version:?}");
        assert_eq!(status.count_faults(), u32::from(!flags.is_empty()));
    }
}

#[test]
fn lifetime_register_after_a_start_reading_of_zero_is_not_billed() {
    assert_session(&[0, 120_000, 120_100, 120_200, 120_300], 300, 0, &[Flag::ReadingImplausible]);
    assert_session(&[0, 120_000, 120_000], 0, 0, &[Flag::ReadingImplausible]);
    // By the time of the stop, the connector could have delivered all of the register.
    let registers_wh: Vec<_> = [0].into_iter().chain((3_000..=4_000).step_by(10)).collect();
    assert_session(&registers_wh, 990, 10, &[Flag::ReadingImplausible]);
}

/// The start reading is 0, the only sample is the lifetime register, and the stop reading is that in Wh or in kWh.
#[test]
fn stop_reading_in_kwh_after_a_start_reading_of_zero_does_not_overbill() {
    const DELIVERED_WH: u32 = 100;
    for stop_reading in [800_100, 800] {
        let mut harness = Harness::new_started_at(Version::V16, 5_000, 0);
        harness.send_readings([800_010]);
        harness.advance_time(90);
        harness.send_stop(json!(stop_reading));
        let billed_wh = harness.list_billed_wh()[0];
        assert!(billed_wh <= DELIVERED_WH, "stop_reading={stop_reading}, billed_wh={billed_wh}");
    }
}

#[test]
fn spike_is_not_billed() {
    assert_session(&[5_000, 5_005, 20_000, 5_015, 5_015], 15, 0, &[Flag::ReadingImplausible]);
    assert_session(&[5_000, 5_005, 5_200, 5_015, 5_020], 20, 0, &[Flag::ReadingImplausible]);
    assert_session(&[5_000, 5_005, 5_200, 5_015], 15, 0, &[Flag::ReadingImplausible]);
}

#[test]
fn stop_reading_overrides_plausible_samples() {
    assert_session(&[5_000, 5_100, 5_200, 5_300, 5_030], 30, 270, &[Flag::MeterReset]);
}

#[test]
fn offset_in_a_session_is_not_billed() {
    assert_session(&[5_000, 5_050, 9_100, 9_150, 9_200, 9_250], 200, 0, &[Flag::ReadingImplausible]);
}

#[test]
fn samples_in_the_wrong_unit_do_not_affect_the_bill() {
    assert_session(&[50, 100_000, 150_000, 200_000, 250], 200, 0, &[Flag::ReadingImplausible]);
}

#[test]
fn energy_on_both_sides_of_a_reset_is_counted() {
    assert_session(&[90_000, 90_100, 90_200, 40, 140, 240, 340], 400, 140, &[Flag::MeterReset]);
    assert_session(&[90_000, 90_100, 90_200, 40], 200, 40, &[Flag::MeterReset]);
    assert_session(&[0, 100, 200, 300, 40, 140, 240], 240, 300, &[Flag::MeterReset]);
}

#[test]
fn register_with_coarse_steps_is_billed_in_full() {
    let registers_wh: Vec<_> = (0..=40).map(|index| 7_000 + index / 10 * 1_000).collect();
    assert_session(&registers_wh, 4_000, 0, &[]);
}

#[test]
fn readings_of_other_meters_are_ignored() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 20_000);
        harness.send_readings([1_010]);
        for register_wh in [1_100, 1_200, 1_300] {
            harness.advance_time(10);
            harness.send_samples(json!([{"value": register_wh, "location": "Inlet"}]));
            let meter_values = json!([{"sampledValue": [{"value": register_wh}]}]);
            let payload =
                json!({"connectorId": 0, "transactionId": harness.transaction_id, "meterValue": meter_values});
            harness.send_call("MeterValues", payload);
        }
        harness.send_stop(json!(null));
        assert_eq!(harness.list_billed_wh(), [10]);
    }
}

#[test]
fn unlabelled_values_between_samples_affect_neither_the_bill_nor_the_stop() {
    for foreign_wh in [0, 500, 900_000] {
        let mut harness = Harness::new_started(Version::V16, 2_000);
        let mut send_interleaved = |register_wh| {
            harness.send_readings([foreign_wh]);
            harness.send_reading(register_wh);
            harness.has_remote_stop()
        };
        assert!(!(1_010..=2_000).step_by(10).any(&mut send_interleaved), "foreign_wh={foreign_wh}");
        assert!([2_000; 11].into_iter().any(send_interleaved), "foreign_wh={foreign_wh}");
        harness.send_stop(json!(null));
        assert_eq!(harness.list_billed_wh(), [1_000]);
    }
}

#[test]
fn only_meter_of_a_station_may_be_labelled_as_the_inlet() {
    let mut harness = Harness::new_started(Version::V16, 5_000);
    harness.advance_time(10);
    harness.send_samples(json!([{"value": 1_090, "location": "Inlet"}]));
    assert_eq!(harness.system.get_status().sessions[0].delivered_wh, 90);
}

#[test]
fn frozen_register_is_stopped_at_the_payment() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 1_000);
        harness.send_readings([1_000; 5]);
        harness.restart();
        harness.send_readings([1_000; 5]);
        assert!(!harness.has_remote_stop());
        harness.advance_time(1);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(1_000));
        let meter_values = json!([{"sampledValue": [{"value": 2_010}]}]);
        let key = if version == Version::V16 { "connectorId" } else { "evseId" };
        harness.send_call("MeterValues", json!({key: 1, "meterValue": meter_values}));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![0], vec![Flag::MeterFrozen]));
        assert_eq!(harness.system.get_status().unattributed_wh, 1_010);
    }
}

#[test]
fn frozen_register_does_not_move_the_cutoff() {
    let mut harness = Harness::new_started(Version::V16, 1_000);
    harness.send_readings([1_000; 9]);
    assert_eq!(harness.get_cutoff_s(), 120);
}

#[test]
fn suspended_car_keeps_its_session() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 1_000);
        harness.send_charging_state("SuspendedEV");
        harness.send_readings([1_000; 50]);
        harness.advance_time(3_600);
        harness.send_charging_state("Charging");
        harness.send_readings([1_100, 1_200]);
        assert!(!harness.has_remote_stop());
        harness.send_stop(json!(1_200));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![200], vec![]));
    }
}

#[test]
fn samples_that_count_from_zero_deliver_the_payment() {
    for version in VERSIONS {
        let mut harness = Harness::new_started_at(version, 1_500, 3_000_000);
        harness.send_readings((30..1_350).step_by(30));
        assert!(!harness.has_remote_stop());
        harness.send_readings([1_350]);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(3_001_365));
        assert_eq!((harness.list_billed_wh(), harness.system.get_status().unattributed_wh), (vec![1_365], 0));
    }
}

#[test]
fn coarse_samples_that_count_from_zero_let_a_slow_car_charge() {
    let mut harness = Harness::new_started_at(Version::V16, 5_000, 3_000_000);
    harness.send_readings((1..=120).map(|index| index / 4 * 100));
    assert!(!harness.has_remote_stop());
    harness.send_stop(json!(3_003_000));
    assert_eq!(harness.list_billed_wh(), [3_000]);
}

#[test]
fn rise_between_sessions_is_unattributed_once() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 2_000);
        harness.advance_time(30);
        harness.send_stop(json!(1_300));
        harness
            .send_call("MeterValues", json!({"connectorId": 1, "meterValue": [{"sampledValue": [{"value": 1_302}]}]}));
        harness.add_payment(6, 2_000);
        harness.transaction_id = json!("second");
        harness.send_start(1_304);
        harness.advance_time(30);
        harness.send_stop(json!(1_604));
        assert_eq!((harness.list_billed_wh(), harness.system.get_status().unattributed_wh), (vec![300, 300], 4));
    }
}

#[test]
fn samples_queued_during_an_outage_are_plausible() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 5_000);
        harness.system.handle_disconnect("north");
        harness.advance_time(1_000);
        harness.connect();
        (1_040..=5_000).step_by(40).for_each(|register_wh| harness.send_reading(register_wh));
        harness.send_readings([5_040, 5_080, 5_120]);
        assert!(!harness.has_remote_stop());
        harness.send_stop(json!(5_120));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![4_120], vec![]));
    }
}

#[test]
fn wall_clock_jumps_do_not_affect_plausibility() {
    let mut harness = Harness::new_started(Version::V16, 20_000);
    harness.epoch_s += 86_400;
    harness.send_readings([1_100, 15_000]);
    harness.epoch_s = 0;
    harness.restart();
    harness.send_readings([1_300]);
    harness.send_stop(json!(null));
    assert_eq!(harness.list_billed_wh(), [300]);
}

#[test]
fn cutoff_counts_from_a_late_start() {
    let mut harness = Harness::new(Version::V16, 200);
    harness.advance_time(100);
    harness.send_start(1_000);
    assert_eq!(harness.get_cutoff_s(), 40);
}
