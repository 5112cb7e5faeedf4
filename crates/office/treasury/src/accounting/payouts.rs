//! What the cooperative owes: hosts' payouts, and the payables that a bank order settles.

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::accounting::hosts::Hosts;
use crate::accounting::journal::EntryBuilder;
use crate::accounting::payments::Payment;
use crate::accounting::withholdings::Withholdings;
use crate::{
    Account, ChargerIndex, Correction, Currency, DAY_S, Journal, LostTransfers, Periods, Prices, Result, Treasury,
    TreasuryError, format_decimal,
};

#[derive(Debug, Deserialize, Serialize)]
pub struct Payout {
    pub charger: String,
    pub payee: Option<String>,
    pub session_count: u32,
    pub sold_wh: i64,
    pub correction_minor: i64,
    /// Withheld in earlier periods, and released in this one.
    pub released_minor: i64,
    /// Sales, corrections and releases.
    pub payable_minor: i64,
    /// What would be payable too if the charger were not convicted.
    pub withheld_minor: i64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PayableKind {
    /// One charger's payout for a closed period. Corrections can make it negative.
    Payout,
    Refund,
    /// A payment that matched no member. Its `reference` is the bank's transaction ID.
    Return,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Payable {
    pub id: i64,
    pub kind: PayableKind,
    pub period: u32,
    pub charger: Option<String>,
    /// The host, or the member's name.
    pub payee: Option<String>,
    pub member_id: Option<String>,
    pub reference: Option<String>,
    pub amount_minor: i64,
    /// For the refund of a closed account: its credit at chargers whose recall is not final. No payment file has it yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecalled_wh: Option<i64>,
}

/// Returns why a refund with `unrecalled_wh` waits.
pub fn describe_awaited_recall(unrecalled_wh: i64) -> String {
    format!("chargers have not confirmed yet that {} kWh of the credit are unspent", format_decimal(unrecalled_wh, 3))
}

pub(crate) const PAYOUT_COLUMNS_SQL: &str = "SELECT name AS charger, payee, session_count, sold_wh, correction_minor,
    released_minor, payable_minor, withheld_minor";

/// A charger that had no payee at the close gets the one that is imported later.
pub(super) const PAYABLES_SQL: &str =
    "SELECT id, kind, period, name AS charger, coalesce(payables.payee, sites.payee) AS payee,
    member_id, reference, amount_minor,
    (SELECT energy_wh FROM members JOIN awaited_recalls USING (driver)
     WHERE member_id = payables.member_id AND coalesce(reference LIKE 'dispute %', 1)) AS unrecalled_wh
    FROM payables LEFT JOIN chargers USING (charger) LEFT JOIN sites USING (name)";

/// Identifies money that goes back to a member or a payer.
pub(crate) struct Repayment {
    kind: &'static str,
    member: Option<String>,
    pub reference: Option<String>,
}

impl Repayment {
    pub fn for_account(member: String) -> Self {
        Self { kind: "refund", member: Some(member), reference: None }
    }

    pub fn for_reference(member: String, reference: String) -> Self {
        Self { reference: Some(reference), ..Self::for_account(member) }
    }

    pub fn for_payment(payment: &Payment) -> Self {
        Self::for_reference(payment.format_owner(), payment.reference.clone())
    }

    /// What a member has repaid beyond their debt.
    pub fn for_overpayment(member: String) -> Self {
        Self::for_reference(member, "surplus credit".into())
    }

    pub fn for_transaction(id: &str) -> Self {
        Self { kind: "return", member: None, reference: Some(id.into()) }
    }

    /// Returns the sums of all its payables, and of the unpaid ones.
    pub fn sum_amounts(&self, treasury: &Treasury) -> Result<(i64, i64)> {
        let sql =
            "SELECT coalesce(sum(amount_minor), 0), coalesce(sum(amount_minor * (file_id IS NULL)), 0) FROM payables
                   WHERE kind = ? AND member_id IS ? AND reference IS ?";
        treasury.query_row(sql, (self.kind, &self.member, &self.reference))
    }

    /// A negative amount cancels what is unpaid. Beyond that it is the payee's debt, which later transfers repay.
    pub fn add_amount(&self, treasury: &Treasury, amount_minor: i64) -> Result<()> {
        let sql = "INSERT INTO payables SELECT NULL, ?1, period, NULL, (SELECT name FROM members WHERE member_id = ?2),
                   ?2, ?3, ?4, NULL FROM open_period WHERE ?4 != 0";
        treasury.execute(sql, (self.kind, &self.member, &self.reference, amount_minor))?;
        if self.sum_amounts(treasury)?.1 == 0 {
            let sql = "UPDATE payables SET file_id = '' WHERE file_id IS NULL AND kind = ? AND member_id IS ? AND reference IS ?";
            treasury.execute(sql, (self.kind, &self.member, &self.reference))?;
        }
        self.member.as_ref().map_or(Ok(()), |member| LostTransfers::new(treasury).settle_paid_refunds(member))
    }
}

#[derive(Clone, Copy)]
pub struct Payouts<'a> {
    treasury: &'a Treasury,
}

impl<'a> Payouts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    fn get_charger(self, name: &str) -> Result<ChargerId> {
        let charger = ChargerIndex::new(self.treasury).find_charger(name)?;
        charger.map(|(charger, _)| charger).ok_or_else(|| TreasuryError::UnknownCharger(name.into()))
    }

    /// Returns the totals of the chargers with sales, corrections or releases in `period`, one for each host.
    pub fn list_payouts(self, period: Option<u32>) -> Result<(Currency, Vec<Payout>)> {
        let sql = format!("{PAYOUT_COLUMNS_SQL} FROM host_payouts WHERE period = ? ORDER BY name, payee");
        Ok((
            Prices::new(self.treasury).get_currency()?,
            self.treasury.query_rows(&sql, [Periods::new(self.treasury).resolve_period(period)?])?,
        ))
    }

    /// Books what hosts have earned since the last call. The input VAT of a late statement is no part of that.
    pub(crate) fn accrue_payouts(self, time: i64) -> Result<()> {
        let amount_minor = self.treasury.query_row(
            "SELECT (SELECT coalesce(sum(payable_minor + withheld_minor - released_minor), 0) FROM open_payouts)
                  - (SELECT coalesce(sum(change_minor), 0) FROM account_totals WHERE account = ?1 AND period IN open_period)
                  - (SELECT coalesce(sum(iif(credit = ?1, amount_minor, -amount_minor)), 0) FROM journal
                     WHERE kind = 'input VAT' AND period IN open_period)",
            [Account::HostCosts.get_name()],
        )?;
        Journal::new(self.treasury).begin_entry("sessions", time).post(
            Account::HostCosts,
            Account::OwedToHosts,
            amount_minor,
        )
    }

    /// Adds `amount_minor`, which may be negative, to a charger's payout in the open period.
    pub fn correct_payout(self, name: &str, amount_minor: i32, correction: &Correction, time: i64) -> Result<()> {
        self.correct_host_payout(self.get_charger(name)?, None, amount_minor, correction, time)
    }

    /// Like [`Self::correct_payout`], for a `payee` who may no longer have the charger. `None` is the present host.
    pub(crate) fn correct_host_payout(
        self,
        charger: ChargerId,
        payee: Option<&str>,
        amount_minor: i32,
        correction: &Correction,
        time: i64,
    ) -> Result<()> {
        let reference = normalize_identifier(&correction.reference);
        let sql = "SELECT charger, amount_minor FROM payout_corrections WHERE reference = ?";
        match self.treasury.find_row::<(ChargerId, i32)>(sql, [&reference])? {
            Some(stored) if stored == (charger, amount_minor) => Ok(()),
            Some(_) => Err(TreasuryError::ReferenceReused(reference)),
            None => {
                let sql = "INSERT INTO payout_corrections SELECT ?, period, ?, ?, ? FROM open_period";
                self.treasury.execute(sql, (&reference, charger, amount_minor, &correction.reason))?;
                let sql = "INSERT INTO former_host_earnings SELECT period, charger, ?2, NULL, ?3, 0, 0, ?4, 0, 0, 0
                           FROM open_period, chargers JOIN sites USING (name) WHERE charger = ?1 AND payee != ?2";
                self.treasury.execute(sql, (charger, payee, &reference, amount_minor))?;
                let name: String = self.treasury.query_row("SELECT name FROM chargers WHERE charger = ?", [charger])?;
                let entry = Journal::new(self.treasury)
                    .begin_entry("payout correction", time)
                    .with_party(&name)
                    .with_reference(&reference);
                entry.post(Account::HostCosts, Account::OwedToHosts, amount_minor.into())
            }
        }
    }

    /// Gives the open period's corrections for a host's sales to that host, whoever has the charger or has taken earnings.
    pub(crate) fn attribute_host_corrections(self, charger: ChargerId) -> Result<()> {
        let hosts_sql = "WITH hosts AS (SELECT reference, payee FROM rate_corrections WHERE charger = ?1
                                        UNION ALL SELECT reference, payee FROM date_corrections WHERE charger = ?1)";
        for sql in [
            "DELETE FROM former_host_earnings
             WHERE period IN open_period AND charger = ?1 AND reference IN (SELECT reference FROM hosts)",
            "INSERT INTO former_host_earnings SELECT period, charger, payee, NULL, reference, 0, 0, amount_minor, 0, 0, 0
             FROM hosts CROSS JOIN payout_corrections USING (reference)
             WHERE period IN open_period AND payee != (SELECT payee FROM chargers JOIN sites USING (name) WHERE charger = ?1)",
        ] {
            self.treasury.execute(&format!("{hosts_sql} {sql}"), [charger])?;
        }
        Ok(())
    }

    /// Withholds the unpaid payouts of chargers that were convicted after the close, or whose misdated sales were found
    /// after it. A payout that holds a release has been decided on.
    pub fn withhold_unpaid_payouts(self, time: i64) -> Result<()> {
        Withholdings::new(self.treasury, time).withhold_unpaid_payouts()
    }

    /// Adds all that closed periods have withheld from a charger to its payout in the open period, or if `is_forfeited`
    /// sets it against the cooperative's losses. Returns the amount.
    pub fn release_payout(self, name: &str, is_forfeited: bool, time: i64) -> Result<i64> {
        let charger = self.get_charger(name)?;
        let sql = "SELECT coalesce(sum(amount_minor), 0) FROM withheld_payouts WHERE charger = ?";
        let withheld_minor: i64 = self.treasury.query_row(sql, [charger])?;
        if withheld_minor > 0 {
            // Version 0.3.0 has withheld payouts without this.
            Withholdings::new(self.treasury, time).reimburse_deducted_closes(charger)?;
        }
        let has_decided_sales = crate::MisdatedSales::new(self.treasury).decide_closed_sales(charger)?;
        let amount_minor = self.treasury.query_row(sql, [charger])?;
        if amount_minor == 0 {
            // An error would roll back that decision, or a reimbursement of all that was withheld.
            return if withheld_minor > 0 || has_decided_sales {
                Ok(0)
            } else {
                Err(TreasuryError::NothingWithheld(name.into()))
            };
        }
        if !is_forfeited {
            Hosts::new(self.treasury).attribute_release(charger, amount_minor)?;
        }
        self.treasury.execute(
            "INSERT INTO payout_releases SELECT period, ?, ?, ? FROM open_period",
            (charger, amount_minor, is_forfeited),
        )?;
        crate::DisputedSales::new(self.treasury).mark_changed_sales(charger, 0)?;
        crate::DisputedSales::new(self.treasury).book_differences(time)?;
        let (kind, account) = if is_forfeited {
            ("payout forfeited", Account::Losses)
        } else {
            ("payout released", Account::OwedToHosts)
        };
        Journal::new(self.treasury).begin_entry(kind, time).with_party(name).post(
            Account::WithheldPayouts,
            account,
            amount_minor,
        )?;
        Ok(amount_minor)
    }

    /// Returns what has not been paid yet, oldest first.
    pub fn list_payables(self) -> Result<Vec<Payable>> {
        self.treasury.query_rows(&format!("{PAYABLES_SQL} WHERE file_id IS NULL ORDER BY id"), [])
    }

    pub(crate) fn list_settled_payables(self, file_id: &str) -> Result<Vec<Payable>> {
        self.treasury.query_rows(&format!("{PAYABLES_SQL} WHERE file_id = ?"), [file_id])
    }

    /// Books the payment of payables by the bank order `file_id`, and returns their sum.
    ///
    /// A rejection reopens all payables of `file_id`. So it can be repeated only to enter one order in several steps:
    /// within a day, and in one period.
    pub fn mark_paid(self, ids: &[i64], file_id: &str, time: i64) -> Result<i64> {
        let sql = "SELECT EXISTS (SELECT 1 FROM payables WHERE file_id = ?1) AND NOT EXISTS (
                       SELECT 1 FROM journal WHERE period IN open_period AND kind = 'paid out' AND reference = ?1 AND time > ?2)";
        if self.treasury.query_row(sql, (file_id, time - DAY_S))? {
            return Err(TreasuryError::OrderReused(file_id.into()));
        }
        self.settle_payables(ids, file_id, Account::Bank, time)
    }

    /// Pays unpaid payables from `source`, and returns their sum.
    pub(crate) fn settle_payables(self, ids: &[i64], file_id: &str, source: Account, time: i64) -> Result<i64> {
        let settle_payable = |&id| match self
            .treasury
            .execute("UPDATE payables SET file_id = ? WHERE id = ? AND file_id IS NULL", (file_id, id))?
        {
            0 => Err(TreasuryError::UnknownPayable(id)),
            _ => self.post_payable(
                Journal::new(self.treasury).begin_entry("paid out", time).with_reference(file_id),
                id,
                source,
                1,
            ),
        };
        self.treasury.write_atomically(|| ids.iter().map(settle_payable).sum())
    }

    /// The inverse of [`Self::settle_payables`].
    pub(crate) fn reopen_payables(self, ids: &[i64], file_id: &str, source: Account, time: i64) -> Result<i64> {
        let reopen_payable = |&id| {
            self.treasury.execute("UPDATE payables SET file_id = NULL WHERE id = ?", [id])?;
            self.post_payable(
                Journal::new(self.treasury).begin_entry("transfer rejected", time).with_reference(file_id),
                id,
                source,
                -1,
            )
        };
        let amount_minor = ids.iter().map(reopen_payable).sum::<Result<_>>()?;
        self.withhold_unpaid_payouts(time).map(|()| amount_minor)
    }

    /// Returns the payable's amount.
    fn post_payable(self, entry: EntryBuilder, id: i64, source: Account, sign: i64) -> Result<i64> {
        let Payable { kind, charger, member_id, reference, amount_minor, .. } =
            self.treasury.query_row(&format!("{PAYABLES_SQL} WHERE id = ?"), [id])?;
        let account = if kind == PayableKind::Payout { Account::OwedToHosts } else { Account::RefundsOwed };
        let entry = entry.with_party(&charger.or(member_id).or(reference).unwrap_or_default());
        entry.post(account, source, sign * amount_minor).map(|()| amount_minor)
    }
}
