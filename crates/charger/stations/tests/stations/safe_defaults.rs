//! What happens if a station breaks an assumption in a way that its messages do not show: the driver pays only for
//! consistent readings, the transaction is stopped, and the rest of the payment returns.

use cowbridge_stations::{Flag, Version};
use serde_json::json;

use crate::harness::{Harness, VERSIONS};
use crate::profiles::{
    advance_silent_pause, create_charging_station, is_stopped_after_outage, send_queued, send_undated_status,
};

const MAX_PAUSE_S: u64 = 43_200;

/// The register is frozen, so the readings are those of a true pause.
#[test]
fn station_that_falsely_reports_a_pause_is_stopped_after_the_maximum_pause() {
    for version in VERSIONS {
        let mut harness = Harness::new_started(version, 1_000);
        harness.send_readings([1_100]);
        harness.send_charging_state("SuspendedEV");
        harness.send_readings([1_100; 300]);
        // Neither a restart nor a short time of charging without energy begins a new pause.
        harness.restart();
        harness.send_charging_state("Charging");
        harness.send_charging_state("SuspendedEV");
        harness.send_readings([1_100; 4_019]);
        assert!(!harness.has_remote_stop());
        harness.send_readings([1_100; 2]);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(1_100));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![100], vec![Flag::PauseExceeded]));
    }
}

#[test]
fn new_energy_begins_a_new_pause() {
    let mut harness = Harness::new_started(Version::V16, 1_000);
    harness.send_status("SuspendedEV");
    for register_wh in [1_100, 1_200] {
        harness.advance_time(MAX_PAUSE_S);
        harness.send_reading(register_wh);
    }
    assert!(!harness.has_remote_stop());
}

/// Returns the energy that the latest profile allows from `offset_s` after its origin, and the power at that time.
fn integrate_profile(harness: &Harness, offset_s: u64) -> (u64, u64) {
    let request = harness.list_calls("SetChargingProfile").pop().unwrap();
    let periods = request["csChargingProfiles"]["chargingSchedule"]["chargingSchedulePeriod"].as_array().unwrap();
    let find_power_w = |time_s| {
        periods.iter().rfind(|period| period["startPeriod"].as_u64() <= Some(time_s)).unwrap()["limit"]
            .as_u64()
            .unwrap()
    };
    ((offset_s..=harness.get_cutoff_s()).map(find_power_w).sum::<u64>() / 3_600, find_power_w(offset_s))
}

#[test]
fn profile_bounds_a_station_with_a_wrong_clock_whichever_origin_it_uses() {
    const PAID_WH: u64 = 5_000;
    /// Two sampling intervals in the cutoff, and one by which a renewal may be late.
    const TOLERANCE_WH: u64 = 300;
    let mut harness = Harness::new(Version::V16, PAID_WH as u32);
    harness.station_epoch_s = Some(harness.epoch_s + 7_200);
    harness.advance_time(1);
    harness.send_start(1_000);
    // The car draws 1 Wh per second.
    for age_s in (10..4_800).step_by(10) {
        harness.send_readings([1_000 + age_s]);
        let remaining_wh = PAID_WH - age_s;
        let (from_start_wh, power_w) = integrate_profile(&harness, age_s);
        assert!((remaining_wh..=remaining_wh + TOLERANCE_WH).contains(&from_start_wh), "age_s={age_s}");
        assert_eq!(power_w, 36_000, "age_s={age_s}");
        let (from_receipt_wh, power_w) = integrate_profile(&harness, 0);
        assert!(from_receipt_wh <= remaining_wh + PAID_WH + 2 * TOLERANCE_WH && power_w >= 3_600, "age_s={age_s}");
    }
}

#[test]
fn wrong_clock_counts_as_a_fault() {
    for (clock_error_s, fault_count) in [(0, 0), (-30, 0), (3_600, 1), (-7_200, 1)] {
        let status = create_charging_station(Version::V16, clock_error_s, false).system.get_status();
        assert_eq!((status.stations[0].clock_error_s, status.count_faults()), (Some(clock_error_s), fault_count));
    }
}

/// The same messages are those of a start that was queued in the outage.
#[test]
fn lapsed_payment_refuses_a_later_car_at_a_station_with_a_wrong_clock_and_undated_statuses() {
    for clock_error_s in [0, 7_200] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.advance_time(1);
        harness.system.handle_disconnect("north");
        harness.advance_time(200);
        harness.connect();
        harness.send_status("Available");
        harness.advance_time(3);
        harness.station_epoch_s = Some(harness.epoch_s + clock_error_s);
        harness.send_start(1_000);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(1_030));
        assert_eq!((harness.list_billed_wh(), harness.system.get_status().unattributed_wh), (vec![0], 30));
    }
}

/// A car that has paused before the next step of its register sends what a frozen register sends.
#[test]
fn outage_without_new_energy_ends_the_session() {
    assert!(is_stopped_after_outage(true, true, "SuspendedEV") && is_stopped_after_outage(false, true, "SuspendedEV"));
    for (status, has_restart) in [("SuspendedEV", false), ("SuspendedEVSE", false), ("SuspendedEVSE", true)] {
        // The control has a rise of the register.
        for (has_repeated_sample, register_wh) in [(false, 1_500), (true, 1_500), (false, 1_600)] {
            let mut harness = create_charging_station(Version::V16, 0, false);
            harness.skip_time(600);
            (if has_restart { Harness::restart } else { Harness::connect })(&mut harness);
            harness.send_status(status);
            if has_repeated_sample || register_wh > 1_500 {
                send_queued(&mut harness, 590, |harness| harness.send_reading(register_wh));
            }
            advance_silent_pause(&mut harness, 100, register_wh == 1_500);
            let case = format!("status={status}, has_restart={has_restart}, register_wh={register_wh}");
            let is_stopped = harness.has_remote_stop();
            harness.send_stop(json!(register_wh));
            let flags = Vec::from_iter(is_stopped.then_some(Flag::MeterFrozen));
            assert_eq!(is_stopped, register_wh == 1_500, "{case}");
            assert_eq!(
                (harness.list_billed_wh(), harness.list_flags()),
                (vec![register_wh as u32 - 1_000], flags),
                "{case}"
            );
        }
    }
}

#[test]
fn register_that_creeps_in_an_outage_dates_no_pause() {
    let mut harness = create_charging_station(Version::V16, 0, false);
    harness.skip_time(600);
    harness.restart();
    send_queued(&mut harness, 10, |harness| harness.send_reading(1_500));
    harness.send_reading(1_501);
    harness.send_status("SuspendedEVSE");
    harness.advance_time(100);
    assert!(harness.has_remote_stop());
}

/// The step has made the profile expire. Load management sends the same messages.
#[test]
fn clock_step_at_a_station_that_sends_no_timestamp_in_a_pause_ends_the_session() {
    for has_restart in [false, true] {
        let mut harness = create_charging_station(Version::V16, 0, false);
        if has_restart {
            harness.restart();
            harness.send_reading(1_500);
        }
        send_undated_status(&mut harness, "SuspendedEVSE");
        harness.station_epoch_s = Some(harness.epoch_s + 3_600);
        harness.advance_time(MAX_PAUSE_S + 2);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(1_500));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![500], vec![Flag::PauseExceeded]));
    }
}

/// The jump is an offset of the register, or the energy of a downtime.
#[test]
fn jump_after_a_restart_is_not_billed_and_ends_the_session_if_no_clock_runs() {
    for (version, has_timestamps) in VERSIONS.into_iter().flat_map(|version| [(version, false), (version, true)]) {
        let mut harness = Harness::new(version, 20_000);
        harness.station_epoch_s = has_timestamps.then_some(1_700_000_000);
        harness.advance_time(1);
        harness.send_start(1_000);
        harness.send_readings([1_100]);
        harness.skip_time(300);
        harness.epoch_s -= 300;
        harness.station_epoch_s = harness.station_epoch_s.map(|epoch_s| epoch_s - 310);
        harness.restart();
        harness.send_reading(4_100);
        assert!(harness.has_remote_stop());
        harness.send_stop(json!(4_100));
        assert_eq!((harness.list_billed_wh(), harness.list_flags()), (vec![100], vec![Flag::ReadingImplausible]));
    }
}
