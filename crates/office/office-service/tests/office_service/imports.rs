//! Imports that cannot misread silently.

use cowbridge_office_service::bank::{CsvMapping, SaveBankMapping};
use cowbridge_office_service::bank_decisions::{MergeTransactions, SeparateTransactions};
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::money::VoidPayment;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Bank, UncollectedCredit};
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_file};

fn build_import(extra_columns: &str, rows: &str) -> ImportPayments {
    ImportPayments(build_file(&format!("reference,member_id,amount,{extra_columns}\n{rows}")))
}

fn ignore_column(cooperative: &Cooperative, title: &str) {
    let mapping = CsvMapping { is_payment_list: true, ignored_columns: vec![title.into()], ..CsvMapping::default() };
    cooperative.call(SaveBankMapping { name: title.into(), mapping });
}

#[test]
fn rows_that_are_not_money_received_give_no_credit() {
    let cooperative = Cooperative::new(1);
    for (column, value) in [
        ("CdtDbtInd", "DBIT"),
        ("D/C", "D"),
        ("Status", "Failed"),
        ("Status", "On hold"),
        ("Ccy", "EUR"),
        ("Type", "debit"),
    ] {
        cooperative.assert_refusal(build_import(column, &format!("A,M0,100,\nB,M0,100,{value}")), value);
    }
    ignore_column(&cooperative, "note");
    cooperative.assert_refusal(build_import("note", "A,M0,1,\"unclosed\nB,M0,1,x"), "quote");
    cooperative.assert_refusal(build_import("note", "A,M0,1,200.50"), "row 2");
    assert_eq!(cooperative.get_balances_minor([Bank]), [0]);
}

#[test]
fn error_lists_every_bad_row() {
    let cooperative = Cooperative::new(1);
    ignore_column(&cooperative, "note");
    for expected_text in ["row 2, column amount", "row 4, column member_id", "row 5, column amount"] {
        cooperative.assert_refusal(build_import("note", "A,M0,-5,\nB,M0,5,\nC,M9,5,\nD,M0,five,"), expected_text);
    }
}

#[test]
fn dry_run_reports_counts_total_and_ignored_columns() {
    let cooperative = Cooperative::new(1);
    cooperative.import_payments("A,M0,50");
    ignore_column(&cooperative, "Payer");
    let import = build_import("Status,Payer", "A,M0,CHF 50.00,Booked,Ann\nB,M0,25.-,booked,Ann");
    let summary = cooperative.service.as_ref().unwrap().preview(Actor::Shell, import).unwrap();
    assert_eq!((summary.row_count, summary.total_minor, summary.new_minor), (2, Some(7_500), Some(2_500)));
    assert_eq!(summary.ignored_columns, ["Payer"]);
    assert_eq!(cooperative.get_balances_minor([Bank]), [5_000]);
}

#[test]
fn standing_order_needs_transaction_ids_and_spaces_make_no_new_payment() {
    let cooperative = Cooperative::new(1);
    cooperative.call(build_import("date", "RF1812345,M0,50,2026-11-01"));
    assert_eq!(cooperative.call(build_import("date", "RF18 1234 5,M0,50,2026-11-01")).changed_count, 0);
    cooperative.assert_refusal(build_import("date", "RF1812345,M0,50,2026-12-01"), "on 2026-11-01");
    let rows = "RF1812345,M0,50,2026-11-01,T1\nRF1812345,M0,50,2026-12-01,T2";
    assert_eq!([(); 2].map(|()| cooperative.call(build_import("date,transaction_id", rows)).changed_count), [1, 0]);
    assert_eq!(cooperative.get_balances_minor([Bank]), [10_000]);
}

#[test]
fn clerk_decides_about_an_undated_row_that_recurs_after_a_week() {
    let cooperative = Cooperative::new(1);
    let import_after_days = |day_count: i64| {
        cooperative.advance_time(day_count * DAY_S);
        cooperative.import_payments("RENT,M0,50").doubtful_count
    };
    assert_eq!([0, 1, 7, 0, 30].map(import_after_days), [0, 0, 1, 0, 1]);
    cooperative.call(SeparateTransactions { ids: vec!["RENT#2".into()] });
    cooperative.call(MergeTransactions { ids: vec!["RENT#3".into()], original_id: None });
    assert_eq!(cooperative.get_statement(0, None).closing.uncollected_minor, 10_000);
}

#[test]
fn payment_without_an_id_raises_no_doubt_after_its_reference_has_recurred() {
    let cooperative = Cooperative::new(1);
    cooperative.import_payments("RENT,M0,50");
    let import_next_month = |id: &str| {
        cooperative.advance_time(40 * DAY_S);
        cooperative.call(build_import("transaction_id", &format!("RENT,M0,50,{id}"))).doubtful_count
    };
    assert_eq!(import_next_month("T2"), 1);
    cooperative.call(SeparateTransactions { ids: vec!["T2".into()] });
    assert_eq!(import_next_month("T3"), 0);
    assert_eq!(cooperative.get_statement(0, None).closing.uncollected_minor, 15_000);
}

#[test]
fn voided_payment_stays_void_and_can_be_corrected() {
    let mut cooperative = Cooperative::new(1);
    cooperative.import_payments("A,M0,500");
    cooperative.call(VoidPayment { reference: "A".into() });
    let changed_counts =
        ["500", "50", "500", "50"].map(|amount| cooperative.import_payments(&format!("A,M0,{amount}")).changed_count);
    assert_eq!(changed_counts, [0, 1, 0, 0]);
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 125_000);
    assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit]), [5_000, 0]);
}
