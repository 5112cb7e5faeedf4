//! Payments that the lost office may have credited, and grants that come back late.

use cowbridge_bank::format_creditor_reference;
use cowbridge_office::AlarmKind;
use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::bank::ImportBankFile;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::money::{ChargeBack, RefundPayment, VoidPayment};
use cowbridge_office_service::reports::{ListMakeGoods, ListUnmatchedGrants};
use cowbridge_office_service::restore::{
    ConfirmDecisions, ListHeldPayments, ListOwedGrants, MatchGrant, ReleaseAllPayments, ReleasePayments, Resume,
};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{DAY_S, DecisionKind, MemberAccounts, Treasury};

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::lost_decisions::{collect_by_phone, finish_restore, release_all_payments};
use crate::lost_payments::list_alarm_kinds;
use crate::recovery::lose_first_of_two_grants;

/// Backs up, and delivers M0's payment A of 4.00. Its grant reaches the chargers, and not M0's phone.
pub fn deliver_after_backup() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.import_payments("A,M0,4.00");
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
    cooperative.spread_updates();
    cooperative
}

/// Like [`deliver_after_backup`], for an undated payment that is recorded just before the backup.
fn deliver_recent_payment_of_backup() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.import_payments("A,M0,4.00");
    cooperative.back_up_office();
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
    cooperative.spread_updates();
    cooperative
}

/// Lets the lost grants come back.
pub fn return_grants(cooperative: &mut Cooperative) {
    (0..2).for_each(|_| _ = cooperative.spread_updates());
}

/// The lost office may have enrolled another phone of that member.
#[test]
fn first_phone_collects_only_released_payments_during_the_hold() {
    let mut cooperative = deliver_after_backup();
    cooperative.import_payments("OLD,M1,1.00");
    cooperative.back_up_office();
    cooperative.buy_credit(0, ChargerId(0), "B", "4.00");
    cooperative.restore_on_new_machine();
    cooperative.import_payments("B,M0,4.00\nNEW,M1,8.00");
    cooperative.import_dated_payment("DATED,M1,2.00");
    assert_eq!(cooperative.try_collect(1, ChargerId(1)).unwrap().held_payment_count, 3);
    cooperative.call(ReleasePayments { references: vec!["NEW".into()] });
    let collection = cooperative.try_collect(1, ChargerId(1)).unwrap();
    assert_eq!((collection.amount_wh, collection.held_payment_count), (20_000, 2));
    cooperative.charge_car(1, 1, 20_000);
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 0);
}

#[test]
fn first_phone_collects_nothing_while_an_earlier_one_may_be_among_the_missing_records() {
    let mut cooperative = Cooperative::new(1);
    cooperative.back_up_office();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.restore_office("office", &["backup"]);
    cooperative.phones.swap(0, 1);
    cooperative.import_payments("A,M0,4.00");
    let collection = cooperative.try_collect(0, ChargerId(0)).unwrap();
    assert_eq!((collection.amount_wh, collection.held_payment_count), (0, 1));
}

#[test]
fn early_resume_credits_nothing_while_records_are_missing() {
    let mut cooperative = deliver_after_backup();
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("A,M0,4.00\nB,M0,8.00");
    cooperative.call(Resume::default());
    cooperative.call(ConfirmDecisions { kinds: DecisionKind::ALL.into() });
    cooperative.assert_refusal(ReleaseAllPayments::default(), "1 records of the lost office have not come back");
    assert_eq!(collect_by_phone(&mut cooperative, 0).held_payment_count, 2);
    cooperative.visit_office(2);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(ReleaseAllPayments::default()).payment_count, 1);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 20_000);
    assert_eq!(cooperative.get_statement(0, None).balance.granted_wh, 30_000);
}

#[test]
fn record_that_never_left_the_office_holds_payments_until_they_are_released() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.import_payments("A,M0,4.00");
    cooperative.call(DeliverPayments);
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("A,M0,4.00");
    cooperative.call(Resume::default());
    cooperative.advance_time(400 * DAY_S);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
    release_all_payments(&cooperative);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
}

#[test]
fn resume_releases_no_payment() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.import_payments("A,M0,4.00");
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 1);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 0);
    assert_eq!(release_all_payments(&cooperative), 1);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
}

#[test]
fn early_resume_credits_no_undated_payment_of_the_last_day_twice() {
    let mut cooperative = deliver_recent_payment_of_backup();
    cooperative.restore_on_new_machine();
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 1);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 0);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
}

#[test]
fn grant_of_a_corrected_payment_waits_for_the_correction() {
    for is_in_backup in [false, true] {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        is_in_backup.then(|| cooperative.import_payments("A,M0,4.00"));
        cooperative.back_up_office();
        let correct_payment = |cooperative: &Cooperative| {
            cooperative.call(VoidPayment { reference: "A".into() });
            cooperative.import_payments("A,M0,40.00");
        };
        (!is_in_backup).then(|| cooperative.import_payments("A,M0,4.00"));
        correct_payment(&cooperative);
        collect_by_phone(&mut cooperative, 0);
        cooperative.restore_office("office", &["backup"]);
        (!is_in_backup).then(|| cooperative.import_payments("A,M0,4.00"));
        collect_by_phone(&mut cooperative, 0);
        is_in_backup.then(|| cooperative.assert_refusal(Resume::default(), "1 grants have no payment"));
        correct_payment(&cooperative);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [4_000, 0, -4_000]);
    }
}

#[test]
fn closed_account_takes_only_the_payment_of_its_returned_grant() {
    let mut cooperative = deliver_after_backup();
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(serde_json::from_str::<CloseAccount>(r#"{ "member": "M0", "waiting_days": 0 }"#).unwrap());
    cooperative.restore_office("office/treasury", &["backup"]);
    cooperative.import_payments("A,M0,4.00");
    cooperative.assert_refusal(ImportPayments(build_file("reference,member_id,amount\nB,M0,4.00")), "closed account");
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, WrittenOffCredit]), [400, 0, -400]);
}

/// Nothing shows a new machine that a record is missing.
#[test]
fn bank_file_around_an_early_resume_credits_no_payment_that_was_delivered() {
    for (is_new_machine, is_imported_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cooperative = Cooperative::new(2);
        (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
        cooperative.back_up_office();
        let rows = [cooperative.format_dated_payment("A,M0,4.00"), cooperative.format_dated_payment("B,M1,8.00")];
        cooperative.import_dated_payments(&rows[0]);
        cooperative.advance_time(DAY_S + 1);
        assert_eq!(cooperative.spread_updates().delivery.payment_count, 1);
        cooperative.spread_updates();
        if is_new_machine {
            cooperative.restore_on_new_machine();
        } else {
            cooperative.restore_office("office", &["backup"]);
        }
        is_imported_first.then(|| cooperative.import_dated_payments(&rows.join("\n")));
        cooperative.call(Resume::default());
        cooperative.import_dated_payments(&rows.join("\n"));

        let case = format!("is_new_machine={is_new_machine}, is_imported_first={is_imported_first}");
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 0, "{case}");
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0, "{case}");
        return_grants(&mut cooperative);
        finish_restore(&cooperative);
        let amounts_wh = [0, 1].map(|member| collect_by_phone(&mut cooperative, member).amount_wh);
        assert_eq!(amounts_wh, [0, 20_000], "{case}");
        assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [1_200, 0, -1_200], "{case}");
    }
}

#[test]
fn payment_of_the_restore_date_waits_even_if_it_is_imported_after_the_release() {
    for is_new_machine in [false, true] {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.back_up_office();
        if is_new_machine {
            cooperative.restore_on_new_machine();
        } else {
            cooperative.restore_office("office", &["backup"]);
        }
        finish_restore(&cooperative);
        let row = cooperative.format_dated_payment("OLD,M0,4.00");
        cooperative.advance_time(DAY_S);
        cooperative.import_dated_payments(&row);
        cooperative.import_dated_payment("NEW,M0,8.00");
        cooperative.import_payments("UNDATED,M0,2.00");
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 25_000, "is_new_machine={is_new_machine}");
        assert_eq!(release_all_payments(&cooperative), 1);
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 10_000, "is_new_machine={is_new_machine}");
    }
}

#[test]
fn undated_payment_around_an_early_resume_waits_for_its_grant_or_the_treasurer() {
    for (is_new_machine, is_imported_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cooperative, rows) = (deliver_after_backup(), "A,M0,4.00\nNEW,M0,8.00");
        if is_new_machine {
            cooperative.restore_on_new_machine();
        } else {
            cooperative.restore_office("office", &["backup"]);
        }
        is_imported_first.then(|| cooperative.import_payments(rows));
        cooperative.call(Resume::default());
        cooperative.import_payments(rows);

        let case = format!("is_new_machine={is_new_machine}, is_imported_first={is_imported_first}");
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 0, "{case}");
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0, "{case}");
        let references = Vec::from_iter(cooperative.call(ListHeldPayments).into_iter().map(|row| row.reference));
        assert_eq!(references, ["A", "NEW"], "{case}");
        cooperative.call(ReleasePayments { references: vec!["NEW".into()] });
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 20_000, "{case}");
        return_grants(&mut cooperative);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [1_200, 0, -1_200], "{case}");
    }
}

/// The treasurer wrongly finds that the lost office has not credited M0's payment of 4.00.
fn release_and_collect_payment(cooperative: &mut Cooperative, reference: &str) {
    cooperative.import_payments(&format!("{reference},M0,4.00"));
    cooperative.call(ReleasePayments { references: vec![reference.into()] });
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().payment_count, 1);
}

#[test]
fn member_owes_the_second_grant_of_one_payment() {
    let mut cooperative = deliver_after_backup();
    cooperative.restore_on_new_machine();
    cooperative.call(Resume::default());
    release_and_collect_payment(&mut cooperative, "A");
    return_grants(&mut cooperative);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, Chargebacks, PrepaidCredit]), [400, 0, 400, -800]);
    let [owed] = &cooperative.call(ListOwedGrants)[..] else { panic!("one grant is owed") };
    assert_eq!((&*owed.member, &*owed.reference, owed.value_minor), ("M0", "A", 400));
    assert!(list_alarm_kinds(&cooperative).contains(&AlarmKind::GrantsOwed));
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    let driver = cooperative.get_statement(0, None).member.driver.unwrap();
    let (account, _) =
        MemberAccounts::new(&treasury).build_member_account(driver, cooperative.advance_time(0)).unwrap();
    let owed_credits = Vec::from_iter(account.owed_credits.iter().map(|credit| (credit.amount_wh, credit.value_minor)));
    assert_eq!((account.chargeback_minor, owed_credits), (400, vec![(10_000, 400)]));
    release_all_payments(&cooperative);
    cooperative.buy_credit(0, ChargerId(0), "B", "6.00");
    assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [1_000, 0, -1_000]);
    cooperative.charge_car(0, 0, 25_000);
}

#[test]
fn member_owes_the_late_grant_of_a_reversed_payment() {
    let reversals: [fn(&Cooperative); 3] = [
        |cooperative| _ = cooperative.call(VoidPayment { reference: "A".into() }),
        |cooperative| _ = cooperative.call(ChargeBack { reference: "A".into() }),
        |cooperative| _ = cooperative.call(RefundPayment { reference: "A".into() }),
    ];
    for reverse_payment in reversals {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(Resume::default());
        cooperative.import_payments("A,M0,4.00");
        reverse_payment(&cooperative);
        return_grants(&mut cooperative);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([MakeGoods, Chargebacks, PrepaidCredit]), [0, 400, -400]);
    }
}

#[test]
fn member_owes_a_grant_that_is_matched_to_a_collected_payment() {
    for is_written_off in [false, true] {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(Resume::default());
        release_and_collect_payment(&mut cooperative, "RENAMED");
        return_grants(&mut cooperative);
        let record = cooperative.call(ListUnmatchedGrants)[0].record;
        if is_written_off {
            cooperative.call(Resume { writes_off_unmatched: true });
        }
        cooperative.call(MatchGrant { record, reference: "RENAMED".into(), repaid_minor: None });
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([MakeGoods, Chargebacks, PrepaidCredit]), [0, 400, -800]);
    }
}

#[test]
fn late_grant_of_a_payment_that_another_member_has_collected_waits_for_the_treasurer() {
    let mut cooperative = deliver_after_backup();
    cooperative.restore_office("office", &["backup"]);
    finish_restore(&cooperative);
    cooperative.buy_credit(1, ChargerId(0), "A", "4.00");
    return_grants(&mut cooperative);
    cooperative.assert_refusal(Resume::default(), "1 grants have no payment");
}

/// Writes off the grant of A, whose payment is imported as RENAMED before or after that.
fn write_off_renamed_payment(is_imported_first: bool) -> Cooperative {
    let mut cooperative = deliver_after_backup();
    cooperative.restore_office("office", &["backup"]);
    return_grants(&mut cooperative);
    let rows = "RENAMED,M0,4.00\nOTHER,M0,8.00";
    if is_imported_first {
        cooperative.import_payments(rows);
    }
    cooperative.call(Resume { writes_off_unmatched: true });
    cooperative.import_payments(rows);
    assert_eq!(release_all_payments(&cooperative), 1);
    let collection = collect_by_phone(&mut cooperative, 0);
    assert_eq!((collection.amount_wh, collection.held_payment_count), (20_000, 1));
    cooperative
}

#[test]
fn treasurer_matches_a_payment_to_a_written_off_grant() {
    for is_imported_first in [false, true] {
        let cooperative = write_off_renamed_payment(is_imported_first);
        let record = cooperative.call(ListHeldPayments)[0].record.unwrap();
        cooperative.call(MatchGrant { record, reference: "RENAMED".into(), repaid_minor: None });
        assert!(cooperative.call(ListMakeGoods).is_empty());
        assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, PrepaidCredit]), [1_200, 0, -1_200]);
    }
}

#[test]
fn treasurer_releases_a_payment_that_only_resembles_a_written_off_grant() {
    let mut cooperative = write_off_renamed_payment(false);
    cooperative.assert_refusal(ReleasePayments { references: vec!["OTHER".into()] }, "reference=\"OTHER\"");
    cooperative.call(ReleasePayments { references: vec!["RENAMED".into()] });
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
    cooperative.buy_credit(0, ChargerId(0), "LATER", "4.00");
}

#[test]
fn payment_of_written_off_credit_without_a_record_is_not_credited_again() {
    for is_record_back in [false, true] {
        let (mut cooperative, phone_with_both_records) = lose_first_of_two_grants();
        cooperative.import_payments("B,M0,4.00");
        cooperative.call(Resume { writes_off_unmatched: true });
        cooperative.advance_time(8 * DAY_S);
        cooperative.import_payments("A,M0,4.00");
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 0);
        let record = cooperative.call(ListHeldPayments)[0].record.unwrap();
        cooperative.call(MatchGrant { record, reference: "A".into(), repaid_minor: None });
        cooperative.charge_car(0, 0, 2_500);
        if is_record_back {
            cooperative.phones[1] = phone_with_both_records;
        }
        return_grants(&mut cooperative);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([MakeGoods, UncollectedCredit, PrepaidCredit]), [0, 0, -100]);
    }
}

#[test]
fn early_resume_on_a_new_machine_credits_no_payment_of_that_day_twice() {
    let mut cooperative = deliver_after_backup();
    cooperative.restore_on_new_machine();
    cooperative.import_dated_payment("A,M0,4.00");
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 1);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 0);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
    return_grants(&mut cooperative);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, UncollectedCredit]), [400, -400, 0]);
}

/// Imports a bank file with one payment. All such payments have the same date and ID.
fn import_bank_payment(cooperative: &Cooperative, member: usize, amount: u32) {
    let reference = format_creditor_reference(&format!("M{member}"));
    let text = format!("date;id;amount;text\n2026-12-01;1;{amount};{reference} for {amount}\n");
    cooperative.call(ImportBankFile { file: build_file(&text), mapping: None });
}

#[test]
fn returned_grant_takes_no_other_members_payment_after_an_early_resume() {
    for other_amount in [4, 8] {
        let mut cooperative = crate::reused_references::create_cooperative();
        cooperative.back_up_office();
        import_bank_payment(&cooperative, 0, 8);
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 20_000);
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(Resume::default());
        for (member, amount) in [(1, other_amount), (0, 8)] {
            import_bank_payment(&cooperative, member, amount);
            cooperative.spread_updates();
        }
        cooperative.advance_time(8 * DAY_S);
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0, "other_amount={other_amount}");
        let payment = cooperative.call(ListHeldPayments).pop().unwrap();
        cooperative.call(MatchGrant {
            record: payment.record.unwrap(),
            reference: payment.reference,
            repaid_minor: None,
        });
        finish_restore(&cooperative);
        let granted_wh = [0, 1].map(|member| {
            collect_by_phone(&mut cooperative, member);
            cooperative.get_statement(member, None).balance.granted_wh
        });
        assert_eq!(granted_wh, [20_000, i64::from(other_amount) * 2_500]);
    }
}

#[test]
fn grant_that_returns_after_eight_days_is_not_signed_twice() {
    let [control, granted_wh] = [6, 8].map(|delay_days| {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_office("office", &["backup"]);
        cooperative.import_payments("A,M0,4.00");
        cooperative.call(Resume::default());
        cooperative.advance_time(delay_days * DAY_S);
        collect_by_phone(&mut cooperative, 0);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).balance.granted_wh
    });
    assert_eq!(control, 10_000, "control");
    assert_eq!(granted_wh, 10_000, "the payment is not credited again");
}

#[test]
fn session_that_is_booked_before_its_payment_is_matched_costs_the_purchase_price() {
    let [control, cost_minor] = [true, false].map(|is_imported_first| {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.back_up_office();
        cooperative.advance_time(DAY_S);
        let row = cooperative.format_dated_payment("A,M0,4.00");
        cooperative.import_dated_payments(&row);
        collect_by_phone(&mut cooperative, 0);
        cooperative.charge_car(0, 0, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(2 * DAY_S);
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(build_price(60, 30));
        is_imported_first.then(|| cooperative.import_dated_payments(&row));
        cooperative.spread_updates();
        cooperative.import_dated_payments(&row);
        cooperative.call(Resume::default());
        cooperative.get_statement(0, None).sessions[0].cost_minor
    });
    assert_eq!(control, 400, "control");
    assert_eq!(cost_minor, 400, "the session costs the purchase price");
}
