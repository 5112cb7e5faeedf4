//! What a charger earned before its host changed stays with the former host, whenever it is booked.

use std::collections::BTreeMap;

use cowbridge_office_service::bank::{FindBankAccount, SetBankAccount};
use cowbridge_office_service::bank_decisions::RejectOrder;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::{ClosePeriod, MarkPaid, ReleasePayout};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account;
use cowbridge_treasury::banking::{AccountHolder, BankAccount};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::retirements::list_alarm_kinds;

pub fn execute_sql(cooperative: &Cooperative, sql: &str) {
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

pub fn build_positioned_import(payee: &str, first_entry: u32) -> ImportChargers {
    ImportChargers(build_file(&format!("charger_id,payee,first_entry\nC5,{payee},{first_entry}")))
}

/// Reads the length of the log at the charger.
pub fn read_next_entry(cooperative: &Cooperative) -> u32 {
    cooperative.chargers[5].get_node().get_replica().get_held_length(ChargerId(5))
}

/// Asserts that the period cannot be closed until the handover to Inn has its position, and enters that.
#[track_caller]
pub fn resolve_doubt(cooperative: &Cooperative, first_entry: u32) {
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
