//! Payments that have repaid a chargeback in the lost office, and so have a smaller grant or none.

use cowbridge_office_service::money::ChargeBack;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::restore::Resume;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{self, *};
use cowbridge_treasury::DAY_S;
use itertools::Itertools;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_price};
use crate::lost_decisions::{collect_by_phone, finish_restore};

const ACCOUNTS: [Account; 7] = [Bank, Chargebacks, PrepaidCredit, UncollectedCredit, RefundsOwed, Losses, MakeGoods];

fn charge_back(cooperative: &Cooperative) {
    cooperative.call(ChargeBack { reference: "A".into() });
}

/// Backs up. M0 then collects A of 40.00, which is charged back, and each of `rows`. Returns the restored office.
fn lose_chargeback(rows: &[&str], import_row: impl Fn(&Cooperative, &str)) -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    import_row(&cooperative, "A,M0,40.00");
    collect_by_phone(&mut cooperative, 0);
    charge_back(&cooperative);
    for row in rows {
        import_row(&cooperative, row);
        collect_by_phone(&mut cooperative, 0);
    }
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative
}

fn import_undated_row(cooperative: &Cooperative, row: &str) {
    cooperative.import_payments(row);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Import(usize),
    ChargeBack,
    ReturnGrants,
}

/// Repeats the decisions in each order. `first_row` repays the chargeback, and `expected_minor` is the credit's value.
fn check_all_orders(first_row: &str, is_dated: bool, expected_minor: i64) {
    let rows = [first_row, "C,M0,30.00"];
    let import_row = if is_dated { Cooperative::import_dated_payment } else { import_undated_row };
    let steps = [Step::Import(0), Step::Import(1), Step::ChargeBack, Step::ReturnGrants];
    Vec::from_iter(steps.into_iter().permutations(steps.len())).into_par_iter().for_each(|steps| {
        let mut cooperative = lose_chargeback(&rows, import_row);
        import_row(&cooperative, "A,M0,40.00");
        for &step in &steps {
            match step {
                Step::Import(index) => import_row(&cooperative, rows[index]),
                Step::ChargeBack => charge_back(&cooperative),
                Step::ReturnGrants => _ = cooperative.spread_updates(),
            }
        }
        finish_restore(&cooperative);
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0, "{steps:?}");
        let expected = [expected_minor, 0, -expected_minor, 0, 0, 0, 0];
        assert_eq!(cooperative.get_balances_minor(ACCOUNTS), expected, "{steps:?}");
    });
}

#[test]
fn payment_with_a_smaller_grant_repays_its_chargeback_once() {
    [false, true].into_iter().for_each(|is_dated| check_all_orders("B,M0,60.00", is_dated, 9_000));
}

#[test]
fn payment_without_a_grant_repays_its_chargeback_once() {
    [false, true].into_iter().for_each(|is_dated| check_all_orders("B,M0,40.00", is_dated, 7_000));
}

#[test]
fn new_payment_does_not_repay_a_chargeback_that_a_returned_grant_has_repaid() {
    let mut cooperative = lose_chargeback(&["B,M0,60.00"], Cooperative::import_dated_payment);
    ["A,M0,40.00", "B,M0,60.00"].into_iter().for_each(|row| cooperative.import_dated_payment(row));
    cooperative.spread_updates();
    charge_back(&cooperative);
    cooperative.advance_time(2 * DAY_S);
    cooperative.import_dated_payment("NEW,M0,50.00");
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 125_000);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor(ACCOUNTS), [11_000, 0, -11_000, 0, 0, 0, 0]);
}

#[test]
fn later_prices_change_no_repayment() {
    for (is_dated, is_scheduled) in [(false, false), (false, true), (true, false), (true, true)] {
        let import_row = if is_dated { Cooperative::import_dated_payment } else { import_undated_row };
        let mut cooperative = lose_chargeback(&["B,M0,60.00"], import_row);
        let effective_time = Some(cooperative.advance_time(600) + if is_scheduled { 30 * DAY_S } else { 0 });
        cooperative.call(SetPrice { effective_time, ..build_price(70, 30) });
        import_row(&cooperative, "A,M0,40.00");
        charge_back(&cooperative);
        import_row(&cooperative, "B,M0,60.00");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        let case = format!("is_dated={is_dated}, is_scheduled={is_scheduled}");
        assert_eq!(cooperative.get_balances_minor(ACCOUNTS), [6_000, 0, -6_000, 0, 0, 0, 0], "{case}");
    }
}

#[test]
fn grant_that_is_smaller_because_of_a_lost_price_repays_nothing() {
    for is_price_entered_first in [false, true] {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.back_up_office();
        let effective_time = Some(cooperative.advance_time(600));
        let enter_price =
            |cooperative: &Cooperative| _ = cooperative.call(SetPrice { effective_time, ..build_price(80, 30) });
        enter_price(&cooperative);
        cooperative.buy_credit(0, ChargerId(0), "B", "40.00");
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        is_price_entered_first.then(|| enter_price(&cooperative));
        cooperative.import_payments("B,M0,40.00");
        charge_back(&cooperative);
        cooperative.spread_updates();
        (!is_price_entered_first).then(|| enter_price(&cooperative));
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor(ACCOUNTS), [4_000, 4_000, -8_000, 0, 0, 0, 0]);
    }
}

/// The lost office converts B at 0.40, and then cuts the price to 0.30 from the start of that day. Returns what M0 owes
/// for a new chargeback of 40.00, `delay_days` after the restore.
fn charge_back_after_backdated_price(delay_days: i64) -> i64 {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.back_up_office();
    let effective_time = Some(cooperative.advance_time(2 * DAY_S) - DAY_S - 3_600);
    cooperative.import_dated_payment("B,M0,60.00");
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 150_000);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(SetPrice { effective_time, ..build_price(30, 20) });
    cooperative.import_dated_payment("B,M0,60.00");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    cooperative.advance_time(delay_days * DAY_S);
    charge_back(&cooperative);
    cooperative.spread_updates();
    cooperative.reconcile_books().accounts[Chargebacks as usize].closing_minor
}

#[test]
fn price_difference_repays_no_chargeback_long_after_the_restore() {
    assert_eq!(charge_back_after_backdated_price(8), 4_000);
}

#[test]
fn price_difference_repays_no_chargeback_soon_after_the_restore() {
    assert_eq!(charge_back_after_backdated_price(1), 4_000, "the member owes the whole chargeback");
}

/// B has repaid the chargeback in the lost office.
#[test]
fn lost_chargeback_that_is_repeated_long_after_the_restore_is_repaid_once() {
    let [control_minor, debt_minor] = [6, 8].map(|delay_days| {
        let mut cooperative = lose_chargeback(&["B,M0,60.00"], Cooperative::import_dated_payment);
        ["A,M0,40.00", "B,M0,60.00"].into_iter().for_each(|row| cooperative.import_dated_payment(row));
        cooperative.call(Resume::default());
        cooperative.spread_updates();
        cooperative.advance_time(delay_days * DAY_S);
        charge_back(&cooperative);
        cooperative.spread_updates();
        cooperative.reconcile_books().accounts[Chargebacks as usize].closing_minor
    });
    assert_eq!(control_minor, 0, "control");
    assert_eq!(debt_minor, 0, "the member repays the chargeback once");
}
