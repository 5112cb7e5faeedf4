//! Payment files that were written after the last backup, and their debits.

use cowbridge_office_service::bank::ImportBankFile;
use cowbridge_office_service::bank_decisions::{LinkDebit, UndoDecision};
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::restore::{ConfirmPayouts, RecordLostTransfer, Resume};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::banking::PaymentFile;

use crate::cooperative::{Cooperative, build_file};
use crate::lost_decisions::{IBAN, build_payment_request, create_cooperative, finish_restore, get_host, import_entry};

/// Sells 100 kWh, backs up, pays the host 30.00, and restores the backup.
fn lose_payment_file(cooperative: &mut Cooperative) -> PaymentFile {
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.charge_car(0, 0, 100_000);
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.call(ClosePeriod::default());
    assert_eq!(cooperative.get_statement(0, Some(1)).number, Some(1));
    let file = cooperative.call(build_payment_request());
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    file
}

#[test]
fn payment_file_that_the_bank_has_not_executed_yet_is_not_written_again() {
    let mut cooperative = create_cooperative();
    let file_id = lose_payment_file(&mut cooperative).file_id;
    finish_restore(&cooperative);
    cooperative.call(ClosePeriod::default());
    assert!(cooperative.get_statement(0, Some(1)).number > Some(2_000_000));
    cooperative.assert_refusal(build_payment_request(), "confirm-payouts");
    for amount_minor in [300, 3_000, 3_000] {
        cooperative.call(RecordLostTransfer { file_id: file_id.clone(), holder: get_host(), amount_minor });
    }
    cooperative.call(ConfirmPayouts);
    cooperative.assert_refusal(build_payment_request(), "is owed anything");
    assert_eq!(cooperative.get_balances_minor([Bank, OwedToHosts]), [1_000, 0]);
    cooperative.buy_credit(0, ChargerId(0), "B", "4.00");
    cooperative.charge_car(0, 0, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    assert_eq!(cooperative.call(build_payment_request()).total_minor, 300);
}

#[test]
fn debit_of_a_lost_payment_file_must_be_attributed_in_full() {
    let mut cooperative = create_cooperative();
    let file_id = lose_payment_file(&mut cooperative).file_id;
    let statement = format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>
        <GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-01T00:00:00</CreDtTm></GrpHdr>
        <Stmt><Id>1</Id><Acct><Id><IBAN>{IBAN}</IBAN></Id></Acct><Ntry><Amt Ccy="CHF">30.00</Amt>
        <CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts><BookgDt><Dt>2027-01-01</Dt></BookgDt>
        <AcctSvcrRef>B1</AcctSvcrRef><NtryDtls><Btch><PmtInfId>{file_id}</PmtInfId></Btch></NtryDtls>
        </Ntry></Stmt></BkToCstmrStmt></Document>"#
    );
    cooperative.call(ImportBankFile { file: build_file(&statement), mapping: None });
    for (amount_minor, missing_amount) in [(1_000, "30.00"), (3_000, "20.00")] {
        cooperative.assert_refusal(Resume::default(), missing_amount);
        cooperative.assert_refusal(ConfirmPayouts, missing_amount);
        cooperative.call(RecordLostTransfer { file_id: file_id.clone(), holder: get_host(), amount_minor });
    }
    cooperative.call(Resume::default());
    cooperative.call(ConfirmPayouts);
    assert_eq!(cooperative.get_balances_minor([Bank, OwedToHosts]), [1_000, 0]);
}

#[test]
fn debit_of_a_lost_return_is_explained_by_its_credit() {
    let mut cooperative = create_cooperative();
    import_entry(&cooperative, "B1", 25_000, "");
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    import_entry(&cooperative, "B2", -25_000, "<Refs><EndToEndId>COWB1-20270101000000-1</EndToEndId></Refs>");
    cooperative.assert_refusal(Resume::default(), "250.00");
    let date = &cooperative.format_dated_payment("")[1..];
    cooperative.call(LinkDebit { id: format!("{date}/D/B2"), target_id: format!("{date}/C/B1") });
    cooperative.call(Resume::default());
    cooperative.call(ConfirmPayouts);
    assert_eq!(cooperative.get_balances_minor([Bank, Suspense]), [0, 0]);
}

const LOST_FILE_ID: &str = "COWB1-20270101000000";

/// Restores a backup with the unmatched credits B0, B1 and so on, and imports the debit DEBIT of the lost `order_id`.
fn import_lost_debit(credits_minor: &[i64], debit_minor: i64, order_id: &str) -> Cooperative {
    let mut cooperative = create_cooperative();
    for (index, &amount_minor) in credits_minor.iter().enumerate() {
        import_entry(&cooperative, &format!("B{index}"), amount_minor, "");
    }
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    import_entry(&cooperative, "DEBIT", -debit_minor, &format!("<Refs><EndToEndId>{order_id}</EndToEndId></Refs>"));
    cooperative
}

fn build_link(cooperative: &Cooperative, credit_index: usize) -> LinkDebit {
    let date = &cooperative.format_dated_payment("")[1..];
    LinkDebit { id: format!("{date}/D/DEBIT"), target_id: format!("{date}/C/B{credit_index}") }
}

#[test]
fn linked_credit_explains_only_its_amount_of_a_collective_debit() {
    for (order_id, payout_minor, expected) in
        [(LOST_FILE_ID, 90_000, "900.00"), (LOST_FILE_ID, 300, "3.00"), ("COWB1-20270101000000-1", 90_000, "900.00")]
    {
        let cooperative = import_lost_debit(&[25_000], 25_000 + payout_minor, order_id);
        cooperative.call(build_link(&cooperative, 0));
        cooperative.assert_refusal(Resume::default(), expected);
        cooperative.assert_refusal(ConfirmPayouts, expected);
        let file_id = LOST_FILE_ID.into();
        cooperative.call(RecordLostTransfer { file_id, holder: get_host(), amount_minor: payout_minor });
        cooperative.call(Resume::default());
        cooperative.call(ConfirmPayouts);
    }
}

#[test]
fn linked_debit_of_one_lost_transfer_may_include_charges() {
    let cooperative = import_lost_debit(&[25_000], 25_300, "COWB1-20270101000000-1");
    cooperative.assert_refusal(Resume::default(), "253.00");
    cooperative.call(build_link(&cooperative, 0));
    cooperative.call(Resume::default());
}

#[test]
fn collective_debit_of_a_lost_file_is_linked_to_each_returned_credit() {
    let cooperative = import_lost_debit(&[25_000, 7_000, 8_000], 32_000, LOST_FILE_ID);
    cooperative.call(build_link(&cooperative, 0));
    cooperative.assert_refusal(Resume::default(), "70.00");
    cooperative.assert_refusal(build_link(&cooperative, 2), "80.00");
    cooperative.call(build_link(&cooperative, 1));
    cooperative.call(UndoDecision { id: build_link(&cooperative, 0).target_id });
    cooperative.assert_refusal(Resume::default(), "250.00");
    cooperative.call(build_link(&cooperative, 0));
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank, Suspense]), [8_000, -8_000]);
}
