//! A voucher leaves the same position as an equal top-up, whenever the office learns of its redemption.

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::retirement::AcceptAuthorizedSales;
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::vouchers::{IssueVouchers, PrintVouchers};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::Chargebacks;
use cowbridge_treasury::DAY_S;

use crate::compensations::{close_account, refund_account};
use crate::cooperative::{Cooperative, build_price};
use crate::forgiveness::{
    DRIVER_LIMIT_WH, create_cooperative, grant_forgiveness_before_closes, read_balance_wh, replace_phone, run_days,
};
use crate::host_changes::execute_sql;
use crate::phones::enable_app;
use crate::retirements::schedule_retirement;

#[derive(Clone, Copy, Debug)]
enum Source {
    TopUp,
    Voucher,
}

/// Returns the link of a new voucher.
pub fn issue_voucher(cooperative: &Cooperative, charger: usize, value_minor: u32) -> String {
    enable_app(cooperative);
    let (charger, seller) = (format!("C{charger}"), "Shop".into());
    let order = IssueVouchers { charger, seller, voucher_count: 1, value_minor, commission_basis_points: 0 };
    let batch = cooperative.call(order).batch.unwrap();
    cooperative.call(PrintVouchers { batch, numbers: None }).vouchers.remove(0).url
}

fn redeem_voucher(cooperative: &mut Cooperative, charger: usize, link: &str) {
    cooperative.phones[0].add_voucher(link.parse().unwrap()).unwrap();
    cooperative.plug_in(0, charger, 0);
}

/// Brings `amount_wh` to `charger` for member 0, at 0.40 a kWh.
fn add_credit(cooperative: &mut Cooperative, source: Source, charger: usize, amount_wh: u32) {
    match source {
        Source::TopUp => {
            let reference = format!("T{}", cooperative.advance_time(0));
            cooperative.try_top_up(0, &[(ChargerId::from_index(charger), amount_wh)], &reference).unwrap();
            cooperative.plug_in(0, charger, 0);
        }
        Source::Voucher => {
            let link = issue_voucher(cooperative, charger, amount_wh * 40 / 1_000);
            redeem_voucher(cooperative, charger, &link);
        }
    }
}

#[test]
fn repaid_advances_are_not_forgiven() {
    for source in [Source::TopUp, Source::Voucher] {
        let mut cooperative = create_cooperative(&[]);
        for charger in 1..4 {
            cooperative.charge_car(0, charger, DRIVER_LIMIT_WH);
            add_credit(&mut cooperative, source, charger, DRIVER_LIMIT_WH);
            run_days(&mut cooperative, 1);
        }
        replace_phone(&mut cooperative, 1);
        run_days(&mut cooperative, 2);
        assert_eq!(read_balance_wh(&mut cooperative), [100_000, 0], "source={source:?}");
    }
}

#[test]
fn repaid_advance_hides_no_later_theft() {
    for source in [Source::TopUp, Source::Voucher] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH]);
        add_credit(&mut cooperative, source, 1, DRIVER_LIMIT_WH);
        run_days(&mut cooperative, 1);
        replace_phone(&mut cooperative, 1);
        run_days(&mut cooperative, 1);
        [1, 2].into_iter().for_each(|charger| cooperative.charge_car(0, charger, DRIVER_LIMIT_WH));
        replace_phone(&mut cooperative, 2);
        run_days(&mut cooperative, 3);
        assert_eq!(read_balance_wh(&mut cooperative), [70_000, 30_000], "source={source:?}");
    }
}

#[test]
fn thiefs_advances_that_the_member_repays_are_returned() {
    for source in [Source::TopUp, Source::Voucher] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
        replace_phone(&mut cooperative, 1);
        [1, 2].into_iter().for_each(|charger| add_credit(&mut cooperative, source, charger, DRIVER_LIMIT_WH));
        run_days(&mut cooperative, 3);
        assert_eq!(read_balance_wh(&mut cooperative), [130_000, 30_000], "source={source:?}");
    }
}

/// A retirement overtakes an advance at C5 and its repayment, which precedes or follows the replacement of the phone.
#[test]
fn late_voucher_repays_the_same_advances_as_a_late_top_up() {
    [false, true].into_iter().for_each(assert_late_repayments_are_equal);
}

fn assert_late_repayments_are_equal(is_repaid_first: bool) {
    let [control, energies_wh] = [Source::TopUp, Source::Voucher].map(|source| {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH]);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        cooperative.charge_car(0, 5, DRIVER_LIMIT_WH);
        is_repaid_first.then(|| add_credit(&mut cooperative, source, 5, 100_000));
        cooperative.spread_updates_among(0..5);
        replace_phone(&mut cooperative, 1);
        (!is_repaid_first).then(|| add_credit(&mut cooperative, source, 5, 100_000));
        cooperative.plug_in(0, 5, 0);
        schedule_retirement(&cooperative, "C5", 0);
        cooperative.call(RunDuties);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        cooperative.plug_in(0, 0, 0);
        cooperative.spread_updates_among(0..5);
        cooperative.call(AcceptAuthorizedSales);
        (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        let statement = cooperative.get_statement(0, None);
        [statement.closing.credit_minor - statement.closing.debt_minor, statement.forgiven_wh]
    });
    assert_eq!(energies_wh, control, "is_repaid_first={is_repaid_first}");
}

/// The voucher is issued first, at 0.40. The member buys 50 kWh at 0.50, and has one session of 50 kWh.
#[test]
fn voucher_is_spent_in_the_order_of_its_redemption() {
    for (is_redeemed_first, expected_minor) in [(true, [2_000, 2_500]), (false, [2_500, 2_000])] {
        for arrives_at_once in [true, false] {
            let mut cooperative = Cooperative::new(1);
            cooperative.try_collect(0, ChargerId(5)).unwrap();
            // An entry abbreviates the record numbers of a later epoch.
            cooperative.remove_founding_lease();
            cooperative.restart_office();
            let link = issue_voucher(&cooperative, 5, 2_000);
            cooperative.call(build_price(50, 30));
            for is_first in [true, false] {
                match is_first == is_redeemed_first {
                    true => redeem_voucher(&mut cooperative, 5, &link),
                    false => cooperative.buy_credit(0, ChargerId(5), "A", "25.00"),
                }
                is_first.then(|| cooperative.charge_car(0, 5, 50_000));
                arrives_at_once.then(|| cooperative.spread_updates());
                cooperative.advance_time(DAY_S);
            }
            cooperative.spread_updates();
            close_account(&cooperative);
            let actual_minor =
                [cooperative.get_statement(0, None).sessions[0].cost_minor, refund_account(&cooperative)];
            assert_eq!(
                actual_minor, expected_minor,
                "is_redeemed_first={is_redeemed_first} arrives_at_once={arrives_at_once}"
            );
        }
    }
}

#[test]
fn slow_clock_moves_no_voucher_before_credit_that_its_log_has_deposited() {
    let mut cooperative = Cooperative::new(1);
    let link = issue_voucher(&cooperative, 5, 2_000);
    cooperative.advance_time(10 * DAY_S);
    cooperative.call(build_price(50, 30));
    cooperative.buy_credit(0, ChargerId(5), "A", "25.00");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.advance_time(-5 * DAY_S);
    redeem_voucher(&mut cooperative, 5, &link);
    cooperative.advance_time(5 * DAY_S);
    cooperative.spread_updates();
    let closing = cooperative.get_statement(0, None).closing;
    assert_eq!((closing.credit_wh, closing.credit_minor), (50_000, 2_000));
}

/// A close returns 30 kWh that a grant has forgiven. The member's last purchase before it was at 0.60 a kWh.
#[test]
fn excess_forgiveness_has_the_price_of_the_last_voucher() {
    let mut cooperative = create_cooperative(&[]);
    cooperative.call(build_price(60, 30));
    let link = issue_voucher(&cooperative, 0, 600);
    redeem_voucher(&mut cooperative, 0, &link);
    let sequences = grant_forgiveness_before_closes(&mut cooperative);
    cooperative.close_session(2, sequences[1], 0);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Chargebacks]), [1_800]);
}

#[test]
fn books_balance_between_the_migration_and_the_first_refresh() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    for (charger, value_minor) in [(3, 500), (1, 800)] {
        let link = issue_voucher(&cooperative, charger, value_minor);
        cooperative.spread_updates();
        redeem_voucher(&mut cooperative, charger, &link);
        cooperative.spread_updates();
    }
    // The state after the migration.
    execute_sql(
        &cooperative,
        "UPDATE voucher_redemptions SET sequence = NULL, end_time = NULL; DELETE FROM changed_members",
    );
    assert_eq!(cooperative.reconcile_books().discrepancies, []);
}
