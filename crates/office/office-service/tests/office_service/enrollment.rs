//! Chargers' indexes, names and keys across a restore.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use cowbridge_node::load_identity;
use cowbridge_office_service::accounts::Collect;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::charger_keys::EnrollCharger;
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::fleet::ListFleet;
use cowbridge_office_service::founding::{Founding, found_office};
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::validators::PublishPlan;
use cowbridge_protocol::{ChargerId, TopUpRequest};
use cowbridge_runtime::{FileFormat, GenesisFile, RequestFile, RosterFile};
use cowbridge_storage::FileDisk;

use crate::cooperative::{CHARGER_COUNT, Cooperative, copy_directory};

/// Returns a cooperative whose office has issued no key yet.
fn found_without_chargers() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    let founding = Founding { roster: cooperative.get_path("roster.csv"), ..Founding::default() };
    found_office(&cooperative.get_directory(), founding, 0).unwrap();
    cooperative.restart_office();
    cooperative
}

#[test]
fn restored_office_issues_the_founding_key_that_was_never_issued() {
    let mut cooperative = found_without_chargers();
    cooperative.issue_charger("C0", "first");
    cooperative.back_up_office();
    assert!(cooperative.restore_office("office", &["backup"]).is_held);
    cooperative.assert_refusal(cooperative.build_enrollment("C0", "twin"), "has already been issued");
    assert_eq!(cooperative.issue_charger("C1", "second").index, ChargerId(1));
    let identity = load_identity(&FileDisk::open(&cooperative.get_path("second/secure")).unwrap()).unwrap();
    let roster = RosterFile::read(&cooperative.get_directory().get_roster_path()).unwrap().roster;
    assert_eq!(identity.secret_key.get_public_key(), roster.chargers[1].key);
    cooperative.assert_refusal(cooperative.build_enrollment("C1", "twin"), "has already been issued");
}

#[test]
fn key_issued_after_the_mirror_began_is_not_issued_again() {
    let mut cooperative = found_without_chargers();
    cooperative.call(SetMirror(Some(BackUp { output_directory: cooperative.get_path("mirror"), passphrase: None })));
    cooperative.issue_charger("C0", "first");
    cooperative.restore_office("office", &["mirror"]);
    cooperative.assert_refusal(cooperative.build_enrollment("C0", "twin"), "has already been issued");
    assert_eq!(cooperative.issue_charger("C1", "second").index, ChargerId(1));
}

#[test]
fn restores_of_one_backup_on_one_machine_share_no_index() {
    let (mut cooperative, mut indexes) = (Cooperative::new(1), BTreeSet::new());
    cooperative.back_up_office();
    for restore_index in 0..2 {
        cooperative.restore_office("office", &["backup"]);
        for name in (0..40).map(|index| format!("late-{restore_index}-{index}")) {
            assert!(indexes.insert(cooperative.issue_charger(&name, &name).index), "{name}");
        }
    }
}

#[test]
fn unused_indexes_are_no_chargers_in_reports_and_plans() {
    let mut cooperative = Cooperative::new(1);
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    assert!(cooperative.issue_charger("late", "late").index.to_index() > CHARGER_COUNT);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(ListFleet).chargers.len(), CHARGER_COUNT + 1);
    let path = cooperative.get_path("plan.json");
    fs::write(&path, r#"{"V": {"threshold": 3, "validators": ["C0", "C1", "C2", "late"]}}"#).unwrap();
    assert_eq!(cooperative.call(PublishPlan { slices: Some(path), ..PublishPlan::default() }).changed_valleys, ["V"]);
}

#[test]
fn office_that_may_have_lost_an_issue_does_not_repeat_it_unasked() {
    let mut cooperative = found_without_chargers();
    let build_enrollment = |cooperative: &Cooperative, name, machine| EnrollCharger {
        is_never_issued: false,
        ..cooperative.build_enrollment(name, machine)
    };
    cooperative.back_up_office();
    cooperative.call(build_enrollment(&cooperative, "C0", "first"));
    cooperative.restore_on_new_machine();
    cooperative.assert_refusal(build_enrollment(&cooperative, "C0", "twin"), "cannot tell whether");
    cooperative.call(Resume::default());
    cooperative.restart_office();
    cooperative.assert_refusal(build_enrollment(&cooperative, "C0", "twin"), "cannot tell whether");
    cooperative.call(build_enrollment(&cooperative, "late", "twin"));
}

#[test]
fn office_restored_from_the_mirror_repeats_an_answer_and_needs_no_confirmation() {
    let mut cooperative = found_without_chargers();
    cooperative.start_mirror();
    cooperative.call(cooperative.build_enrollment("C0", "first"));
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(cooperative.issue_charger("C0", "first").charger, "C0");
    cooperative.call(EnrollCharger { is_never_issued: false, ..cooperative.build_enrollment("C1", "second") });
}

#[test]
fn office_that_has_noticed_a_rollback_does_not_repeat_an_issue_unasked() {
    let mut cooperative = Cooperative::with_installed_chargers(1, CHARGER_COUNT - 1);
    let name = format!("C{}", CHARGER_COUNT - 1);
    cooperative.service = None;
    let [office, snapshot, lost] = ["office", "snapshot", "lost"].map(|name| cooperative.get_path(name));
    copy_directory(&office, &snapshot);
    cooperative.restart_office();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.issue_charger(&name, "first");

    // A disk snapshot keeps the inode of the secure directory.
    cooperative.service = None;
    fs::rename(&office, &lost).unwrap();
    fs::rename(&snapshot, &office).unwrap();
    let list_paths = |directory: &Path| directory.join("secure").read_dir().unwrap().map(|it| it.unwrap().path());
    list_paths(&lost).for_each(|path| _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)));
    for path in list_paths(&office) {
        fs::rename(&path, lost.join("secure").join(path.file_name().unwrap())).unwrap();
    }
    fs::rename(lost.join("secure"), office.join("secure")).unwrap();
    cooperative.remove_founding_lease();
    cooperative.restart_office();
    // The phone brings its grant back.
    _ = cooperative.try_collect(0, ChargerId(0));
    for _ in 0..2 {
        let enrollment = EnrollCharger { is_never_issued: false, ..cooperative.build_enrollment(&name, "twin") };
        cooperative.assert_refusal(enrollment, "cannot tell whether");
        cooperative.import_payments("A,M0,4.00");
        cooperative.call(Resume::default());
        cooperative.restart_office();
    }
}

/// Returns the enrolment without the treasurer's word on other copies of the office.
pub fn build_default_enrollment(cooperative: &Cooperative, name: &str, machine: &str) -> EnrollCharger {
    EnrollCharger { is_never_issued: false, is_only_office: false, ..cooperative.build_enrollment(name, machine) }
}

/// Only for an office that is still in its founding epoch.
pub fn reboot_office(cooperative: &mut Cooperative) {
    cooperative.service = None;
    cooperative.remove_founding_lease();
    cooperative.restart_office();
}

#[test]
fn office_that_may_be_a_copy_enrolls_only_at_an_index_that_the_validators_have_accepted() {
    let restore_from_mirror = |cooperative: &mut Cooperative| {
        cooperative.start_mirror();
        cooperative.restore_office("office", &["mirror"]);
    };
    for interrupt_office in [Cooperative::restore_on_new_machine, reboot_office, restore_from_mirror] {
        let mut cooperative = Cooperative::new(1);
        cooperative.spread_updates();
        cooperative.back_up_office();
        interrupt_office(&mut cooperative);
        for _ in 0..2 {
            cooperative
                .assert_refusal(build_default_enrollment(&cooperative, "late", "first"), "not accepted yet: 0 of");
            cooperative.restart_office();
        }
        assert_eq!(cooperative.call(ListFleet).chargers.len(), CHARGER_COUNT);
        cooperative.spread_updates();
        cooperative.assert_refusal(build_default_enrollment(&cooperative, "late", "second"), "not accepted yet: 0 of");
        assert_eq!(cooperative.call(build_default_enrollment(&cooperative, "late", "first")).charger, "late");
    }
}

#[test]
fn unacknowledged_reservation_names_outdated_validators_and_both_remedies() {
    let mut cooperative = Cooperative::new(1);
    cooperative.spread_updates();
    reboot_office(&mut cooperative);
    for expected_text in ["release 0.3.0", "upgrade", "--only-office"] {
        cooperative.assert_refusal(build_default_enrollment(&cooperative, "late", "first"), expected_text);
    }
}

#[test]
fn replacement_that_awaits_its_index_schedules_no_retirement() {
    let mut cooperative = Cooperative::new(1);
    cooperative.spread_updates();
    reboot_office(&mut cooperative);
    let request = cooperative.build_enrollment("C5-2", "machine").request;
    let build_replacement = || ReplaceCharger {
        charger: "C5".into(),
        successor: None,
        request: request.clone(),
        grace_days: 30,
        is_only_office: false,
    };
    cooperative.assert_refusal(build_replacement(), "not accepted yet");
    cooperative.spread_updates();
    let replacement = cooperative.call(build_replacement());
    assert!(replacement.notice.is_some() && replacement.issued.is_some());
}

#[test]
fn reboot_needs_the_treasurers_word_for_a_founding_key_unless_a_mirror_would_show_a_rollback() {
    for has_mirror in [false, true] {
        let mut cooperative = found_without_chargers();
        cooperative.issue_charger("C0", "first");
        if has_mirror {
            cooperative.start_mirror();
        }
        reboot_office(&mut cooperative);
        if has_mirror {
            cooperative.call(build_default_enrollment(&cooperative, "C1", "second"));
            cooperative.call(build_default_enrollment(&cooperative, "late", "third"));
        } else {
            cooperative.assert_refusal(build_default_enrollment(&cooperative, "C1", "second"), "cannot tell whether");
            // A mirror of a directory that is already rolled back shows nothing.
            cooperative.start_mirror();
            cooperative.restart_office();
            cooperative.assert_refusal(build_default_enrollment(&cooperative, "C1", "second"), "cannot tell whether");
            cooperative.restore_office("office", &["mirror"]);
            cooperative.assert_refusal(build_default_enrollment(&cooperative, "C1", "second"), "cannot tell whether");
        }
    }
}

#[test]
fn founding_records_from_a_visitor_put_no_office_on_hold() {
    for is_through_charger in [false, true] {
        let mut cooperative = Cooperative::new(1);
        let mut records = GenesisFile::read(&cooperative.get_path("office/genesis")).unwrap().enrollments;
        records.retain(|record| record.is_founding());
        assert!(!records.is_empty());
        if is_through_charger {
            let node = cooperative.chargers[0].get_node_mut();
            records.into_iter().for_each(|record| node.receive_record(record, 0).unwrap());
        } else {
            let request = cooperative.build_request(0, &[(ChargerId(0), 1)]);
            let request = RequestFile { top_up: TopUpRequest { records, ..request.top_up }, ..request };
            _ = cooperative.try_call(Collect { request, member: Some("M0".into()) });
        }
        cooperative.spread_updates();
        cooperative.restart_office();
        assert_eq!(cooperative.reconcile_books().caveats, [], "is_through_charger={is_through_charger}");
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    }
}

#[test]
fn reservation_that_a_week_has_not_accepted_is_signed_anew() {
    let mut cooperative = Cooperative::new(1);
    reboot_office(&mut cooperative);
    let messages = [0, 6, 1].map(|day_count| {
        cooperative.advance_time(day_count * 86_400);
        cooperative.try_call(build_default_enrollment(&cooperative, "late", "first")).unwrap_err().message
    });
    assert!(messages[0] == messages[1] && messages[1] != messages[2], "{messages:?}");
    cooperative.spread_updates();
    cooperative.call(build_default_enrollment(&cooperative, "late", "first"));
}
