//! An open bug of metering. The test first runs a control without the trigger, and expects only its last assertion to
//! fail. `journal/plausible-wrong-readings.md` shows that no rule can pass it.

use cowbridge_stations::Version;

use crate::harness::Harness;
use crate::profiles::{is_clock_step_followed, is_stopped_after_outage, is_stopped_after_silent_outage};

/// The register is frozen, and the connector delivers the payment within 100 s.
#[test]
#[should_panic(expected = "the station gets a remote stop")]
fn station_that_falsely_reports_a_pause_is_stopped() {
    let [control, is_stopped] = ["Charging", "SuspendedEV"].map(|state| {
        let mut harness = Harness::new_started(Version::V16, 1_000);
        harness.send_charging_state(state);
        harness.send_readings([1_000; 360]);
        harness.has_remote_stop()
    });
    assert!(control, "control");
    assert!(is_stopped, "the station gets a remote stop");
}

/// See `journal/profile-counted-from-receipt.md`.
#[test]
#[should_panic(expected = "the profile exceeds the payment")]
fn profile_bounds_a_station_with_a_wrong_clock_that_counts_from_its_receipt() {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.station_epoch_s = Some(harness.epoch_s + 7_200);
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_readings((1_050..=1_500).step_by(50));
    let ((start_time, cutoff_s), now) = (harness.get_schedule(), harness.get_station_time().unwrap());
    let remaining_s = start_time.unwrap_or(now) + cutoff_s as i64 - now;
    assert!(remaining_s <= 450 + 30, "the profile exceeds the payment: remaining_s={remaining_s}");
}

/// See `journal/restart-made-a-day-plausible.md`.
#[test]
#[should_panic(expected = "the offset is billed")]
fn offset_after_a_restart_is_not_billed_if_no_clock_runs() {
    let mut harness = Harness::new_started(Version::V16, 20_000);
    harness.send_readings([1_100]);
    harness.skip_time(10);
    harness.epoch_s -= 10;
    harness.restart();
    harness.send_readings([15_000, 15_100, 15_200]);
    harness.send_stop(serde_json::json!(15_200));
    assert!(harness.list_billed_wh()[0] <= 500, "the offset is billed");
}

/// See `journal/unqueued-pause.md`.
#[test]
#[should_panic(expected = "the paused car is stopped")]
fn car_that_pauses_before_the_next_step_of_its_register_is_not_stopped_after_queued_samples() {
    assert!(!is_stopped_after_silent_outage("SuspendedEV", false), "control");
    assert!(!is_stopped_after_outage(true, true, "SuspendedEV"), "the paused car is stopped");
}

/// See `journal/unqueued-pause.md`.
#[test]
#[should_panic(expected = "the paused car is stopped")]
fn car_that_pauses_before_the_next_step_of_its_register_is_not_stopped_after_samples_in_the_pause() {
    assert!(!is_stopped_after_silent_outage("SuspendedEV", false), "control");
    assert!(!is_stopped_after_outage(false, true, "SuspendedEV"), "the paused car is stopped");
}

/// See `journal/unqueued-pause.md`. The station repeats a sample whose acknowledgement was lost.
#[test]
#[should_panic(expected = "the paused car is stopped")]
fn car_that_pauses_before_the_next_step_of_its_register_is_not_stopped_after_a_repeated_sample() {
    assert!(!is_stopped_after_silent_outage("SuspendedEV", false), "control");
    assert!(!is_stopped_after_silent_outage("SuspendedEV", true), "the paused car is stopped");
}

/// See `journal/unqueued-pause.md`. The car has charged up to the cutoff.
#[test]
#[should_panic(expected = "the frozen register gains the outage")]
fn frozen_register_gains_no_time_from_an_outage_at_a_station_that_sends_no_samples_in_a_pause() {
    assert!(is_stopped_after_outage(false, true, "SuspendedEVSE"), "control");
    assert!(is_stopped_after_silent_outage("SuspendedEVSE", false), "the frozen register gains the outage");
}

/// See `journal/clock-step-expired-profile.md`. Load management sends the same messages.
#[test]
#[should_panic(expected = "the profile stays expired")]
fn power_returns_after_a_clock_step_at_a_station_that_sends_no_timestamp_in_a_pause() {
    assert!(is_clock_step_followed(false, true, 0), "control");
    assert!(is_clock_step_followed(false, false, 0), "the profile stays expired");
}

/// See `journal/clock-step-expired-profile.md`.
#[test]
#[should_panic(expected = "the profile stays expired")]
fn power_returns_after_a_restart_and_a_clock_step_at_a_station_that_sends_no_timestamp_in_a_pause() {
    assert!(is_clock_step_followed(true, true, 0), "control");
    assert!(is_clock_step_followed(true, false, 0), "the profile stays expired");
}

/// See `journal/status-without-timestamp.md`. The same messages are those of a start that was queued in the outage.
#[test]
#[should_panic(expected = "the next car is billed")]
fn lapsed_payment_refuses_a_later_car_at_a_station_with_a_wrong_clock_and_undated_statuses() {
    let [control_wh, billed_wh] = [0, 7_200].map(|clock_error_s| {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.advance_time(1);
        harness.system.handle_disconnect("north");
        harness.advance_time(200);
        harness.connect();
        harness.send_status("Available");
        harness.advance_time(3);
        harness.station_epoch_s = Some(harness.epoch_s + clock_error_s);
        harness.send_start(1_000);
        harness.send_stop(serde_json::json!(1_030));
        harness.list_billed_wh()
    });
    assert_eq!(control_wh, [0], "control");
    assert_eq!(billed_wh, [0], "the next car is billed");
}
