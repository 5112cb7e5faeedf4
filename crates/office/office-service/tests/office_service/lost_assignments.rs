//! Bank credits that a clerk has given to another member, before or after a restore.

use cowbridge_office_service::bank_decisions::{AssignTransaction, UndoDecision};
use cowbridge_office_service::money::{MakeGood, VoidPayment};
use cowbridge_office_service::reports::ListUnmatchedGrants;
use cowbridge_office_service::restore::{ListHeldPayments, MatchGrant, MatchSuggestedGrants, ReleasePayments, Resume};
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{Correction, DAY_S};

use crate::cooperative::Cooperative;
use crate::lost_decisions::{collect_by_phone, finish_restore};
use crate::reused_references::{create_cooperative, import_rows};

const TRANSACTION_ID: &str = "2026-12-01/C/1";
/// No member has this index, so its reference leaves a credit unmatched.
const UNKNOWN_MEMBER: usize = 9;

/// Imports a credit of 4.00 with the reference of `member`.
fn import_credit(cooperative: &Cooperative, member: usize) {
    import_rows(cooperative, &[(1, "1", 4, member, "")]);
}

fn assign_credit(cooperative: &Cooperative, member: &str) {
    cooperative.call(AssignTransaction { id: TRANSACTION_ID.into(), member: member.into(), remembers_payer: false });
}

/// M0 collects the credit, and a clerk then gives it to M1. Returns the office after a restore and the second import.
fn lose_correction(referenced_member: usize, is_collected_again: bool) -> Cooperative {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    import_credit(&cooperative, referenced_member);
    (referenced_member == UNKNOWN_MEMBER).then(|| assign_credit(&cooperative, "M0"));
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
    cooperative.call(UndoDecision { id: TRANSACTION_ID.into() });
    assign_credit(&cooperative, "M1");
    is_collected_again.then(|| collect_by_phone(&mut cooperative, 1));
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    import_credit(&cooperative, referenced_member);
    cooperative
}

/// Asserts that each member has one grant, and that M0 owes its value.
#[track_caller]
fn assert_correction(cooperative: &mut Cooperative) {
    cooperative.call(MatchSuggestedGrants);
    finish_restore(cooperative);
    for member in [0, 1] {
        collect_by_phone(cooperative, member);
        assert_eq!(cooperative.get_statement(member, None).balance.granted_wh, 10_000, "member={member}");
    }
    let accounts = [Bank, UncollectedCredit, Chargebacks, PrepaidCredit, MakeGoods];
    assert_eq!(cooperative.get_balances_minor(accounts), [400, 0, 400, -800, 0]);
    import_rows(cooperative, &[(2, "2", 4, 0, "")]);
    assert_eq!(cooperative.get_balances_minor([Chargebacks]), [0]);
}

#[test]
fn returned_grant_does_not_revert_a_repeated_move() {
    for is_collected_again in [false, true] {
        let mut cooperative = lose_correction(0, is_collected_again);
        assign_credit(&cooperative, "M1");
        cooperative.spread_updates();
        assert_correction(&mut cooperative);
    }
}

#[test]
fn move_can_be_repeated_after_its_grants_have_returned() {
    for is_collected_again in [false, true] {
        let mut cooperative = lose_correction(0, is_collected_again);
        cooperative.spread_updates();
        cooperative.call(UndoDecision { id: TRANSACTION_ID.into() });
        assign_credit(&cooperative, "M1");
        assert_correction(&mut cooperative);
    }
}

#[test]
fn treasurer_decides_between_an_assignment_and_a_grant_of_another_member() {
    for is_collected_again in [false, true] {
        let mut cooperative = lose_correction(UNKNOWN_MEMBER, is_collected_again);
        assign_credit(&cooperative, "M1");
        cooperative.spread_updates();
        // The second assignment of a collected credit has the reference ID~2.
        assert_eq!(cooperative.call(MatchSuggestedGrants).payment_count, usize::from(is_collected_again));
        cooperative.assert_refusal(Resume::default(), "1 grants have no payment");
        let finding = || MatchGrant {
            record: cooperative.call(ListUnmatchedGrants)[0].record,
            reference: TRANSACTION_ID.into(),
            repaid_minor: None,
        };
        if !is_collected_again {
            cooperative.assert_refusal(finding(), "has no payment");
            cooperative.call(ReleasePayments { references: vec![TRANSACTION_ID.into()] });
        }
        cooperative.call(finding());
        assert_correction(&mut cooperative);
    }
}

#[test]
fn returned_grant_does_not_revert_a_corrected_row() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    cooperative.import_payments("A,M0,4.00");
    collect_by_phone(&mut cooperative, 0);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("A,M0,4.00");
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.import_payments("A,M1,4.00");
    cooperative.spread_updates();
    assert_correction(&mut cooperative);
}

#[test]
fn returned_grant_reverts_a_move_of_the_backup() {
    let mut cooperative = create_cooperative();
    import_credit(&cooperative, 0);
    assign_credit(&cooperative, "M1");
    cooperative.back_up_office();
    assign_credit(&cooperative, "M0");
    collect_by_phone(&mut cooperative, 0);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 0);
    assert_eq!(cooperative.get_balances_minor([Chargebacks, PrepaidCredit]), [0, -400]);
}

#[test]
fn late_grant_takes_no_other_members_payment_of_equal_amount_and_reference() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    import_credit(&cooperative, 0);
    collect_by_phone(&mut cooperative, 0);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(Resume::default());
    import_credit(&cooperative, 1);
    cooperative.advance_time(8 * DAY_S);
    cooperative.spread_updates();
    let members = Vec::from_iter(cooperative.call(ListHeldPayments).into_iter().map(|payment| payment.member));
    assert_eq!(members, ["M1"]);
    cooperative.call(ReleasePayments { references: vec![TRANSACTION_ID.into()] });
    assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 10_000);
    assert_eq!(cooperative.call(ListUnmatchedGrants).len(), 1);
}

#[test]
fn reference_of_an_owed_grant_can_be_credited_to_another_member() {
    for is_make_good in [false, true] {
        let mut cooperative = create_cooperative();
        let enter_payment = |cooperative: &Cooperative, member: &str| match is_make_good {
            true => {
                let correction = Correction { reference: "A".into(), reason: "outage".into() };
                _ = cooperative.call(MakeGood { member: member.into(), amount_wh: 10_000, correction })
            }
            false => _ = cooperative.import_payments(&format!("A,{member},4.00")),
        };
        enter_payment(&cooperative, "M0");
        cooperative.back_up_office();
        collect_by_phone(&mut cooperative, 0);
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(VoidPayment { reference: "A".into() });
        collect_by_phone(&mut cooperative, 0);
        finish_restore(&cooperative);
        enter_payment(&cooperative, "M1");
        assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 10_000, "is_make_good={is_make_good}");
        assert_eq!(cooperative.get_balances_minor([Chargebacks, PrepaidCredit]), [400, -800]);
    }
}

#[test]
fn grant_of_another_member_and_amount_waits_for_the_correction() {
    let mut cooperative = create_cooperative();
    cooperative.import_payments("A,M0,4.00");
    cooperative.back_up_office();
    let correct_payment = |cooperative: &Cooperative| {
        cooperative.call(VoidPayment { reference: "A".into() });
        cooperative.import_payments("A,M1,40.00");
    };
    correct_payment(&cooperative);
    collect_by_phone(&mut cooperative, 1);
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 1);
    correct_payment(&cooperative);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [4_000, 0, -4_000]);
}
