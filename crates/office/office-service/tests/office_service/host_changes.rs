//! What a charger earned before its host changed stays with the former host, whenever it is booked.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering;

use cowbridge_charger::BlockingContact;
use cowbridge_office_service::bank::{FindBankAccount, SetBankAccount};
use cowbridge_office_service::bank_decisions::RejectOrder;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout, MarkPaid, ReleasePayout};
use cowbridge_office_service::reports::{ListPayables, ListPayouts};
use cowbridge_office_service::restore::Resume;
use cowbridge_phone::{PhoneContact, PlugIn};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_treasury::banking::{AccountHolder, BankAccount};
use cowbridge_treasury::{Account, Correction, DAY_S};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file, build_price, copy_directory};
use crate::retirements::list_alarm_kinds;

fn execute_sql(cooperative: &Cooperative, sql: &str) {
    rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap().execute_batch(sql).unwrap();
}

pub fn correct_host(cooperative: &Cooperative, payee: &str) -> usize {
    cooperative
        .call(ImportChargers(build_file(&format!("charger_id,payee,takes_earnings\nC5,{payee},yes"))))
        .changed_count
}

fn build_mark_paid(cooperative: &Cooperative, reference: &str) -> MarkPaid {
    MarkPaid { ids: cooperative.call(ListPayables).iter().map(|row| row.id).collect(), reference: reference.into() }
}

pub fn set_host(cooperative: &Cooperative, payee: &str) {
    cooperative.advance_time(600);
    cooperative.call(ImportChargers(build_file(&format!("charger_id,payee\nC5,{payee}"))));
    cooperative.advance_time(600);
}

/// Imports `payee` with the position of the handover, and returns the number of changed rows.
pub fn set_host_at(cooperative: &Cooperative, payee: &str, first_entry: u32) -> usize {
    cooperative.call(build_positioned_import(payee, first_entry)).changed_count
}

fn build_positioned_import(payee: &str, first_entry: u32) -> ImportChargers {
    ImportChargers(build_file(&format!("charger_id,payee,first_entry\nC5,{payee},{first_entry}")))
}

/// Reads the length of the log at the charger.
pub fn read_next_entry(cooperative: &Cooperative) -> u32 {
    cooperative.chargers[5].get_node().get_replica().get_held_length(ChargerId(5))
}

/// Asserts that the period cannot be closed until the handover to Inn has its position, and enters that.
#[track_caller]
fn resolve_doubt(cooperative: &Cooperative, first_entry: u32) {
    assert!(list_alarm_kinds(cooperative).contains(&"doubtful_handover".into()));
    cooperative.assert_refusal(ClosePeriod::default(), "needs its first entry");
    assert_eq!([(); 2].map(|()| set_host_at(cooperative, "Inn", first_entry)), [1, 0]);
    assert!(!list_alarm_kinds(cooperative).contains(&"doubtful_handover".into()));
}

pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    set_host(&cooperative, "Dairy");
    cooperative.buy_credit(0, ChargerId(5), "A", "100.00");
    cooperative
}

/// Returns what is payable to Dairy and to Inn afterwards.
pub fn close_period(cooperative: &Cooperative) -> [i64; 2] {
    cooperative.call(ClosePeriod::default());
    let payables = cooperative.call(ListPayables);
    ["Dairy", "Inn"].map(|payee| {
        payables.iter().filter(|row| row.payee.as_deref() == Some(payee)).map(|row| row.amount_minor).sum()
    })
}

#[test]
fn pending_session_is_paid_to_the_host_at_its_start() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    set_host(&cooperative, "Inn");
    assert_eq!(close_period(&cooperative), [0, 0]);
    cooperative.charge_car(0, 5, 5_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 150]);
}

#[test]
fn late_close_is_deducted_from_the_host_that_got_the_payment() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 20_000);
    cooperative.spread_updates();
    set_host(&cooperative, "Inn");
    cooperative.close_session(5, sequence, 2_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [60, 0]);
}

#[test]
fn withheld_payouts_are_released_to_the_hosts_that_earned_them() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 0]);
    cooperative.charge_car(0, 5, 2_000);
    cooperative.spread_updates();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 5_000);
    cooperative.spread_updates();
    cooperative.fork_log(0, 5);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [0, 0]);
    cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited: false });
    assert_eq!(close_period(&cooperative), [360, 150]);
}

#[test]
fn session_in_the_minute_of_a_change_is_paid_to_the_former_host() {
    let mut cooperative = create_cooperative();
    cooperative.advance_time(65 - cooperative.advance_time(0) % 60);
    cooperative.start_session(0, 5, 10_000);
    cooperative.advance_time(40);
    cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn")));
    cooperative.start_session(0, 5, 5_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 150]);
}

#[test]
fn corrected_host_is_not_debited_for_a_payment_of_a_closed_period() {
    for is_closed_first in [false, true] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [600, 0]);
        cooperative.close_session(5, sequence, 2_000);
        cooperative.charge_car(0, 5, 5_000);
        if is_closed_first {
            cooperative.spread_updates();
        }
        correct_host(&cooperative, "Inn");
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [60, 150]);
    }
}

#[test]
fn late_close_follows_its_payment_after_two_corrections() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 20_000);
    cooperative.spread_updates();
    set_host(&cooperative, "Inn");
    assert_eq!(close_period(&cooperative), [600, 0]);
    assert_eq!(["Dairy", "Dairy AG"].map(|payee| correct_host(&cooperative, payee)), [1, 1]);
    cooperative.close_session(5, sequence, 2_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [60, 0]);
}

/// A payment of 6.00 is booked in period 1, and its close of -5.40 in period 2, with a sale of 1.50 by the next host.
#[test]
fn late_close_of_a_convicted_charger_is_withheld_exactly_if_its_payment_is() {
    for case in 0..8 {
        let [is_paid, is_convicted_first, is_forfeited] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [600, 0]);
        if is_paid {
            cooperative.call(build_mark_paid(&cooperative, "ORDER"));
        }
        set_host(&cooperative, "Inn");
        cooperative.close_session(5, sequence, 2_000);
        cooperative.charge_car(0, 5, 5_000);
        cooperative.spread_updates();
        if !is_convicted_first {
            close_period(&cooperative);
        }
        cooperative.fork_log(0, 5);
        cooperative.spread_updates();
        let debt_minor = if is_paid { -540 } else { 0 };
        assert_eq!(close_period(&cooperative), [debt_minor, 0], "case={case}");
        cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited });
        let expected = if is_forfeited { [debt_minor, 0] } else { [if is_paid { -540 } else { 60 }, 150] };
        assert_eq!(close_period(&cooperative), expected, "case={case}");
        assert_eq!(cooperative.get_balances_minor([Account::WithheldPayouts]), [0], "case={case}");
    }
}

/// Dairy's payment of 6.00 is paid and then rejected. Its close of -5.40 is in period 2, with a sale of 1.50.
#[test]
fn late_close_of_a_convicted_charger_is_withheld_once_its_payment_is_rejected() {
    for case in 0..4 {
        let [is_convicted_first, is_forfeited] = [1, 2].map(|bit| case & bit != 0);
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        close_period(&cooperative);
        cooperative.call(build_mark_paid(&cooperative, "ORDER"));
        cooperative.close_session(5, sequence, 2_000);
        cooperative.charge_car(0, 5, 5_000);
        cooperative.spread_updates();
        if !is_convicted_first {
            close_period(&cooperative);
        }
        cooperative.fork_log(0, 5);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [-540, 0], "case={case}");
        cooperative.call(RejectOrder { order_id: "ORDER".into(), reason: "closed account".into() });
        assert_eq!(close_period(&cooperative), [0, 0], "case={case}");
        assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited }), 210, "case={case}");
        assert_eq!(close_period(&cooperative), [if is_forfeited { 0 } else { 210 }, 0], "case={case}");
        assert_eq!(cooperative.get_balances_minor([Account::WithheldPayouts]), [0], "case={case}");
    }
}

/// Like the previous test, but a second order has deducted the close from 9.00 that Dairy has earned at C4.
#[test]
fn deducted_close_of_a_convicted_charger_is_reimbursed_once_its_payment_is_rejected() {
    (0..16).into_par_iter().for_each(|case| {
        let [is_convicted_first, is_forfeited, is_deduction_rejected, is_reimbursed] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut cooperative = create_cooperative();
        cooperative.call(ImportChargers(build_file("charger_id,payee\nC4,Dairy")));
        cooperative.buy_credit(0, ChargerId(4), "B", "100.00");
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        close_period(&cooperative);
        cooperative.call(build_mark_paid(&cooperative, "PAYMENT"));
        cooperative.close_session(5, sequence, 2_000);
        cooperative.charge_car(0, 4, 30_000);
        cooperative.spread_updates();
        let convict_charger = |cooperative: &mut Cooperative| {
            cooperative.fork_log(0, 5);
            cooperative.spread_updates();
        };
        if is_convicted_first {
            convict_charger(&mut cooperative);
        }
        assert_eq!(close_period(&cooperative), [360, 0], "case={case}");
        cooperative.call(build_mark_paid(&cooperative, "DEDUCTION"));
        if !is_convicted_first {
            convict_charger(&mut cooperative);
        }
        cooperative.call(RejectOrder { order_id: "PAYMENT".into(), reason: "closed account".into() });
        let mut expected_minor = 540;
        assert_eq!(close_period(&cooperative), [expected_minor, 0], "case={case}");
        if is_reimbursed {
            cooperative.call(build_mark_paid(&cooperative, "REIMBURSEMENT"));
            expected_minor -= 540;
        }
        if is_deduction_rejected {
            cooperative.call(RejectOrder { order_id: "DEDUCTION".into(), reason: "closed account".into() });
            expected_minor += 360;
        }
        assert_eq!(close_period(&cooperative), [expected_minor, 0], "case={case}");
        assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited }), 60, "case={case}");
        assert_eq!(close_period(&cooperative), [expected_minor + if is_forfeited { 0 } else { 60 }, 0], "case={case}");
        assert_eq!(cooperative.get_balances_minor([Account::WithheldPayouts]), [0], "case={case}");
    });
}

#[test]
fn release_reimburses_a_deducted_close_whose_payment_an_earlier_version_has_withheld() {
    for is_forfeited in [false, true] {
        let mut cooperative = create_cooperative();
        cooperative.call(ImportChargers(build_file("charger_id,payee\nC4,Dairy")));
        cooperative.buy_credit(0, ChargerId(4), "B", "100.00");
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        close_period(&cooperative);
        cooperative.call(build_mark_paid(&cooperative, "PAYMENT"));
        cooperative.close_session(5, sequence, 2_000);
        cooperative.charge_car(0, 4, 30_000);
        cooperative.spread_updates();
        close_period(&cooperative);
        cooperative.call(build_mark_paid(&cooperative, "DEDUCTION"));
        cooperative.fork_log(0, 5);
        cooperative.spread_updates();
        // A period with `released_minor` is not revised, so the payment is withheld as by 0.3.0.
        let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
        let sql = "SELECT name FROM sqlite_schema WHERE tbl_name = 'payouts' AND sql LIKE '%BEFORE UPDATE%'";
        let trigger_name: String = database.query_row(sql, [], |row| row.get(0)).unwrap();
        database.execute_batch(&format!("DROP TRIGGER {trigger_name}")).unwrap();
        let sql = "UPDATE payouts SET released_minor = ? WHERE charger = 5 AND period = 2";
        assert_eq!(database.execute(sql, [1]).unwrap(), 1);
        cooperative.call(RejectOrder { order_id: "PAYMENT".into(), reason: "closed account".into() });
        assert_eq!(cooperative.get_balances_minor([Account::WithheldPayouts]), [-600]);
        database.execute(sql, [0]).unwrap();
        assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited }), 60);
        assert_eq!(close_period(&cooperative), [if is_forfeited { 540 } else { 600 }, 0]);
    }
}

#[test]
fn correction_moves_a_pending_session_of_an_earlier_tenure() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 20_000);
    cooperative.spread_updates();
    cooperative.close_session(5, sequence, 2_000);
    cooperative.charge_car(0, 5, 10_000);
    set_host(&cooperative, "Mill");
    assert_eq!(close_period(&cooperative), [600, 0]);
    set_host(&cooperative, "Dairy");
    correct_host(&cooperative, "Inn");
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [60, 300]);
}

#[test]
fn second_import_takes_the_earnings_of_the_last_former_host_only() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    set_host(&cooperative, "Mistake");
    cooperative.charge_car(0, 5, 5_000);
    cooperative.spread_updates();
    set_host(&cooperative, "Inn");
    assert_eq!([(); 2].map(|()| correct_host(&cooperative, "Inn")), [1, 0]);
    assert_eq!(close_period(&cooperative), [300, 150]);
}

#[test]
fn first_price_counts_the_sessions_of_a_former_host_once() {
    let mut cooperative = Cooperative::new(1);
    execute_sql(&cooperative, "DELETE FROM tariffs");
    execute_sql(&cooperative, "DELETE FROM entered_rows");
    set_host(&cooperative, "Dairy");
    cooperative.try_collect(0, ChargerId(5)).unwrap();
    cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "A").unwrap();
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    set_host(&cooperative, "Inn");
    cooperative.call(build_price(40, 30));
    assert_eq!(close_period(&cooperative), [1_500, 0]);
}

#[test]
fn late_host_with_a_vat_number_leaves_the_books_balanced() {
    let mut cooperative = create_cooperative();
    execute_sql(&cooperative, "DELETE FROM sites; DELETE FROM former_hosts");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    close_period(&cooperative);
    cooperative.call(ImportChargers(build_file("charger_id,payee,vat_number\nC5,Inn,CHE-1")));
    cooperative.call(RunDuties);
    let accounts = [Account::OwedToHosts, Account::HostCosts];
    assert_eq!(cooperative.get_balances_minor(accounts), [-1_500, 1_388]);

    // Release 0.3.0 accrued the input VAT with this entry.
    let sql = "INSERT INTO journal VALUES (NULL, 2, 0, 'sessions', 'host_costs', 'owed_to_hosts', 112, 0, NULL, NULL)";
    execute_sql(&cooperative, sql);
    assert!(!cooperative.reconcile_books().is_balanced);
    assert_eq!(close_period(&cooperative), [0, 1_500]);
    assert_eq!(cooperative.get_balances_minor(accounts), [-1_500, 1_388]);
}

#[test]
fn vat_number_is_removed_by_none_and_an_empty_cell_is_reported() {
    let mut cooperative = create_cooperative();
    let build_import = |rows: &str| ImportChargers(build_file(&format!("charger_id,payee,vat_number\n{rows}")));
    cooperative.call(build_import("C5,Dairy,CHE-1"));
    let summary = serde_json::to_value(cooperative.call(build_import("C5,Dairy,"))).unwrap();
    assert_eq!(summary["kept_vat_numbers"], serde_json::json!({ "Dairy": "CHE-1" }));
    cooperative.assert_refusal(build_import("C4,Dairy,CHE-1\nC5,Dairy,none"), "differs from row 2");
    assert_eq!([(); 2].map(|()| cooperative.call(build_import("C5,Dairy,None")).changed_count), [1, 0]);
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [1_500, 0]);
    assert_eq!(cooperative.get_balances_minor([Account::HostCosts]), [1_500]);
}

/// Lets a phone buy at C5. The clocks of the charger and of the phone are behind by `lags_s`.
fn plug_in_with_lags(cooperative: &mut Cooperative, phone: usize, requested_wh: u32, lags_s: [i64; 2]) {
    let time = cooperative.advance_time(60);
    let [charger_time, time] = lags_s.map(|lag_s| time - lag_s);
    let (phone, charger) = (&mut cooperative.phones[phone], &mut cooperative.chargers[5]);
    let mut server = BlockingContact::connect(charger, DEFAULT_WINDOW_BYTES, charger_time).unwrap();
    let plug_in = PlugIn { time, requested_wh, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    let (mut client, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    while !bytes.is_empty() {
        let reply = server.receive(charger, &bytes, charger_time).unwrap();
        bytes = if reply.is_empty() { reply } else { client.receive(phone, &reply).unwrap() };
    }
    phone.mark_outcome_seen(client.get_outcome()).unwrap();
    server.disconnect(charger, charger_time).unwrap();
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
    for has_position in [true, false] {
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
            plug_in_with_lags(&mut cooperative, 0, 1_000, [LAG_S, 0]);
            (0..2).for_each(|_| plug_in_with_lags(&mut cooperative, 1, 0, [LAG_S, 0]));
            cooperative.spread_updates_among(0..5);
        }
        if !has_position {
            resolve_doubt(&cooperative, first_entry);
        }
        assert_eq!(close_period(&cooperative), [300, 90], "has_position={has_position}");
    }
}

#[test]
fn pending_sale_just_before_a_clock_falls_behind_is_paid_to_the_former_host() {
    const LAG_S: i64 = 14 * DAY_S;
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.advance_time(LAG_S / 2);
    set_host(&cooperative, "Inn");
    let first_entry = read_next_entry(&cooperative);
    cooperative.advance_time(LAG_S / 2);
    (0..6).for_each(|_| plug_in_with_lags(&mut cooperative, 1, 0, [LAG_S, 0]));
    cooperative.spread_updates_among(0..5);
    resolve_doubt(&cooperative, first_entry);
    assert_eq!(close_period(&cooperative), [300, 0]);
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
    for (lag_s, is_misdated) in [(DAY_S / 2, false), (-DAY_S / 2, false), (30 * DAY_S, true), (-30 * DAY_S, true)] {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 1_000);
        cooperative.advance_time(40 * DAY_S);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        plug_in_with_lags(&mut cooperative, 0, 9_000, [lag_s, 0]);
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

#[test]
fn account_of_a_former_host_can_be_set_after_its_last_payout() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    close_period(&cooperative);
    cooperative.call(build_mark_paid(&cooperative, "ORDER"));
    set_host(&cooperative, "Inn");
    let account = BankAccount { iban: "CH9300762011623852957".into(), ..BankAccount::default() };
    let find_iban =
        |payee: &str| cooperative.call(FindBankAccount(AccountHolder::Host(payee.into()))).map(|it| it.iban);
    assert_eq!(find_iban("Dairy"), None);
    cooperative.call(SetBankAccount { holder: AccountHolder::Host("Dairy".into()), account });
    assert_eq!(["Dairy", "Inn"].map(find_iban), [Some("CH9300762011623852957".into()), None]);
}

#[test]
fn reference_of_an_earlier_payout_is_refused() {
    let mut cooperative = create_cooperative();
    for is_first in [true, false] {
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        close_period(&cooperative);
        assert_eq!(cooperative.try_call(build_mark_paid(&cooperative, "e-banking")).is_ok(), is_first);
    }
    assert_eq!(cooperative.call(build_mark_paid(&cooperative, "e-banking 2")), 300);
}

struct ModelSession {
    payee: String,
    delivered_wh: u32,
    is_booked: bool,
    is_in_closed_period: bool,
}

/// Returns what each host is owed in the books, and what it has earned.
fn run_host_history(seed: u64) -> [BTreeMap<String, i64>; 2] {
    let (mut cooperative, mut random) = (create_cooperative(), ChaCha8Rng::seed_from_u64(seed));
    let (mut host, mut sessions, mut open_sequence) = ("Dairy".to_owned(), Vec::<ModelSession>::new(), None);
    // The last actions close the open session, book everything, and close the period.
    let actions = Vec::from_iter((0..30).map(|_| random.random_range(0..8)).chain([8, 3, 5]));
    for (step, action) in actions.into_iter().enumerate() {
        cooperative.advance_time(1_200);
        match (action, open_sequence) {
            (0..3 | 8, Some(sequence)) => {
                cooperative.close_session(5, sequence, sessions.last().unwrap().delivered_wh);
                open_sequence = None;
            }
            (0..3, None) => {
                open_sequence = Some(cooperative.start_session(0, 5, 10_000));
                let (payee, delivered_wh) = (host.clone(), 1_000 * random.random_range(1..=10));
                sessions.push(ModelSession { payee, delivered_wh, is_booked: false, is_in_closed_period: false });
            }
            (3..5, _) => {
                cooperative.spread_updates();
                sessions.iter_mut().for_each(|session| session.is_booked = true);
            }
            (5, _) => {
                close_period(&cooperative);
                sessions.iter_mut().for_each(|session| session.is_in_closed_period = session.is_booked);
            }
            (6..8, _) => {
                let former_host = std::mem::replace(&mut host, format!("Host {step}"));
                if action == 6 || random.random() {
                    set_host(&cooperative, &host);
                }
                if action == 7 {
                    correct_host(&cooperative, &host);
                    let moved = sessions.iter_mut().filter(|row| row.payee == former_host && !row.is_in_closed_period);
                    moved.for_each(|session| session.payee.clone_from(&host));
                }
            }
            _ => {}
        }
    }
    let (mut booked_minor, mut earned_minor) = (BTreeMap::new(), BTreeMap::new());
    for payable in cooperative.call(ListPayables) {
        *booked_minor.entry(payable.payee.unwrap()).or_default() += payable.amount_minor;
    }
    for session in sessions {
        *earned_minor.entry(session.payee).or_default() += i64::from(session.delivered_wh) * 30 / 1_000;
    }
    [booked_minor, earned_minor]
}

#[test]
fn each_host_is_owed_its_own_sessions_after_random_changes_corrections_and_closes() {
    (0..std::env::var("SEED_COUNT").map_or(16, |text| text.parse().unwrap())).into_par_iter().for_each(|seed| {
        let [booked_minor, earned_minor] = run_host_history(seed);
        assert_eq!(booked_minor, earned_minor, "seed={seed}");
    });
}

/// Dairy earns 3.00 before the backup. Inn then takes over and earns 15.00, and the office is restored.
fn lose_host_change() -> Cooperative {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.back_up_office();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.advance_time(DAY_S);
    cooperative.restore_on_new_machine();
    cooperative
}

#[test]
fn host_change_that_is_repeated_after_a_restore_keeps_its_time() {
    for is_record_back_first in [false, true] {
        let mut cooperative = lose_host_change();
        if is_record_back_first {
            cooperative.spread_updates();
        }
        set_host(&cooperative, "Inn");
        cooperative.restart_office();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [300, 1_500], "is_record_back_first={is_record_back_first}");
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

#[test]
fn later_host_change_takes_no_time_from_a_lost_one() {
    let mut cooperative = lose_host_change();
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    set_host(&cooperative, "Dairy");
    cooperative.charge_car(0, 5, 1_000);
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [330, 1_500]);
}

/// Imports `payee`, with `takes_earnings` if `is_correction` is set.
fn import_hosts(cooperative: &Cooperative, imports: &[(&str, bool)]) {
    for &(payee, is_correction) in imports {
        if is_correction {
            assert_eq!(correct_host(cooperative, payee), 1);
            cooperative.advance_time(600);
        } else {
            set_host(cooperative, payee);
        }
    }
}

#[test]
fn corrected_host_change_keeps_its_time_after_a_restore() {
    let (plain, corrected): (&[_], &[_]) = (&[("Inn", false)], &[("Imn", false), ("Inn", true)]);
    let corrected_later: &[_] = &[("Imn", false), ("Inn", false), ("Inn", true)];
    let corrected_twice: &[_] = &[("Imn", false), ("Im", true), ("Inn", true)];
    let cases = [
        (corrected, corrected),
        (corrected, plain),
        (plain, corrected),
        (corrected_later, corrected_later),
        (corrected_later, plain),
        (corrected_twice, plain),
    ];
    cases.into_par_iter().for_each(|(lost_imports, repeated_imports)| {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.back_up_office();
        import_hosts(&cooperative, &lost_imports[..1]);
        cooperative.charge_car(0, 5, 50_000);
        import_hosts(&cooperative, &lost_imports[1..]);
        set_host(&cooperative, "Shop");
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        import_hosts(&cooperative, repeated_imports);
        set_host(&cooperative, "Shop");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [300, 1_500], "lost={lost_imports:?} repeated={repeated_imports:?}");
        assert!(cooperative.reconcile_books().is_balanced);
    });
}

#[test]
fn repeated_host_change_keeps_its_time_after_a_second_restore() {
    let mut cooperative = lose_host_change();
    set_host(&cooperative, "Inn");
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

#[test]
fn host_change_that_is_repeated_before_a_rollback_is_detected_keeps_its_time() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("snapshot"));
    cooperative.restart_office();
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.service = None;
    cooperative.remove_founding_lease();
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    fs::rename(cooperative.get_path("snapshot"), cooperative.get_path("office")).unwrap();
    cooperative.restart_office();
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

#[test]
fn lost_host_change_returns_with_its_record() {
    let mut cooperative = lose_host_change();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn"))).changed_count, 0);
    assert_eq!(close_period(&cooperative), [300, 1_500]);
}

/// The late change follows Inn's tenure, which has returned with its record.
#[test]
fn second_restore_does_not_backdate_a_change_from_long_after_the_first() {
    for (payee, has_late_backup) in [("Dairy", true), ("Dairy", false), ("Inn", true), ("Inn", false)] {
        let mut cooperative = lose_host_change();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.advance_time(8 * DAY_S);
        cooperative.charge_car(0, 5, 2_000);
        set_host(&cooperative, payee);
        has_late_backup.then(|| cooperative.back_up_office());
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        let expected_minor = if payee == "Dairy" { [330, 1_560] } else { [300, 1_590] };
        assert_eq!(close_period(&cooperative), expected_minor, "payee={payee} has_late_backup={has_late_backup}");
    }
}

#[test]
fn lost_pair_of_host_changes_returns_whether_or_not_it_is_repeated() {
    for payees in [&[][..], &["Inn"], &["Inn", "Dairy"]] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        set_host(&cooperative, "Inn");
        cooperative.charge_car(0, 5, 10_000);
        set_host(&cooperative, "Dairy");
        cooperative.charge_car(0, 5, 50_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        payees.iter().for_each(|payee| set_host(&cooperative, payee));
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [1_500, 300], "payees={payees:?}");
    }
}

#[test]
fn repeated_host_change_takes_no_time_from_one_that_was_undone() {
    let imports = [("Inn", false), ("Dairy", true), ("Inn", false)];
    for repeated_imports in [&imports[..], &imports[2..]] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        import_hosts(&cooperative, &imports[..2]);
        cooperative.charge_car(0, 5, 50_000);
        cooperative.spread_updates();
        import_hosts(&cooperative, &imports[2..]);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        import_hosts(&cooperative, repeated_imports);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), [1_500, 300], "repeated={repeated_imports:?}");
    }
}

/// If no phone has carried the record, the treasurer imports the same position again.
#[test]
fn host_change_that_no_phone_has_carried_keeps_its_position() {
    let [control, payouts_minor] = [true, false].map(|is_change_carried| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        let first_entry = read_next_entry(&cooperative);
        set_host_at(&cooperative, "Inn", first_entry);
        is_change_carried.then(|| cooperative.spread_updates());
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        set_host_at(&cooperative, "Inn", first_entry);
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(control, [0, 300], "control");
    assert_eq!(payouts_minor, [0, 300], "the new host has the sale");
}

#[test]
fn two_new_host_changes_do_not_pass_for_a_lost_pair() {
    let [control, inn_minor] = [false, true].map(|has_lost_pair| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        has_lost_pair.then(|| import_hosts(&cooperative, &[("Inn", false), ("Dairy", false)]));
        cooperative.spread_updates();
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        set_host(&cooperative, "Inn");
        cooperative.charge_car(0, 5, 10_000);
        set_host(&cooperative, "Dairy");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        close_period(&cooperative)[1]
    });
    assert_eq!(control, 300, "control");
    assert_eq!(inn_minor, 300, "the new host has the last sale");
}

#[test]
fn correction_that_is_repeated_after_a_later_host_change_goes_to_the_former_host() {
    let correct_payout = |cooperative: &Cooperative| {
        let correction = Correction { reference: "R".into(), reason: "rent".into() };
        cooperative.call(CorrectPayout { charger: "C5".into(), amount_minor: 50_000, correction });
    };
    let payouts_minor = [(true, false), (false, false), (false, true)].map(|(is_in_order, is_record_back)| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        correct_payout(&cooperative);
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        is_record_back.then(|| cooperative.spread_updates());
        is_in_order.then(|| correct_payout(&cooperative));
        set_host(&cooperative, "Inn");
        correct_payout(&cooperative);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(payouts_minor, [[50_000, 0]; 3]);
}

/// Dairy earns 3.00 and a correction of 10.00 in a period whose close is lost, and then 1.50 and 20.00, which Inn takes.
#[test]
fn reassignment_moves_no_earnings_of_a_period_whose_close_is_lost() {
    let correct_payout = |cooperative: &Cooperative, amount_minor: i32| {
        let correction = Correction { reference: format!("R{amount_minor}"), reason: "rent".into() };
        cooperative.call(CorrectPayout { charger: "C5".into(), amount_minor, correction });
    };
    for (is_repeated, is_record_back_first) in [(false, false), (true, false), (true, true)] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        for (energy_wh, amount_minor) in [(10_000, 1_000), (5_000, 2_000)] {
            close_period(&cooperative);
            cooperative.charge_car(0, 5, energy_wh);
            correct_payout(&cooperative, amount_minor);
            cooperative.spread_updates();
        }
        correct_host(&cooperative, "Inn");
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [1_300, 2_150]);
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        is_record_back_first.then(|| cooperative.spread_updates());
        [1_000, 2_000].into_iter().for_each(|amount_minor| correct_payout(&cooperative, amount_minor));
        is_repeated.then(|| correct_host(&cooperative, "Inn"));
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        let case = format!("is_repeated={is_repeated} is_record_back_first={is_record_back_first}");
        assert_eq!(close_period(&cooperative), [1_300, 2_150], "{case}");
    }
}

/// Like [`lose_host_change`], with a record that has no events, as those of release 0.4.0. Returns Inn's first entry too.
pub fn lose_legacy_host_change() -> (Cooperative, u32) {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.back_up_office();
    let (first_entry, time) = (read_next_entry(&cooperative), cooperative.advance_time(600));
    cooperative.service = None;
    cooperative.get_directory().open_office(time).unwrap().sign_host_events(ChargerId(5), &[], time).unwrap();
    cooperative.restart_office();
    cooperative.charge_car(0, 5, 50_000);
    cooperative.spread_updates();
    cooperative.advance_time(DAY_S);
    cooperative.restore_on_new_machine();
    (cooperative, first_entry)
}

#[test]
fn repeated_host_change_of_release_0_4_0_needs_its_first_entry() {
    for is_record_back_first in [false, true] {
        let (mut cooperative, first_entry) = lose_legacy_host_change();
        is_record_back_first.then(|| cooperative.spread_updates());
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        resolve_doubt(&cooperative, first_entry);
        assert_eq!(close_period(&cooperative), [300, 1_500], "is_record_back_first={is_record_back_first}");
        // A handover of a later period is not in doubt.
        set_host(&cooperative, "Dairy");
        cooperative.charge_car(0, 5, 1_000);
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [330, 1_500], "is_record_back_first={is_record_back_first}");
    }
}

#[test]
fn host_change_that_release_0_4_0_has_imported_raises_no_doubt() {
    let mut cooperative = create_cooperative();
    let time = cooperative.advance_time(600);
    cooperative.service = None;
    // The migration derives this row from `host_imports`.
    execute_sql(&cooperative, &format!("INSERT INTO legacy_host_changes VALUES (5, {time}, 0)"));
    cooperative.get_directory().open_office(time).unwrap().sign_host_events(ChargerId(5), &[], time).unwrap();
    cooperative.restart_office();
    cooperative.charge_car(0, 5, 10_000);
    set_host(&cooperative, "Inn");
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [300, 0]);
}
