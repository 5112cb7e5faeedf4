//! The append-only double-entry journal.
//!
//! Its accounts are control accounts. Payments, drivers' credit, sessions and payouts are their subledgers, and
//! `Reconciler::reconcile` compares each account with its subledger.

use std::io::Write;

use cowbridge_protocol::DriverId;
use cowbridge_tables::{OrEmpty, TableWriter};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, IntoEnumIterator, IntoStaticStr};

use crate::reports::cdr::format_time;
use crate::{Members, Periods, Prices, Result, Treasury, format_decimal};

#[derive(Clone, Copy, Debug, Deserialize, EnumIter, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Account {
    Bank,
    /// Taken at the desk for `top-up`.
    Cash,
    /// Energy that drivers have used beyond all their credit, under a rescue allowance.
    Overdrafts,
    /// Owed by members whose payment was reversed after they had collected it.
    Chargebacks,
    /// Credit in records that have come back after a restore, until their payments are imported again.
    UnmatchedGrants,
    /// Received from a payer who has not been identified.
    Suspense,
    UncollectedCredit,
    PrepaidCredit,
    /// Credit that is in doubt, or belongs to a closed account.
    WrittenOffCredit,
    RefundsOwed,
    OwedToHosts,
    WithheldPayouts,
    /// In payment files that the bank has not executed yet.
    PaymentsInTransit,
    Vat,
    /// The result of everything before the journal's first entry.
    OpeningBalance,
    Revenue,
    ForfeitedCredit,
    HostCosts,
    MakeGoods,
    Losses,
    /// For the vouchers that they have sold, less their commission.
    OwedBySellers,
    /// Redeemed although blocked, until the treasurer decides who bears them.
    VouchersInDoubt,
    /// Sold, and neither redeemed nor refunded.
    SoldVouchers,
    VoucherCommissions,
}

impl Account {
    pub fn get_name(self) -> &'static str {
        self.into()
    }
}

/// Debits are positive, and credits negative.
#[derive(Debug, Deserialize, Serialize)]
pub struct AccountBalance {
    pub account: Account,
    pub opening_minor: i64,
    pub closing_minor: i64,
}

/// What the entries of one event have in common.
#[derive(Clone)]
pub(crate) struct EntryBuilder<'a> {
    treasury: &'a Treasury,
    kind: &'a str,
    time: i64,
    energy_wh: i64,
    party: Option<String>,
    reference: Option<&'a str>,
}

impl<'a> EntryBuilder<'a> {
    pub fn with_kind(self, kind: &'a str) -> Self {
        Self { kind, ..self }
    }

    pub fn with_energy(self, energy_wh: i64) -> Self {
        Self { energy_wh, ..self }
    }

    /// `party` is a member ID or a charger's name.
    pub fn with_party(self, party: &str) -> Self {
        Self { party: Some(party.into()), ..self }
    }

    /// Names the driver's member, or else the driver.
    pub fn with_driver(self, driver: DriverId) -> Result<Self> {
        let party = Members::new(self.treasury).find_member_id(driver)?.unwrap_or_else(|| format!("#{driver}"));
        Ok(Self { party: Some(party), ..self })
    }

    pub fn with_reference(self, reference: &'a str) -> Self {
        Self { reference: Some(reference), ..self }
    }

    /// Appends an entry to the open period, unless it moves neither money nor energy. A negative amount swaps the sides.
    pub fn post(&self, debit: Account, credit: Account, amount_minor: i64) -> Result<()> {
        if (amount_minor, self.energy_wh) != (0, 0) {
            let [debit, credit] =
                if amount_minor < 0 { [credit, debit] } else { [debit, credit] }.map(Account::get_name);
            self.treasury.execute(
                "INSERT INTO journal VALUES (NULL, (SELECT period FROM open_period), ?, ?, ?, ?, ?, ?, ?, ?)",
                (self.time, self.kind, debit, credit, amount_minor.abs(), self.energy_wh, &self.party, self.reference),
            )?;
        }
        Ok(())
    }
}

#[derive(Deserialize)]
struct JournalRow {
    entry: i64,
    period: u32,
    time: i64,
    kind: String,
    debit: String,
    credit: String,
    amount_minor: i64,
    energy_wh: i64,
    party: Option<String>,
    reference: Option<String>,
}

#[derive(Clone, Copy)]
pub struct Journal<'a> {
    treasury: &'a Treasury,
}

impl<'a> Journal<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(crate) fn begin_entry(self, kind: &'a str, time: i64) -> EntryBuilder<'a> {
        EntryBuilder { treasury: self.treasury, kind, time, energy_wh: 0, party: None, reference: None }
    }

    pub(crate) fn list_account_balances(self, period: u32) -> Result<Vec<AccountBalance>> {
        let sql = "SELECT coalesce(sum(change_minor * (period < ?2)), 0), coalesce(sum(change_minor), 0)
                   FROM account_totals WHERE account = ?1 AND period <= ?2";
        let read_balance = |account: Account| {
            let (opening_minor, closing_minor) = self.treasury.query_row(sql, (account.get_name(), period))?;
            Ok(AccountBalance { account, opening_minor, closing_minor })
        };
        Account::iter().map(read_balance).collect()
    }

    /// Writes the entries of `period`, or for `None` of all periods, as CSV. Returns their number.
    pub fn export_journal(self, period: Option<u32>, output: &mut dyn Write) -> Result<u64> {
        let (currency, periods) = (
            Prices::new(self.treasury).get_currency()?,
            (period.unwrap_or(1), Periods::new(self.treasury).resolve_period(period)?),
        );
        let columns =
            ["entry", "period", "time", "kind", "debit", "credit", "amount", "currency", "kwh", "party", "reference"];
        let (mut writer, mut entry_count) = (TableWriter::new(output, &columns)?, 0);
        let sql = "SELECT * FROM journal WHERE period BETWEEN ? AND ? ORDER BY period, entry";
        self.treasury.visit_rows(sql, periods, |row: JournalRow| {
            entry_count += 1;
            Ok(writer.write_row(&[
                &row.entry,
                &row.period,
                &format_time(row.time),
                &row.kind,
                &row.debit,
                &row.credit,
                &format_decimal(row.amount_minor, currency.decimal_places),
                &currency.code,
                &format_decimal(row.energy_wh, 3),
                &OrEmpty(row.party),
                &OrEmpty(row.reference),
            ])?)
        })?;
        writer.finish()?;
        Ok(entry_count)
    }
}
