//! What becomes of each transfer of a payment file.

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use self::TransferState::{Executed, Rejected, Written};
use super::{BankTransactionRow, BankTransactions, BankingError};
use crate::{Account, DAY_S, Journal, Payouts, Prices, Result, Treasury};

pub(super) const FILE_ID_PREFIX: &str = "COWB";
const FILE_TIME_LENGTH: usize = "20270131235959".len();
/// How long after its file a transfer is recognized by its amount and account alone.
const MAX_UNQUOTED_AGE_S: i64 = 60 * DAY_S;
const TRANSFERS_SQL: &str = "SELECT bank_transfers.*, destination ->> 'name' AS name, time
    FROM bank_transfers JOIN payment_files USING (file_id)";

#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TransferState {
    /// In a file. Its amount is in the account `payments_in_transit`.
    Written,
    Executed,
    /// The bank has not executed it, and its amounts are payable again.
    Rejected,
    /// Executed, and credited back by `return_id`.
    Returned,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Transfer {
    pub end_to_end_id: String,
    pub file_id: String,
    /// When its file was written.
    pub time: i64,
    pub name: String,
    pub iban: String,
    pub amount_minor: i64,
    pub state: TransferState,
    /// The bank transaction that executed it.
    pub debit_id: Option<String>,
    pub return_id: Option<String>,
    /// Why it was rejected, or which rejection of a written transfer awaits a clerk.
    pub reason: Option<String>,
}

impl Transfer {
    pub(super) fn is_returnable(&self) -> bool {
        matches!(self.state, Written | Executed)
    }
}

/// Returns the first ID of a payment file or transfer in `text`, such as `COWB3-20270131120000-17`. If the
/// transfer's number may go on after a line break, it returns the ID of the file.
pub(super) fn find_order_id(text: &str) -> Option<String> {
    let text = text.to_uppercase();
    let parse_id = |suffix: &str| {
        let mut characters = suffix.chars();
        // Banks wrap lines within an ID.
        let mut unwrapped = characters.by_ref().filter(|character| !character.is_whitespace());
        let file_number = String::from_iter(unwrapped.by_ref().take_while(char::is_ascii_digit));
        let time = String::from_iter(unwrapped.take(FILE_TIME_LENGTH).filter(char::is_ascii_digit));
        let rest = characters.as_str().strip_prefix('-').unwrap_or_default();
        let mut transfer_number = String::from_iter(rest.chars().take_while(char::is_ascii_digit));
        if rest[transfer_number.len()..].trim_start().starts_with(|character: char| character.is_ascii_digit()) {
            transfer_number.clear();
        }
        let id = format!("{FILE_ID_PREFIX}{file_number}-{time}-{transfer_number}");
        (!file_number.is_empty() && time.len() == FILE_TIME_LENGTH).then(|| id.trim_end_matches('-').to_owned())
    };
    text.split(FILE_ID_PREFIX).skip(1).find_map(parse_id)
}

/// Returns whether `text` has `id`, which may be wrapped. It ends neither within a number nor in the start of a date or
/// an amount.
fn contains_id(text: &str, id: &str) -> bool {
    let text = text.to_uppercase();
    let is_separator = |character| ".,/:-".contains(character);
    let starts_with_digit = |text: &str| text.starts_with(|character: char| character.is_ascii_digit());
    text.match_indices(FILE_ID_PREFIX).any(|(start, _)| {
        let suffix = &text[start..];
        let Some(rest) = id.chars().try_fold(suffix, |rest, character| rest.trim_start().strip_prefix(character))
        else {
            return false;
        };
        let before_digits =
            suffix[..suffix.len() - rest.len()].trim_end_matches(|character: char| character.is_ascii_digit());
        let is_date = before_digits.ends_with(char::is_whitespace)
            && !before_digits.trim_end().ends_with('-')
            && rest.strip_prefix(is_separator).is_some_and(starts_with_digit);
        !(starts_with_digit(rest) || is_date)
    })
}

/// Removes the transfers that fail `is_match`, unless all do.
fn narrow_transfers(transfers: &mut Vec<Transfer>, is_match: impl Fn(&Transfer) -> bool) {
    if transfers.iter().any(&is_match) {
        transfers.retain(is_match);
    }
}

fn sum_amounts(transfers: &[Transfer]) -> i64 {
    transfers.iter().map(|transfer| transfer.amount_minor).sum()
}

/// An `order_id` is the ID of a payment file, or the end-to-end ID of one transfer.
#[derive(Clone, Copy)]
pub struct Transfers<'a> {
    treasury: &'a Treasury,
}

impl<'a> Transfers<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_transfers(self, order_id: &str) -> Result<Vec<Transfer>> {
        let sql = format!(
            "{TRANSFERS_SQL} WHERE bank_transfers.file_id = ?1 OR end_to_end_id = ?1 ORDER BY bank_transfers.rowid"
        );
        self.treasury.query_rows(&sql, [order_id])
    }

    /// Returns the transfers of the order that satisfy `is_eligible`. There is at least one.
    pub(super) fn select_transfers(
        self,
        order_id: &str,
        action: &'static str,
        is_eligible: impl Fn(&Transfer) -> bool,
    ) -> Result<Vec<Transfer>> {
        let mut transfers = self.list_transfers(order_id)?;
        let transfer = transfers.iter().min_by_key(|transfer| transfer.state == Rejected);
        let state = transfer.ok_or_else(|| BankingError::UnknownPaymentFile(order_id.into()))?.state.into();
        transfers.retain(is_eligible);
        if transfers.is_empty() {
            return Err(BankingError::InvalidTransferState { order_id: order_id.into(), state, action }.into());
        }
        Ok(transfers)
    }

    /// Books the written transfers of an order as executed, before a statement shows it. Returns their sum.
    pub fn confirm_order(self, order_id: &str, time: i64) -> Result<i64> {
        // It undoes a rejection only if the order is nothing but that: one transfer, or a file that was refused whole.
        let is_rejected = self.list_transfers(order_id)?.iter().all(|transfer| transfer.state == Rejected);
        let state = if is_rejected { Rejected } else { Written };
        let transfers = self.select_transfers(order_id, "confirmed", |transfer| transfer.state == state)?;
        self.execute_transfers(&transfers, None, time).map(|_| sum_amounts(&transfers))
    }

    /// Makes the amounts of an order payable again, except those that a statement has shown as debited. `order_id` may
    /// also be a reference of `Payouts::mark_paid`. Returns their sum.
    pub(super) fn reject_order(self, order_id: &str, reason: &str, time: i64) -> Result<i64> {
        if self.list_transfers(order_id)?.is_empty() {
            let ids = self.treasury.query_rows("SELECT id FROM payables WHERE file_id = nullif(?, '')", [order_id])?;
            if !ids.is_empty() {
                return Payouts::new(self.treasury).reopen_payables(&ids, order_id, Account::Bank, time);
            }
        }
        let is_rejectable =
            |transfer: &Transfer| matches!(transfer.state, Written | Executed) && transfer.debit_id.is_none();
        let transfers = self.select_transfers(order_id, "rejected", is_rejectable)?;
        for transfer in &transfers {
            let account = if transfer.state == Written { Account::PaymentsInTransit } else { Account::Bank };
            Payouts::new(self.treasury).reopen_payables(
                &self.list_payable_ids(transfer)?,
                &transfer.file_id,
                account,
                time,
            )?;
            let sql = "UPDATE bank_transfers SET state = 'rejected', reason = ? WHERE end_to_end_id = ?";
            self.treasury.execute(sql, (reason, &transfer.end_to_end_id))?;
        }
        Ok(sum_amounts(&transfers))
    }

    fn list_payable_ids(self, transfer: &Transfer) -> Result<Vec<i64>> {
        self.treasury
            .query_rows("SELECT payable FROM transfer_payables WHERE end_to_end_id = ?", [&transfer.end_to_end_id])
    }

    /// Returns whether `transfer` was rejected, and nothing else has paid its amounts since.
    pub(super) fn is_payable_again(self, transfer: &Transfer) -> Result<bool> {
        let sql =
            "SELECT count(file_id) = 0 FROM transfer_payables JOIN payables ON id = payable WHERE end_to_end_id = ?";
        Ok(transfer.state == Rejected && self.treasury.query_row(sql, [&transfer.end_to_end_id])?)
    }

    /// Returns whether the end-to-end ID of `debit` is a reference of `Payouts::mark_paid`.
    pub(super) fn is_paid_by_hand(self, debit: &BankTransactionRow) -> Result<bool> {
        let sql = "SELECT count(*) > 0 FROM payables WHERE file_id = nullif(?, '') COLLATE NOCASE";
        Ok(debit.order_id.is_empty() && self.treasury.query_row(sql, [&debit.end_to_end_id])?)
    }

    fn post_execution(self, transfer: &Transfer, kind: &str, sign: i64, time: i64) -> Result<()> {
        let entry = Journal::new(self.treasury)
            .begin_entry(kind, time)
            .with_party(&transfer.name)
            .with_reference(&transfer.end_to_end_id);
        entry.post(Account::PaymentsInTransit, Account::Bank, sign * transfer.amount_minor)
    }

    /// Books transfers that have no debit yet as executed. Returns a note for the debit.
    pub(super) fn execute_transfers(self, transfers: &[Transfer], debit_id: Option<&str>, time: i64) -> Result<String> {
        for transfer in transfers {
            if transfer.state == Rejected {
                self.revoke_rejection(transfer, time)?;
            }
            if matches!(transfer.state, Written | Rejected) {
                self.post_execution(transfer, "transfer executed", 1, time)?;
            }
            let sql = "UPDATE bank_transfers SET state = iif(state = 'returned', state, 'executed'), debit_id = ?, reason = NULL
                       WHERE end_to_end_id = ?";
            self.treasury.execute(sql, (debit_id, &transfer.end_to_end_id))?;
        }
        let remark = match transfers.iter().any(|transfer| transfer.state == Rejected) {
            true => ", which was marked as rejected. Whoever has been paid again since then owes that amount",
            false => "",
        };
        Ok(format!("Executes {}{remark}.", transfers[0].file_id))
    }

    /// Makes a rejected transfer written again.
    pub(super) fn reinstate_transfer(self, transfer: &Transfer, time: i64) -> Result<()> {
        self.revoke_rejection(transfer, time)?;
        let sql = "UPDATE bank_transfers SET state = 'written', reason = NULL WHERE end_to_end_id = ?";
        self.treasury.execute(sql, [&transfer.end_to_end_id]).map(drop)
    }

    /// Settles the payables of a rejected transfer after all. One that has been settled since becomes its payee's debt.
    fn revoke_rejection(self, transfer: &Transfer, time: i64) -> Result<()> {
        let copy_sql = "INSERT INTO payables SELECT NULL, kind, period, charger, payee, member_id, reference, ? * amount_minor, NULL
                        FROM payables WHERE id = ? AND file_id IS NOT NULL RETURNING id";
        for id in self.list_payable_ids(transfer)? {
            if let Some(debt_id) = self.treasury.find_row::<i64>(copy_sql, (-1, id))? {
                let row = (debt_id, id, &transfer.end_to_end_id);
                self.treasury.execute("INSERT INTO repeated_payments VALUES (?, ?, ?)", row)?;
            }
            let unpaid_id = self.treasury.find_row(copy_sql, (1, id))?.unwrap_or(id);
            let sql = "UPDATE transfer_payables SET payable = ? WHERE end_to_end_id = ? AND payable = ?";
            self.treasury.execute(sql, (unpaid_id, &transfer.end_to_end_id, id))?;
            Payouts::new(self.treasury).settle_payables(
                &[unpaid_id],
                &transfer.file_id,
                Account::PaymentsInTransit,
                time,
            )?;
        }
        Ok(())
    }

    /// Returns the ID of each transfer whose payee has been paid twice and still owes that, with a sentence about it.
    pub fn list_repeated_payments(self) -> Result<Vec<(String, String)>> {
        let sql = "SELECT end_to_end_id, destination ->> 'name', -sum(debt.amount_minor) FROM repeated_payments
                   CROSS JOIN payables AS debt ON debt.id = repeated_payments.debt
                   CROSS JOIN payables AS second ON second.id = repeated_payments.payable
                   CROSS JOIN bank_transfers USING (end_to_end_id)
                   WHERE debt.file_id IS NULL AND second.file_id NOT NULL AND state != 'rejected'
                   GROUP BY end_to_end_id HAVING sum(debt.amount_minor) < 0";
        let describe_payment = |(id, name, amount_minor): (String, String, i64)| {
            let amount = Prices::new(self.treasury).get_currency()?.format_amount(amount_minor);
            let message = format!(
                "{name} is paid twice and owes {amount}: the bank has executed the rejected transfer {id}, which was \
                 paid again. The next payment file deducts it"
            );
            Ok((id, message))
        };
        self.treasury.query_rows(sql, [])?.into_iter().map(describe_payment).collect()
    }

    /// A return proves the execution, even before the debit is imported.
    pub(super) fn mark_returned(self, transfer: &Transfer, credit_id: &str, time: i64) -> Result<()> {
        if transfer.state == Written {
            self.post_execution(transfer, "transfer executed", 1, time)?;
        }
        let sql = "UPDATE bank_transfers SET state = 'returned', return_id = ? WHERE end_to_end_id = ?";
        self.treasury.execute(sql, (credit_id, &transfer.end_to_end_id)).map(drop)
    }

    /// Undoes what the bank transaction `id` has proven about transfers.
    pub(super) fn unlink_transaction(self, id: &str, time: i64) -> Result<()> {
        let sql = format!("{TRANSFERS_SQL} WHERE debit_id = ? AND state = 'executed'");
        for transfer in self.treasury.query_rows(&sql, [id])? {
            self.post_execution(&transfer, "execution undone", -1, time)?;
        }
        let sql = "UPDATE bank_transfers SET state = iif(state = 'executed', 'written', state), debit_id = NULL WHERE debit_id = ?";
        self.treasury.execute(sql, [id])?;
        self.treasury
            .execute("UPDATE bank_transfers SET state = 'executed', return_id = NULL WHERE return_id = ?", [id])
            .map(drop)
    }

    pub(super) fn find_marked_transfer(self, credit: &BankTransactionRow) -> Result<Option<Transfer>> {
        self.treasury.find_row(&format!("{TRANSFERS_SQL} WHERE return_id = ?"), [&credit.id])
    }

    /// Returns what the banks have deducted from the transfer that `credit` is marked to return. Charges that are not
    /// itemized are less than the credit, and a credit that a clerk has split has none.
    pub(super) fn compute_return_charges(self, credit: &BankTransactionRow) -> Result<i64> {
        let Some(transfer) = self.find_marked_transfer(credit)? else { return Ok(0) };
        let difference_minor = transfer.amount_minor - credit.amount_minor;
        let is_split = credit.is_split_part() || BankTransactions::new(self.treasury).has_split_parts(&credit.id)?;
        let is_charges = difference_minor == credit.charges_minor || difference_minor < credit.amount_minor;
        Ok(if is_charges && !is_split { difference_minor } else { 0 })
    }

    /// Returns the note for a credit that is marked to return `transfer`.
    pub(super) fn describe_return(self, transfer: &Transfer, credit: &BankTransactionRow) -> Result<String> {
        let difference_minor = transfer.amount_minor - credit.amount_minor;
        let amount = Prices::new(self.treasury).get_currency()?.format_amount(difference_minor);
        let remark = match self.compute_return_charges(credit)? {
            _ if difference_minor == 0 => String::new(),
            0 => format!(", except for {amount}, which is not paid again"),
            _ => format!(", less charges of {amount}, which the cooperative bears"),
        };
        Ok(format!(
            "The bank returned the transfer to {}{remark}. Correct the account, then pay it again.",
            transfer.name
        ))
    }

    /// Returns the transfer that `credit` is marked to return or quotes, or else a recent one of its amount to its account.
    pub(super) fn find_returned_transfer(self, credit: &BankTransactionRow) -> Result<Option<Transfer>> {
        if let marked @ Some(_) =
            self.find_marked_transfer(credit)?.filter(|marked| credit.amount_minor <= marked.amount_minor)
        {
            return Ok(marked);
        }
        let mut transfers = match &*credit.order_id {
            "" if !credit.referenced_members.is_empty() => return Ok(None),
            "" => self.treasury.query_rows(
                &format!("{TRANSFERS_SQL} WHERE amount_minor = ? AND iban = ? AND time >= ? ORDER BY time DESC"),
                (credit.amount_minor + credit.charges_minor, &credit.iban, credit.booking_time - MAX_UNQUOTED_AGE_S),
            )?,
            _ => self.list_quoted_transfers(credit)?,
        };
        transfers.retain(|transfer| transfer.is_returnable() && credit.amount_minor <= transfer.amount_minor);
        let is_ambiguous = !credit.order_id.is_empty() && transfers.len() > 1;
        Ok(transfers.into_iter().next().filter(|_| !is_ambiguous))
    }

    /// Returns the transfers that `credit` may return, given the order that it quotes. A message may have lost the last
    /// digits of an ID, so the account and the amount must not point to a transfer whose ID is longer.
    fn list_quoted_transfers(self, credit: &BankTransactionRow) -> Result<Vec<Transfer>> {
        let quoted = self.list_transfers(&credit.order_id)?;
        let is_quoted = |transfer: &Transfer| transfer.end_to_end_id == credit.order_id;
        let Some(first) = quoted.first() else { return Ok(quoted) };
        if is_quoted(first) && credit.end_to_end_id.eq_ignore_ascii_case(&credit.order_id) {
            return Ok(quoted);
        }
        let mut transfers = self.list_transfers(&first.file_id)?;
        transfers.retain(|transfer| transfer.end_to_end_id.starts_with(&credit.order_id));
        let has_account = |transfer: &Transfer| transfer.iban == credit.iban;
        let has_amount =
            |transfer: &Transfer| [0, credit.charges_minor].contains(&(transfer.amount_minor - credit.amount_minor));
        narrow_transfers(&mut transfers, has_account);
        if transfers.iter().any(is_quoted) {
            narrow_transfers(&mut transfers, has_amount);
            transfers.retain(is_quoted);
            return Ok(transfers);
        }
        let is_in_text = |transfer: &Transfer| contains_id(&credit.text, &transfer.end_to_end_id);
        let has_amount_match = transfers.iter().any(has_amount);
        narrow_transfers(&mut transfers, is_in_text);
        narrow_transfers(&mut transfers, has_amount);
        let is_single = transfers.len() == 1;
        transfers.retain(|transfer| {
            let is_identified = is_single && (credit.iban.is_empty() || is_in_text(transfer) && !has_amount_match);
            is_identified || has_account(transfer) || has_amount(transfer)
        });
        Ok(transfers)
    }

    /// Returns the transfers without a debit whose sum is the amount of `debit`: one transfer, or the rest of one file.
    pub(super) fn list_debited_transfers(self, debit: &BankTransactionRow) -> Result<Vec<Transfer>> {
        let mut transfers = match &*debit.order_id {
            "" => self.treasury.query_rows(
                &format!(
                    "{TRANSFERS_SQL} WHERE debit_id IS NULL AND time BETWEEN ? AND ? ORDER BY bank_transfers.rowid"
                ),
                (debit.booking_time - MAX_UNQUOTED_AGE_S, debit.booking_time + DAY_S),
            )?,
            order_id => self.list_transfers(order_id)?,
        };
        transfers.retain(|transfer| transfer.debit_id.is_none());
        let accepted = Vec::from_iter(transfers.iter().filter(|transfer| transfer.state != Rejected).cloned());
        let is_match = |group: &&[Transfer]| {
            [0, debit.charges_minor].contains(&(-debit.amount_minor - sum_amounts(group)))
                && group.iter().all(|transfer| {
                    transfer.end_to_end_id == debit.order_id || ["", &transfer.iban].contains(&&*debit.iban)
                })
        };
        for transfers in [accepted, transfers] {
            let files = transfers.chunk_by(|left, right| left.file_id == right.file_id).filter(|file| file.len() > 1);
            match Vec::from_iter(transfers.chunks(1).chain(files).filter(is_match))[..] {
                [] => {}
                [group] => return Ok(group.into()),
                // The bank may have rejected one of several equal transfers.
                _ => break,
            }
        }
        Ok(Vec::new())
    }

    pub(super) fn explain_unmatched_debit(self, order_id: &str) -> Result<String> {
        let transfers = self.list_transfers(order_id)?;
        Ok(if transfers.is_empty() {
            "A payment file that is missing from these books has paid this. Enter its lost transfers, then dismiss it."
                .into()
        } else if transfers.iter().all(|transfer| transfer.debit_id.is_some()) {
            format!("The order {order_id} has been debited before. This is a duplicate, or the bank has paid it twice.")
        } else {
            format!(
                "It pays part of the order {order_id}. Reject what the bank has refused, or link it to its transfer."
            )
        })
    }
}
