//! Starts the books in money from an index that has none: at the first tariff, and after a migration.

use cowbridge_protocol::DriverId;

use crate::accounting::grants::Grant;
use crate::accounting::payments::Payment;
use crate::accounting::position::compute_position;
use crate::accounting::position_inputs::InputReader;
use crate::accounting::positions::compute_unsettled_minor;
use crate::accounting::sales::SupplyDigest;
use crate::{
    Account, Auditor, ForgivenDebts, Grants, Journal, Members, NetworkReports, Payments, Payouts, Positions, Prices,
    Result, Treasury,
};

#[derive(Clone, Copy)]
pub(crate) struct OpeningBalances<'a> {
    treasury: &'a Treasury,
}

impl<'a> OpeningBalances<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Adds the energy of the periods of schema version 1 to `driver_totals`: that of closed periods as period 0.
    fn complete_driver_totals(self) -> Result<()> {
        self.treasury.execute_batch(
            "WITH missing AS MATERIALIZED (
                 SELECT period, iif(period IN open_period, period, 0) AS target FROM all_periods
                 WHERE NOT EXISTS (SELECT 1 FROM driver_totals WHERE period IN (all_periods.period, target)))
             INSERT INTO driver_totals SELECT target, driver, sum(energy_wh), 0, 0, 0 FROM (
                 SELECT target, driver, paid_wh - iif(close_period = period, returned_wh, 0) AS energy_wh
                 FROM missing CROSS JOIN sessions USING (period)
                 UNION ALL SELECT target, driver, -returned_wh FROM missing CROSS JOIN sessions
                 ON close_period = missing.period AND close_period > sessions.period)
             GROUP BY target, driver",
        )
    }

    /// No entry so far may have moved money for credit or sessions. Closed periods keep their rows.
    pub fn open_books(self, time: i64) -> Result<()> {
        let price = [Prices::new(self.treasury).get_tariff_at(time)?.price_minor_per_kwh];
        self.complete_driver_totals()?;
        self.treasury.execute_batch(
            "DELETE FROM credit; DELETE FROM forgiven_debts;
             UPDATE sessions SET cost_minor = 0, returned_minor = 0 WHERE period IN open_period AND cost_minor != 0;
             INSERT INTO member_changes SELECT NULL, driver FROM balances",
        )?;
        self.treasury
            .execute("UPDATE payments SET value_minor = (amount_wh * ? + 500) / 1000 WHERE kind != 'bank'", price)?;
        self.treasury.execute("UPDATE payments SET amount_minor = value_minor WHERE kind = 'desk'", [])?;
        for (driver, energy_wh) in self.treasury.query_rows("SELECT driver, opening_wh FROM balances", [])? {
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
        self.book_closed_sessions(time)?;
        Auditor::new(self.treasury).store_baseline()?;
        Payouts::new(self.treasury).accrue_payouts(time)?;
        ForgivenDebts::new(self.treasury).book_forgiven_debts(time)?;
        Positions::new(self.treasury).update_positions(time)
    }

    /// The credit that the sessions of closed periods have used is no revenue of the open one.
    fn book_closed_sessions(self, time: i64) -> Result<()> {
        let reader = InputReader::new(self.treasury)?;
        let sql = "SELECT driver, sum(energy_wh), sum(returned_minor) FROM (
                       SELECT driver, delivered_wh AS energy_wh, 0 AS returned_minor FROM driver_totals WHERE period < ?1
                       UNION ALL SELECT driver, -returned_wh, returned_minor FROM sessions
                       WHERE close_period = ?1 AND close_period > period)
                   GROUP BY driver";
        for (driver, energy_wh, returned_minor) in self.treasury.query_rows::<(_, _, i64)>(sql, [reader.period])? {
            let value_minor = reader.value_used_energy(driver, &reader.read_supply(driver)?.lots, energy_wh)?;
            for (period, cost_minor) in [(0, value_minor + returned_minor), (reader.period, -returned_minor)] {
                let sql = "INSERT INTO driver_totals (period, driver, delivered_wh, cost_minor, vat_minor)
                           VALUES (?1, ?2, 0, ?3, 0) ON CONFLICT DO UPDATE SET cost_minor = ?3";
                self.treasury.execute(sql, (period, driver, cost_minor))?;
            }
            let entry =
                Journal::new(self.treasury).begin_entry("sessions of closed periods", time).with_driver(driver)?;
            entry.post(Account::Revenue, Account::OpeningBalance, returned_minor)?;
            entry.with_energy(energy_wh).post(Account::PrepaidCredit, Account::OpeningBalance, value_minor)?;
        }
        Ok(())
    }

    /// Books a payment from before the first tariff, with its grant and its chargeback.
    fn book_payment(self, payment: &Payment, time: i64) -> Result<()> {
        Payments::new(self.treasury).post_payment(payment, payment.kind.get_source(), time)?;
        if let Some(kind) = &payment.void_kind {
            let entry = Journal::new(self.treasury).begin_entry(kind, time).with_party(&payment.format_owner());
            let entry = entry.with_reference(&payment.reference);
            entry.post(Account::Chargebacks, payment.kind.get_source(), payment.amount_minor)?;
        }
        let grant: Option<Grant> = self.treasury.find_row("SELECT * FROM grants WHERE record = ?", [payment.record])?;
        grant.map_or(Ok(()), |grant| Grants::new(self.treasury).credit_payment(&grant, payment, time))
    }

    /// Books credit that the genesis file gives a founding member.
    pub fn book_opening_balance(self, driver: DriverId, energy_wh: i64, time: i64) -> Result<()> {
        if energy_wh <= 0 {
            return Ok(());
        }
        let value_minor = InputReader::new(self.treasury)?.build_opening_lot(energy_wh).value_minor;
        let entry = Journal::new(self.treasury).begin_entry("opening balance", time).with_driver(driver)?;
        entry.with_energy(energy_wh).post(Account::OpeningBalance, Account::PrepaidCredit, value_minor)
    }

    /// Replaces the positions of schema version 4, which depended on the order of arrival. Each difference is an
    /// adjustment in the open period, and the booked sessions keep their costs.
    pub fn convert_positions(self) -> Result<()> {
        self.complete_driver_totals()?;
        Auditor::new(self.treasury).store_baseline()?;
        let (reader, positions) = (InputReader::new(self.treasury)?, Positions::new(self.treasury));
        let time = NetworkReports::new(self.treasury).get_status()?.refresh_time.unwrap_or(0);
        let sql = "SELECT key, coalesce(credit_minor, 0), coalesce(written_off_minor, 0), coalesce(overdraft_minor, 0),
                          coalesce(forfeited_minor, 0)
                   FROM (SELECT coalesce(member_id, '#' || driver) AS key, driver FROM balances LEFT JOIN members USING (driver)
                         UNION SELECT member_id, driver FROM payables JOIN members USING (member_id) WHERE kind = 'refund')
                   LEFT JOIN credit USING (driver)
                   LEFT JOIN (SELECT party AS key, sum(iif(credit = ?1, amount_minor, -amount_minor)) AS forfeited_minor
                              FROM journal WHERE ?1 IN (debit, credit) GROUP BY party) USING (key)";
        let rows: Vec<(String, i64, i64, i64, i64)> =
            self.treasury.query_rows(sql, [Account::ForfeitedCredit.get_name()])?;
        for (key, credit_minor, written_off_minor, overdraft_minor, forfeited_minor) in rows {
            let owner = Members::new(self.treasury).get_member(&key)?;
            let receivable_minor =
                positions.load_receivable_minor(&owner)? + positions.reclaim_refunds(&owner, time)?;
            let (inputs, refunds) = reader.read_inputs(&owner)?;
            let position = compute_position(&inputs);
            let entry = Journal::new(self.treasury).begin_entry("adjustment", time).with_party(&key);
            for (account, change_minor) in [
                (Account::PrepaidCredit, position.lots.sum_value_minor() - credit_minor),
                (Account::WrittenOffCredit, compute_unsettled_minor(&position.terms) - written_off_minor),
                (Account::Overdrafts, overdraft_minor - position.overdraft.sum_value_minor()),
                (Account::Chargebacks, receivable_minor - position.receivable_minor),
                (Account::ForfeitedCredit, position.terms.forfeited_minor - forfeited_minor),
                (Account::RefundsOwed, positions.store_refunds(&refunds, &position)?),
            ] {
                entry.post(Account::Losses, account, change_minor)?;
            }
            positions.store_position(&owner, &inputs, position, Some(SupplyDigest::for_inputs(&inputs)))?;
        }
        self.treasury.execute("DELETE FROM changed_members", []).map(drop)
    }
}
