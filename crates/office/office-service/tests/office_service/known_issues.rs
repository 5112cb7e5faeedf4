//! Open bugs of the office. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;
use std::path::Path;

use cowbridge_phone::{BackupFile, PortableFile};
use cowbridge_protocol::SecretKey;

use crate::abandonments::{SURVIVORS, build_decision, create_blocked_cooperative};
use crate::cooperative::Cooperative;
use crate::enrollment::{build_default_enrollment, reboot_office};
use crate::lost_decisions::{IBAN, create_cooperative};
use crate::snapshots::{Snapshot, collect_grant};

/// The office has no mirror, and the machine's clock has not been corrected yet.
#[test]
#[should_panic(expected = "two grants have different record numbers")]
fn snapshot_that_includes_memory_reuses_no_record_number() {
    let [control, is_reused] = [false, true].map(|includes_memory| {
        let mut cooperative = Cooperative::new(2);
        let snapshot = Snapshot::create(&mut cooperative);
        cooperative.restart_office();
        let lost_number = collect_grant(&cooperative, 0);
        snapshot.roll_back_office(&mut cooperative, includes_memory);
        collect_grant(&cooperative, 1) == lost_number
    });
    assert!(!control, "control");
    assert!(!is_reused, "two grants have different record numbers");
}

#[test]
#[should_panic(expected = "the healthy successor continues")]
fn repeated_abandonment_of_a_charger_spares_its_successor() {
    let mut cooperative = create_blocked_cooperative();
    let [control, is_repeated] = [(); 2].map(|()| {
        let report = cooperative.try_call(build_decision(Some("C5")));
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
        report.is_ok_and(|report| !report.logs.is_empty())
    });
    assert!(control, "control");
    assert!(!is_repeated, "the healthy successor continues");
}

fn contains_bytes(path: &Path, pattern: &[u8]) -> bool {
    if path.is_dir() {
        fs::read_dir(path).unwrap().any(|entry| contains_bytes(&entry.unwrap().path(), pattern))
    } else {
        fs::read(path).unwrap().windows(pattern.len()).any(|window| window == pattern)
    }
}

#[test]
#[should_panic(expected = "the mirror is encrypted")]
fn mirror_has_no_bank_account_in_plaintext() {
    let cooperative = create_cooperative();
    cooperative.start_mirror();
    let [control, has_iban] =
        ["office", "mirror"].map(|name| contains_bytes(&cooperative.get_path(name), IBAN.as_bytes()));
    assert!(control, "control");
    assert!(!has_iban, "the mirror is encrypted");
}

#[test]
#[should_panic(expected = "a reboot delays no enrolment")]
fn office_without_a_mirror_enrolls_a_charger_at_once_after_a_reboot() {
    let [control, is_enrolled] = [Cooperative::restart_office, reboot_office].map(|interrupt_office| {
        let mut cooperative = Cooperative::new(1);
        cooperative.spread_updates();
        interrupt_office(&mut cooperative);
        cooperative.try_call(build_default_enrollment(&cooperative, "late", "first")).is_ok()
    });
    assert!(control, "control");
    assert!(is_enrolled, "a reboot delays no enrolment");
}

#[test]
#[should_panic(expected = "a wallet's backup is encrypted")]
fn wallet_backup_has_no_secret_key_in_plaintext() {
    let cooperative = Cooperative::new(1);
    let (phone, key) = (&cooperative.phones[0], SecretKey::from([7; 32]).derive::<32>("phone", &0_usize));
    assert_eq!(SecretKey::from(key).get_public_key(), phone.get_public_key(), "control");
    let has_key = BackupFile::new(phone).encode_file().windows(key.len()).any(|window| window == key);
    assert!(!has_key, "a wallet's backup is encrypted");
}
