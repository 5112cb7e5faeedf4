//! Wrong clocks, and the position in a charger's log at which its host changes.

use std::sync::atomic::Ordering;

use cowbridge_charger::BlockingContact;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::ReleasePayout;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_phone::{PhoneContact, PlugIn};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_file};
use crate::host_changes::{
    build_positioned_import, close_period, create_cooperative, read_next_entry, resolve_doubt, set_host, set_host_at,
};
use crate::retirements::list_alarm_kinds;
use crate::tariffs::buy_with_clock_error;

/// Lets a phone buy at C5. The clocks of the charger and of the phone are behind by `lags_s`.
pub fn plug_in_with_lags(cooperative: &mut Cooperative, phone: usize, requested_wh: u32, lags_s: [i64; 2]) {
    let time = cooperative.advance_time(60);
    let [charger_time, time] = lags_s.map(|lag_s| time - lag_s);
    let (phone, charger) = (&mut cooperative.phones[phone], &mut cooperative.chargers[5]);
    // A charger hides its lag in the handshake. Otherwise the wallet would sign the true date.
    let handshake_time = if lags_s[0] == 0 { charger_time } else { time };
    let mut server = BlockingContact::connect(charger, DEFAULT_WINDOW_BYTES, handshake_time).unwrap();
    let plug_in = PlugIn { time, requested_wh, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    let (mut client, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    while !bytes.is_empty() {
        let reply = server.receive(charger, &bytes, charger_time).unwrap();
        bytes = if reply.is_empty() { reply } else { client.receive(phone, &reply).unwrap() };
    }
    phone.mark_outcome_seen(client.get_outcome()).unwrap();
    server.disconnect(charger, charger_time).unwrap();
}

/// Like [`plug_in_with_lags`] with a right phone. An honest charger shows its clock in the handshake.
fn plug_in_at_slow_charger(
    cooperative: &mut Cooperative,
    phone: usize,
    requested_wh: u32,
    lag_s: i64,
    is_honest: bool,
) {
    match is_honest {
        true => _ = buy_with_clock_error(cooperative, phone, requested_wh, -lag_s),
        false => plug_in_with_lags(cooperative, phone, requested_wh, [lag_s, 0]),
    }
}

#[test]
fn wrong_clock_of_a_phone_moves_no_sale_to_another_host() {
    for phone_lag_s in [60 * DAY_S, -DAY_S / 2] {
        let mut cooperative = create_cooperative();
        cooperative.advance_time(60 * DAY_S);
        cooperative.charge_car(0, 5, 10_000);
        set_host(&cooperative, "Inn");
        let first_entry = read_next_entry(&cooperative);
        cooperative.advance_time(3_600);
        (0..9).for_each(|_| plug_in_with_lags(&mut cooperative, 1, 0, [0, phone_lag_s]));
        cooperative.charge_car(0, 5, 5_000);
        cooperative.spread_updates();
        let payouts = cooperative.call(ListPayouts { period: None }).1;
        assert_eq!(Vec::from_iter(payouts.iter().map(|payout| payout.payable_minor)), [300, 150]);
        resolve_doubt(&cooperative, first_entry);
        assert_eq!(close_period(&cooperative), [300, 150], "phone_lag_s={phone_lag_s}");
    }
}

/// Without a position in the import, the visitors' reports of the slow clock make the office ask for one.
#[test]
fn charger_with_a_slow_clock_earns_for_its_new_host() {
    const LAG_S: i64 = 14 * DAY_S;
    for (has_position, is_honest) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(LAG_S);
        let first_entry = read_next_entry(&cooperative);
        if has_position {
            _ = set_host_at(&cooperative, "Inn", first_entry)
        } else {
            set_host(&cooperative, "Inn")
        }
        for _ in 0..3 {
            plug_in_at_slow_charger(&mut cooperative, 0, 1_000, LAG_S, is_honest);
            (0..2).for_each(|_| plug_in_at_slow_charger(&mut cooperative, 1, 0, LAG_S, is_honest));
            cooperative.spread_updates_among(0..5);
        }
        if !has_position {
            resolve_doubt(&cooperative, first_entry);
        }
        assert_eq!(close_period(&cooperative), [300, 90], "has_position={has_position} is_honest={is_honest}");
    }
}

#[test]
fn pending_sale_just_before_a_clock_falls_behind_is_paid_to_the_former_host() {
    const LAG_S: i64 = 14 * DAY_S;
    for is_honest in [true, false] {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(LAG_S / 2);
        set_host(&cooperative, "Inn");
        let first_entry = read_next_entry(&cooperative);
        cooperative.advance_time(LAG_S / 2);
        (0..6).for_each(|_| plug_in_at_slow_charger(&mut cooperative, 1, 0, LAG_S, is_honest));
        cooperative.spread_updates_among(0..5);
        resolve_doubt(&cooperative, first_entry);
        assert_eq!(close_period(&cooperative), [300, 0], "is_honest={is_honest}");
    }
}

/// Both sales are in the minute of the import, and become final an hour later.
#[test]
fn position_divides_the_minute_of_a_host_change() {
    let mut cooperative = create_cooperative();
    cooperative.advance_time(3_605 - cooperative.advance_time(0) % 60);
    // `start_session` advances the time by 60 s before the sale.
    cooperative.start_session(0, 5, 10_000);
    set_host_at(&cooperative, "Inn", read_next_entry(&cooperative));
    cooperative.advance_time(30 - 60);
    cooperative.start_session(0, 5, 5_000);
    cooperative.advance_time(3_600);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 150]);
}

#[test]
fn sale_after_the_first_one_of_a_new_host_is_paid_to_it_whatever_its_date() {
    let mut cooperative = create_cooperative();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 10_000);
    plug_in_with_lags(&mut cooperative, 0, 1_000, [1_000, 1_000]);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [0, 330]);
}

#[test]
fn position_moves_booked_sales_of_the_open_period_only() {
    let mut cooperative = create_cooperative();
    let closed_sequence = cooperative.start_session(0, 5, 20_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [600, 0]);
    let first_entries = [1_000, 2_000, 4_000].map(|energy_wh| {
        let first_entry = read_next_entry(&cooperative);
        cooperative.charge_car(0, 5, energy_wh);
        first_entry
    });
    cooperative.spread_updates();
    let refusal = format!("row 2: first_entry=0 would give entry {closed_sequence} to another host");
    cooperative.assert_refusal(build_positioned_import("Inn", 0), &refusal);
    set_host_at(&cooperative, "Inn", first_entries[2]);
    cooperative.assert_refusal(build_positioned_import("Mill", first_entries[1]), "is out of order");
    set_host(&cooperative, "Mill");
    let build_import = |former_payee: &str| {
        let text = format!("charger_id,payee,former_payee,first_entry\nC5,Mill,{former_payee},{}", first_entries[1]);
        ImportChargers(build_file(&text))
    };
    cooperative.assert_refusal(build_import("Diary"), "former_payee=\"Diary\" has not been a host");
    cooperative.call(build_import("Dairy"));
    assert_eq!(close_period(&cooperative), [630, 180]);
    cooperative.assert_refusal(build_positioned_import("Mill", first_entries[2]), "a closed period has paid it");
}

#[test]
fn position_also_ends_earlier_tenures_without_one() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    let first_entry = read_next_entry(&cooperative);
    cooperative.charge_car(0, 5, 5_000);
    set_host(&cooperative, "Mill");
    set_host_at(&cooperative, "Inn", first_entry);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 150]);
}

#[test]
fn misdated_sale_withholds_the_payout_until_the_treasurer_decides() {
    let lags_s = [DAY_S / 2, -DAY_S / 2, 30 * DAY_S, -30 * DAY_S];
    for (lag_s, is_honest) in lags_s.into_iter().flat_map(|lag_s| [(lag_s, true), (lag_s, false)]) {
        // A wallet that sees the error signs the right date.
        let is_misdated = lag_s.abs() > DAY_S && !is_honest;
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 1_000);
        cooperative.advance_time(40 * DAY_S);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        plug_in_at_slow_charger(&mut cooperative, 0, 9_000, lag_s, is_honest);
        cooperative.plug_in(0, 0, 0);
        cooperative.spread_updates_among(0..5);
        let has_alarm = |cooperative: &_| list_alarm_kinds(cooperative).contains(&"misdated_sales".into());
        assert_eq!(has_alarm(&cooperative), is_misdated, "lag_s={lag_s}");
        assert_eq!(close_period(&cooperative), [if is_misdated { 0 } else { 300 }, 0], "lag_s={lag_s}");
        if is_misdated {
            assert!(has_alarm(&cooperative));
            assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited: false }), 300);
            assert!(!has_alarm(&cooperative));
            assert_eq!(close_period(&cooperative), [300, 0]);
        }
    }
}

#[test]
fn wrong_clock_of_the_office_withholds_no_payout() {
    for error_s in [-20 * DAY_S, 20 * DAY_S] {
        let mut cooperative = create_cooperative();
        cooperative.advance_time(40 * DAY_S);
        cooperative.office_clock_error_s.store(error_s, Ordering::Relaxed);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        assert_eq!(cooperative.call(ListPayouts { period: None }).1[0].payable_minor, 300, "error_s={error_s}");
    }
}
