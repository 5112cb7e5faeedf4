//! The books under tariffs and hosts' own rates.

use cowbridge_charger::BlockingContact;
use cowbridge_harness::complete_contact;
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::host_rates::{ImportHostRates, ListHostRates, SetHostRate};
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::tariffs::{
    AssignTariff, ImportTariffs, ListNamedTariffs, SetTariff, WithdrawTariff, parse_window,
};
use cowbridge_phone::{PhoneContact, PlugIn, PriceLimit};
use cowbridge_protocol::{ReceiptTerms, TariffPrices};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_treasury::{Account, DAY_S};

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::host_changes::{correct_host, create_cooperative, set_host};
use crate::retirements::list_alarm_kinds;

pub const HOUR_S: i64 = 3_600;

fn build_prices(price_minor_per_kwh: u32, payout_minor_per_kwh: u32) -> TariffPrices {
    TariffPrices { price_minor_per_kwh, payout_minor_per_kwh }
}

/// From 22:00 to 06:00, a kWh costs 0.30 and its host gets 0.20.
pub fn build_tariff(price_minor_per_kwh: u32, payout_minor_per_kwh: u32) -> SetTariff {
    SetTariff {
        name: "fast".into(),
        standard_prices: build_prices(price_minor_per_kwh, payout_minor_per_kwh),
        windows: vec![parse_window("22:00-06:00", build_prices(30, 20)).unwrap()],
        effective_time: None,
        time_zone: Some("UTC".into()),
        allows_loss: false,
    }
}

pub fn build_assignment(name: &str, chargers: &[&str], connector: u16) -> AssignTariff {
    let chargers = Some(chargers.iter().map(|&name| name.into()).collect());
    AssignTariff { name: name.into(), chargers, connector, effective_time: None, allows_loss: false }
}

pub fn build_host_rate(payee: &str, payout_minor_per_kwh: Option<u32>) -> SetHostRate {
    SetHostRate { payee: payee.into(), payout_minor_per_kwh, effective_time: None, allows_loss: false }
}

/// At 08:00, member 0 has 250 kWh at C5, whose host is Dairy. It costs 0.60 by day, of which its host gets 0.45.
pub fn create_priced_cooperative() -> Cooperative {
    let cooperative = create_cooperative();
    cooperative.advance_time(8 * HOUR_S);
    cooperative.call(build_tariff(60, 45));
    cooperative.call(build_assignment("FAST", &["C5"], 0));
    cooperative
}

/// Uses a clone that has just been at the office, so that the wallet moves no credit. Returns the sequence number.
pub fn start_session(cooperative: &mut Cooperative, requested_wh: u32, expected_paid_wh: u32) -> u32 {
    let phone = cooperative.clear_relay_cache(0);
    cooperative.visit_office(0);
    let terms = cooperative.plug_in(0, 5, requested_wh).expect("the charger sells");
    cooperative.phones[0] = phone;
    assert_eq!(terms.paid_wh, expected_paid_wh);
    terms.sequence
}

pub fn charge_car(cooperative: &mut Cooperative, energy_wh: u32, expected_paid_wh: u32) {
    let sequence = start_session(cooperative, energy_wh, expected_paid_wh);
    cooperative.close_session(5, sequence, energy_wh);
}

/// Runs a contact of `phone` with C5, whose clock is ahead by `clock_error_s`. The driver accepts any price of the
/// tariff. Returns the payment, if there is one.
pub fn buy_with_clock_error(
    cooperative: &mut Cooperative,
    phone: usize,
    requested_wh: u32,
    clock_error_s: i64,
) -> Option<u32> {
    buy_with_clock_errors(cooperative, phone, requested_wh, [0, clock_error_s])
}

/// Like [`buy_with_clock_error`], with a phone whose clock is ahead by `phone_error_s`.
pub fn buy_with_clock_errors(
    cooperative: &mut Cooperative,
    phone: usize,
    requested_wh: u32,
    errors_s: [i64; 2],
) -> Option<u32> {
    buy_at_charger(cooperative, phone, 5, requested_wh, errors_s).map(|terms| terms.paid_wh)
}

/// Like [`buy_with_clock_errors`], at any `charger`.
pub fn buy_at_charger(
    cooperative: &mut Cooperative,
    phone: usize,
    charger: usize,
    requested_wh: u32,
    [phone_error_s, clock_error_s]: [i64; 2],
) -> Option<ReceiptTerms> {
    let (time, window_bytes) = (cooperative.advance_time(60), DEFAULT_WINDOW_BYTES);
    let (phone, charger) = (&mut cooperative.phones[phone], &mut cooperative.chargers[charger]);
    let mut link = BlockingContact::connect(charger, window_bytes, time + clock_error_s).unwrap();
    let (mut contact, mut bytes) =
        PhoneContact::begin(phone, PlugIn { time: time + phone_error_s, requested_wh, connector: 0, window_bytes })
            .unwrap();
    contact.limit_price(PriceLimit::MinorPerKwh(u32::MAX));
    while !contact.is_done() {
        bytes = contact.receive(phone, &link.receive(charger, &bytes, time + clock_error_s).unwrap()).unwrap();
    }
    link.disconnect(charger, time + clock_error_s).unwrap();
    phone.mark_outcome_seen(contact.get_outcome()).unwrap();
    Some(contact.get_outcome().sale.clone()?.unwrap().terms)
}

pub fn list_host_rates(cooperative: &Cooperative) -> Vec<(String, Option<u32>)> {
    cooperative.call(ListHostRates).into_iter().map(|row| (row.payee, row.payout_minor_per_kwh)).collect()
}

/// Returns each payout's payee, energy and amount, once the books balance.
#[track_caller]
pub fn list_payouts(cooperative: &Cooperative, period: Option<u32>) -> Vec<(String, i64, i64)> {
    cooperative.get_balances_minor([]);
    let payouts = cooperative.call(ListPayouts { period }).1.into_iter().filter(|payout| payout.sold_wh != 0);
    payouts.map(|payout| (payout.payee.unwrap(), payout.sold_wh, payout.payable_minor)).collect()
}

/// Returns each session's energy, price and cost.
fn list_sessions(cooperative: &Cooperative) -> Vec<(i64, i64, i64)> {
    let sessions = cooperative.get_statement(0, None).sessions.into_iter();
    sessions.map(|it| (it.energy_wh.unwrap_or(it.spent_wh), it.price_minor_per_kwh.unwrap(), it.cost_minor)).collect()
}

#[test]
fn sessions_cost_and_pay_by_their_tariff_across_a_close_and_a_handover() {
    let mut cooperative = create_priced_cooperative();
    let sequence = start_session(&mut cooperative, 20_000, 30_000);
    cooperative.close_session(5, sequence, 10_000);
    cooperative.advance_time(14 * HOUR_S);
    let sequence = start_session(&mut cooperative, 20_000, 15_000);
    cooperative.spread_updates();
    assert_eq!(list_sessions(&cooperative), [(10_000, 60, 600), (20_000, 30, 600)]);
    set_host(&cooperative, "Inn");
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 30_000, 850)]);
    assert_eq!(cooperative.get_balances_minor([Account::PrepaidCredit, Account::HostCosts]), [-8_800, 850]);
    cooperative.call(ClosePeriod::default());
    let closed_period = cooperative.export_period(1);
    assert!(closed_period.contains(r#""total_energy":10.0"#) && closed_period.contains(r#""price":0.555"#));

    cooperative.close_session(5, sequence, 8_000);
    cooperative.call(build_assignment("none", &["C5"], 0));
    charge_car(&mut cooperative, 1_000, 1_000);
    cooperative.spread_updates();
    assert_eq!(list_sessions(&cooperative), [(10_000, 60, 600), (8_000, 30, 240), (1_000, 40, 40)]);
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), -12_000, -240), ("Inn".into(), 1_000, 30)]);
    assert_eq!(cooperative.export_period(1), closed_period);
    assert_eq!(list_alarm_kinds(&cooperative), [""; 0]);
}

#[test]
fn tariff_keeps_its_price_in_money_when_the_base_price_changes() {
    let mut cooperative = create_priced_cooperative();
    cooperative.call(build_price(50, 30));
    let effective_time = Some(cooperative.advance_time(0) + DAY_S);
    cooperative.call(SetPrice { effective_time, ..build_price(60, 30) });
    cooperative.call(SetTariff { effective_time: effective_time.map(|time| time + DAY_S), ..build_tariff(90, 45) });
    for expected_paid_wh in [12_000, 10_000, 15_000] {
        charge_car(&mut cooperative, 10_000, expected_paid_wh);
        cooperative.advance_time(DAY_S);
    }
    cooperative.spread_updates();
    // The credit was bought at 0.40.
    assert_eq!(list_sessions(&cooperative), [(10_000, 48, 480), (10_000, 40, 400), (10_000, 60, 600)]);
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 30_000, 1_350)]);

    let signing_time = cooperative.call(ListNamedTariffs).tariffs[0].signing_time;
    cooperative.advance_time(DAY_S);
    cooperative.call(RunDuties);
    assert_eq!(cooperative.call(ListNamedTariffs).tariffs[0].signing_time, signing_time);
    cooperative.assert_refusal(WithdrawTariff { name: "fast".into(), allows_loss: false }, "has no scheduled version");
}

#[test]
fn host_rate_replaces_the_tariffs_payout_and_follows_its_host() {
    let mut cooperative = create_priced_cooperative();
    cooperative.assert_refusal(build_host_rate("Dairy", Some(31)), "at C5, a host would get 0.31 CHF");
    cooperative.assert_refusal(build_host_rate("Nobody", Some(25)), "is the host of no charger");
    charge_car(&mut cooperative, 1_000, 1_500);
    cooperative.advance_time(60);
    let import = || ImportHostRates {
        file: build_file("Payee;Payout per kWh\ndairy;0,25\nMember host 0;0,10\nMember host 1;none"),
        effective_time: None,
        allows_loss: false,
    };
    assert_eq!([(); 2].map(|()| cooperative.call(import()).changed_count), [2, 0]);
    charge_car(&mut cooperative, 2_000, 3_000);
    for (payee, energy_wh) in [("Member host 0", 4_000), ("Inn", 8_000)] {
        set_host(&cooperative, payee);
        charge_car(&mut cooperative, energy_wh, energy_wh * 3 / 2);
    }
    cooperative.spread_updates();
    let expected = [("Dairy".into(), 3_000, 45 + 50), ("Inn".into(), 8_000, 360), ("Member host 0".into(), 4_000, 40)];
    assert_eq!(list_payouts(&cooperative, None), expected);
    assert_eq!(list_host_rates(&cooperative), [("Member host 0".into(), Some(10))]);
}

#[test]
fn host_keeps_their_rate_only_under_a_corrected_name() {
    let cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate("Dairy", Some(25)));
    correct_host(&cooperative, "Dairy Ltd");
    assert_eq!(list_host_rates(&cooperative), [("Dairy Ltd".into(), Some(25))]);

    cooperative.call(build_host_rate("Member host 0", Some(10)));
    set_host(&cooperative, "Member host 0");
    correct_host(&cooperative, "Inn");
    assert_eq!(list_host_rates(&cooperative), [("Member host 0".into(), Some(10))]);
}

#[test]
fn replacement_inherits_only_what_was_signed_before_it() {
    let cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate("Dairy", Some(25)));
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", "C6").request);
    cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    let format_usage = || cooperative.call(ListNamedTariffs).format_usage("fast", |_| String::new());
    assert_eq!(format_usage(), "C5, C5-2");
    let file = build_file("charger_id,tariff\nC5,none\nC5-2,fast");
    cooperative.call(ImportTariffs { file, effective_time: None, allows_loss: false });
    assert_eq!(format_usage(), "C5-2");

    assert_eq!(list_host_rates(&cooperative), [("Dairy".into(), Some(25))]);
    cooperative.call(ImportChargers(build_file("charger_id,payee\nC5-2,Inn")));
    cooperative.call(build_host_rate("Dairy", Some(28)));
    assert_eq!(list_host_rates(&cooperative), [("Dairy".into(), Some(28))]);
}

#[test]
fn charger_with_an_unset_clock_applies_a_scheduled_price_and_is_paid() {
    let mut cooperative = create_priced_cooperative();
    cooperative.call(SetTariff { effective_time: Some(cooperative.advance_time(0) + DAY_S), ..build_tariff(50, 40) });
    cooperative.spread_updates();
    cooperative.visit_office(0);
    let clock_error_s = -cooperative.advance_time(40 * DAY_S + 15 * HOUR_S);
    // The service's timer, which runs without contacts.
    cooperative.chargers[5].get_node_mut().save_clock(HOUR_S as u64, -clock_error_s).unwrap();
    for index in 0..12 {
        let phone = index % cooperative.phones.len();
        buy_with_clock_error(&mut cooperative, phone, 0, clock_error_s);
    }
    // It is night, and the charger asks for the standard price.
    assert_eq!(buy_with_clock_error(&mut cooperative, 0, 2_000, clock_error_s), Some(2_500));
    cooperative.spread_updates();
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 2_000, 80)]);
}

#[test]
fn hold_refuses_a_new_base_price_that_tariffs_cannot_follow() {
    let mut cooperative = create_priced_cooperative();
    cooperative.spread_updates();
    cooperative.back_up_office();
    let lost_time = cooperative.advance_time(HOUR_S);
    cooperative.restore_on_new_machine();
    cooperative.assert_refusal(build_price(50, 30), "tariff \"fast\" depends on the base price");
    assert_eq!(cooperative.call(build_price(40, 28)).previous.unwrap().price_minor_per_kwh, 40);
    cooperative.advance_time(HOUR_S);
    cooperative.call(SetPrice { effective_time: Some(lost_time), ..build_price(50, 30) });
}

#[test]
fn import_refuses_a_scheduled_row_of_an_exported_list() {
    let cooperative = create_priced_cooperative();
    let file = build_file("charger_id,connector,tariff,from\nC5,,fast,now\nC0,,fast,2027-06-01 00:00");
    cooperative.assert_refusal(ImportTariffs { file, effective_time: None, allows_loss: false }, "2027-06-01 00:00");
    let file = build_file("payee,payout_per_kwh,from\nDairy,0.25,2027-06-01 00:00");
    cooperative.assert_refusal(ImportHostRates { file, effective_time: None, allows_loss: false }, "start for one row");
}

#[test]
fn restored_office_gets_tariffs_and_host_rates_back_from_the_ledger() {
    let mut cooperative = create_cooperative();
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.advance_time(8 * HOUR_S);
    cooperative.call(build_tariff(60, 45));
    cooperative.call(build_assignment("fast", &["C5"], 0));
    charge_car(&mut cooperative, 10_000, 15_000);
    cooperative.spread_updates();
    // Only this phone has the host's rate, so it returns after the second session is booked.
    cooperative.call(build_host_rate("Dairy", Some(25)));
    let phone = cooperative.clear_relay_cache(0);
    cooperative.visit_office(0);
    let informed_phone = std::mem::replace(&mut cooperative.phones[0], phone);
    cooperative.restore_on_new_machine();
    cooperative.assert_refusal(build_tariff(70, 45), "waits for `office resume`");
    cooperative.plug_in(0, 5, 0);
    let sequence = cooperative.plug_in(0, 5, 2_000).unwrap().sequence;
    cooperative.close_session(5, sequence, 2_000);
    cooperative.spread_updates();
    assert_eq!(list_sessions(&cooperative), [(10_000, 60, 600), (2_000, 60, 120)]);
    assert_eq!(cooperative.call(ListPayouts { period: None }).1[0].payable_minor, 450 + 90);

    cooperative.phones[0] = informed_phone;
    cooperative.visit_office(0);
    cooperative.advance_time(3 * DAY_S);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 12_000, 450 + 50)]);
    assert_eq!(cooperative.call(ListNamedTariffs).format_usage("fast", |_| String::new()), "C5");
}

#[test]
fn office_that_is_restored_from_its_mirror_pays_by_records_that_no_phone_has() {
    let mut cooperative = create_priced_cooperative();
    cooperative.start_mirror();
    charge_car(&mut cooperative, 10_000, 15_000);
    cooperative.spread_updates();
    cooperative.call(build_tariff(80, 50));
    cooperative.call(build_host_rate("Dairy", Some(25)));
    cooperative.restore_office("office", &["mirror"]);
    charge_car(&mut cooperative, 2_000, 4_000);
    cooperative.spread_updates();
    assert_eq!(list_sessions(&cooperative), [(10_000, 60, 600), (2_000, 80, 160)]);
    assert_eq!(cooperative.call(ListPayouts { period: None }).1[0].payable_minor, 450 + 50);
}

#[test]
fn payout_is_withheld_for_a_tariff_that_ended_over_a_month_ago() {
    for (day_count, is_withheld) in [(29, false), (31, true)] {
        let mut cooperative = create_priced_cooperative();
        charge_car(&mut cooperative, 1_000, 1_500);
        cooperative.plug_in(0, 5, 0);
        cooperative.call(build_tariff(50, 20));
        // Neither the phone nor the charger hears of the change.
        let time = cooperative.advance_time(day_count * DAY_S);
        let outcome = complete_contact(&mut cooperative.phones[0], &mut cooperative.chargers[5], time, 1_000);
        assert_eq!(outcome.sale.unwrap().unwrap().terms.paid_wh, 1_500);
        cooperative.spread_updates();
        let payout = cooperative.call(ListPayouts { period: None }).1.remove(0);
        assert_eq!((payout.payable_minor, payout.withheld_minor), if is_withheld { (0, 90) } else { (90, 0) });
        assert_eq!(list_alarm_kinds(&cooperative).contains(&"misdated_sales".into()), is_withheld);
    }
}

#[test]
fn reconciliation_finds_damaged_terms_and_totals() {
    for sql in
        ["UPDATE sale_terms SET tariff_payout_minor_per_kwh = 50", "UPDATE tariff_totals SET energy_offset_wh = 0"]
    {
        let mut cooperative = create_priced_cooperative();
        charge_car(&mut cooperative, 10_000, 15_000);
        cooperative.spread_updates();
        assert!(cooperative.reconcile_books().is_balanced);
        rusqlite::Connection::open(cooperative.get_directory().get_database_path())
            .unwrap()
            .execute_batch(sql)
            .unwrap();
        let books = cooperative.reconcile_books();
        assert!(!books.is_balanced && !books.discrepancies.is_empty(), "{sql}");
    }
}

#[test]
fn import_signs_only_changes_and_names_each_bad_row() {
    let cooperative = create_priced_cooperative();
    cooperative.call(SetTariff { name: "Slow".into(), ..build_tariff(35, 25) });
    let build_import = |rows: &str| ImportTariffs {
        file: build_file(&format!("charger_id,connector,tariff\n{rows}")),
        effective_time: None,
        allows_loss: false,
    };
    for (rows, expected_text) in [
        ("C0,,fast\nC9,,fast", "is not in the roster"),
        ("C0,,fast\nC1,,quick", "is neither a tariff nor none"),
        ("C0,2,fast\nC0,2,slow", "is in row 2 too"),
        ("C0,-1,fast", "connector"),
    ] {
        cooperative.assert_refusal(build_import(rows), expected_text);
    }
    let rows = "C0,2,fast\nC0,,slow\nC1,,SLOW\nC1,1,none\nC5,,fast";
    assert_eq!([(); 2].map(|()| cooperative.call(build_import(rows)).changed_count), [4, 0]);
    let format_usage = |name| cooperative.call(ListNamedTariffs).format_usage(name, |_| "then".into());
    assert_eq!(["fast", "Slow"].map(format_usage), ["C0 connector 2, C5", "C0, C1"]);

    let effective_time = Some(cooperative.advance_time(0) + DAY_S);
    cooperative.call(AssignTariff { effective_time, ..build_assignment("fast", &["C1"], 0) });
    cooperative.call(build_assignment("slow", &["C0"], 0));
    cooperative.call(AssignTariff { chargers: None, ..build_assignment("slow", &[], 0) });
    assert_eq!(["fast", "Slow"].map(format_usage), ["C1 from then, C5", "all other chargers, C0, C1"]);
}

#[test]
fn refuses_an_implausible_tariff() {
    let cooperative = create_priced_cooperative();
    let build_windows =
        |times: &[&str]| times.iter().map(|it| parse_window(it, build_prices(30, 20)).unwrap()).collect();
    for (tariff, expected_text) in [
        (build_tariff(6_000, 45), "check the decimal point"),
        (build_tariff(0, 0), "check the decimal point"),
        (build_tariff(60, 61), "--allow-loss"),
        (SetTariff { name: "None".into(), ..build_tariff(60, 45) }, "must have 1 to 32 characters"),
        (SetTariff { time_zone: Some("Alps".into()), ..build_tariff(60, 45) }, "time_zone=\"Alps\""),
        (SetTariff { effective_time: Some(0), ..build_tariff(60, 45) }, "in the past"),
        (SetTariff { windows: build_windows(&["22-6", "5:30-7"]), ..build_tariff(60, 45) }, "overlap"),
        (SetTariff { windows: build_windows(&["0:00-24:00"]), ..build_tariff(60, 45) }, "start at another time"),
    ] {
        cooperative.assert_refusal(tariff, expected_text);
    }
    for text in ["22:00", "25:00-06:00", "22:60-06:00"] {
        let error = parse_window(text, build_prices(30, 20)).unwrap_err();
        assert_eq!(error.to_string(), format!("{text:?} are not times such as 22:00-06:00"));
    }
    cooperative.assert_refusal(build_assignment("quick", &["C0"], 0), "no tariff is named \"quick\"");
    let tariff = cooperative.call(ListNamedTariffs).tariffs.remove(0);
    assert_eq!(tariff.format_prices(&tariff.versions[0]), "0.60 CHF per kWh, 22:00-06:00 0.30 CHF");
}
