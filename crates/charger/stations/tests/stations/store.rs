use cowbridge_stations::{Flag, OpenSession, State, Version};
use cowbridge_storage::{Disk, MemoryDisk, StorageError, load_with};
use serde_json::json;

use crate::harness::{CONFIG, Harness};

/// Written by release 0.1.0. Session 0 delivered 250 Wh for 200. Session 2 is running, from 1,250 Wh to 1,550 Wh so far.
const VERSION_1_STATE: &[u8] = include_bytes!("state-0.1.0.bin");
const VERSION_1_SAVED_AT: i64 = 1_799_427_872;

/// Written by release 0.4.0. Three sessions have ended: deauthorized, after a status `Available`, and after `EVDeparted`.
/// Session 8 is running, from 1,100 Wh to 1,300 Wh so far, after a rejected reading and a boot.
const VERSION_2_STATE: &[u8] = include_bytes!("state-0.4.0.bin");
const VERSION_2_SAVED_AT: i64 = 1_800_000_044;

#[test]
fn session_that_was_running_in_release_0_4_0_continues() {
    let mut harness = Harness::new(Version::V201, 5_000);
    harness.disk.write_register("stations", VERSION_2_STATE).unwrap();
    harness.open_sessions[0].sequence = 8;
    (harness.epoch_s, harness.transaction_id, harness.event_count) = (VERSION_2_SAVED_AT + 10, json!("fourth"), 16);
    harness.restart();
    assert_eq!(harness.system.get_progress(8).unwrap().delivered_wh, 200);
    harness.send_readings([1_500, 1_600]);
    assert!(!harness.has_remote_stop());
    harness.send_stop(json!(1_610));
    assert_eq!(harness.list_billed_wh(), [510]);
}

/// Release 0.4.0 must approve each write during the trial of a later one.
#[test]
fn state_is_saved_in_the_format_of_release_0_4_0() {
    let (mut old_disk, mut new_disk) = (MemoryDisk::new(), MemoryDisk::new());
    old_disk.write_register("stations", VERSION_2_STATE).unwrap();
    State::load_intact(&old_disk, &toml::from_str(CONFIG).unwrap(), 0).unwrap().save(&mut new_disk).unwrap();
    assert_eq!(new_disk.read_register("stations").unwrap(), VERSION_2_STATE);

    let mut harness = Harness::new_started(Version::V16, 5_000);
    harness.send_status("SuspendedEV");
    harness.advance_time(43_201);
    assert_eq!(harness.list_flags(), [Flag::PauseExceeded]);
    harness.restart();
    assert_eq!(harness.list_flags(), []);
}

#[test]
fn damaged_state_is_replaced_at_the_start() {
    let mut harness = Harness::new(Version::V16, 5_000);
    harness.disk.flip_bit("stations", 100);
    let error = load_with(&harness.disk, "stations", |_, _| Ok(())).err();
    assert!(matches!(error, Some(StorageError::Corrupt { .. })), "{error:?}");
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
