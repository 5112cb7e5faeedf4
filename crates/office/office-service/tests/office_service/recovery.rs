//! Crashes, copies, backups and the mirror.

use std::fs;

use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::fleet::ListFleet;
use cowbridge_office_service::money::{ClosePeriod, RefundPayment, VoidPayment};
use cowbridge_office_service::restore::{MatchSuggestedGrants, ReleasePayments, Restore, Resume, restore_office};
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_office_service::{OfficeService, RetirementCause};
use cowbridge_phone::Phone;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{Caveat, DAY_S};

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_price, copy_directory};
use crate::lost_decisions::finish_restore;

const MEMBER_COUNT: usize = 50;
const TOP_UP_COUNT: usize = 1_000;
/// Each top-up is 2.00 for 5 kWh.
const CREDIT_WH: u32 = (TOP_UP_COUNT / MEMBER_COUNT) as u32 * 5_000;

/// Returns the rows of the bank file. Every phone is enrolled after the backup, and the last tenth of the grants have
/// reached no charger.
fn collect_top_ups_after_backup(cooperative: &mut Cooperative) -> String {
    cooperative.back_up_office();
    let rows = Vec::from_iter((0..TOP_UP_COUNT).map(|index| format!("P{index},M{},2.00\n", index % MEMBER_COUNT)));
    for (round, rows) in rows.chunks(MEMBER_COUNT).enumerate() {
        cooperative.import_payments(&rows.concat());
        (0..MEMBER_COUNT).for_each(|member| {
            _ = cooperative.try_collect(member, ChargerId::from_index(member % CHARGER_COUNT)).unwrap()
        });
        if round == 17 {
            cooperative.spread_updates();
        }
    }
    rows.concat()
}

fn spend_all_credit(cooperative: &mut Cooperative) {
    for member in 0..MEMBER_COUNT {
        assert_eq!(
            cooperative.plug_in(member, member % CHARGER_COUNT, CREDIT_WH).unwrap().paid_wh,
            CREDIT_WH,
            "member={member}"
        );
    }
    cooperative.spread_updates();
}

#[test]
fn destroyed_machine_loses_nothing_with_a_mirror() {
    let mut cooperative = Cooperative::new(MEMBER_COUNT);
    cooperative.start_mirror();
    collect_top_ups_after_backup(&mut cooperative);
    cooperative.call(ClosePeriod::default());
    cooperative.import_payments("LAST,M0,3.00");
    let expected = (cooperative.export_period(1), format!("{:?}", cooperative.reconcile_books()));
    assert!(!cooperative.restore_office("office", &["backup", "mirror"]).is_held);
    assert_eq!(cooperative.call(RunDuties), Default::default());
    assert!((cooperative.export_period(1), format!("{:?}", cooperative.reconcile_books())) == expected);
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 7_500);
    spend_all_credit(&mut cooperative);
    cooperative.restore_office("office", &["mirror"]);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, MakeGoods]), [200_300, -300, 0]);
}

#[test]
fn destroyed_machine_sells_at_once_and_completes_its_books_without_a_mirror() {
    let mut cooperative = Cooperative::new(MEMBER_COUNT);
    let bank_file = collect_top_ups_after_backup(&mut cooperative);
    assert!(cooperative.restore_office("office", &["backup"]).is_held);
    cooperative.call(RunDuties);
    cooperative.advance_time(2 * DAY_S);
    cooperative.import_dated_payment("NEW,M0,3.00");
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().payment_count, 1);
    cooperative.charge_car(0, 0, 7_500);
    cooperative.assert_refusal(RefundPayment { reference: "NEW".into() }, "office resume");
    spend_all_credit(&mut cooperative);
    assert_eq!(cooperative.reconcile_books().caveats.last(), Some(&Caveat::UnmatchedGrants { grant_count: 1_000 }));
    cooperative.assert_refusal(ClosePeriod::default(), "cannot be closed");
    cooperative.assert_refusal(Resume::default(), "1000 grants have no payment");
    cooperative.import_payments(&bank_file);
    cooperative.call(Resume::default());
    assert_eq!(
        cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit, MakeGoods, Losses]),
        [200_300, 0, 0, 0, 0]
    );
    assert_eq!(cooperative.get_statement(7, None).balance.spent_wh, i64::from(CREDIT_WH));
}

/// Collects the payments A and B, and restores an office to which only the grant of B comes back. Also returns a phone
/// that holds both records.
pub fn lose_first_of_two_grants() -> (Cooperative, Phone) {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    ["A", "B"].into_iter().for_each(|reference| cooperative.buy_credit(0, ChargerId(0), reference, "4.00"));
    let phone_with_both_records = cooperative.clear_relay_cache(0);
    cooperative.restore_office("office", &["backup"]);
    cooperative.charge_car(0, 0, 15_000);
    cooperative.spread_updates();
    (cooperative, phone_with_both_records)
}

#[test]
fn credit_whose_record_stays_lost_is_made_good_until_it_returns() {
    let (mut cooperative, phone_with_both_records) = lose_first_of_two_grants();
    cooperative.import_payments("B,M0,4.00");
    assert_eq!(cooperative.call(Resume { writes_off_unmatched: true }).written_off_minor, 400);
    cooperative.import_payments("A,M0,4.00");
    assert_eq!(cooperative.get_balances_minor([MakeGoods, UncollectedCredit, PrepaidCredit]), [400, -400, -200]);
    cooperative.phones[1] = phone_with_both_records;
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([MakeGoods, UncollectedCredit, PrepaidCredit]), [0, 0, -200]);
}

#[test]
fn payment_whose_record_stays_lost_is_not_credited_again() {
    let (mut cooperative, phone_with_both_records) = lose_first_of_two_grants();
    cooperative.import_payments("A,M0,4.00\nB,M0,4.00");
    cooperative.assert_refusal(Resume::default(), "1 grants have no payment");
    assert_eq!(cooperative.call(MatchSuggestedGrants).payment_count, 1);
    assert_eq!(finish_restore(&cooperative), 0);
    assert_eq!(cooperative.get_balances_minor([MakeGoods, UncollectedCredit, PrepaidCredit]), [0, 0, -200]);
    cooperative.phones[1] = phone_with_both_records;
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([MakeGoods, UncollectedCredit, PrepaidCredit]), [0, 0, -200]);
}

#[test]
fn stale_copy_serves_members_and_books_what_it_lacked() {
    let mut cooperative = Cooperative::new(2);
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
    cooperative.call(build_price(50, 30));
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    let original = cooperative.service.replace(cooperative.open_service("copy"));
    cooperative.import_payments("B,M1,20.00");
    assert_eq!(cooperative.try_collect(1, ChargerId(0)).unwrap().held_payment_count, 1);
    cooperative.call(ReleasePayments { references: vec!["B".into()] });
    assert_eq!(cooperative.try_collect(1, ChargerId(0)).unwrap().payment_count, 1);
    (0..2).for_each(|member| cooperative.charge_car(member, 0, 30_000));
    cooperative.spread_updates();
    let books = cooperative.reconcile_books();
    assert_eq!((books.sold_wh, books.is_balanced), (60_000, false));
    cooperative.import_payments("A,M0,20.00");
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit]), [4_000, -(10 * 50 + 20 * 40)]);

    let copy = std::mem::replace(&mut cooperative.service, original);
    cooperative.buy_credit(0, ChargerId(0), "C", "1.00");
    cooperative.service = copy;
    cooperative.visit_office(0);
    cooperative.call(RunDuties);
    assert!(format!("{:?}", cooperative.reconcile_books().caveats).contains("a second office is running"));
}

#[test]
fn restore_never_credits_a_voided_payment() {
    let mut cooperative = Cooperative::new(1);
    cooperative.import_payments("A,M0,500.00");
    cooperative.back_up_office();
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Destroyed, grace_days: 30 });
    assert!(!cooperative.restore_office("office/data", &["backup"]).is_treasury_restored);
    cooperative.call(CancelRetirement { charger: "C5".into() });
    assert_eq!(cooperative.get_balances_minor([Bank]), [0]);

    cooperative.restore_office("office/treasury", &["backup"]);
    let collection = cooperative.try_collect(0, ChargerId(0)).unwrap();
    assert_eq!((collection.amount_wh, collection.held_payment_count), (0, 1));
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 1);
}

#[test]
fn repeated_top_up_records_the_payment_that_a_crash_lost() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.lose_commits(|cooperative| _ = cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "A").unwrap());
    assert!(cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "A").unwrap().is_repeated);
    assert_eq!(cooperative.get_balances_minor([Cash, PrepaidCredit]), [200, -200]);
}

#[test]
fn nothing_is_signed_or_booked_while_the_mirror_is_unreachable() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    let (mirror, unmounted) = (cooperative.get_path("mirror"), cooperative.get_path("unmounted"));
    fs::rename(&mirror, &unmounted).unwrap();
    cooperative.assert_refusal(Block { member: "M0".into() }, "office mirror --stop");
    fs::rename(&unmounted, &mirror).unwrap();
    cooperative.buy_credit(0, ChargerId(0), "B", "4.00");
    fs::remove_dir_all(&mirror).unwrap();
    cooperative.call(SetMirror(None));
    cooperative.buy_credit(0, ChargerId(0), "C", "4.00");
}

#[test]
fn unreadable_mirror_location_keeps_the_previous_mirror() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    fs::write(cooperative.get_path("office/mirror-location"), "corrupt").unwrap();
    let invalid_backup = BackUp { output_directory: cooperative.get_path("roster.csv/mirror"), passphrase: None };
    cooperative.assert_refusal(SetMirror(Some(invalid_backup)), "mirror-location");
    cooperative.buy_credit(0, ChargerId(0), "A", "2.00");
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit]), [200, -200]);
}

#[test]
fn theft_changes_the_ledger_key_while_final_entries_are_missing() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "2.00");
    cooperative.back_up_office();
    cooperative.charge_car(0, 5, 1_000);
    cooperative.spread_updates();
    cooperative.restore_office("office/data", &["backup"]);
    let build_retirement = |cause| ScheduleRetirement { charger: "C5".into(), cause, grace_days: 30 };
    cooperative.assert_refusal(build_retirement(RetirementCause::Destroyed), "lacks final entries");
    let notice = serde_json::to_value(cooperative.call(build_retirement(RetirementCause::Stolen))).unwrap();
    assert_eq!(notice.get("credit_wh"), Some(&serde_json::Value::Null));
    assert_eq!(cooperative.call(ListFleet).ledger_key.unwrap().excluded_chargers, ["C5"]);
    cooperative.spread_updates();
    let directory = cooperative.chargers[0].get_node().get_replica().get_directory();
    assert!(directory.get_key_changes().is_excluded(ChargerId(5)));
}

/// Stops the office, because it locks its mirror.
pub fn execute_on_mirror(cooperative: &mut Cooperative, sql: &str) {
    cooperative.service = None;
    let mirror = rusqlite::Connection::open(cooperative.get_path("mirror/treasury/treasury.sqlite")).unwrap();
    mirror.execute_batch(sql).unwrap();
    cooperative.restart_office();
}

#[test]
fn poll_returns_no_grant_that_the_mirror_lacks() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.import_payments("A,M0,4.00");
    let sql =
        "CREATE TRIGGER fail_commit BEFORE UPDATE OF total_commit_count ON status WHEN EXISTS (SELECT 1 FROM grants)
               BEGIN SELECT raise(ABORT, 'the disk is full'); END";
    execute_on_mirror(&mut cooperative, sql);
    assert!(cooperative.try_collect(0, ChargerId(0)).unwrap_err().message.contains("the disk is full"));
    let count_polled_grants = |cooperative: &Cooperative| {
        let request = cooperative.build_request(0, &[]).top_up;
        cooperative.service.as_ref().unwrap().find_wallet_update(&request).ok().map(|it| it.unwrap().grants.len())
    };
    assert_eq!(count_polled_grants(&cooperative), None);
    cooperative.restart_office();
    assert_eq!(count_polled_grants(&cooperative), None);
    execute_on_mirror(&mut cooperative, "DROP TRIGGER fail_commit");
    assert_eq!(count_polled_grants(&cooperative), Some(1));
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(cooperative.get_statement(0, None).balance.granted_wh, 10_000);
}

#[test]
fn deleted_database_is_an_error() {
    let mut cooperative = Cooperative::new(1);
    cooperative.service = None;
    fs::remove_file(cooperative.get_directory().get_database_path()).unwrap();
    let error = OfficeService::open(cooperative.get_directory()).err().unwrap();
    assert!(format!("{error:#}").contains("run `office restore`"), "{error:#}");
}

#[test]
fn key_needs_its_passphrase() {
    let mut cooperative = Cooperative::new(1);
    let backup = cooperative.get_path("backup");
    cooperative
        .assert_refusal(BackUp { output_directory: backup.clone(), passphrase: Some("short".into()) }, "fewer than");
    cooperative.call(BackUp { output_directory: backup.clone(), passphrase: Some("seven brown cows".into()) });
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    for (passphrase, is_valid) in [(None, false), (Some("seven brown owls"), false), (Some("seven brown cows"), true)] {
        let request =
            Restore { sources: vec![backup.clone()], passphrase: passphrase.map(String::from), ..Restore::default() };
        assert_eq!(restore_office(&cooperative.get_directory(), &request).is_ok(), is_valid);
        assert_eq!(cooperative.get_path("office").exists(), is_valid);
    }
}
