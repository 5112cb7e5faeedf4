//! Open bugs of the books. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::sync::atomic::Ordering;

use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::MarkPaid;
use cowbridge_office_service::reports::{ListPayables, ListPayouts};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Account, DAY_S};

use crate::compensations::{build_refund, close_account};
use crate::cooperative::{Cooperative, build_file};
use crate::host_changes::{close_period, create_cooperative, set_host};
use crate::late_sales::retire_charger;
use crate::retirements::list_alarm_kinds;
use crate::tariffs::{HOUR_S, build_host_rate, buy_with_clock_errors, create_priced_cooperative};

#[test]
#[should_panic(expected = "the sale is payable")]
fn grant_under_a_fast_office_clock_withholds_no_payout() {
    let [control, payable_minor] = [0, 2 * DAY_S].map(|clock_error_s| {
        let mut cooperative = create_cooperative();
        cooperative.office_clock_error_s.store(clock_error_s, Ordering::Relaxed);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(3 * DAY_S);
        cooperative.spread_updates();
        cooperative.call(ListPayouts { period: None }).1[0].payable_minor
    });
    assert_eq!(control, 300, "control");
    assert_eq!(payable_minor, 300, "the sale is payable");
}

/// The car takes 10 of 30 kWh. Only in the control does the close leave the charger.
#[test]
#[should_panic(expected = "the member pays for at most the delivered energy")]
fn open_session_of_a_destroyed_charger_is_not_billed_in_full() {
    let [control, spent_wh] = [true, false].map(|is_close_carried| {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 30_000);
        cooperative.spread_updates();
        cooperative.close_session(5, sequence, 10_000);
        is_close_carried.then(|| cooperative.spread_updates());
        retire_charger(&mut cooperative);
        cooperative.get_statement(0, None).balance.spent_wh
    });
    assert_eq!(control, 10_000, "control");
    assert!(spent_wh <= 10_000, "the member pays for at most the delivered energy");
}

#[test]
#[should_panic(expected = "the new host has the sale")]
fn sale_in_the_minute_after_an_import_without_a_position_is_paid_to_the_new_host() {
    let [control, payouts_minor] = [90, 30].map(|delay_s| {
        let mut cooperative = create_cooperative();
        cooperative.advance_time(3_605 - cooperative.advance_time(0) % 60);
        cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn")));
        // `start_session` advances the time by 60 s before the sale.
        cooperative.advance_time(delay_s - 60);
        cooperative.start_session(0, 5, 5_000);
        cooperative.advance_time(3_600);
        cooperative.spread_updates();
        close_period(&cooperative)
    });
    assert_eq!(control, [0, 150], "control");
    assert_eq!(payouts_minor, [0, 150], "the new host has the sale");
}

/// The leaver has credit at C0, and an advance at C5. Only in the control is C5 reachable before the refund.
#[test]
#[should_panic(expected = "the cooperative refunds no spent credit")]
fn advance_that_arrives_after_the_closure_of_its_account_is_no_loss() {
    let [control, losses_minor] = [6, 5].map(|reachable_count| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
        let chargers = Vec::new();
        cooperative.call(SignAllowances { cap_wh: 200_000, driver_limit_wh: None, reserve_percent: None, chargers });
        cooperative.spread_updates();
        cooperative.charge_car(0, 5, 5_000);
        close_account(&cooperative);
        for _ in 0..3 {
            cooperative.advance_time(DAY_S);
            cooperative.spread_updates_among(0..reachable_count);
        }
        if cooperative.try_call(build_refund()).is_ok() {
            let ids = cooperative.call(ListPayables).iter().map(|row| row.id).collect();
            cooperative.call(MarkPaid { ids, reference: "ORDER".into() });
        }
        cooperative.spread_updates();
        cooperative.get_balances_minor([Account::Losses])
    });
    assert_eq!(control, [0], "control");
    assert_eq!(losses_minor, [0], "the cooperative refunds no spent credit");
}

/// The sale precedes the handover by an hour, and reaches the office after it.
#[test]
#[should_panic(expected = "the close needs no reading")]
fn fast_phone_before_a_handover_does_not_block_the_close() {
    let [control, is_blocked] = [0, 3 * HOUR_S].map(|phone_error_s| {
        let mut cooperative = create_priced_cooperative();
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [phone_error_s, 0]), Some(15_000), "control");
        cooperative.advance_time(HOUR_S);
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        list_alarm_kinds(&cooperative).contains(&"doubtful_handover".into())
    });
    assert!(!control, "control");
    assert!(!is_blocked, "the close needs no reading");
}

/// Both logs have a signed sale at 18:00, and two hours later 15 kWh of credit from a wallet of release 0.5.0. The second
/// charger has logged the night's rate and time for it, as an honest one does at 23:00.
#[test]
#[should_panic(expected = "the host gets the day's payout")]
fn day_sale_of_an_old_wallet_that_is_dated_at_night_earns_no_more() {
    let [control, payable_minor] = [(0, 10_000), (3 * HOUR_S, 20_000)].map(|(clock_error_s, requested_wh)| {
        let mut cooperative = create_priced_cooperative();
        cooperative.call(build_host_rate("Dairy", Some(25)));
        cooperative.spread_updates();
        cooperative.advance_time((18 * HOUR_S - cooperative.advance_time(0)).rem_euclid(DAY_S));
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [0, 0]), Some(15_000), "control");
        cooperative.install_old_wallet(0);
        cooperative.advance_time(2 * HOUR_S);
        cooperative.visit_office(0);
        assert_eq!(
            buy_with_clock_errors(&mut cooperative, 0, requested_wh, [0, clock_error_s]),
            Some(15_000),
            "control"
        );
        cooperative.spread_updates();
        cooperative.call(ListPayouts { period: None }).1[0].payable_minor
    });
    assert_eq!(control, 500, "control");
    assert_eq!(payable_minor, 500, "the host gets the day's payout");
}
