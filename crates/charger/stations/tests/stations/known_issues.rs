//! Open bugs of metering. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_stations::Version;
use serde_json::json;

use crate::harness::Harness;

/// The start reading is 0, the only sample is the lifetime register, and the stop reading is that in Wh or in kWh.
#[test]
#[should_panic(expected = "the bill is at most the delivered energy")]
fn stop_reading_in_kwh_after_a_start_reading_of_zero_does_not_overbill() {
    const DELIVERED_WH: u32 = 100;
    let [control, billed_wh] = [800_100, 800].map(|stop_reading| {
        let mut harness = Harness::new_started_at(Version::V16, 5_000, 0);
        harness.send_readings([800_010]);
        harness.advance_time(90);
        harness.send_stop(json!(stop_reading));
        harness.list_billed_wh()[0]
    });
    assert!(control <= DELIVERED_WH, "control={control}");
    assert!(billed_wh <= DELIVERED_WH, "the bill is at most the delivered energy: billed_wh={billed_wh}");
}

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
