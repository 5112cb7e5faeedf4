//! Decides what a bank transaction is, and books it. Anything uncertain waits for a clerk.

use super::TransactionState::{Credited, Doubtful, Itemized, Outgoing, Reversed, Unmatched};
use super::bookings::Bookings;
use super::{BankTransactionRow, TransferState, Transfers};
use crate::{Result, Treasury};

/// The credits that a debit with the amount ?1, the charges ?2 and the booking time ?3 can reverse.
const REVERSIBLE_CREDITS_SQL: &str = "SELECT * FROM bank_transactions
    WHERE +amount_minor > 0 AND (+amount_minor = -?1 OR amount_minor + charges_minor = -?1 - ?2) AND +booking_time <= ?3
    AND (+state IN ('credited', 'unmatched', 'doubtful', 'refunded', 'returned') OR +state = 'reversed' AND +counterpart_id IS NULL)";

#[derive(Clone, Copy)]
pub(super) struct Matcher<'a> {
    treasury: &'a Treasury,
    bookings: Bookings<'a>,
    transfers: Transfers<'a>,
    time: i64,
}

impl<'a> Matcher<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self { treasury, bookings: Bookings::new(treasury, time), transfers: Transfers::new(treasury), time }
    }

    /// Books and saves `row`, which is unmatched or not booked.
    pub fn book_transaction(self, row: &mut BankTransactionRow) -> Result<()> {
        let reason = match row.amount_minor {
            0 => return self.bookings.set_state(row, if row.is_batch { Itemized } else { Outgoing }, None),
            _ if row.is_manual => Some("A clerk has to decide what it is.".into()),
            1.. => self.book_credit(row)?,
            _ => self.book_debit(row)?,
        };
        match reason {
            None => Ok(()),
            Some(_) if row.state == Unmatched => self.bookings.set_state(row, Unmatched, reason),
            Some(reason) => self.bookings.book_unmatched(row, reason),
        }
    }

    /// Tries the unmatched debits again, because their credits or transfers may have changed.
    pub fn rematch_debits(self) -> Result<()> {
        let sql = "SELECT * FROM bank_transactions INDEXED BY unmatched_transactions
                   WHERE state = 'unmatched' AND amount_minor < 0 AND NOT is_manual ORDER BY booking_time, id";
        self.treasury.query_rows(sql, [])?.iter_mut().try_for_each(|row| self.book_transaction(row))
    }

    /// Returns the reason why the credit needs a clerk, if it does.
    fn book_credit(self, row: &mut BankTransactionRow) -> Result<Option<String>> {
        if let Some(transfer) = self.transfers.find_returned_transfer(row)? {
            if row.order_id.is_empty() {
                return Ok(Some(format!("It may be the return of the transfer to {}.", transfer.name)));
            }
            self.transfers.mark_returned(&transfer, &row.id, self.time)?;
            return self.transfers.describe_return(&transfer, row).map(Some);
        }
        if !row.order_id.is_empty() && self.transfers.list_transfers(&row.order_id)?.is_empty() {
            return Ok(Some(
                "It returns a transfer of a lost payment file. Dismiss it, and do not enter that transfer.".into(),
            ));
        }
        if row.is_reversal || !row.order_id.is_empty() {
            return Ok(Some("The bank reversed an earlier debit.".into()));
        }
        if row.is_batch {
            return Ok(Some("No file has itemized this part of a batch. Import its camt.054, or split it.".into()));
        }
        let mut member_ids = Vec::from_iter(row.referenced_members.lines().map(str::to_owned));
        if member_ids.is_empty() {
            let sql = "SELECT member_id FROM payer_accounts WHERE iban = ?1
                       UNION SELECT holder FROM bank_accounts INDEXED BY bank_accounts_by_iban
                       WHERE iban = ?1 AND kind = 'member'";
            member_ids = self.treasury.query_rows(sql, [&row.iban])?;
        }
        match member_ids.as_slice() {
            [] => Ok(Some("No member has this reference or bank account.".into())),
            [member_id] => {
                row.member_id = Some(member_id.clone());
                self.bookings.try_credit_member(row, member_id)
            }
            _ => Ok(Some(format!("It matches several members: {}.", member_ids.join(", ")))),
        }
    }

    /// Returns the reason why the debit needs a clerk, if it does.
    fn book_debit(self, row: &mut BankTransactionRow) -> Result<Option<String>> {
        row.member_id = row.referenced_members.lines().next().map(str::to_owned);
        if row.is_reversal && row.order_id.is_empty() {
            return match self.find_reversed_credit(row)? {
                Some(mut credit) => self.bookings.reverse_credit(&mut credit, Some(row)).map(|()| None),
                None => Ok(Some("The bank reversed a payment that could not be identified.".into())),
            };
        }
        // CSV files do not mark reversals, and the cooperative's own transfers have no member reference.
        if row.member_id.is_some() && row.order_id.is_empty() {
            return Ok(Some("A debit with a member's reference may be a reversal.".into()));
        }
        let may_be_reversal = row.order_id.is_empty() && !self.list_credits(row, "iban", &row.iban)?.is_empty();
        let mut transfers = self.transfers.list_debited_transfers(row)?;
        if !transfers.is_empty() && self.transfers.is_paid_by_hand(row)? {
            transfers.clear();
        }
        // A payment by hand has the amount and the account of the rejected transfer that it replaces.
        let mut is_uncertain = row.iban.is_empty() || may_be_reversal;
        for transfer in &transfers {
            is_uncertain |= match transfer.state {
                TransferState::Rejected => !self.transfers.is_payable_again(transfer)?,
                _ => !row.end_to_end_id.is_empty(),
            };
        }
        let note = match transfers.first() {
            Some(transfer) if row.order_id.is_empty() && is_uncertain => {
                let order_id = if transfers.len() == 1 { &transfer.end_to_end_id } else { &transfer.file_id };
                let advice = match transfer.state {
                    TransferState::Rejected => {
                        " That order was rejected. Dismiss the debit if it is a payment by hand."
                    }
                    _ => "",
                };
                return Ok(Some(format!("It has the amount of the order {order_id}, but does not quote it.{advice}")));
            }
            Some(_) => Some(self.transfers.execute_transfers(&transfers, Some(&row.id), self.time)?),
            None if !row.order_id.is_empty() => return self.transfers.explain_unmatched_debit(&row.order_id).map(Some),
            None if may_be_reversal => {
                return Ok(Some("This account has paid the same amount, so it may be a reversal.".into()));
            }
            None => None,
        };
        self.bookings.set_state(row, Outgoing, note).map(|()| None)
    }

    /// Returns the credits with `value` in `column` that contradict no field of `debit`, newest first.
    fn list_credits(self, debit: &BankTransactionRow, column: &str, value: &str) -> Result<Vec<BankTransactionRow>> {
        if value.is_empty() {
            return Ok(Vec::new());
        }
        let sql = format!(
            "{REVERSIBLE_CREDITS_SQL} AND {column} = ?4 AND (?5 IN ('', iban) OR +iban = '')
             AND (?6 IN ('', reference) OR +reference = '') AND (?7 IN ('', end_to_end_id) OR +end_to_end_id = '')
             AND (?8 IN ('', referenced_members) OR +referenced_members = '' AND coalesce(member_id, ?8) = ?8)
             ORDER BY +booking_time DESC, id DESC"
        );
        let BankTransactionRow {
            amount_minor,
            charges_minor,
            booking_time,
            iban,
            reference,
            end_to_end_id,
            referenced_members,
            ..
        } = debit;
        self.treasury.query_rows(
            &sql,
            (amount_minor, charges_minor, booking_time, value, iban, reference, end_to_end_id, referenced_members),
        )
    }

    /// Uses the most specific key that finds credits. If they all belong to one member, as those of a standing order do,
    /// it takes one that a clerk has already charged back, or else the latest.
    fn find_reversed_credit(self, debit: &BankTransactionRow) -> Result<Option<BankTransactionRow>> {
        let keys = [
            ("end_to_end_id", &debit.end_to_end_id),
            ("referenced_members", &debit.referenced_members),
            ("reference", &debit.reference),
            ("iban", &debit.iban),
        ];
        for (column, value) in keys {
            let credits = self.list_credits(debit, column, value)?;
            let Some(credit) = credits.iter().find(|credit| credit.state == Reversed).or(credits.first()) else {
                continue;
            };
            let is_same_member = |other: &BankTransactionRow| {
                matches!(other.state, Credited | Reversed) && other.member_id == credit.member_id
            };
            let is_unique = credit.state != Doubtful && (credits.len() == 1 || credits.iter().all(is_same_member));
            // One account may pay for several members, also in files that name no account.
            let is_certain = is_unique && (column != "iban" || !self.has_credit_without_iban(debit)?);
            return Ok(is_certain.then(|| credit.clone()));
        }
        Ok(None)
    }

    fn has_credit_without_iban(self, debit: &BankTransactionRow) -> Result<bool> {
        let sql = format!("SELECT EXISTS ({REVERSIBLE_CREDITS_SQL} AND iban = '')");
        self.treasury.query_row(&sql, (debit.amount_minor, debit.charges_minor, debit.booking_time))
    }
}
