//! Starts the books in money from an index that has none: at the first tariff, and after a migration.

use cowbridge_balance::Lot;
use cowbridge_protocol::DriverId;

use crate::accounting::grants::Grant;
use crate::accounting::payments::Payment;
use crate::accounting::sales::Session;
use crate::{Account, Credits, Grants, Journal, NetworkReports, Payments, Periods, Prices, Result, Sales, Treasury};

#[derive(Clone, Copy)]
pub(crate) struct OpeningBalances<'a> {
    treasury: &'a Treasury,
}

impl<'a> OpeningBalances<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// No entry so far may have moved money for credit or sessions. Closed periods keep their rows.
    pub fn open_books(self, time: i64) -> Result<()> {
        let tariff = Prices::new(self.treasury).get_tariff_at(time)?;
        let price = [tariff.price_minor_per_kwh];
        self.treasury.execute_batch(
            "DELETE FROM credit; DELETE FROM forgiven_debts; DELETE FROM driver_totals WHERE period IN open_period",
        )?;
        self.treasury
            .execute("UPDATE payments SET value_minor = (amount_wh * ? + 500) / 1000 WHERE kind != 'bank'", price)?;
        self.treasury.execute("UPDATE payments SET amount_minor = value_minor WHERE kind = 'desk'", [])?;
        let openings_sql = "SELECT driver, granted_wh - (SELECT coalesce(sum(amount_wh), 0) FROM grants
                            WHERE grants.driver = balances.driver AND kind IN ('top-up', 'forgiveness'))
                            FROM balances";
        for (driver, energy_wh) in self.treasury.query_rows(openings_sql, [])? {
            self.book_opening_balance(driver, energy_wh, time)?;
        }
        self.treasury.visit_rows(
            "SELECT * FROM payments WHERE void_period IS NULL OR void_kind = 'charged back' AND record NOT NULL ORDER BY record",
            [],
            |payment: Payment| self.book_payment(&payment, time),
        )?;
        for grant in Grants::new(self.treasury).list_unmatched_grants()? {
            Grants::new(self.treasury).credit_unmatched_grant(grant, time)?;
        }
        let used_sql = "SELECT driver, sum(paid_wh - iif(close_period < ?1, returned_wh, 0)) FROM sessions NOT INDEXED
                        WHERE period < ?1 GROUP BY driver";
        let period = [Periods::new(self.treasury).resolve_period(None)?];
        for (driver, energy_wh) in self.treasury.query_rows(used_sql, period)? {
            Credits::new(self.treasury).remove_credit(
                driver,
                energy_wh,
                "sessions of closed periods",
                Account::OpeningBalance,
                time,
            )?;
        }
        let list_sessions = |condition| {
            self.treasury.query_rows::<Session>(
                &format!("SELECT * FROM sessions WHERE {condition} ORDER BY charger, sequence"),
                period,
            )
        };
        Sales::new(self.treasury).value_sales(
            &list_sessions("period = ?")?,
            &list_sessions("close_period = ? AND close_period > period")?,
            time,
        )
    }

    /// Books a payment from before the first tariff, with its grant and its chargeback.
    fn book_payment(self, payment: &Payment, time: i64) -> Result<()> {
        Payments::new(self.treasury).post_payment(payment, payment.kind.get_source(), time)?;
        if let Some(kind) = &payment.void_kind {
            let entry = Journal::new(self.treasury).begin_entry(kind, time).with_party(&payment.format_owner());
            let target = (&entry.with_reference(&payment.reference), payment.kind.get_source());
            Payments::new(self.treasury).add_chargeback_debt(payment, target, payment.amount_minor, time)?;
        }
        let grant: Option<Grant> = self.treasury.find_row("SELECT * FROM grants WHERE record = ?", [payment.record])?;
        grant.map_or(Ok(()), |grant| Grants::new(self.treasury).credit_payment(&grant, payment, time))
    }

    /// Books the desk payments that were charged back before the first tariff, which releases up to 0.3.0 skipped in
    /// [`Self::open_books`]. Such a payment has a value, but no journal entry has given one to its grant.
    pub fn book_skipped_chargebacks(self) -> Result<()> {
        let sql = "SELECT * FROM payments
                   WHERE kind = 'desk' AND void_kind = 'charged back' AND record NOT NULL AND value_minor > 0
                   AND 'record ' || record NOT IN
                       (SELECT reference FROM journal WHERE kind = 'top-up' AND amount_minor > 0 AND reference NOT NULL)
                   ORDER BY record";
        let time = NetworkReports::new(self.treasury).get_status()?.refresh_time.unwrap_or(0);
        self.treasury.query_rows::<Payment>(sql, [])?.iter().try_for_each(|payment| self.book_payment(payment, time))
    }

    /// Books credit that the genesis file gives a founding member.
    pub fn book_opening_balance(self, driver: DriverId, energy_wh: i64, time: i64) -> Result<()> {
        if energy_wh <= 0 {
            return Ok(());
        }
        let lot = Lot::new(
            energy_wh,
            Prices::new(self.treasury).load_tariffs()?.get_at(time).compute_value_minor(energy_wh),
            false,
        );
        let entry = Journal::new(self.treasury)
            .begin_entry("opening balance", time)
            .with_driver(driver)?
            .with_energy(energy_wh);
        entry.post(Account::OpeningBalance, Account::PrepaidCredit, lot.value_minor)?;
        Credits::new(self.treasury).change_credit(driver, time, |credit| credit.lots.append([lot]))
    }
}
