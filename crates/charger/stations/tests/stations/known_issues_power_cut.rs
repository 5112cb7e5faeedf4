//! An open bug of boards without a real-time clock. Remove `should_panic` together with the bug.

use cowbridge_stations::Version;

use crate::harness::Harness;

/// The charger and its station lose power for an hour after the remote start, and another car is then plugged in.
#[test]
#[should_panic(expected = "the remote start is sent once")]
fn remote_start_is_not_repeated_after_a_power_cut_that_stops_the_clock() {
    let [control, start_count] = [3_600, 0].map(|clock_advance_s| {
        let mut harness = Harness::new(Version::V16, 5_000);
        harness.open_sessions[0].start_time = harness.epoch_s;
        harness.advance_time(1);
        assert_eq!(harness.list_calls("Start").len(), 1);
        harness.epoch_s += clock_advance_s;
        harness.restart();
        harness.send_call("BootNotification", serde_json::json!({}));
        harness.send_status("Preparing");
        harness.advance_time(181);
        harness.list_calls("Start").len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(start_count, 1, "the remote start is sent once");
}
