//! An open bug of metering. The test first runs a control without the trigger, and expects only its last assertion to
//! fail. `journal/plausible-wrong-readings.md` shows that no rule can pass it.

use cowbridge_stations::Version;

use crate::harness::Harness;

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
