//! Restores that are repeated, done out of order, or not done at all because nobody knows of the rollback.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::Ordering;

use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::money::{ClosePeriod, VoidPayment};
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::ListUnmatchedGrants;
use cowbridge_office_service::restore::{
    ConfirmPayouts, GetPayoutHold, ListHeldPayments, MatchGrant, ReleasePayments, Restore, Resume, restore_office,
};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{DAY_S, Prices, Treasury};

use crate::cooperative::{Cooperative, build_price, copy_directory};
use crate::lost_decisions::{collect_by_phone, finish_restore};

/// Returns a cooperative with two enrolled phones and a backup.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative.back_up_office();
    cooperative
}

/// Restores the backup although the mirror has more commits, and ends both holds.
fn restore_without_mirror(cooperative: &mut Cooperative) {
    cooperative.start_mirror();
    (0..20).for_each(|index| _ = cooperative.import_payments(&format!("P{index},M0,1.00")));
    cooperative.restore_office("office", &["backup"]);
    finish_restore(cooperative);
    cooperative.call(ConfirmPayouts);
}

#[test]
fn mirror_from_before_an_earlier_restore_is_held() {
    let mut cooperative = create_cooperative();
    restore_without_mirror(&mut cooperative);
    cooperative.back_up_office();
    assert!(cooperative.restore_office("office", &["backup", "mirror"]).is_held);
    assert!(cooperative.call(GetPayoutHold));
}

#[test]
fn current_mirror_wins_over_an_abandoned_one_with_more_commits() {
    let mut cooperative = create_cooperative();
    restore_without_mirror(&mut cooperative);
    std::fs::rename(cooperative.get_path("mirror"), cooperative.get_path("abandoned")).unwrap();
    cooperative.start_mirror();
    cooperative.import_payments("NEW,M1,7.00");
    assert!(!cooperative.restore_office("office", &["abandoned", "mirror"]).is_held);
    assert_eq!(cooperative.try_collect(1, ChargerId(0)).unwrap().amount_wh, 17_500);
}

#[test]
fn two_restores_of_one_backup_reuse_no_statement_number() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.back_up_office();
    let numbers = [(); 2].map(|()| {
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.call(ClosePeriod::default());
        cooperative.get_statement(0, Some(1)).number.unwrap()
    });
    assert!(numbers[1] > numbers[0] + 40_000, "numbers={numbers:?}");
}

#[test]
fn every_rollback_holds_a_voided_payment() {
    let mut cooperative = create_cooperative();
    for (original, copy) in [("office", "first"), ("first", "second")] {
        cooperative.import_payments(&format!("{copy},M0,500.00"));
        cooperative.buy_credit(1, ChargerId(0), &format!("BEFORE-{copy}"), "4.00");
        copy_directory(&cooperative.get_path(original), &cooperative.get_path(copy));
        cooperative.call(VoidPayment { reference: copy.into() });
        cooperative.buy_credit(1, ChargerId(0), &format!("AFTER-{copy}"), "4.00");
        cooperative.service = Some(cooperative.open_service(copy));
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0, "copy={copy}");
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 0, "copy={copy}");
        cooperative.call(VoidPayment { reference: copy.into() });
        collect_by_phone(&mut cooperative, 1);
        cooperative.import_payments(&format!("AFTER-{copy},M1,4.00"));
        finish_restore(&cooperative);
    }
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit]), [1_600, -1_600]);
}

#[test]
fn desk_top_up_does_not_credit_a_held_payment() {
    let mut cooperative = create_cooperative();
    cooperative.import_payments("A,M0,4.00");
    cooperative.back_up_office();
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.restore_office("office", &["backup"]);
    let error = cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "A").unwrap_err();
    assert!(error.message.contains("office release-payments"), "{}", error.message);
}

#[test]
fn held_payment_gets_the_price_that_is_entered_after_its_import() {
    let mut cooperative = create_cooperative();
    cooperative.import_dated_payment("OLD,M1,20.00");
    cooperative.back_up_office();
    let effective_time = Some(cooperative.advance_time(DAY_S));
    cooperative.call(build_price(50, 30));
    cooperative.advance_time(3 * DAY_S);
    cooperative.visit_office(0);
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_dated_payment("A,M0,20.00");
    cooperative.call(SetPrice { effective_time, ..build_price(50, 30) });
    finish_restore(&cooperative);
    assert_eq!([0, 1].map(|member| collect_by_phone(&mut cooperative, member).amount_wh), [40_000, 50_000]);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit]), [4_000, -4_000]);
}

#[test]
fn early_resume_does_not_deliver_a_collected_payment_again() {
    let mut cooperative = create_cooperative();
    cooperative.import_payments("A,M0,4.00\nB,M1,4.00");
    cooperative.back_up_office();
    collect_by_phone(&mut cooperative, 0);
    cooperative.advance_time(2 * DAY_S);
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(RunDuties).delivery.payment_count, 0);
    collect_by_phone(&mut cooperative, 0);
    assert_eq!(finish_restore(&cooperative), 1);
    assert_eq!(cooperative.spread_updates().delivery.payment_count, 1);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, PrepaidCredit]), [800, 0, -800]);
}

#[test]
fn returned_grant_reveals_a_lost_price() {
    let mut cooperative = create_cooperative();
    let effective_time = Some(cooperative.advance_time(DAY_S));
    cooperative.call(build_price(50, 30));
    cooperative.advance_time(3 * DAY_S);
    cooperative.import_dated_payment("A,M0,20.00");
    collect_by_phone(&mut cooperative, 0);
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_dated_payment("A,M0,20.00");
    collect_by_phone(&mut cooperative, 0);
    cooperative.assert_refusal(Resume::default(), "bought 40000 Wh before the restore, but 50000 Wh");
    cooperative.call(SetPrice { effective_time, ..build_price(50, 30) });
    cooperative.call(Resume::default());
}

#[test]
fn desk_top_up_does_not_credit_a_payment_that_was_matched_by_hand() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("RENAMED,M0,4.00");
    collect_by_phone(&mut cooperative, 0);
    let record = cooperative.call(ListUnmatchedGrants)[0].record;
    cooperative.call(MatchGrant { record, reference: "RENAMED".into(), repaid_minor: None });
    cooperative.call(Resume::default());
    cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "RENAMED").unwrap_err();
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit]), [400, -400]);
}

#[test]
fn grant_that_returns_after_the_release_holds_a_payment_with_another_reference() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("RENAMED,M0,4.00\nOTHER,M1,4.00");
    finish_restore(&cooperative);
    assert_eq!([0, 1].map(|member| collect_by_phone(&mut cooperative, member).amount_wh), [0, 10_000]);
    let record = cooperative.call(ListUnmatchedGrants)[0].record;
    cooperative.call(MatchGrant { record, reference: "RENAMED".into(), repaid_minor: None });
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, PrepaidCredit]), [800, 0, -800]);
}

/// Restores the backup, and runs the first command with a clock that is wrong by `clock_error_s`.
fn restore_with_wrong_clock(cooperative: &mut Cooperative, clock_error_s: i64) {
    cooperative.restore_on_new_machine();
    cooperative.office_clock_error_s.store(clock_error_s, Ordering::Relaxed);
    cooperative.import_names("Member");
    cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
}

#[test]
fn clock_from_before_the_backup_shows_no_payment_to_be_new() {
    let mut cooperative = create_cooperative();
    cooperative.advance_time(DAY_S);
    let row = cooperative.format_dated_payment("OLD,M0,4.00");
    cooperative.advance_time(DAY_S);
    restore_with_wrong_clock(&mut cooperative, -365 * DAY_S);
    cooperative.import_dated_payments(&row);
    assert_eq!(cooperative.call(ListHeldPayments).len(), 1);
    cooperative.advance_time(2 * DAY_S);
    cooperative.import_dated_payment("NEW,M1,4.00");
    assert_eq!([0, 1].map(|member| collect_by_phone(&mut cooperative, member).amount_wh), [0, 10_000]);
}

#[test]
fn resume_corrects_a_restore_time_in_the_future() {
    let mut cooperative = create_cooperative();
    restore_with_wrong_clock(&mut cooperative, 365 * DAY_S);
    cooperative.call(Resume::default());
    cooperative.advance_time(30 * DAY_S);
    cooperative.import_dated_payment("NEW,M0,4.00");
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
}

#[test]
fn second_restore_on_one_machine_awaits_the_grants_of_the_first() {
    let mut cooperative = create_cooperative();
    cooperative.import_payments("A,M0,4.00");
    cooperative.advance_time(2 * DAY_S);
    cooperative.visit_office(0);
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(finish_restore(&cooperative), 1);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 1, "the second restore");
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
}

#[test]
fn lost_price_ends_at_a_later_one_that_the_backup_has_scheduled() {
    let mut cooperative = create_cooperative();
    let [lost_time, scheduled_time] = [2, 5].map(|day| Some(cooperative.advance_time(0) + day * DAY_S));
    cooperative.call(SetPrice { effective_time: scheduled_time, vat_basis_points: None, ..build_price(60, 30) });
    cooperative.back_up_office();
    cooperative.advance_time(7 * DAY_S);
    cooperative.restore_office("office", &["backup"]);
    let change =
        cooperative.call(SetPrice { effective_time: lost_time, vat_basis_points: Some(900), ..build_price(50, 30) });
    assert_eq!(change.next.map(|tariff| tariff.price_minor_per_kwh), Some(60));
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    let tariffs = [lost_time, scheduled_time].map(|time| Prices::new(&treasury).get_tariff_at(time.unwrap()).unwrap());
    let rates = tariffs.map(|tariff| (tariff.price_minor_per_kwh, tariff.vat_basis_points));
    assert_eq!(rates, [(50, Some(900)), (60, Some(900))]);
}

/// The first machine's lease shows no missing record, and cannot know of the second machine.
#[test]
fn restore_on_a_former_machine_within_an_hour_credits_no_payment_twice() {
    let [control, granted_wh] = [7_200, 600].map(|absence_s| {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.import_payments("A,M0,4.00");
        cooperative.back_up_office();
        let (passphrase, sources) = (Some(cooperative.call(GetPassphrase)), vec![cooperative.get_path("backup")]);
        let lease_path = cooperative.get_founding_lease_path();
        let lease_bytes = fs::read(&lease_path).unwrap();
        cooperative.restore_on_new_machine();
        cooperative.call(Resume::default());
        cooperative.call(ReleasePayments { references: vec!["A".into()] });
        assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
        cooperative.spread_updates();
        cooperative.advance_time(absence_s);

        cooperative.service = None;
        fs::remove_dir_all(cooperative.get_path("office")).unwrap();
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(lease_path).unwrap();
        file.write_all(&lease_bytes).unwrap();
        restore_office(&cooperative.get_directory(), &Restore { sources, passphrase, ..Restore::default() }).unwrap();
        cooperative.restart_office();
        cooperative.call(Resume::default());
        collect_by_phone(&mut cooperative, 0);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).balance.granted_wh
    });
    assert_eq!(control, 10_000, "control");
    assert_eq!(granted_wh, 10_000, "the payment is not credited again");
}

#[test]
fn seed_determines_the_keys_and_the_epoch_after_a_restore() {
    let [first, repetition, other] = [1, 1, 2].map(|seed| {
        let mut cooperative = Cooperative::found_with_seed(seed, 1, crate::cooperative::CHARGER_COUNT, "");
        cooperative.back_up_office();
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "A").unwrap();
        let entry_hash = cooperative.plug_in(0, 0, 1_000).unwrap().entry_hash;
        (entry_hash, cooperative.chargers[0].get_node().get_replica().get_held_records().clone())
    });
    assert_eq!(first, repetition);
    assert!(first.0 != other.0 && first.1 != other.1);
}
