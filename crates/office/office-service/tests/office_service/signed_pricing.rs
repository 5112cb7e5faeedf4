//! The books of sales whose rate and date the driver has signed.

use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::money::{CorrectPayout, ReleasePayout};
use cowbridge_payout_audit::ItemKind;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Correction, DAY_S};

use crate::cooperative::{Cooperative, build_price};
use crate::host_changes::{close_period, create_cooperative, execute_sql, set_host, set_host_at};
use crate::payout_audit::{audit_at_charger, export_host_file};
use crate::retirements::list_alarm_kinds;
use crate::tariffs::{
    HOUR_S, build_host_rate, build_tariff, buy_with_clock_error, buy_with_clock_errors, create_priced_cooperative,
    list_payouts,
};

fn has_misdated_sale(cooperative: &Cooperative) -> bool {
    list_alarm_kinds(cooperative).iter().any(|kind| kind == "misdated_sales")
}

/// Both logs have a payment of 15 kWh of credit by day. The second charger has quoted and logged the night's rate and
/// time, and may have delivered only 10 kWh.
#[test]
fn day_sale_that_is_dated_at_night_earns_no_more() {
    let [control, payable_minor] = [(0, 10_000), (-3 * HOUR_S, 20_000)].map(|(clock_error_s, requested_wh)| {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.call(build_host_rate("Dairy", Some(25)));
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S - 2 * HOUR_S);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_error(&mut cooperative, 0, requested_wh, clock_error_s), Some(15_000), "control");
        cooperative.spread_updates();
        assert_eq!(has_misdated_sale(&cooperative), clock_error_s != 0);
        list_payouts(&cooperative, None)[0].2
    });
    assert_eq!(control, 250, "control");
    assert!(payable_minor <= 250, "the host gets at most the day's payout, not {payable_minor}");
}

/// The payout falls from 0.30 to 0.10 three days before the sale, in a cooperative without tariffs.
#[test]
fn date_that_the_office_can_rule_out_gives_way_to_the_other() {
    for (phone_error_s, charger_error_s) in
        [(0, -5 * DAY_S), (0, 5 * DAY_S), (400 * DAY_S, 0), (-2 * DAY_S, 0), (-5 * DAY_S, 0)]
    {
        let mut cooperative = create_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.advance_time(10 * DAY_S);
        cooperative.call(build_price(40, 10));
        cooperative.advance_time(3 * DAY_S);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.visit_office(0);
        let time = cooperative.advance_time(0) + 60;
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [phone_error_s, charger_error_s]), Some(10_000));
        cooperative.spread_updates();
        let context = format!("phone_error_s={phone_error_s}, charger_error_s={charger_error_s}");
        let start_time = cooperative.get_statement(0, None).sessions[0].start_time;
        assert!(start_time.abs_diff(time) < 60, "{context}: start_time={start_time}, time={time}");
        assert_eq!(list_payouts(&cooperative, None)[0].2, 100, "{context}");
        assert!(!has_misdated_sale(&cooperative), "{context}");
        // Every close runs the audits.
        assert_eq!(close_period(&cooperative), [100, 0], "{context}");
    }
}

/// The sale precedes the handover, and reaches the office after it.
#[test]
fn phone_whose_clock_is_beyond_a_handover_makes_the_office_ask_for_a_reading() {
    for (phone_error_s, is_doubtful) in [(0, false), (-HOUR_S, false), (3 * HOUR_S, true)] {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [phone_error_s, 0]), Some(15_000));
        cooperative.advance_time(HOUR_S);
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        let has_alarm = list_alarm_kinds(&cooperative).contains(&"doubtful_handover".into());
        assert_eq!(has_alarm, is_doubtful, "phone_error_s={phone_error_s}");
        if is_doubtful {
            set_host_at(&cooperative, "Inn", 1);
        }
        assert_eq!(close_period(&cooperative), [450, 0], "phone_error_s={phone_error_s}");
    }
}

/// Returns the sequence number of member 0's last payment.
fn get_last_sequence(cooperative: &Cooperative) -> u32 {
    cooperative.phones[0].list_receipts().unwrap().iter().map(|it| it.receipt.terms.sequence).max().unwrap()
}

/// Returns the reference and the message of each alarm that asks for a decision on disputed sales.
pub fn list_questions(cooperative: &Cooperative) -> Vec<(String, String)> {
    let messages = cooperative.call(GetHealth).alarms.into_iter().map(|alarm| alarm.message);
    let parse_question = |message: String| {
        Some((format!("SALES-{}", message.split_once("--reference=SALES-")?.1.split_once('`')?.0), message))
    };
    messages.filter_map(parse_question).collect()
}

pub fn build_sales_decision(charger: &str, reference: &str, amount_minor: i32) -> CorrectPayout {
    let correction = Correction { reference: reference.into(), reason: "clock checked".into() };
    CorrectPayout { charger: charger.into(), amount_minor, correction }
}

/// Decides the disputed sales of C5 up to `sequence`. Repeating the command must change nothing.
#[track_caller]
fn decide_sales(cooperative: &Cooperative, sequence: u32, amount_minor: i32) {
    assert!(has_misdated_sale(cooperative));
    for _ in 0..2 {
        cooperative.call(build_sales_decision("C5", &format!("sales-5-{sequence}"), amount_minor));
    }
    assert!(!has_misdated_sale(cooperative));
}

/// The host earns 45.00 at noon. At 21:30, one clock reads 22:30, and 1 kWh is requested at the charger's price.
/// At night, the wallet rounds that down to 933 Wh.
#[test]
fn clock_that_is_an_hour_ahead_puts_only_its_own_sale_in_doubt() {
    for (errors_s, host_rate, [expected_minor, deducted_minor]) in
        [([HOUR_S, 0], None, [4_545, 5]), ([0, HOUR_S], None, [4_519, 0]), ([0, HOUR_S], Some(25), [2_523, 12])]
    {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        host_rate.inspect(|_| _ = cooperative.call(build_host_rate("Dairy", host_rate)));
        cooperative.spread_updates();
        cooperative.advance_time((12 * HOUR_S - cooperative.advance_time(0)).rem_euclid(DAY_S));
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 100_000, [0, 0]), Some(150_000));
        cooperative.advance_time(19 * HOUR_S / 2);
        assert!(buy_with_clock_errors(&mut cooperative, 0, 1_000, errors_s).is_some());
        cooperative.spread_updates();
        assert_eq!(list_payouts(&cooperative, None)[0].2, expected_minor - deducted_minor, "errors_s={errors_s:?}");
        decide_sales(&cooperative, get_last_sequence(&cooperative), deducted_minor as i32);
        assert_eq!(close_period(&cooperative), [expected_minor, 0], "errors_s={errors_s:?}");
    }
}

/// The payout changes from 0.30 to `payout_minor_per_kwh` three days before a sale of 10 kWh. The log cites no grant
/// that rules out an earlier date.
fn create_sale_after_change(payout_minor_per_kwh: u32, errors_s: [i64; 2]) -> Cooperative {
    let mut cooperative = create_cooperative();
    set_host_at(&cooperative, "Dairy", 0);
    cooperative.advance_time(10 * DAY_S);
    cooperative.call(build_price(40, payout_minor_per_kwh));
    cooperative.advance_time(3 * DAY_S);
    cooperative.visit_office(0);
    assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, errors_s), Some(10_000));
    cooperative.spread_updates();
    cooperative
}

/// The office cannot tell a slow phone from a charger that has logged the payment late, or the reverse.
#[test]
fn sale_with_two_possible_dates_earns_the_lower_payout_until_the_treasurer_decides() {
    for errors_s in [[-7 * DAY_S, 0], [0, -7 * DAY_S]] {
        for (payout_minor_per_kwh, lower_minor) in [(35, 300), (20, 200)] {
            let cooperative = create_sale_after_change(payout_minor_per_kwh, errors_s);
            let context = format!("errors_s={errors_s:?}, payout_minor_per_kwh={payout_minor_per_kwh}");
            assert_eq!(close_period(&cooperative), [lower_minor, 0], "{context}");
            let due_minor = 10 * i64::from(payout_minor_per_kwh);
            decide_sales(&cooperative, get_last_sequence(&cooperative), (due_minor - lower_minor) as i32);
            assert_eq!(close_period(&cooperative), [due_minor, 0], "{context}");
        }
    }
}

#[test]
fn deduction_follows_the_delivered_energy_and_stays_with_the_host_of_the_sale() {
    for is_closed in [false, true] {
        let mut cooperative = create_sale_after_change(35, [-7 * DAY_S, 0]);
        let sequence = get_last_sequence(&cooperative);
        if is_closed {
            assert_eq!(close_period(&cooperative), [300, 0]);
        }
        set_host_at(&cooperative, "Inn", sequence + 1);
        cooperative.close_session(5, sequence, 4_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [120, 0], "is_closed={is_closed}");
        decide_sales(&cooperative, sequence, 20);
        assert_eq!(close_period(&cooperative), [140, 0], "is_closed={is_closed}");
    }
}

#[test]
fn phone_whose_date_is_in_the_future_changes_no_payout() {
    let mut cooperative = create_cooperative();
    set_host_at(&cooperative, "Dairy", 0);
    let mut price = build_price(40, 10);
    price.effective_time = Some(cooperative.advance_time(0) + 3 * DAY_S);
    cooperative.call(price);
    cooperative.visit_office(0);
    assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [7 * DAY_S, 0]), Some(10_000));
    cooperative.spread_updates();
    assert!(!has_misdated_sale(&cooperative));
    assert_eq!(close_period(&cooperative), [300, 0]);
}

#[test]
fn slow_phone_after_a_handover_neither_moves_its_sale_nor_blocks_the_close() {
    let mut cooperative = create_cooperative();
    set_host_at(&cooperative, "Dairy", 0);
    cooperative.advance_time(5 * DAY_S);
    set_host(&cooperative, "Inn");
    cooperative.advance_time(DAY_S);
    cooperative.visit_office(0);
    assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [-3 * DAY_S, 0]), Some(10_000));
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [0, 300]);
    decide_sales(&cooperative, get_last_sequence(&cooperative), 0);
}

/// A debit earns two thirds of its value, both by day and at night.
#[test]
fn signed_date_with_another_price_and_the_same_payout_is_put_to_the_treasurer() {
    let mut cooperative = create_priced_cooperative();
    set_host_at(&cooperative, "Dairy", 0);
    cooperative.call(build_tariff(60, 40));
    cooperative.advance_time((43 * HOUR_S / 2 - cooperative.advance_time(0)).rem_euclid(DAY_S));
    cooperative.visit_office(0);
    assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 1_000, [HOUR_S, 0]), Some(1_500));
    cooperative.spread_updates();
    decide_sales(&cooperative, get_last_sequence(&cooperative), 0);
    assert_eq!(close_period(&cooperative), [40, 0]);
}

/// C5 is three hours ahead at a sale of 4.50, which precedes the handover by an hour.
#[test]
fn sale_that_a_fast_charger_dates_after_a_handover_can_return_to_the_former_host() {
    for (is_closed, has_reading) in [(false, true), (false, false), (true, false)] {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [0, 3 * HOUR_S]), Some(15_000));
        let sequence = get_last_sequence(&cooperative);
        cooperative.advance_time(HOUR_S);
        set_host(&cooperative, "Inn");
        cooperative.advance_time(3 * HOUR_S);
        cooperative.spread_updates();
        if is_closed {
            assert_eq!(close_period(&cooperative), [0, 450]);
        }
        let (_, message) = list_questions(&cooperative).remove(0);
        for text in ["and -4.50 more if the drivers' were", "the former host Dairy", "first_entry"] {
            assert!(message.contains(text), "{message}");
        }
        if has_reading {
            set_host_at(&cooperative, "Inn", sequence + 1);
        } else {
            decide_sales(&cooperative, sequence, -450);
        }
        assert!(!has_misdated_sale(&cooperative));
        assert_eq!(close_period(&cooperative), [450, 0], "is_closed={is_closed} has_reading={has_reading}");
        cooperative.close_session(5, sequence, 4_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [180, 0], "is_closed={is_closed} has_reading={has_reading}");
    }
}

#[test]
fn amount_of_an_alarm_that_a_close_has_outdated_is_refused() {
    let mut cooperative = create_sale_after_change(35, [0, -7 * DAY_S]);
    let (sequence, (reference, message)) = (get_last_sequence(&cooperative), list_questions(&cooperative).remove(0));
    assert!(message.contains("0.50 more if the drivers' were"), "{message}");
    cooperative.close_session(5, sequence, 4_000);
    cooperative.spread_updates();
    cooperative.assert_refusal(build_sales_decision("C5", &reference, 50), "max_minor=20");
    decide_sales(&cooperative, sequence, 20);
    assert_eq!(close_period(&cooperative), [140, 0]);
}

/// The payout falls from 0.30 to 0.10 three days before the sale. Only the second cooperative cites a later grant.
#[test]
fn audit_lists_a_sale_with_two_dates_whichever_is_booked() {
    for (has_grant, expected_minor) in [(false, 200), (true, -200)] {
        let mut cooperative = create_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.advance_time(10 * DAY_S);
        cooperative.call(build_price(40, 10));
        cooperative.advance_time(3 * DAY_S);
        has_grant.then(|| cooperative.buy_credit(0, ChargerId(5), "B", "4.00"));
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_error(&mut cooperative, 0, 10_000, -5 * DAY_S), Some(10_000));
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [100, 0]);
        let items = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Dairy"), &[]).assertions;
        let item = items.iter().find(|item| item.kind == ItemKind::OtherDate).unwrap();
        assert_eq!((item.entry_count, item.amount_minor), (1, Some(expected_minor)), "has_grant={has_grant}");
    }
}

#[test]
fn forfeited_sale_is_not_taken_from_the_new_host_again() {
    for is_decided in [false, true] {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [0, 3 * HOUR_S]), Some(15_000));
        cooperative.advance_time(HOUR_S);
        set_host(&cooperative, "Inn");
        cooperative.advance_time(3 * HOUR_S);
        cooperative.spread_updates();
        // Stands for a later sale with an impossible date.
        execute_sql(&cooperative, "INSERT INTO misdated_sales VALUES (5, 1, 99)");
        assert_eq!(close_period(&cooperative), [0, 0]);
        if is_decided {
            cooperative.call(build_sales_decision("C5", &list_questions(&cooperative)[0].0, -450));
        }
        assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited: true }), 450);
        assert!(!has_misdated_sale(&cooperative));
        assert_eq!(close_period(&cooperative), [0, 0], "is_decided={is_decided}");
    }
}
