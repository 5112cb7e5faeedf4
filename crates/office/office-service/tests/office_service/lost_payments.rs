//! The treasurer's decisions about the payments that wait after a restore.

use std::sync::atomic::Ordering;

use cowbridge_office::AlarmKind;
use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::money::{ChargeBack, VoidPayment};
use cowbridge_office_service::reports::ListUnmatchedGrants;
use cowbridge_office_service::restore::{
    ConfirmDecisions, ConfirmRestoreDate, GetRestoreStatus, ListHeldPayments, ListOwedGrants, MatchGrant,
    MatchSuggestedGrants, ReleaseAllPayments, Resume,
};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{DAY_S, DecisionKind, HoldReason};
use jiff::civil::date;

use crate::cooperative::Cooperative;
use crate::lost_decisions::{collect_by_phone, finish_restore, release_all_payments};

/// Returns a cooperative with enrolled phones and a backup of 2027-01-01.
fn create_cooperative(member_count: usize) -> Cooperative {
    let mut cooperative = Cooperative::new(member_count);
    (0..member_count).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative.back_up_office();
    cooperative
}

pub fn list_alarm_kinds(cooperative: &Cooperative) -> Vec<AlarmKind> {
    cooperative.call(GetHealth).alarms.iter().map(|alarm| alarm.kind).collect()
}

fn list_reasons(cooperative: &Cooperative) -> Vec<(String, HoldReason)> {
    cooperative.call(ListHeldPayments).into_iter().map(|payment| (payment.reference, payment.reason)).collect()
}

#[test]
fn release_waits_until_the_treasurer_has_dealt_with_lost_blocks() {
    let mut cooperative = create_cooperative(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.call(Block { member: "M0".into() });
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.assert_refusal(ReleaseAllPayments::default(), "office resume");
    cooperative.call(Resume::default());
    let unconfirmed = cooperative.call(ConfirmDecisions { kinds: DecisionKind::ALL[1..].into() });
    assert_eq!(unconfirmed, [DecisionKind::Blocks]);
    cooperative.assert_refusal(ReleaseAllPayments::default(), "`office confirm-decisions blocks`");
    assert!(list_alarm_kinds(&cooperative).contains(&AlarmKind::RestoreUnfinished));
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(ConfirmDecisions { kinds: unconfirmed });
    cooperative.call(ReleaseAllPayments::default());
    assert!(!list_alarm_kinds(&cooperative).contains(&AlarmKind::RestoreUnfinished));
    cooperative.spread_updates();
    assert!(cooperative.plug_in(0, 0, 1_000).is_none());

    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(cooperative.call(GetRestoreStatus).unconfirmed_decisions, DecisionKind::ALL);
}

#[test]
fn office_that_was_never_restored_refuses_the_steps_of_a_restore() {
    let cooperative = create_cooperative(1);
    cooperative.assert_refusal(ReleaseAllPayments::default(), "has not been restored");
    cooperative.assert_refusal(ConfirmDecisions { kinds: vec![DecisionKind::Blocks] }, "has not been restored");
    cooperative.assert_refusal(ConfirmRestoreDate { date: date(2027, 1, 1) }, "has not been restored");
}

#[test]
fn confirmed_restore_date_decides_which_payments_wait() {
    let mut cooperative = create_cooperative(1);
    cooperative.advance_time(9 * DAY_S);
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_dated_payments("A,M0,1.00,2027-01-04\nB,M0,2.00,2027-01-05\nC,M0,4.00,2027-01-10");
    assert_eq!(cooperative.call(GetRestoreStatus).restore_date.unwrap(), "2027-01-10");
    assert_eq!(collect_by_phone(&mut cooperative, 0).held_payment_count, 3);
    for invalid_date in [date(2026, 12, 31), date(2027, 1, 11)] {
        let expected =
            format!("date={invalid_date} must be from that of the backup, 2027-01-01, to today's, 2027-01-10");
        cooperative.assert_refusal(ConfirmRestoreDate { date: invalid_date }, &expected);
    }
    assert_eq!(cooperative.call(ConfirmRestoreDate { date: date(2027, 1, 4) }).held_payment_count, 1);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 15_000);
}

#[test]
fn returned_record_raises_a_restore_date_that_a_slow_clock_has_set() {
    let mut cooperative = create_cooperative(2);
    cooperative.advance_time(9 * DAY_S);
    cooperative.buy_credit(1, ChargerId(0), "B", "4.00");
    cooperative.restore_on_new_machine();
    cooperative.office_clock_error_s.store(-5 * DAY_S, Ordering::Relaxed);
    cooperative.import_names("Member");
    cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
    assert_eq!(cooperative.call(GetRestoreStatus).restore_date.unwrap(), "2027-01-05");
    collect_by_phone(&mut cooperative, 1);
    cooperative.import_dated_payment("A,M0,4.00");
    assert_eq!(list_reasons(&cooperative), [("A".into(), HoldReason::Restore)]);
}

#[test]
fn bulk_decisions_settle_an_import_in_another_format() {
    let mut cooperative = create_cooperative(3);
    cooperative.import_payments("A1,M0,4.00\nA2,M0,4.00\nB,M1,8.00");
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 3);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.import_payments("X1,M0,4.00\nX2,M0,4.00\nX3,M0,4.00\nY,M1,6.00\nZ,M2,8.00");
    cooperative.assert_refusal(Resume::default(), "3 grants have no payment");
    let matches = cooperative.call(MatchSuggestedGrants);
    assert_eq!((matches.payment_count, matches.amount_minor, matches.held_payment_count), (2, 800, 3));
    let expected = [("X3", HoldReason::Restore), ("Y", HoldReason::UnmatchedGrant), ("Z", HoldReason::Restore)];
    assert_eq!(list_reasons(&cooperative), expected.map(|(reference, reason)| (reference.into(), reason)));
    cooperative.import_payments("B,M1,8.00");
    assert_eq!(finish_restore(&cooperative), 3);
    assert_eq!(cooperative.call(DeliverPayments).amount_wh, 45_000);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, Chargebacks]), [3_400, -3_400, 0]);
}

#[test]
fn grant_that_returns_after_the_release_and_before_the_collection_costs_nobody() {
    let mut cooperative = create_cooperative(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.restore_on_new_machine();
    cooperative.import_payments("A,M0,4.00");
    assert_eq!(finish_restore(&cooperative), 1);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
    cooperative.call(Resume::default());
    assert!(cooperative.call(ListOwedGrants).is_empty());
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, Chargebacks]), [400, -400, 0]);
}

#[test]
fn member_owes_no_grant_of_a_payment_that_was_void_in_the_backup() {
    let mut cooperative = create_cooperative(1);
    cooperative.import_payments("A,M0,4.00");
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.back_up_office();
    let row = cooperative.format_dated_payment("A,M0,4.00");
    cooperative.import_dated_payments(&row);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 0);
    cooperative.import_dated_payments(&row);
    assert_eq!(finish_restore(&cooperative), 0);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, Chargebacks]), [400, -400, 0]);
}

/// The lost office has charged A of 40.00 back, and B of 60.00 has repaid that.
#[test]
fn treasurer_states_the_debt_that_the_payment_of_an_older_grant_has_repaid() {
    let mut cooperative = create_cooperative(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.call(ChargeBack { reference: "A".into() });
    cooperative.buy_credit(0, ChargerId(0), "B", "60.00");
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 0);
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    database.execute("UPDATE grants SET stated_value_minor = NULL, stated_repaid_minor = NULL", []).unwrap();

    cooperative.import_payments("A,M0,40.00\nB,M0,60.00");
    cooperative.call(ChargeBack { reference: "A".into() });
    assert_eq!(list_reasons(&cooperative), [("B".into(), HoldReason::ConflictingGrant)]);
    assert_eq!(cooperative.call(MatchSuggestedGrants).payment_count, 0);
    cooperative.assert_refusal(Resume::default(), "1 grants have no payment");
    let record = cooperative.call(ListUnmatchedGrants)[0].record;
    let build_match = |repaid_minor| MatchGrant { record, reference: "B".into(), repaid_minor };
    cooperative.assert_refusal(build_match(None), "--repaid-minor");
    for repaid_minor in [-1, 6_000] {
        cooperative.assert_refusal(build_match(Some(repaid_minor)), "must be from 0 to 5999");
    }
    cooperative.call(build_match(Some(4_000)));
    assert_eq!(finish_restore(&cooperative), 0);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, Chargebacks, Losses]), [6_000, -6_000, 0, 0]);
}

#[test]
fn bulk_release_skips_a_payment_whose_reference_is_in_a_written_off_grant_of_another_member() {
    let mut cooperative = create_cooperative(2);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 0);
    cooperative.call(Resume { writes_off_unmatched: true });
    cooperative.import_payments("A,M1,4.00\nB,M1,8.00");
    assert_eq!(release_all_payments(&cooperative), 1);
    assert_eq!(list_reasons(&cooperative), [("A".into(), HoldReason::ConflictingGrant)]);
    assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 20_000);
}
