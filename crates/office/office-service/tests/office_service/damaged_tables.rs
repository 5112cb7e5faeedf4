//! Damage to the treasury that leaves its totals equal fails `reconcile` and `close-period`.

use cowbridge_office_service::bank::ImportBankFile;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{ChargeBack, ClosePeriod, CorrectPayout};
use cowbridge_office_service::reports::Reconcile;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Correction;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::simulated_bank::format_iban;
use crate::tariffs::{create_priced_cooperative, start_session};

/// Each statement, and a part of the discrepancy that it causes. `+ 1 - 2 * x` moves an amount from one row to another.
const DAMAGES: [(&str, &str); 16] = [
    (
        "UPDATE charger_totals SET (spent_wh, delivered_wh) = (spent_wh + 80000 * (1 - 2 * charger),
         delivered_wh + 80000 * (1 - 2 * charger)) WHERE period = 2 AND tariff = 1",
        "charger=\"C0\" has booked_wh=215000, but ledger_wh=135000",
    ),
    (
        "UPDATE charger_totals SET delivered_wh = delivered_wh + 3 - 2 * tariff WHERE period = 2 AND charger = 0",
        "charger_totals",
    ),
    ("UPDATE charger_totals SET session_count = 9 WHERE period = 2", "charger_totals"),
    ("UPDATE tariffs SET payout_minor_per_kwh = 31 WHERE id = 1", "tariffs"),
    ("UPDATE tariffs SET vat_basis_points = 0 WHERE id = 1", "tariffs"),
    ("UPDATE former_host_earnings SET sold_wh = sold_wh / 2", "former_host_earnings"),
    ("UPDATE payout_corrections SET charger = 1", "payout_corrections"),
    ("UPDATE payables SET amount_minor = amount_minor + 1 - 2 * charger", "payables"),
    ("UPDATE sessions SET cost_minor = cost_minor + 3 - 2 * tariff WHERE period = 2 AND charger = 0", "sessions"),
    ("UPDATE sessions SET driver = 1 - driver WHERE period = 2 AND tariff = 1", "sessions"),
    ("UPDATE sessions SET start_time = 0 WHERE period = 2", "sessions"),
    ("UPDATE driver_totals SET cost_minor = cost_minor + 1 - 2 * driver WHERE period = 2", "driver_totals"),
    ("UPDATE credit SET credit_minor = credit_minor + 1 - 2 * driver", "credit"),
    (
        "DROP TRIGGER refuse_update_journal; UPDATE journal SET amount_minor = 1 WHERE period = 2 AND kind = 'top-up'",
        "table journal",
    ),
    ("UPDATE receivables SET member = 'M0'", "credit"),
    (
        "UPDATE payments SET (amount_minor, value_minor) = (amount_minor + 7 - 2 * id, value_minor + 7 - 2 * id) WHERE id > 2",
        "payments",
    ),
];

/// Members 0 and 1 use chargers 0 and 1, in a closed period and in the open one.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    for period in 1..=2 {
        for index in 0..2 {
            cooperative.buy_credit(index, ChargerId::from_index(index), &format!("P{period}{index}"), "40.00");
            cooperative.charge_car(index, index, if period == 1 { 30_000 } else { 100_000 });
        }
        cooperative.spread_updates();
        if period == 1 {
            cooperative.call(ClosePeriod::default());
        }
    }
    cooperative.call(build_price(50, 35));
    cooperative.charge_car(0, 0, 5_000);
    cooperative.spread_updates();
    cooperative.call(ChargeBack { reference: "P11".into() });
    let correction = Correction { reference: "RENT".into(), reason: "rent".into() };
    cooperative.call(CorrectPayout { charger: "C0".into(), amount_minor: 500, correction });
    cooperative.import_names("New");
    cooperative
}

#[test]
fn damage_that_leaves_the_totals_equal_is_a_discrepancy() {
    DAMAGES.into_par_iter().for_each(|(sql, expected_text)| {
        let cooperative = create_cooperative();
        assert!(cooperative.reconcile_books().is_balanced);
        let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
        database.execute_batch(sql).unwrap();
        assert!(database.changes() > 0, "{sql}");
        for _ in 0..2 {
            let texts = Vec::from_iter(cooperative.reconcile_books().discrepancies.iter().map(ToString::to_string));
            assert!(texts.iter().any(|text| text.contains(expected_text)), "{sql}: {texts:?}");
            cooperative.call(RunDuties);
        }
        cooperative.assert_refusal(ClosePeriod::default(), "balance");
    });
}

/// Executes `sql`, which must change a row, on balanced books. Returns whether `period` or the open one has a discrepancy.
fn detect_damage(cooperative: &Cooperative, period: Option<u32>, sql: &str) -> bool {
    let is_balanced = || [None, period].into_iter().all(|period| cooperative.call(Reconcile { period }).is_balanced);
    assert!(is_balanced());
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    database.execute_batch(sql).unwrap();
    assert!(database.changes() > 0, "sql={sql}");
    !is_balanced()
}

/// The session's close is booked in the next period, and changes its row.
#[test]
fn damaged_row_of_a_closed_period_is_a_discrepancy() {
    [
        "UPDATE sessions SET cost_minor = cost_minor + 1",
        "UPDATE sessions SET start_time = start_time + 60",
        "UPDATE sale_terms SET tariff_payout_minor_per_kwh = 50",
        "UPDATE charger_totals SET session_count = 2 WHERE period = 1",
        "UPDATE payments SET amount_minor = amount_minor + 1",
        "DROP TRIGGER refuse_update_journal; UPDATE journal SET amount_minor = 1 WHERE kind = 'top-up'",
    ]
    .into_par_iter()
    .for_each(|sql| {
        let mut cooperative = create_priced_cooperative();
        let sequence = start_session(&mut cooperative, 20_000, 30_000);
        for is_closed in [false, true] {
            is_closed.then(|| cooperative.close_session(5, sequence, 10_000));
            cooperative.spread_updates();
            cooperative.call(ClosePeriod::default());
        }
        assert!(cooperative.call(Reconcile { period: Some(2) }).is_balanced);
        assert!(detect_damage(&cooperative, Some(1), sql), "{sql}");
        assert!(!cooperative.call(Reconcile { period: Some(1) }).is_balanced, "{sql}");
    });
}

#[test]
fn damaged_energy_of_an_uncollected_payment_is_a_discrepancy() {
    for column in ["value_minor", "amount_wh"] {
        let cooperative = Cooperative::new(1);
        cooperative.import_payments("A,M0,4.00");
        assert!(detect_damage(&cooperative, None, &format!("UPDATE payments SET {column} = 2 * {column}")), "{column}");
    }
}

/// The second damage leaves the sum of the transactions equal.
#[test]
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
    for amount_sql in ["2 * amount_minor", "5000 - amount_minor"] {
        let cooperative = Cooperative::new(2);
        cooperative.call(ImportBankFile { file: build_file(&statement), mapping: None });
        let sql = format!("UPDATE bank_transactions SET amount_minor = {amount_sql} WHERE member_id NOT NULL");
        assert!(detect_damage(&cooperative, None, &sql), "{sql}");
    }
}
