use cowbridge_stations::{Flag, OpenSession, Version};
use cowbridge_storage::{Disk, load_with};
use serde_json::json;

use crate::harness::Harness;

/// Written by release 0.1.0. Session 0 delivered 250 Wh for 200. Session 2 is running, from 1,250 Wh to 1,550 Wh so far.
const VERSION_1_STATE: &[u8] = include_bytes!("state-0.1.0.bin");
const VERSION_1_SAVED_AT: i64 = 1_799_427_872;

#[test]
fn damaged_state_is_replaced_at_the_start() {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.disk.flip_bit("stations", 100);
    assert!(load_with(&harness.disk, "stations", |_, _| Ok(())).is_err());
    harness.restart();
    harness.advance_time(1);
    load_with(&harness.disk, "stations", |_, _| Ok(())).unwrap().unwrap();
}

#[test]
fn session_that_was_running_in_version_1_continues() {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.disk.write_register("stations", VERSION_1_STATE).unwrap();
    harness.open_sessions =
        vec![OpenSession { sequence: 2, connector: 1, paid_wh: 5_000, start_time: 0, is_stop_requested: false }];
    (harness.epoch_s, harness.transaction_id) = (VERSION_1_SAVED_AT + 60, json!(725_686_045));
    harness.restart();
    assert_eq!(harness.system.get_progress(2).unwrap().delivered_wh, 300);
    harness.send_readings([1_900]);
    harness.restart();
    harness.send_stop(json!(1_910));
    let status = harness.system.get_status();
    assert_eq!((harness.list_billed_wh(), status.excess_wh, status.unattributed_wh), (vec![660], 50, 0));
    assert_eq!(harness.list_flags(), [Flag::ExcessEnergy]);
}
