//! A host's own rate follows the sales that move to that host, and no change makes it a loss without confirmation.

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::host_rates::SetHostRate;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::prices::{SetPrice, WithdrawPrice};
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, ListLateSales};
use cowbridge_office_service::tariffs::{AssignTariff, ImportTariffs, SetTariff, WithdrawTariff};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_payout_audit::ItemKind;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::host_changes::{correct_host, execute_sql, read_next_entry, set_host, set_host_at};
use crate::payout_audit::{assert_audits_pass, audit_at_charger, export_host_file, list_kinds};
use crate::retirements::schedule_retirement;
use crate::tariffs::{
    build_assignment, build_host_rate, build_tariff, charge_car, create_priced_cooperative, list_host_rates,
    list_payouts, start_session,
};

/// The host of C0, which has the base price of 0.40.
pub const OTHER_HOST: &str = "Member host 0";

fn build_flat_tariff(name: &str, price_minor_per_kwh: u32) -> SetTariff {
    SetTariff { name: name.into(), windows: Vec::new(), ..build_tariff(price_minor_per_kwh, 10) }
}

#[test]
fn price_below_a_hosts_rate_needs_confirmation_once() {
    let cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate("Dairy", Some(28)));
    cooperative.call(build_flat_tariff("fast", 28));
    let expected_text = "at C5, a host would get 0.28 CHF for a kWh that costs 0.26 CHF";
    cooperative.assert_refusal(build_flat_tariff("fast", 26), expected_text);
    cooperative.call(SetTariff { allows_loss: true, ..build_flat_tariff("fast", 26) });
    cooperative.call(build_flat_tariff("fast", 27));
    cooperative.assert_refusal(build_flat_tariff("fast", 26), expected_text);

    cooperative.call(build_host_rate(OTHER_HOST, Some(35)));
    cooperative.assert_refusal(build_price(34, 30), "at C0, a host would get 0.35 CHF");
    let change = cooperative.call(SetPrice { allows_loss: true, ..build_price(34, 30) });
    assert_eq!(change.previous.unwrap().price_minor_per_kwh, 40);
}

#[test]
fn cheaper_tariff_for_a_hosts_charger_needs_confirmation() {
    let cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate(OTHER_HOST, Some(35)));
    let expected_text = "at C0, a host would get 0.35 CHF for a kWh that costs 0.30 CHF";
    let effective_time = Some(cooperative.advance_time(0) + DAY_S);
    for assignment in [
        build_assignment("fast", &["C1", "C0"], 0),
        build_assignment("fast", &["C0"], 2),
        AssignTariff { effective_time, ..build_assignment("fast", &["C0"], 0) },
        AssignTariff { chargers: None, ..build_assignment("fast", &[], 0) },
    ] {
        cooperative.assert_refusal(assignment, expected_text);
    }
    let build_import =
        |allows_loss| ImportTariffs { file: build_file("charger_id,tariff\nC0,fast"), effective_time, allows_loss };
    cooperative.assert_refusal(build_import(false), expected_text);
    assert_eq!(cooperative.call(build_import(true)).changed_count, 1);

    cooperative.call(build_flat_tariff("fast", 60));
    cooperative.call(build_host_rate("Dairy", Some(50)));
    cooperative.assert_refusal(build_assignment("none", &["C5"], 0), "for a kWh that costs 0.40 CHF");
}

#[test]
fn scheduled_loss_needs_confirmation_in_either_order() {
    let cooperative = create_priced_cooperative();
    let [first_time, second_time] = [1, 2].map(|day_count| Some(cooperative.advance_time(0) + day_count * DAY_S));
    cooperative.call(SetTariff { effective_time: first_time, ..build_flat_tariff("fast", 20) });
    cooperative.assert_refusal(build_host_rate("Dairy", Some(25)), "for a kWh that costs 0.20 CHF");

    cooperative.call(SetTariff { effective_time: first_time, ..build_flat_tariff("fast", 60) });
    cooperative.call(SetPrice { effective_time: first_time, ..build_price(60, 30) });
    for payee in ["Dairy", OTHER_HOST] {
        cooperative.call(SetHostRate { effective_time: second_time, ..build_host_rate(payee, Some(50)) });
    }
    cooperative.assert_refusal(WithdrawTariff { name: "fast".into(), allows_loss: false }, "at C5, a host would get");
    cooperative.assert_refusal(WithdrawPrice { id: 2, allows_loss: false }, "at C0, a host would get");
    cooperative.call(WithdrawTariff { name: "fast".into(), allows_loss: true });
    cooperative.call(WithdrawPrice { id: 2, allows_loss: true });
}

#[test]
fn import_refuses_a_host_whose_rate_exceeds_the_chargers_price() {
    let mut cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate(OTHER_HOST, Some(35)));
    let import = ImportChargers(build_file(&format!("charger_id,payee\nC5,{OTHER_HOST}")));
    cooperative.assert_refusal(import, "at C5, the new host's own rate is 0.35 CHF for a kWh that costs 0.30 CHF");
    charge_car(&mut cooperative, 10_000, 15_000);
    cooperative.spread_updates();
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 10_000, 450)]);
}

/// Dairy has sold 1 kWh at its rate of 0.25. Then C5 went to [`OTHER_HOST`] by mistake, whose rate is 0.10.
pub fn create_mistaken_cooperative() -> Cooperative {
    let mut cooperative = create_priced_cooperative();
    for (payee, rate) in [("Dairy", 25), (OTHER_HOST, 10), ("Member host 1", 20)] {
        cooperative.call(build_host_rate(payee, Some(rate)));
    }
    charge_car(&mut cooperative, 1_000, 1_500);
    set_host(&cooperative, OTHER_HOST);
    cooperative
}

#[test]
fn corrected_host_gets_their_own_rate_for_earlier_sales() {
    for (payee, rate) in [("Inn", 45), ("Member host 1", 20), ("Dairy", 25)] {
        for (is_booked_first, is_host_already) in [(true, false), (false, false), (true, true)] {
            let mut cooperative = create_mistaken_cooperative();
            charge_car(&mut cooperative, 10_000, 15_000);
            is_booked_first.then(|| cooperative.spread_updates());
            is_host_already.then(|| set_host(&cooperative, payee));
            correct_host(&cooperative, payee);
            charge_car(&mut cooperative, 2_000, 3_000);
            cooperative.spread_updates();
            let expected = match payee {
                "Dairy" => vec![(payee.into(), 13_000, 13 * rate)],
                _ => vec![("Dairy".into(), 1_000, 25), (payee.into(), 12_000, 12 * rate)],
            };
            assert_eq!(list_payouts(&cooperative, None), expected, "{payee} {is_booked_first} {is_host_already}");
            cooperative.call(ClosePeriod::default());
            assert_audits_pass(&cooperative);
        }
    }
}

#[test]
fn correction_leaves_the_rates_of_a_closed_period() {
    let mut cooperative = create_mistaken_cooperative();
    charge_car(&mut cooperative, 10_000, 15_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    charge_car(&mut cooperative, 2_000, 3_000);
    cooperative.spread_updates();
    correct_host(&cooperative, "Member host 1");
    assert_eq!(list_payouts(&cooperative, None), [("Member host 1".into(), 2_000, 40)]);
    assert_eq!(list_payouts(&cooperative, Some(1)), [("Dairy".into(), 1_000, 25), (OTHER_HOST.into(), 10_000, 100)]);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    assert_audits_pass(&cooperative);
}

#[test]
fn reading_gives_each_booked_sale_the_rate_of_its_host() {
    for is_import_late in [true, false] {
        let mut cooperative = create_mistaken_cooperative();
        (!is_import_late).then(|| set_host(&cooperative, "Member host 1"));
        charge_car(&mut cooperative, 10_000, 15_000);
        let first_entry = read_next_entry(&cooperative);
        charge_car(&mut cooperative, 2_000, 3_000);
        cooperative.spread_updates();
        cooperative.advance_time(600);
        set_host_at(&cooperative, "Member host 1", first_entry);
        let expected =
            [("Dairy".into(), 1_000, 25), (OTHER_HOST.into(), 10_000, 100), ("Member host 1".into(), 2_000, 40)];
        assert_eq!(list_payouts(&cooperative, None), expected, "is_import_late={is_import_late}");
        assert_eq!(list_host_rates(&cooperative), [(OTHER_HOST.into(), Some(10)), ("Member host 1".into(), Some(20))]);
    }
}

/// Sells 10 kWh before the handover to `payee` and 2 kWh after it. The office has booked neither at the import.
fn hand_over_before_booking(payee: &str, is_import_late: bool) -> Cooperative {
    let mut cooperative = create_mistaken_cooperative();
    (!is_import_late).then(|| set_host(&cooperative, payee));
    charge_car(&mut cooperative, 10_000, 15_000);
    let first_entry = read_next_entry(&cooperative);
    cooperative.advance_time(600);
    charge_car(&mut cooperative, 2_000, 3_000);
    cooperative.advance_time(600);
    assert!(list_payouts(&cooperative, None).iter().all(|&(_, sold_wh, _)| sold_wh <= 1_000));
    set_host_at(&cooperative, payee, first_entry);
    cooperative
}

/// Finalizes the sales at the office, and runs no duty.
fn carry_sales(cooperative: &mut Cooperative) {
    for _ in 0..5 {
        (0..6).for_each(|charger| _ = cooperative.plug_in(0, charger, 0));
        cooperative.visit_office(0);
    }
}

fn count_records(cooperative: &mut Cooperative) -> usize {
    cooperative.visit_office(0);
    cooperative.phones[0].get_directory().get_tariffs().list_host_payouts().count()
}

#[test]
fn reading_gives_a_sale_that_is_booked_later_the_rate_of_its_host() {
    for (payee, rate) in [("Member host 1", 20), ("Inn", 45)] {
        for is_import_late in [true, false] {
            let mut cooperative = hand_over_before_booking(payee, is_import_late);
            cooperative.spread_updates();
            let mut expected =
                vec![("Dairy".into(), 1_000, 25), (OTHER_HOST.into(), 10_000, 100), (payee.into(), 2_000, 2 * rate)];
            expected.sort();
            let mut payouts = list_payouts(&cooperative, None);
            payouts.sort();
            assert_eq!(payouts, expected, "payee={payee} is_import_late={is_import_late}");
            let record_count = count_records(&mut cooperative);
            cooperative.spread_updates();
            cooperative.call(ClosePeriod::default());
            cooperative.spread_updates();
            assert_eq!(count_records(&mut cooperative), record_count, "the rates are signed once");
        }
    }
}

#[test]
fn close_has_the_rates_of_a_reading_and_the_audit_lists_them() {
    let mut cooperative = hand_over_before_booking("Member host 1", true);
    carry_sales(&mut cooperative);
    cooperative.call(ClosePeriod::default());
    let expected = [("Dairy".into(), 1_000, 25), (OTHER_HOST.into(), 10_000, 100), ("Member host 1".into(), 2_000, 40)];
    assert_eq!(list_payouts(&cooperative, Some(1)), expected);
    let report = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Member host 1"), &[]);
    assert_eq!(list_kinds(&report.discrepancies), []);
    let item = report.assertions.iter().find(|item| item.kind == ItemKind::HostRate).unwrap();
    assert_eq!((item.entry_count, item.amount_minor), (1, Some(20)));
    cooperative.spread_updates();
    assert_audits_pass(&cooperative);
    // Only the office's statement of exactly the booked rate makes the difference an assertion.
    for sql in ["UPDATE stated_host_rates SET payout_minor_per_kwh = 21", "DELETE FROM stated_host_rates"] {
        execute_sql(&cooperative, sql);
        let report = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Member host 1"), &[]);
        let wrong_rate = report.discrepancies.iter().find(|item| item.kind == ItemKind::WrongRate);
        assert_eq!(wrong_rate.map(|it| &it.entries), Some(&item.entries), "{sql}");
    }
}

#[test]
fn undecided_late_sale_gets_the_rate_of_the_corrected_host() {
    let mut cooperative = create_mistaken_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.spread_updates();
    charge_car(&mut cooperative, 10_000, 15_000);
    cooperative.plug_in(0, 5, 0);
    schedule_retirement(&cooperative, "C5", 0);
    assert_eq!(cooperative.call(RunDuties).retired_chargers, ["C5"]);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(0, 0, 0);
    cooperative.spread_updates_among(0..5);
    assert_eq!(cooperative.call(ListLateSales).len(), 1);
    correct_host(&cooperative, "Member host 1");
    cooperative.call(AcceptAuthorizedSales);
    assert_eq!(list_payouts(&cooperative, None), [("Dairy".into(), 1_000, 25), ("Member host 1".into(), 10_000, 200)]);
}

#[test]
fn handover_between_two_sales_of_one_minute_gives_each_its_hosts_rate() {
    let [control, payable_minor] = [60, 0].map(|interval_s| {
        let mut cooperative = create_mistaken_cooperative();
        let start_time = cooperative.advance_time(0);
        let first_sequence = start_session(&mut cooperative, 10_000, 15_000);
        let first_entry = read_next_entry(&cooperative);
        // Each contact advances the clock by a minute.
        cooperative.advance_time(start_time + interval_s - cooperative.advance_time(0));
        charge_car(&mut cooperative, 2_000, 3_000);
        cooperative.close_session(5, first_sequence, 10_000);
        cooperative.advance_time(600);
        set_host_at(&cooperative, "Member host 1", first_entry);
        cooperative.spread_updates();
        list_payouts(&cooperative, None).into_iter().find(|(payee, ..)| payee == OTHER_HOST).unwrap().2
    });
    assert_eq!(control, 100, "control");
    assert_eq!(payable_minor, 100, "the former host gets their own rate");
}
