//! A restart gives no energy away and lifts no bound, whatever happens to the clock or the state file.

use cowbridge_stations::Version;
use cowbridge_storage::MemoryDisk;
use serde_json::json;

use crate::harness::{Harness, VERSIONS};

/// Returns a station whose messages have timestamps, and that has delivered 100 of `paid_wh` in 10 s.
pub fn create_charging_station(version: Version, paid_wh: u32) -> Harness {
    let mut harness = Harness::new(version, paid_wh);
    harness.station_epoch_s = Some(1_700_000_000);
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_readings([1_100]);
    harness
}

pub fn restart_after(harness: &mut Harness, downtime_s: u64, clock_step_s: i64) {
    harness.skip_time(downtime_s);
    harness.epoch_s += clock_step_s;
    harness.restart();
}

#[test]
fn downtime_is_billed_and_moves_the_cutoff_whatever_the_clock_shows() {
    for version in VERSIONS {
        for clock_step_s in [0, -300, -3_600, 300, 86_400] {
            let mut harness = create_charging_station(version, 5_000);
            restart_after(&mut harness, 300, clock_step_s);
            harness.send_reading(4_000);
            let case = format!("version={version:?}, clock_step_s={clock_step_s}");
            // 2,000 Wh take 200 s, and the profile allows two more sampling intervals.
            assert_eq!(harness.get_cutoff_s(), 310 + 220, "{case}");
            harness.send_readings([4_100, 4_200, 4_300, 4_400, 4_500]);
            assert!(!harness.has_remote_stop(), "{case}");
            harness.send_stop(json!(4_500));
            assert_eq!(harness.list_billed_wh(), [3_500], "{case}");
        }
    }
}

#[test]
fn later_clock_moves_no_cutoff_of_a_station_without_timestamps() {
    let mut harness = Harness::new_started(Version::V16, 2_000);
    harness.send_readings([1_100]);
    restart_after(&mut harness, 0, 3_600);
    harness.send_readings([1_200]);
    assert_eq!(harness.get_cutoff_s(), 221);
}

#[test]
fn cutoff_after_a_restart_follows_a_station_whose_clock_is_set() {
    for step_s in [-3_600, 3_600] {
        let mut harness = create_charging_station(Version::V16, 2_000);
        restart_after(&mut harness, 0, step_s);
        harness.station_epoch_s = harness.station_epoch_s.map(|epoch_s| epoch_s + step_s);
        harness.send_readings([1_110]);
        let (start_time, cutoff_s) = harness.get_schedule();
        assert_eq!(start_time.map(|time| time + cutoff_s as i64), harness.get_station_time().map(|time| time + 209));
        harness.send_readings([1_120, 1_130, 1_140, 1_150]);
        assert!(!harness.has_remote_stop());
    }
}

#[test]
fn frozen_register_gains_no_time_from_a_downtime() {
    let mut harness = create_charging_station(Version::V16, 2_000);
    restart_after(&mut harness, 300, -300);
    harness.send_readings([1_100; 5]);
    assert!(harness.has_remote_stop() && harness.get_cutoff_s() <= 221);
}

#[test]
fn short_downtime_makes_no_large_step_plausible() {
    let mut harness = create_charging_station(Version::V16, 20_000);
    restart_after(&mut harness, 10, -3_600);
    harness.send_readings([15_000, 15_100, 15_200]);
    harness.send_stop(json!(15_200));
    assert_eq!(harness.list_billed_wh(), [300]);
}

#[test]
fn start_that_was_queued_in_a_downtime_is_billed_whatever_the_clock_shows() {
    for version in VERSIONS {
        for clock_step_s in [-300, 3_600] {
            let mut harness = Harness::new(version, 5_000);
            harness.advance_time(1);
            restart_after(&mut harness, 300, clock_step_s);
            harness.station_epoch_s = Some(1_700_000_000);
            harness.send_start(1_000);
            harness.station_epoch_s = Some(1_700_000_300);
            harness.send_reading(3_000);
            assert_eq!(harness.get_cutoff_s(), 300 + 320);
            harness.send_stop(json!(3_000));
            assert_eq!(harness.list_billed_wh(), [2_000]);
        }
    }
}

/// The charger and its station lose power for an hour after the payment, and another car is then plugged in.
#[test]
fn no_remote_start_follows_a_power_cut_that_stops_the_clock() {
    for clock_step_s in [0, -3_600] {
        for start_count in [0, 1] {
            let mut harness = Harness::new(Version::V16, 5_000);
            harness.open_sessions[0].start_time = harness.epoch_s;
            harness.advance_time(start_count as u64);
            restart_after(&mut harness, 3_600, clock_step_s);
            harness.send_call("BootNotification", json!({}));
            harness.send_status("Preparing");
            harness.advance_time(181);
            assert_eq!((harness.list_calls("Start").len(), harness.list_billed_wh()), (start_count, vec![0]));
        }
    }
}

#[test]
fn session_is_billed_in_full_after_the_loss_of_the_state_file() {
    for version in VERSIONS {
        for is_older in [false, true] {
            let mut harness = Harness::new(version, 5_000);
            harness.advance_time(1);
            let disk = if is_older { harness.disk.copy_contents() } else { MemoryDisk::new() };
            harness.send_start(1_000);
            harness.send_readings([1_100, 1_200, 1_300]);
            harness.disk = disk;
            harness.restart();
            harness.send_charging_state("Charging");
            harness.send_readings([1_400, 1_500, 1_600]);
            harness.send_stop(json!(1_600));
            let unattributed_wh = harness.system.get_status().unattributed_wh;
            assert_eq!((harness.list_billed_wh(), unattributed_wh), (vec![600], 0));
            assert_eq!(harness.list_calls("Start").len(), 1);
        }
    }
}

#[test]
fn older_state_file_reopens_no_closed_session() {
    for is_started in [false, true] {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.advance_time(1);
        let unstarted_disk = harness.disk.copy_contents();
        harness.send_start(1_000);
        let disk = if is_started { harness.disk.copy_contents() } else { unstarted_disk };
        harness.send_stop(json!(1_050));
        harness.disk = disk;
        harness.restart();
        harness.send_status("Preparing");
        assert_eq!((harness.list_calls("Start").len(), harness.is_selling()), (1, true));
        assert_eq!(harness.send_start(1_050), "Invalid");
    }
}

#[test]
fn start_reading_that_follows_the_start_survives_the_loss_of_the_state_file() {
    for is_older in [false, true] {
        let mut harness = Harness::new(Version::V201, 5_000);
        harness.advance_time(1);
        harness.send_event("Started", json!([]), json!({"evse": {"id": 1}, "transactionInfo": {"remoteStartId": 5}}));
        let disk = if is_older { harness.disk.copy_contents() } else { MemoryDisk::new() };
        harness.send_samples(json!([{"value": 1_000, "context": "Transaction.Begin"}]));
        harness.send_readings([1_100, 1_200, 1_300]);
        harness.disk = disk;
        harness.restart();
        harness.send_readings([1_400]);
        harness.send_stop(json!(1_400));
        assert_eq!(harness.list_billed_wh(), [400], "is_older={is_older}");
    }
}

#[test]
fn register_that_was_rejected_before_a_restart_still_exposes_a_stop_reading_in_kwh() {
    for readings_wh in [&[800_010][..], &[800_010, 800]] {
        let mut harness = Harness::new_started_at(Version::V16, 5_000, 0);
        harness.send_readings(readings_wh.iter().copied());
        restart_after(&mut harness, 90, 0);
        harness.send_stop(json!(800));
        assert_eq!(harness.list_billed_wh(), [0], "readings_wh={readings_wh:?}");
    }
}

#[test]
fn event_in_the_second_of_a_queued_start_shows_no_stopped_clock() {
    for (start_wh, next_wh) in [(0, 123_456), (1_000, 21_000)] {
        let mut harness = Harness::new(Version::V201, 30_000);
        harness.station_epoch_s = Some(1_700_000_000);
        harness.advance_time(1);
        restart_after(&mut harness, 5, -5);
        harness.send_start(start_wh);
        harness.send_reading(next_wh);
        harness.send_readings([next_wh + 100, next_wh + 200]);
        harness.send_stop(json!(next_wh + 200));
        assert_eq!(harness.list_billed_wh(), [200], "start_wh={start_wh}");
    }
}

#[test]
fn pause_in_a_downtime_is_no_frozen_register_if_the_queue_precedes_the_status() {
    let mut harness = create_charging_station(Version::V16, 2_000);
    restart_after(&mut harness, 600, 0);
    for age_s in (0..=590).rev().step_by(10) {
        harness.advance_time(1);
        harness.station_epoch_s = Some(1_700_000_000 - age_s);
        harness.send_reading(1_200);
    }
    harness.send_status("SuspendedEV");
    harness.send_readings([1_200; 10]);
    let (start_time, cutoff_s) = harness.get_schedule();
    let remaining_s = start_time.unwrap() + cutoff_s as i64 - harness.get_station_time().unwrap();
    assert!(!harness.has_remote_stop() && remaining_s.abs_diff(180 + 20) < 10, "remaining_s={remaining_s}");
}

/// A frozen register sends the same messages, so the downtime counts as charging, and the rest of the payment returns.
#[test]
fn pause_in_a_downtime_stops_the_session_if_no_queued_reading_rises() {
    let mut harness = create_charging_station(Version::V16, 2_000);
    restart_after(&mut harness, 600, 0);
    for age_s in (0..=590).rev().step_by(10) {
        harness.advance_time(1);
        harness.station_epoch_s = Some(1_700_000_000 - age_s);
        harness.send_reading(1_100);
    }
    assert!(!harness.has_remote_stop(), "the queue may still have a rise");
    harness.send_status("SuspendedEV");
    harness.send_readings([1_100; 10]);
    assert!(harness.has_remote_stop());
    harness.send_stop(json!(1_100));
    assert_eq!(harness.list_billed_wh(), [100]);
}

#[test]
fn later_step_of_the_stations_clock_makes_no_coarse_register_look_frozen() {
    let mut harness = create_charging_station(Version::V16, 2_000);
    restart_after(&mut harness, 5, 0);
    harness.send_readings([1_100, 1_200, 1_200, 1_200, 1_300]);
    harness.station_epoch_s = Some(1_700_003_600);
    harness.send_readings([1_300; 5]);
    let (start_time, cutoff_s) = harness.get_schedule();
    assert!(!harness.has_remote_stop() && start_time.map(|time| time + cutoff_s as i64) > harness.get_station_time());
}

#[test]
fn downtime_that_the_charger_measures_makes_no_large_step_plausible_without_timestamps() {
    let mut harness = Harness::new_started(Version::V16, 20_000);
    harness.send_readings([1_100]);
    restart_after(&mut harness, 10, 0);
    harness.send_readings([15_000, 15_100, 15_200]);
    harness.send_stop(json!(15_200));
    assert_eq!(harness.list_billed_wh(), [300]);
}
