//! OCPP lets the station choose the origin of a relative profile, which may be the profile's receipt.

use cowbridge_stations::Version;

use crate::harness::{Harness, VERSIONS};

/// Returns a station that has delivered 500 of 5,000 Wh in 100 s.
fn create_charging_station(version: Version, clock_error_s: i64, rejects_absolute_profile: bool) -> Harness {
    let mut harness = Harness::new(version, 5_000);
    harness.station_epoch_s = Some(harness.epoch_s + clock_error_s);
    if rejects_absolute_profile {
        harness.rejects_call = |_, payload| payload.to_string().contains("Absolute");
    }
    harness.advance_time(1);
    harness.send_start(1_000);
    harness.send_readings((1_050..=1_500).step_by(50));
    harness
}

#[test]
fn renewed_profile_is_absolute_if_the_clocks_agree() {
    for version in VERSIONS {
        let harness = create_charging_station(version, 0, false);
        assert_eq!(harness.get_schedule(), (Some(harness.epoch_s + 1), 100 + 450 + 20));
    }
}

#[test]
fn renewed_profile_is_relative_if_the_clocks_differ_or_the_station_rejects_an_absolute_one() {
    for version in VERSIONS {
        for (clock_error_s, rejects_absolute_profile) in [(7_200, false), (-7_200, false), (0, true)] {
            let harness = create_charging_station(version, clock_error_s, rejects_absolute_profile);
            assert_eq!((harness.get_schedule(), harness.list_flags()), ((None, 100 + 450 + 20), vec![]));
        }
    }
}
