//! Open bugs of the books. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::sync::atomic::Ordering;

use cowbridge_office_service::bank::ImportBankFile;
use cowbridge_office_service::reports::{ListPayouts, Reconcile};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_file};
use crate::host_changes::{close_period, create_cooperative};
use crate::simulated_bank::format_iban;

#[test]
#[should_panic(expected = "the sale is payable")]
fn grant_under_a_fast_office_clock_withholds_no_payout() {
    let [control, payable_minor] = [0, 2 * DAY_S].map(|clock_error_s| {
        let mut cooperative = create_cooperative();
        cooperative.office_clock_error_s.store(clock_error_s, Ordering::Relaxed);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(3 * DAY_S);
        cooperative.spread_updates();
        cooperative.call(ListPayouts { period: None }).1[0].payable_minor
    });
    assert_eq!(control, 300, "control");
    assert_eq!(payable_minor, 300, "the sale is payable");
}

/// Executes `sql`, which must change a row, on balanced books. Returns whether `period` or the open one has a discrepancy.
fn detect_damage(cooperative: &Cooperative, period: Option<u32>, sql: &str) -> bool {
    let is_balanced = || [None, period].into_iter().all(|period| cooperative.call(Reconcile { period }).is_balanced);
    assert!(is_balanced(), "control");
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    database.execute_batch(sql).unwrap();
    assert!(database.changes() > 0, "sql={sql}");
    !is_balanced()
}

#[test]
#[should_panic(expected = "reconcile detects the damage")]
fn damaged_session_of_a_closed_period_is_a_discrepancy() {
    let [control, is_detected] = [false, true].map(|is_closed| {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        is_closed.then(|| close_period(&cooperative));
        detect_damage(&cooperative, Some(1), "UPDATE sessions SET cost_minor = cost_minor + 1")
    });
    assert!(control, "control");
    assert!(is_detected, "reconcile detects the damage");
}

#[test]
#[should_panic(expected = "reconcile detects the damage")]
fn damaged_energy_of_an_uncollected_payment_is_a_discrepancy() {
    let [control, is_detected] = ["value_minor", "amount_wh"].map(|column| {
        let cooperative = Cooperative::new(1);
        cooperative.import_payments("A,M0,4.00");
        detect_damage(&cooperative, None, &format!("UPDATE payments SET {column} = 2 * {column}"))
    });
    assert!(control, "control");
    assert!(is_detected, "reconcile detects the damage");
}

/// The trigger is damage that leaves the sum of the transactions equal.
#[test]
#[should_panic(expected = "reconcile detects the damage")]
fn damaged_amount_of_a_matched_transaction_is_a_discrepancy() {
    let entries = [("M0", 30), ("M1", 20)].map(|(member, amount)| {
        let reference = cowbridge_bank::format_creditor_reference(member);
        format!(
            r#"<Ntry><Amt Ccy="CHF">{amount}.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>
            <BookgDt><Dt>2027-01-01</Dt></BookgDt><AcctSvcrRef>B{member}</AcctSvcrRef>
            <NtryDtls><TxDtls><RmtInf><Ustrd>{reference}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"#
        )
    });
    let (iban, entries) = (format_iban(1), entries.concat());
    let statement = format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>
        <GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-01T00:00:00</CreDtTm></GrpHdr>
        <Stmt><Id>1</Id><Acct><Id><IBAN>{iban}</IBAN></Id></Acct>{entries}</Stmt></BkToCstmrStmt></Document>"#
    );
    let [control, is_detected] = ["2 * amount_minor", "5000 - amount_minor"].map(|amount_sql| {
        let cooperative = Cooperative::new(2);
        cooperative.call(ImportBankFile { file: build_file(&statement), mapping: None });
        let sql = format!("UPDATE bank_transactions SET amount_minor = {amount_sql} WHERE member_id NOT NULL");
        detect_damage(&cooperative, None, &sql)
    });
    assert!(control, "control");
    assert!(is_detected, "reconcile detects the damage");
}

#[test]
#[should_panic(expected = "a late redemption is booked")]
fn voucher_that_a_retired_charger_has_redeemed_late_pays_for_its_late_sale() {
    let (cooperative, batch) = crate::vouchers::redeem_at_retired_charger();
    cooperative.call(cowbridge_office_service::retirement::AcceptAuthorizedSales);
    assert_eq!(crate::vouchers::list_states(&cooperative, &batch), ["redeemed"], "a late redemption is booked");
}
