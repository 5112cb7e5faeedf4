//! Dates, prices and payouts at a charger whose clock falls back before the founding.

use std::sync::atomic::Ordering;

use cowbridge_office::PhoneTerms;
use cowbridge_office_service::accounts::Collect;
use cowbridge_office_service::phones::AddPhone;
use cowbridge_office_service::tariffs::SetTariff;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::Cooperative;
use crate::host_changes::set_host;
use crate::tariffs::{
    HOUR_S, build_assignment, build_tariff, buy_with_clock_error, buy_with_clock_errors, list_payouts,
};

const YEAR_S: i64 = 365 * DAY_S;
const UNSET_ERROR_S: i64 = -10 * YEAR_S;
const SELLER: ChargerId = ChargerId(5);
const SECOND_WALLET: usize = 2;
const COURIER: usize = 3;

/// At 08:00, members 0 and 1 have credit at C5. Its price falls from 0.60 to 0.50 after `change_delay_s`.
fn create_cooperative(change_delay_s: i64) -> Cooperative {
    let mut cooperative = Cooperative::new(3);
    set_host(&cooperative, "Dairy");
    cooperative.buy_credit(0, SELLER, "A", "100.00");
    cooperative.buy_credit(1, SELLER, "B", "100.00");
    cooperative.advance_time(8 * HOUR_S);
    cooperative.call(build_tariff(60, 45));
    cooperative.call(build_assignment("fast", &["C5"], 0));
    let effective_time = Some(cooperative.advance_time(0) + change_delay_s);
    cooperative.call(SetTariff { effective_time, ..build_tariff(50, 40) });
    cooperative.spread_updates();
    (0..2).for_each(|member| cooperative.visit_office(member));
    cooperative
}

/// Returns by how many whole hours the date of the seller's last entry is ahead.
fn measure_entry_error_hours(cooperative: &Cooperative) -> i64 {
    let entry_time = cooperative.chargers[5].get_node().get_log_status(SELLER).unwrap().last_entry_time.unwrap();
    (entry_time - cooperative.advance_time(0)) / HOUR_S
}

/// Member 0 buys 10 kWh under the unset clock, before the price change.
#[track_caller]
fn assert_sale_is_dated_and_paid(cooperative: &mut Cooperative) {
    buy_with_clock_error(cooperative, COURIER, 0, UNSET_ERROR_S);
    let paid_wh = buy_with_clock_error(cooperative, 0, 10_000, UNSET_ERROR_S);
    assert_eq!((paid_wh, measure_entry_error_hours(cooperative)), (Some(15_000), 0));
    cooperative.spread_updates();
    assert_eq!(list_payouts(cooperative, None), [("Dairy".into(), 10_000, 450)]);
}

#[test]
fn former_fast_clock_of_the_charger_dates_no_sale() {
    let mut cooperative = create_cooperative(100 * DAY_S);
    buy_with_clock_error(&mut cooperative, COURIER, 0, YEAR_S);
    assert_sale_is_dated_and_paid(&mut cooperative);
}

#[test]
fn former_fast_clock_of_the_office_dates_no_sale() {
    let mut cooperative = create_cooperative(100 * DAY_S);
    cooperative.office_clock_error_s.store(YEAR_S, Ordering::Relaxed);
    cooperative.buy_credit(2, ChargerId(1), "C", "10.00");
    cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
    cooperative.visit_office(COURIER);
    assert_sale_is_dated_and_paid(&mut cooperative);
}

#[test]
fn record_behind_many_public_records_dates_a_sale_after_an_outage() {
    let mut cooperative = create_cooperative(100 * DAY_S);
    cooperative.advance_time(5 * DAY_S);
    cooperative.buy_credit(2, ChargerId(1), "C", "10.00");
    for index in 0..70 {
        cooperative.call(SetTariff { name: format!("t{index}"), ..build_tariff(60, 45) });
    }
    cooperative.visit_office(COURIER);
    assert_sale_is_dated_and_paid(&mut cooperative);
}

#[test]
fn slow_phone_dates_no_entry_before_its_grant() {
    let mut cooperative = create_cooperative(2 * DAY_S);
    cooperative.advance_time(5 * DAY_S);
    cooperative.buy_credit(0, SELLER, "C", "10.00");
    let paid_wh = buy_with_clock_errors(&mut cooperative, 0, 10_000, [-4 * DAY_S, UNSET_ERROR_S]);
    assert_eq!((paid_wh, measure_entry_error_hours(&cooperative)), (Some(12_500), 0));
}

#[test]
fn two_wallets_of_one_member_set_neither_date_nor_price() {
    for phone_error_s in [-18 * DAY_S, 400 * DAY_S] {
        let mut cooperative = create_cooperative(5 * DAY_S);
        let terms = PhoneTerms { name: "Van".into(), monthly_limit_minor: None };
        let request = cooperative.build_request(SECOND_WALLET, &[(SELLER, 1)]);
        let answer = cooperative.call(AddPhone { member: "M0".into(), terms, request });
        cooperative.phones[SECOND_WALLET].apply_update(&answer.update).unwrap();
        cooperative.import_payments("C,M0,50.00");
        let request = cooperative.build_request(SECOND_WALLET, &[(SELLER, 1)]);
        let answer = cooperative.call(Collect { request, member: None });
        cooperative.phones[SECOND_WALLET].apply_update(&answer.update).unwrap();
        cooperative.advance_time(20 * DAY_S);
        cooperative.plug_in(COURIER, 5, 0);
        for (phone, error_s) in [(1, 0), (0, phone_error_s), (SECOND_WALLET, phone_error_s)] {
            assert!(buy_with_clock_errors(&mut cooperative, phone, 100, [error_s, UNSET_ERROR_S]).is_some());
        }
        let paid_wh = buy_with_clock_error(&mut cooperative, 1, 10_000, UNSET_ERROR_S);
        let error_hours = measure_entry_error_hours(&cooperative);
        assert_eq!((paid_wh, error_hours), (Some(12_500), 0), "phone_error_s={phone_error_s}");
    }
}

#[test]
fn two_members_date_a_sale_after_an_outage() {
    let mut cooperative = create_cooperative(DAY_S);
    cooperative.advance_time(40 * DAY_S);
    (0..2).for_each(|member| _ = buy_with_clock_error(&mut cooperative, member, 100, UNSET_ERROR_S));
    let paid_wh = buy_with_clock_error(&mut cooperative, 0, 10_000, UNSET_ERROR_S);
    assert_eq!((paid_wh, measure_entry_error_hours(&cooperative)), (Some(12_500), 0));
}
