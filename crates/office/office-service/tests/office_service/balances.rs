//! The wallet, the office and the books agree on each balance and debt.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::member_account::GetMemberAccount;
use cowbridge_office_service::money::{ClosePeriod, MakeGood, MarkPaid, RefundAccount};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{Correction, Discrepancy};

use crate::cooperative::{Cooperative, build_price};

const DRIVER_LIMIT_WH: u32 = 150_000;
const FORKED_CHARGER: usize = 5;

/// Member 1 has credit at [`FORKED_CHARGER`].
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    let (cap_wh, driver_limit_wh) = (1_000_000, Some(DRIVER_LIMIT_WH));
    cooperative.call(SignAllowances { cap_wh, driver_limit_wh, reserve_percent: None, chargers: Vec::new() });
    cooperative.buy_credit(1, ChargerId::from_index(FORKED_CHARGER), "FORK", "4.00");
    cooperative
}

fn convict_charger(cooperative: &mut Cooperative) {
    cooperative.fork_log(1, FORKED_CHARGER);
    (0..2).for_each(|_| _ = cooperative.spread_updates());
}

/// Returns the balance of member 0 in the wallet, and its energy and value in the books.
fn read_balances(cooperative: &Cooperative) -> [i64; 3] {
    let closing = cooperative.get_statement(0, None).closing;
    let wallet_wh = cooperative.phones[0].get_balance(cooperative.advance_time(0)).get_total_wh();
    [wallet_wh, closing.credit_wh, closing.credit_minor - closing.debt_minor]
}

fn refund_account(cooperative: &Cooperative) -> i64 {
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor
}

#[test]
fn stolen_phone_costs_the_oldest_driver_limit_of_credit() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "80.00");
    cooperative.call(build_price(60, 30));
    cooperative.buy_credit(0, ChargerId(0), "B", "120.00");
    cooperative.spread_updates();
    cooperative.call(Block { member: "M0".into() });
    (1..4).rev().for_each(|charger| cooperative.charge_car(0, charger, DRIVER_LIMIT_WH));
    cooperative.spread_updates();
    assert_eq!(cooperative.get_statement(0, None).owed_wh, i64::from(DRIVER_LIMIT_WH));
    assert_eq!(refund_account(&cooperative), 20_000 - 150 * 40);
    assert_eq!(cooperative.get_balances_minor([Losses, Overdrafts]), [50 * 40 + 250 * 60, 0]);
}

#[test]
fn debt_to_a_convicted_charger_is_forgiven_in_the_open_period() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.plug_in(0, FORKED_CHARGER, 30_000).unwrap();
    cooperative.spread_updates();
    assert_eq!(read_balances(&cooperative), [70_000, 70_000, 2_800]);
    cooperative.call(ClosePeriod::default());
    let expected = cooperative.export_period(1);
    convict_charger(&mut cooperative);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    assert_eq!(read_balances(&cooperative), [100_000, 100_000, 4_000]);
    assert_eq!(cooperative.get_balances_minor([Losses]), [1_200]);
    assert_eq!([Some(1), None].map(|period| cooperative.get_statement(0, period).owed_wh), [30_000, 0]);
    assert_eq!(cooperative.export_period(1), expected);
}

#[test]
fn forgiven_debt_does_not_make_a_gift_refundable() {
    let mut cooperative = create_cooperative();
    let correction = Correction { reference: "G".into(), reason: "outage".into() };
    cooperative.call(MakeGood { member: "M0".into(), amount_wh: 50_000, correction });
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.charge_car(0, FORKED_CHARGER, 30_000);
    cooperative.spread_updates();
    convict_charger(&mut cooperative);
    assert_eq!(cooperative.get_statement(0, None).closing.credit_wh, 50_000);
    assert_eq!(refund_account(&cooperative), 0);
}

#[test]
fn debt_that_was_lost_after_a_refund_is_not_forgiven_again() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.charge_car(0, FORKED_CHARGER, 30_000);
    assert_eq!(refund_account(&cooperative), 4_000);
    let ids = cooperative.call(ListPayables).iter().map(|payable| payable.id).collect();
    cooperative.call(MarkPaid { ids, reference: "ORDER".into() });
    cooperative.spread_updates();
    convict_charger(&mut cooperative);
    assert_eq!(cooperative.get_balances_minor([Losses, WrittenOffCredit]), [1_200, 0]);
}

#[test]
fn debt_that_has_lowered_a_refund_is_refunded_once_it_is_forgiven() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.charge_car(0, FORKED_CHARGER, 30_000);
    assert_eq!(refund_account(&cooperative), 4_000);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Losses, RefundsOwed]), [0, -2_800]);
    convict_charger(&mut cooperative);
    cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
    assert_eq!(cooperative.get_balances_minor([Losses, RefundsOwed, WrittenOffCredit]), [1_200, -4_000, 0]);
}

#[test]
fn credit_in_doubt_does_not_cover_a_debt() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId::from_index(FORKED_CHARGER), "A", "20.00");
    let sequence = cooperative.start_session(0, FORKED_CHARGER, 50_000);
    cooperative.close_session(FORKED_CHARGER, sequence, 5_000);
    cooperative.charge_car(0, 1, 10_000);
    cooperative.spread_updates();
    convict_charger(&mut cooperative);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    assert_eq!(read_balances(&cooperative), [-10_000, 0, -400]);
    assert_eq!(cooperative.get_balances_minor([WrittenOffCredit]), [-1_800]);
    let account = cooperative.call(GetMemberAccount { driver: cooperative.phones[0].get_driver().unwrap() });
    let credit_in_doubt = account.credit_in_doubt.iter().map(|credit| (credit.charger.to_index(), credit.amount_wh));
    assert_eq!(Vec::from_iter(credit_in_doubt), [(FORKED_CHARGER, 45_000)]);
    assert_eq!(refund_account(&cooperative), 1_400);
}

#[test]
fn charger_and_office_each_report_the_debt_of_a_second_phone() {
    for asks_office in [false, true] {
        let mut cooperative = create_cooperative();
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.charge_car(0, 3, 30_000);
        cooperative.spread_updates();
        match asks_office {
            true => _ = cooperative.try_collect(0, ChargerId(0)).unwrap(),
            false => _ = cooperative.plug_in(0, 0, 0),
        }
        assert_eq!(read_balances(&cooperative), [70_000, 70_000, 2_800], "asks_office={asks_office}");
    }
}

#[test]
fn wallet_finds_the_credit_that_a_second_phone_has_moved() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    let (first_phone, time) = (cooperative.clear_relay_cache(0), cooperative.advance_time(0));
    cooperative.phones[0].plan_stop(ChargerId(3), 30_000, None, time).unwrap();
    for charger in [0, 3] {
        cooperative.plug_in(0, charger, 5_000).unwrap();
        cooperative.spread_updates();
    }
    cooperative.phones[0] = first_phone;
    (0..2).for_each(|_| _ = cooperative.plug_in(0, 0, 0));
    assert_eq!(read_balances(&cooperative), [90_000, 90_000, 3_600]);
}

#[test]
fn session_costs_the_same_whether_its_close_is_final_with_the_payment_or_later() {
    let costs_minor = [false, true].map(|is_close_late| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        let sequence = cooperative.start_session(0, 0, 1_013);
        if is_close_late {
            cooperative.spread_updates();
        }
        cooperative.close_session(0, sequence, 1_005);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).sessions[0].cost_minor
    });
    assert_eq!(costs_minor, [40, 40]);
}

#[test]
fn reconciliation_names_a_driver_whose_books_differ_from_the_ledger() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    database.execute("UPDATE credit SET credit_wh = credit_wh - 1", []).unwrap();
    let driver = cooperative.phones[0].get_driver().unwrap();
    let expected = Discrepancy::DriverBalance { driver_count: 1, driver, booked_wh: 99_999, ledger_wh: 100_000 };
    assert_eq!(cooperative.reconcile_books().discrepancies, [expected]);
}
