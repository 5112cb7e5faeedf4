//! The audit of payouts. [`Cooperative::try_call`] also runs it after every close in all other tests.

use std::fs;
use std::path::{Path, PathBuf};

use cowbridge_office_service::host_rates::SetHostRate;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout};
use cowbridge_office_service::payout_audit::{
    ExportHostFile, audit_host_file, audit_treasury, export_ledger_file, read_host_books,
};
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::tariffs::{AssignTariff, SetTariff};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_payout_audit::{AuditReport, Books, Item, ItemKind, LogBooks};
use cowbridge_protocol::{Directory, TariffPrices};
use cowbridge_runtime::{FileFormat, FrameReader, RosterFile, write_header, write_value};
use cowbridge_treasury::{Correction, PeriodCloses, ProgressTracker, Treasury};
use rusqlite::Connection;

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::host_changes::{create_cooperative, set_host};

fn get_directory(cooperative: &Cooperative) -> &Directory {
    cooperative.phones[0].get_directory()
}

pub fn audit_database(cooperative: &Cooperative, path: &Path) -> AuditReport {
    let (ledger_path, progress) = (cooperative.get_path("audit-ledger"), ProgressTracker::default());
    export_ledger_file(&cooperative.get_directory(), &ledger_path, &progress).unwrap();
    let roster = RosterFile::read(&cooperative.get_directory().get_roster_path()).unwrap().roster;
    audit_treasury(path, &ledger_path, roster, &[], &progress).unwrap()
}

/// Does not advance the clock.
pub fn export_host_file(cooperative: &Cooperative, payee: &str) -> PathBuf {
    let output = cooperative.get_path("host-file");
    let request = ExportHostFile { payee: payee.into(), output: output.clone() };
    cooperative.service.as_ref().unwrap().call(Actor::Shell, request).unwrap();
    output
}

pub fn audit_at_charger(cooperative: &Cooperative, path: &Path, other_books: &[Books]) -> AuditReport {
    let chargers = [cooperative.chargers[5].get_node().get_replica()];
    audit_host_file(path, get_directory(cooperative), &chargers, other_books, &ProgressTracker::default()).unwrap()
}

/// Audits the treasury, and each host's file at the chargers.
pub fn assert_audits_pass(cooperative: &Cooperative) {
    let report = audit_database(cooperative, &cooperative.get_directory().get_database_path());
    assert!(report.discrepancies.is_empty(), "{:#?}", report.discrepancies);
    let hosts = std::collections::BTreeSet::from_iter(report.payouts.iter().filter_map(|payout| payout.host.as_ref()));
    let chargers = Vec::from_iter(cooperative.chargers.iter().map(|charger| charger.get_node().get_replica()));
    for host in hosts {
        let (path, progress) = (export_host_file(cooperative, host), ProgressTracker::default());
        let report = audit_host_file(&path, get_directory(cooperative), &chargers, &[], &progress).unwrap();
        assert!(report.discrepancies.is_empty(), "{:#?}", report.discrepancies);
    }
}

fn execute_unguarded_sql(path: &Path, sql: &str) {
    let database = Connection::open(path).unwrap();
    database.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
    database.execute_batch(sql).unwrap();
    assert!(database.changes() > 0, "{sql}");
}

fn copy_treasury(cooperative: &Cooperative, sql: &str) -> PathBuf {
    let path = cooperative.get_path("treasury-copy.sqlite");
    _ = fs::remove_file(&path);
    Treasury::open(&cooperative.get_directory().get_database_path()).unwrap().copy_to(&path).unwrap();
    execute_unguarded_sql(&path, sql);
    path
}

pub fn list_kinds(items: &[Item]) -> Vec<ItemKind> {
    items.iter().map(|item| item.kind).collect()
}

#[track_caller]
fn find_item(items: &[Item], kind: ItemKind) -> &Item {
    items.iter().find(|item| item.kind == kind).unwrap_or_else(|| panic!("no {kind:?} in {items:#?}"))
}

/// Dairy has sold under a tariff, at the base price and at its own rate in period 1. Its last session there is closed
/// in period 2, in which Inn takes over.
fn create_closed_cooperative() -> Cooperative {
    let mut cooperative = create_cooperative();
    cooperative.call(SetTariff {
        name: "fast".into(),
        standard_prices: TariffPrices { price_minor_per_kwh: 60, payout_minor_per_kwh: 45 },
        windows: Vec::new(),
        effective_time: None,
        time_zone: Some("UTC".into()),
        allows_loss: false,
    });
    for (name, energy_wh) in [("fast", 10_000), ("none", 2_000)] {
        cooperative.call(AssignTariff {
            name: name.into(),
            chargers: Some(vec!["C5".into()]),
            connector: 0,
            effective_time: None,
            allows_loss: false,
        });
        let phone = cooperative.clear_relay_cache(0);
        cooperative.visit_office(0);
        let sequence = cooperative.plug_in(0, 5, energy_wh).unwrap().sequence;
        cooperative.phones[0] = phone;
        cooperative.close_session(5, sequence, energy_wh);
    }
    cooperative.advance_time(120);
    cooperative.call(SetHostRate {
        payee: "Dairy".into(),
        payout_minor_per_kwh: Some(35),
        effective_time: None,
        allows_loss: false,
    });
    cooperative.advance_time(120);
    let sequence = cooperative.start_session(0, 5, 8_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    cooperative.close_session(5, sequence, 6_000);
    set_host(&cooperative, "Inn");
    cooperative.charge_car(0, 5, 3_000);
    cooperative.spread_updates();
    let correction = Correction { reference: "RENT".into(), reason: "rent".into() };
    cooperative.call(CorrectPayout { charger: "C5".into(), amount_minor: 500, correction });
    cooperative.call(ClosePeriod::default());
    cooperative
}

#[test]
fn honest_treasury_passes_and_decisions_are_listed() {
    let cooperative = create_closed_cooperative();
    let report = audit_database(&cooperative, &cooperative.get_directory().get_database_path());
    let payouts = report.payouts.iter().map(|it| (it.period, it.host.as_deref().unwrap(), it.sold_wh, it.sales_minor));
    assert_eq!(Vec::from_iter(payouts), [(1, "Dairy", 20_000, 790), (2, "Dairy", -2_000, -70), (2, "Inn", 3_000, 90)]);
    assert_eq!((report.verified_session_count, report.unverified_session_count), (4, 0));
    assert_eq!(list_kinds(&report.assertions), [ItemKind::Handover, ItemKind::Handover, ItemKind::Correction]);
    assert_eq!(report.assertions[2].amount_minor, Some(500));
    for (payee, session_count) in [("Dairy", 3), ("Inn", 1)] {
        let host_report = audit_at_charger(&cooperative, &export_host_file(&cooperative, payee), &[]);
        assert!(host_report.discrepancies.is_empty(), "{:#?}", host_report.discrepancies);
        assert_eq!((host_report.verified_session_count, host_report.unverified_session_count), (session_count, 0));
        assert_eq!(host_report.periods[1].fingerprint, report.periods[1].fingerprint);
        assert_eq!(find_item(&host_report.assertions, ItemKind::OtherHostSale).amount_minor, None);
    }
}

#[test]
fn each_change_to_the_treasury_is_a_discrepancy() {
    use ItemKind::{InvalidClose, MissingSession, WrongRate, WrongSession, WrongTotal};
    let cooperative = create_closed_cooperative();
    cooperative.call(build_price(40, 20));
    // Each statement, with the kind and the period of a discrepancy that it causes.
    for (sql, kind, period) in [
        ("UPDATE payouts SET payable_minor = payable_minor - 1 WHERE period = 1", WrongTotal, 1),
        ("UPDATE payouts SET payee = 'Other' WHERE period = 1", InvalidClose, 1),
        ("DELETE FROM payouts WHERE period = 1", WrongTotal, 1),
        ("UPDATE payables SET amount_minor = 1 WHERE period = 1", WrongTotal, 1),
        ("DELETE FROM payables WHERE period = 1", WrongTotal, 1),
        ("UPDATE host_statement_payouts SET sold_wh = 1 WHERE period = 2", WrongTotal, 2),
        ("UPDATE host_statements SET gross_minor = 1 WHERE period = 1", WrongTotal, 1),
        ("UPDATE former_host_earnings SET sold_wh = 0 WHERE period = 2", WrongTotal, 2),
        ("UPDATE tariffs SET payout_minor_per_kwh = 29 WHERE id = 1", WrongRate, 1),
        ("UPDATE tariffs SET effective_time = 1 WHERE id = 1", WrongRate, 2),
        ("UPDATE sessions SET tariff = 2 WHERE paid_wh = 2000", WrongRate, 1),
        ("UPDATE sale_terms SET tariff_payout_minor_per_kwh = 44 WHERE tariff_payout_minor_per_kwh", WrongRate, 1),
        ("DELETE FROM sale_terms WHERE host_payout_minor_per_kwh = 35", WrongRate, 1),
        ("UPDATE sessions SET paid_wh = 2999 WHERE period = 2", WrongSession, 2),
        ("UPDATE sessions SET returned_wh = 2001 WHERE returned_wh = 2000", WrongSession, 1),
        ("UPDATE sessions SET (returned_wh, close_period) = (NULL, NULL) WHERE returned_wh = 2000", WrongSession, 1),
        ("UPDATE sessions SET start_time = start_time + 60 WHERE period = 2", WrongSession, 2),
        ("UPDATE sessions SET sequence = 900 WHERE period = 2", WrongSession, 2),
        ("UPDATE sessions SET (period, close_period) = (2, 2) WHERE paid_wh = 2000", WrongSession, 2),
        ("UPDATE sessions SET period = 3 WHERE period = 2", MissingSession, 2),
        ("DELETE FROM sessions WHERE paid_wh = 2000", MissingSession, 1),
        ("DELETE FROM period_closes WHERE period = 1", InvalidClose, 2),
        ("DELETE FROM period_closes WHERE period = 2", InvalidClose, 2),
        ("UPDATE period_closes SET bytes = (SELECT bytes FROM period_closes WHERE period = 2)", InvalidClose, 1),
        ("DELETE FROM period_shares WHERE period = 1 AND leaf_index = 0", InvalidClose, 1),
    ] {
        let items = audit_database(&cooperative, &copy_treasury(&cooperative, sql)).discrepancies;
        assert!(items.iter().any(|item| (item.kind, item.period) == (kind, Some(period))), "{sql}: {items:#?}");
    }
}

/// The office deletes a sale from all tables, and signs the close again.
#[test]
fn charger_exposes_an_office_that_signs_consistent_false_books() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    let sequence = cooperative.start_session(0, 5, 4_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    let honest_books = read_host_books(&export_host_file(&cooperative, "Dairy")).unwrap();
    cooperative.service = None;
    let (directory, time) = (cooperative.get_directory(), cooperative.advance_time(0));
    execute_unguarded_sql(
        &directory.get_database_path(),
        "DELETE FROM sessions WHERE paid_wh = 4000; DELETE FROM period_closes; DELETE FROM period_shares;
         UPDATE payouts SET (session_count, sold_wh, payable_minor) = (1, 10000, 300);
         UPDATE host_statement_payouts SET (session_count, sold_wh, payable_minor) = (1, 10000, 300);
         UPDATE host_statements SET gross_minor = 300; UPDATE payables SET amount_minor = 300",
    );
    let (office, treasury) =
        (directory.open_office(time).unwrap(), Treasury::open(&directory.get_database_path()).unwrap());
    PeriodCloses::new(&treasury).sign_close(office.get_node(), 1, time).unwrap();
    drop((office, treasury));
    cooperative.restart_office();

    let path = export_host_file(&cooperative, "Dairy");
    let report = audit_host_file(&path, get_directory(&cooperative), &[], &[], &ProgressTracker::default()).unwrap();
    assert_eq!((list_kinds(&report.discrepancies), report.unverified_session_count), (vec![], 1));
    let items = audit_at_charger(&cooperative, &path, &[honest_books]).discrepancies;
    assert_eq!(list_kinds(&items), [ItemKind::ConflictingClose, ItemKind::MissingSession]);
    assert_eq!(items[1].entries, [sequence]);
}

#[test]
fn unsigned_negative_withholding_does_not_hide_a_signed_one() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    let path = cooperative.get_directory().get_database_path();
    execute_unguarded_sql(&path, "INSERT INTO misdated_sales SELECT 5, period, 900 FROM open_period");
    cooperative.call(ClosePeriod::default());
    execute_unguarded_sql(
        &path,
        "INSERT INTO payables (kind, period, charger, payee, amount_minor) VALUES ('payout', 1, 5, 'Dairy', -300);
         INSERT INTO late_withholdings (payable) VALUES (last_insert_rowid())",
    );
    let host_report = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Dairy"), &[]);
    for report in [host_report, audit_database(&cooperative, &path)] {
        assert_eq!(find_item(&report.assertions, ItemKind::Withheld).amount_minor, Some(300));
    }
}

#[test]
fn changed_share_in_a_host_file_is_not_covered_by_the_close() {
    let cooperative = create_closed_cooperative();
    let path = export_host_file(&cooperative, "Inn");
    let mut reader = FrameReader::open(&path, "payouts", 1).unwrap();
    let (books, mut log) = (reader.read_value::<Books>().unwrap(), reader.read_value::<Option<LogBooks>>().unwrap());
    let share = &mut log.as_mut().unwrap().shares[0];
    share.signed.as_mut().unwrap().0.figures.correction_minor = 0;
    let mut bytes = Vec::new();
    write_header(&mut bytes, "payouts", 1).unwrap();
    write_value(&mut bytes, &books).unwrap();
    [log, None].iter().for_each(|log| write_value(&mut bytes, log).unwrap());
    fs::write(&path, bytes).unwrap();
    assert_eq!(list_kinds(&audit_at_charger(&cooperative, &path, &[]).discrepancies), [ItemKind::InvalidClose]);
}

#[test]
fn charger_lists_the_sales_after_the_signed_length_until_a_close_has_them() {
    let mut cooperative = create_cooperative();
    cooperative.spread_updates();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.advance_time(600);
    cooperative.call(ClosePeriod::default());
    cooperative.advance_time(600);
    cooperative.charge_car(0, 5, 1_000);
    let items = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Dairy"), &[]).assertions;
    let amounts = Vec::from_iter(items.iter().map(|item| (item.kind, item.amount_minor)));
    assert_eq!(amounts, [(ItemKind::DeferredSale, Some(300)), (ItemKind::PendingSale, Some(30))]);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    let report = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Dairy"), &[]);
    assert_eq!((report.assertions.len(), report.discrepancies.len(), report.verified_session_count), (0, 0, 2));
}

#[test]
fn unsigned_period_is_recomputed_and_the_next_one_is_signed() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    let path = cooperative.get_directory().get_database_path();
    execute_unguarded_sql(&path, "DELETE FROM period_closes; DELETE FROM period_shares");
    cooperative.charge_car(0, 5, 5_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    let report = audit_database(&cooperative, &path);
    assert_eq!(list_kinds(&report.assertions), [ItemKind::UnsignedPeriod]);
    assert_eq!(Vec::from_iter(report.periods.iter().map(|period| period.fingerprint.is_some())), [false, true]);
    let path = copy_treasury(&cooperative, "UPDATE payouts SET sold_wh = 1 WHERE period = 1");
    assert_eq!(list_kinds(&audit_database(&cooperative, &path).discrepancies), [ItemKind::WrongTotal]);
}

#[test]
fn host_that_is_imported_after_the_close_can_audit_it() {
    let mut cooperative = create_cooperative();
    execute_unguarded_sql(
        &cooperative.get_directory().get_database_path(),
        "DELETE FROM former_hosts; DELETE FROM sites",
    );
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    assert_eq!(cooperative.call(ListPayouts { period: Some(1) }).1[0].payee, None);
    cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn")));
    assert_audits_pass(&cooperative);
    let report = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Inn"), &[]);
    assert_eq!((report.discrepancies.len(), report.payouts[0].sales_minor), (0, 300));
}

#[test]
fn chain_continues_after_a_restore_and_a_lost_close_is_a_conflict() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    cooperative.back_up_office();
    cooperative.call(ClosePeriod::default());
    let lost_books = read_host_books(&export_host_file(&cooperative, "Dairy")).unwrap();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.call(Resume::default());

    cooperative.call(ClosePeriod::default());
    let items = audit_at_charger(&cooperative, &export_host_file(&cooperative, "Dairy"), &[lost_books]).discrepancies;
    assert_eq!(Vec::from_iter(items.iter().map(|it| (it.kind, it.period))), [(ItemKind::ConflictingClose, Some(2))]);
}
