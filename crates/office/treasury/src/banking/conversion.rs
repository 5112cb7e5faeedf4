//! Converts the bank transactions and transfers of schema version 2. It books nothing.

use cowbridge_bank::{BankTransaction, ReferenceIndex};

use super::TransactionState::{Chargeback, Credited, Dismissed, Itemized, Outgoing, Refunded, Reversed, Unmatched};
use super::payment_list::convert_payment;
use super::reports::{Report, ReportKind, Reports};
use super::{BankTransactionRow, BankTransactions, Destination, PaymentFiles};
use crate::accounting::payments::Payment;
use crate::{NewPayment, Payments, Payouts, Result, Searcher, Treasury};

pub(crate) fn convert_version_2(treasury: &Treasury) -> Result<()> {
    convert_transactions(treasury)?;
    convert_listed_payments(treasury)?;
    link_chargebacks(treasury)?;
    let file_ids: Vec<String> = treasury.query_rows("SELECT file_id FROM payment_files", [])?;
    file_ids.iter().try_for_each(|file_id| convert_payment_file(treasury, file_id))?;
    treasury.execute_batch(
        "UPDATE bank_reports SET has_utc_date = 1;
         UPDATE bank_transfers SET debit_id = id FROM bank_transactions
         WHERE order_id != '' AND order_id IN (bank_transfers.end_to_end_id, file_id) AND bank_transactions.amount_minor < 0;
         UPDATE bank_transfers SET state = 'returned', return_id = id FROM bank_transactions
         WHERE bank_transactions.end_to_end_id = bank_transfers.end_to_end_id AND bank_transactions.amount_minor > 0",
    )
}

/// Returns the bank's reference in an ID such as `2027-01-05/C/4711#2`, unless it is the digest of `content`.
fn extract_reference(id: &str, content: &BankTransaction) -> String {
    let reference = id.splitn(3, '/').nth(2).unwrap_or_default();
    let reference = reference.rsplit_once('#').map_or(reference, |(reference, _)| reference);
    if reference == content.compute_content_digest() { String::new() } else { reference.into() }
}

/// Version 2 left a transaction credited when its payment was voided, refunded or charged back by hand.
fn copy_payment_state(row: &mut BankTransactionRow, payment: &Payment) {
    (row.payment_key, row.member_id) = (Some(payment.match_key.clone()), payment.member_id.clone());
    row.state = match payment.void_kind.as_deref() {
        None => Credited,
        Some("refunded") => Refunded,
        Some("charged back") => Reversed,
        Some(_) => Dismissed,
    };
    row.previous_state = (row.state == Reversed).then_some(Credited);
}

fn convert_transactions(treasury: &Treasury) -> Result<()> {
    let (transactions, reports, member_ids) =
        (BankTransactions::new(treasury), Reports::new(treasury), Searcher::new(treasury).list_member_ids()?);
    let references = ReferenceIndex::new(member_ids.iter().map(String::as_str));
    for entry_id in treasury.query_rows::<String>("SELECT DISTINCT entry_id FROM bank_transactions", [])? {
        let sql = "SELECT * FROM bank_transactions WHERE entry_id = ? ORDER BY id != entry_id, rowid";
        let mut rows: Vec<BankTransactionRow> = treasury.query_rows(sql, [&entry_id])?;
        let (is_batch, has_total) = (rows.len() > 1, rows[0].id == entry_id);
        let total_minor = if has_total { rows[0].amount_minor } else { rows.iter().map(|row| row.amount_minor).sum() };
        if is_batch && !has_total && transactions.find_transaction(&entry_id)?.is_none() {
            let BankTransactionRow { source, booking_time, .. } = rows[0].clone();
            let (id, entry_id) = (entry_id.clone(), entry_id.clone());
            rows.insert(
                0,
                BankTransactionRow {
                    id,
                    entry_id,
                    source,
                    booking_time,
                    amount_minor: total_minor,
                    state: Dismissed,
                    ..Default::default()
                },
            );
        }
        for mut row in rows {
            row.resolve_references(&references, "", &[]);
            let content = BankTransaction {
                amount_minor: row.amount_minor,
                counterparty_name: row.name.clone(),
                counterparty_iban: row.iban.clone(),
                reference: row.reference.clone(),
                text: row.text.clone(),
                ..BankTransaction::default()
            };
            let [mut bank_reference, mut entry_reference] =
                [&row.id, &entry_id].map(|id| extract_reference(id, &content));
            if bank_reference == entry_reference {
                if row.source == "camt" { &mut bank_reference } else { &mut entry_reference }.clear();
            }
            row.is_batch = is_batch && row.id == entry_id;
            let kind = match (row.is_batch, is_batch) {
                (true, _) => ReportKind::Batch,
                (_, true) => ReportKind::Item,
                _ => ReportKind::Entry,
            };
            reports.add_report(&row.id, &Report { bank_reference, entry_reference, ..Report::new(&row, "", kind) })?;
            match (row.state, Payments::new(treasury).list_payments(&row.id)?.pop()) {
                (Credited | Reversed, Some(payment)) => copy_payment_state(&mut row, &payment),
                (Dismissed | Outgoing, _) if row.is_batch => (row.state, row.amount_minor) = (Itemized, 0),
                // Whether the bank marked it as a reversal is not stored.
                (Unmatched, _) => row.is_manual = row.amount_minor < 0,
                _ => {}
            }
            transactions.save_transaction(&row)?;
        }
    }
    Ok(())
}

fn convert_listed_payments(treasury: &Treasury) -> Result<()> {
    let (transactions, reports) = (BankTransactions::new(treasury), Reports::new(treasury));
    let sql = "SELECT * FROM payments WHERE kind = 'bank' AND void_kind IS NOT 'void'
               AND NOT EXISTS (SELECT 1 FROM bank_transactions WHERE payment_key = match_key)";
    for payment in treasury.query_rows::<Payment>(sql, [])? {
        let listed = NewPayment {
            id: payment.reference.clone(),
            member_id: payment.format_owner(),
            amount_minor: payment.amount_minor,
            booking_time: payment.is_dated.then_some(payment.time),
            utc_time: None,
            text: payment.text.clone(),
        };
        let (mut row, report) = convert_payment(&listed, "", payment.time);
        transactions.make_id_unique(&mut row)?;
        copy_payment_state(&mut row, &payment);
        reports.add_report(&row.id, &report)?;
        transactions.save_transaction(&row)?;
    }
    Ok(())
}

fn link_chargebacks(treasury: &Treasury) -> Result<()> {
    let sql = "SELECT * FROM bank_transactions WHERE state = ? ORDER BY note IS NULL, booking_time";
    let mut credits: Vec<BankTransactionRow> = treasury.query_rows(sql, [<&str>::from(Reversed)])?;
    for debit in treasury.query_rows::<BankTransactionRow>(sql, [<&str>::from(Chargeback)])? {
        let is_reversed = |credit: &BankTransactionRow| match &debit.note {
            Some(note) => *note == format!("Reverses {}.", credit.id),
            None => (&credit.member_id, credit.amount_minor) == (&debit.member_id, -debit.amount_minor),
        };
        if let Some(index) = credits.iter().position(is_reversed) {
            let sql = "UPDATE bank_transactions SET counterpart_id = iif(id = ?1, ?2, ?1) WHERE id IN (?1, ?2)";
            treasury.execute(sql, (&debit.id, credits.remove(index).id))?;
        }
    }
    Ok(())
}

/// Version 2 stored only the file of each payable. Its transfer is the one with the same payee.
fn convert_payment_file(treasury: &Treasury, file_id: &str) -> Result<()> {
    let (files, mut destinations) = (PaymentFiles::new(treasury), Vec::new());
    for (id, iban, amount_minor) in cowbridge_bank::list_ordered_transfers(file_id, &files.get_contents(file_id)?)? {
        let sql = "UPDATE bank_transfers SET iban = ?, amount_minor = ? WHERE end_to_end_id = ? RETURNING destination";
        let destination: Destination =
            serde_json::from_str(&treasury.query_row::<String>(sql, (iban, amount_minor, &id))?)?;
        destinations.push((id, destination));
    }
    for payable in Payouts::new(treasury).list_settled_payables(file_id)? {
        let current = files.get_destination(&payable)?;
        if let Some((id, _)) = destinations.iter().max_by_key(|(_, destination)| destination.rank_similarity(&current))
        {
            treasury.execute("INSERT INTO transfer_payables VALUES (?, ?)", (id, payable.id))?;
        }
    }
    Ok(())
}
