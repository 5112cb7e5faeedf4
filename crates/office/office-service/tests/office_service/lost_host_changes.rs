//! Host changes that a restore has lost, and that the treasurer repeats or their records bring back.

use std::fs;

use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::CorrectPayout;
use cowbridge_office_service::restore::Resume;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Correction, DAY_S};
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file, copy_directory};
use crate::host_changes::{
    close_period, correct_host, create_cooperative, execute_sql, read_next_entry, resolve_doubt, set_host, set_host_at,
};

/// Dairy earns 3.00 before the backup. Inn then takes over and earns 15.00, and the office is restored.
fn lose_host_change() -> Cooperative {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.back_up_office();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.advance_time(DAY_S);
    cooperative.restore_on_new_machine();
    cooperative
}

#[test]
fn host_change_that_is_repeated_after_a_restore_keeps_its_time() {
    for is_record_back_first in [false, true] {
        let mut cooperative = lose_host_change();
        if is_record_back_first {
            cooperative.spread_updates();
        }
        set_host(&cooperative, "Inn");
        cooperative.restart_office();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [300, 1_500], "is_record_back_first={is_record_back_first}");
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

#[test]
fn later_host_change_takes_no_time_from_a_lost_one() {
    let mut cooperative = lose_host_change();
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    set_host(&cooperative, "Dairy");
    cooperative.charge_car(0, 5, 1_000);
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [330, 1_500]);
}

/// Imports `payee`, with `takes_earnings` if `is_correction` is set.
fn import_hosts(cooperative: &Cooperative, imports: &[(&str, bool)]) {
    for &(payee, is_correction) in imports {
        if is_correction {
            assert_eq!(correct_host(cooperative, payee), 1);
            cooperative.advance_time(600);
        } else {
            set_host(cooperative, payee);
        }
    }
}

#[test]
fn corrected_host_change_keeps_its_time_after_a_restore() {
    let (plain, corrected): (&[_], &[_]) = (&[("Inn", false)], &[("Imn", false), ("Inn", true)]);
    let corrected_later: &[_] = &[("Imn", false), ("Inn", false), ("Inn", true)];
    let corrected_twice: &[_] = &[("Imn", false), ("Im", true), ("Inn", true)];
    let cases = [
        (corrected, corrected),
        (corrected, plain),
        (plain, corrected),
        (corrected_later, corrected_later),
        (corrected_later, plain),
        (corrected_twice, plain),
    ];
    cases.into_par_iter().for_each(|(lost_imports, repeated_imports)| {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.back_up_office();
        import_hosts(&cooperative, &lost_imports[..1]);
        cooperative.charge_car(0, 5, 50_000);
        import_hosts(&cooperative, &lost_imports[1..]);
        set_host(&cooperative, "Shop");
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        import_hosts(&cooperative, repeated_imports);
        set_host(&cooperative, "Shop");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [300, 1_500], "lost={lost_imports:?} repeated={repeated_imports:?}");
        assert!(cooperative.reconcile_books().is_balanced);
    });
}

#[test]
fn repeated_host_change_keeps_its_time_after_a_second_restore() {
    let mut cooperative = lose_host_change();
    set_host(&cooperative, "Inn");
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

#[test]
fn host_change_that_is_repeated_before_a_rollback_is_detected_keeps_its_time() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("snapshot"));
    cooperative.restart_office();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.service = None;
    cooperative.remove_founding_lease();
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    fs::rename(cooperative.get_path("snapshot"), cooperative.get_path("office")).unwrap();
    cooperative.restart_office();
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

#[test]
fn lost_host_change_returns_with_its_record() {
    let mut cooperative = lose_host_change();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn"))).changed_count, 0);
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

/// The late change follows Inn's tenure, which has returned with its record.
#[test]
fn second_restore_does_not_backdate_a_change_from_long_after_the_first() {
    for (payee, has_late_backup) in [("Dairy", true), ("Dairy", false), ("Inn", true), ("Inn", false)] {
        let mut cooperative = lose_host_change();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.advance_time(8 * DAY_S);
        cooperative.charge_car(0, 5, 2_000);
        set_host(&cooperative, payee);
        has_late_backup.then(|| cooperative.back_up_office());
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        let expected_minor = if payee == "Dairy" { [330, 1_560] } else { [300, 1_590] };
        assert_eq!(close_period(&cooperative), expected_minor, "payee={payee} has_late_backup={has_late_backup}");
    }
}

#[test]
fn lost_pair_of_host_changes_returns_whether_or_not_it_is_repeated() {
    for payees in [&[][..], &["Inn"], &["Inn", "Dairy"]] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        set_host(&cooperative, "Inn");
        cooperative.charge_car(0, 5, 10_000);
        set_host(&cooperative, "Dairy");
        cooperative.charge_car(0, 5, 50_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        payees.iter().for_each(|payee| set_host(&cooperative, payee));
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [1_500, 300], "payees={payees:?}");
    }
}

#[test]
fn repeated_host_change_takes_no_time_from_one_that_was_undone() {
    let imports = [("Inn", false), ("Dairy", true), ("Inn", false)];
    for repeated_imports in [&imports[..], &imports[2..]] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        import_hosts(&cooperative, &imports[..2]);
        cooperative.charge_car(0, 5, 50_000);
        cooperative.spread_updates();
        import_hosts(&cooperative, &imports[2..]);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        import_hosts(&cooperative, repeated_imports);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [1_500, 300], "repeated={repeated_imports:?}");
    }
}

/// If no phone has carried the record, the treasurer imports the same position again.
#[test]
fn host_change_that_no_phone_has_carried_keeps_its_position() {
    let [control, payouts_minor] = [true, false].map(|is_change_carried| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        let first_entry = read_next_entry(&cooperative);
        set_host_at(&cooperative, "Inn", first_entry);
        is_change_carried.then(|| cooperative.spread_updates());
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        set_host_at(&cooperative, "Inn", first_entry);
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(control, [0, 300], "control");
    assert_eq!(payouts_minor, [0, 300], "the new host has the sale");
}

#[test]
fn two_new_host_changes_do_not_pass_for_a_lost_pair() {
    let [control, inn_minor] = [false, true].map(|has_lost_pair| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        has_lost_pair.then(|| import_hosts(&cooperative, &[("Inn", false), ("Dairy", false)]));
        cooperative.spread_updates();
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        set_host(&cooperative, "Inn");
        cooperative.charge_car(0, 5, 10_000);
        set_host(&cooperative, "Dairy");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        close_period(&cooperative)[1]
    });
    assert_eq!(control, 300, "control");
    assert_eq!(inn_minor, 300, "the new host has the last sale");
}

#[test]
fn correction_that_is_repeated_after_a_later_host_change_goes_to_the_former_host() {
    let correct_payout = |cooperative: &Cooperative| {
        let correction = Correction { reference: "R".into(), reason: "rent".into() };
        cooperative.call(CorrectPayout { charger: "C5".into(), amount_minor: 50_000, correction });
    };
    let payouts_minor = [(true, false), (false, false), (false, true)].map(|(is_in_order, is_record_back)| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        correct_payout(&cooperative);
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        is_record_back.then(|| cooperative.spread_updates());
        is_in_order.then(|| correct_payout(&cooperative));
        set_host(&cooperative, "Inn");
        correct_payout(&cooperative);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(payouts_minor, [[50_000, 0]; 3]);
}

/// Dairy earns 3.00 and a correction of 10.00 in a period whose close is lost, and then 1.50 and 20.00, which Inn takes.
#[test]
fn reassignment_moves_no_earnings_of_a_period_whose_close_is_lost() {
    let correct_payout = |cooperative: &Cooperative, amount_minor: i32| {
        let correction = Correction { reference: format!("R{amount_minor}"), reason: "rent".into() };
        cooperative.call(CorrectPayout { charger: "C5".into(), amount_minor, correction });
    };
    for (is_repeated, is_record_back_first) in [(false, false), (true, false), (true, true)] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        for (energy_wh, amount_minor) in [(10_000, 1_000), (5_000, 2_000)] {
            close_period(&cooperative);
            cooperative.charge_car(0, 5, energy_wh);
            correct_payout(&cooperative, amount_minor);
            cooperative.spread_updates();
        }
        correct_host(&cooperative, "Inn");
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [1_300, 2_150]);
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        is_record_back_first.then(|| cooperative.spread_updates());
        [1_000, 2_000].into_iter().for_each(|amount_minor| correct_payout(&cooperative, amount_minor));
        is_repeated.then(|| correct_host(&cooperative, "Inn"));
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        let case = format!("is_repeated={is_repeated} is_record_back_first={is_record_back_first}");
        assert_eq!(close_period(&cooperative), [1_300, 2_150], "{case}");
    }
}

/// Like [`lose_host_change`], with a record that has no events, as those of release 0.4.0. Returns Inn's first entry too.
pub fn lose_legacy_host_change() -> (Cooperative, u32) {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.back_up_office();
    let (first_entry, time) = (read_next_entry(&cooperative), cooperative.advance_time(600));
    cooperative.service = None;
    cooperative.get_directory().open_office(time).unwrap().sign_host_events(ChargerId(5), &[], time).unwrap();
    cooperative.restart_office();
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.advance_time(DAY_S);
    cooperative.restore_on_new_machine();
    (cooperative, first_entry)
}

#[test]
fn repeated_host_change_of_release_0_4_0_needs_its_first_entry() {
    for is_record_back_first in [false, true] {
        let (mut cooperative, first_entry) = lose_legacy_host_change();
        is_record_back_first.then(|| cooperative.spread_updates());
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        resolve_doubt(&cooperative, first_entry);
        assert_eq!(close_period(&cooperative), [300, 1_500], "is_record_back_first={is_record_back_first}");
        // A handover of a later period is not in doubt.
        set_host(&cooperative, "Dairy");
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [330, 1_500], "is_record_back_first={is_record_back_first}");
    }
}

#[test]
fn host_change_that_release_0_4_0_has_imported_raises_no_doubt() {
    let mut cooperative = create_cooperative();
    let time = cooperative.advance_time(600);
    cooperative.service = None;
    // The migration derives this row from `host_imports`.
    execute_sql(&cooperative, &format!("INSERT INTO legacy_host_changes VALUES (5, {time}, 0)"));
    cooperative.get_directory().open_office(time).unwrap().sign_host_events(ChargerId(5), &[], time).unwrap();
    cooperative.restart_office();
    cooperative.charge_car(0, 5, 10_000);
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 0]);
}
