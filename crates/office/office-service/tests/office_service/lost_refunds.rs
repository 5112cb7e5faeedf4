//! Refunds after a restore: those that a lost payment file has paid, and those of an account whose closure was lost.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::money::{ChargeBack, RefundAccount, RefundPayment};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_office_service::restore::{ListHeldPayments, RecordLostTransfer, Resume};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{DAY_S, HoldReason};

use crate::cooperative::{Cooperative, build_file};
use crate::lost_decisions::{collect_by_phone, release_all_payments};

/// M0 has collected A of 40.00. A lost file has refunded B of 20.00, which is uncollected in the backup.
pub fn lose_refund() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.import_payments("B,M0,20.00");
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    let (file_id, holder) = ("LOST".into(), AccountHolder::Member("M0".into()));
    cooperative.call(RecordLostTransfer { file_id, holder, amount_minor: 2_000 });
    cooperative.call(Resume::default());
    cooperative
}

#[test]
fn chargeback_of_a_payment_that_a_lost_file_has_refunded_is_repaid_by_the_next_payment() {
    for is_chargeback_first in [false, true] {
        let mut cooperative = lose_refund();
        is_chargeback_first.then(|| cooperative.call(ChargeBack { reference: "B".into() }));
        cooperative.call(RefundPayment { reference: "B".into() });
        assert_eq!(cooperative.call(ChargeBack { reference: "B".into() }).debt_minor, 2_000);
        cooperative.assert_refusal(RefundPayment { reference: "B".into() }, "cannot be refunded");
        assert!(cooperative.call(ListPayables).is_empty());
        release_all_payments(&cooperative);
        cooperative.import_payments("C,M0,24.00");
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000);
        assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, RefundsOwed]), [4_400, 0, 0]);
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

#[test]
fn reversed_payment_is_not_refunded_beyond_the_lost_transfers() {
    let cooperative = lose_refund();
    cooperative.import_payments("C,M0,20.01");
    for reference in ["A", "C"] {
        cooperative.call(ChargeBack { reference: reference.into() });
        cooperative.assert_refusal(RefundPayment { reference: reference.into() }, "cannot be refunded");
    }
}

#[test]
fn lost_refund_of_a_payment_does_not_count_as_the_refund_of_the_account() {
    let mut cooperative = lose_refund();
    cooperative.call(RefundPayment { reference: "B".into() });
    cooperative.call(Block { member: "M0".into() });
    cooperative.spread_updates();
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    assert_eq!(cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor, 4_000);
    cooperative.call(ChargeBack { reference: "A".into() });
    assert_eq!(cooperative.call(ListPayables).iter().map(|payable| payable.amount_minor).sum::<i64>(), 0);
    assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, RefundsOwed]), [0, 0, 0]);
}

/// B has repaid the chargeback of A, so no grant returns for it. The closure returns before or after B is imported again.
#[test]
fn leaver_gets_back_a_payment_that_has_repaid_a_lost_chargeback() {
    for is_closure_first in [false, true] {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.back_up_office();
        let charge_back = |cooperative: &Cooperative| cooperative.call(ChargeBack { reference: "A".into() });
        charge_back(&cooperative);
        let row = cooperative.format_dated_payment("B,M0,40.00");
        cooperative.import_dated_payments(&row);
        cooperative.call(Block { member: "M0".into() });
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        (!is_closure_first).then(|| cooperative.import_dated_payments(&row));
        cooperative.spread_updates();
        charge_back(&cooperative);
        cooperative.advance_time(DAY_S);
        let text = format!("reference,member_id,amount,date\n{}", cooperative.format_dated_payment("NEW,M0,4.00"));
        cooperative.assert_refusal(ImportPayments(build_file(&text)), "has a closed account");
        cooperative.import_dated_payments(&row);
        cooperative.call(Resume::default());
        cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
        assert_eq!(release_all_payments(&cooperative), 0);
        for payment in cooperative.call(ListHeldPayments) {
            assert_eq!((is_closure_first, payment.reason), (false, HoldReason::ClosedAccount));
            cooperative.call(RefundPayment { reference: payment.reference });
        }
        let accounts = [Bank, RefundsOwed, UncollectedCredit, Chargebacks, Losses];
        assert_eq!(cooperative.get_balances_minor(accounts), [4_000, -4_000, 0, 0, 0]);
    }
}

#[test]
fn closed_account_takes_the_payment_that_a_lost_file_has_refunded() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.back_up_office();
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    let (file_id, holder) = ("LOST".into(), AccountHolder::Member("M0".into()));
    cooperative.call(RecordLostTransfer { file_id, holder, amount_minor: 2_000 });
    cooperative.import_payments("B,M0,20.00");
    cooperative.call(Resume::default());
    cooperative.call(RefundPayment { reference: "B".into() });
    assert_eq!(cooperative.get_balances_minor([Bank, RefundsOwed, UncollectedCredit]), [4_000, 0, 0]);
}
