//! Closing a period. A closed period never changes: a late entry or a correction is booked in the open one.

use crate::accounting::withholdings::Withholdings;
use crate::{
    Account, Auditor, Caveat, HostStatements, Journal, NetworkReports, Payouts, ProgressTracker, Reconciler,
    Reconciliation, Result, Status, Treasury, TreasuryError,
};

#[derive(Clone, Copy)]
pub struct Periods<'a> {
    treasury: &'a Treasury,
}

impl<'a> Periods<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns `period` if it exists, or for `None` the open period.
    pub fn resolve_period(self, period: Option<u32>) -> Result<u32> {
        let open_period = self.treasury.query_row("SELECT period FROM open_period", [])?;
        match period.unwrap_or(open_period) {
            period if (1..=open_period).contains(&period) => Ok(period),
            period => Err(TreasuryError::UnknownPeriod { period, open_period }),
        }
    }

    /// Returns `None` for the open period.
    pub fn find_close_time(self, period: u32) -> Result<Option<i64>> {
        self.treasury.find_row("SELECT close_time FROM periods WHERE period = ?", [period])
    }

    /// Returns the previous close, or for the first period the time of its first journal entry.
    pub(crate) fn find_start_time(self, period: u32) -> Result<Option<i64>> {
        match period {
            ..=1 => self.treasury.find_row("SELECT time FROM journal WHERE period = 1 ORDER BY entry LIMIT 1", []),
            _ => self.find_close_time(period - 1),
        }
    }

    /// The figures of a closed period are as of its close.
    pub fn get_period_status(self, period: u32) -> Result<Status> {
        match self.find_close_time(period)? {
            None => NetworkReports::new(self.treasury).get_status(),
            refresh_time => Ok(Status { refresh_time, problem: None }),
        }
    }

    /// Copies the open period's payouts, and numbers its members' statements.
    pub(crate) fn freeze_open_period(self) -> Result<()> {
        self.treasury.execute_batch(
            "INSERT INTO payouts SELECT * FROM open_payouts;
             INSERT INTO statements SELECT number + row_number() OVER (ORDER BY member_id, driver), open_statements.*
             FROM last_statement, open_statements WHERE member_id NOT NULL OR driver NOT IN (SELECT driver FROM phones);
             INSERT INTO statements
             SELECT (SELECT min(0, min(number)) FROM statements) - row_number() OVER (ORDER BY driver), * FROM open_statements
             WHERE member_id IS NULL AND driver IN (SELECT driver FROM phones);
             INSERT INTO statement_phones SELECT * FROM open_statement_phones",
        )
    }

    /// Gives each closed period the complete sites that it lacks.
    pub(crate) fn freeze_locations(self) -> Result<()> {
        self.treasury.execute_batch(
            "INSERT OR IGNORE INTO locations SELECT period, open_locations.* FROM periods, open_locations
             WHERE address || city || evse_id || connector_standard || connector_format || connector_power_type NOT NULL",
        )
    }

    /// Fails if a row of the open period disagrees with the totals. It reads every session of that period.
    pub fn require_intact_rows(self, progress: &ProgressTracker) -> Result<()> {
        progress.set_progress("checking sessions", 0, 1);
        let period = self.resolve_period(None)?;
        match Auditor::new(self.treasury).check_rows(period)?.is_empty() {
            true => Ok(()),
            false => Err(TreasuryError::Unbalanced(period)),
        }
    }

    /// Fixes the open period for good: its journal, statements, payouts and charge detail records.
    /// The index must be current. It checks only totals, so call [`Self::require_intact_rows`] first.
    pub fn close_period(
        self,
        allows_stale_ledger: bool,
        progress: &ProgressTracker,
        time: i64,
    ) -> Result<Reconciliation> {
        let Reconciliation { period, discrepancies, mut caveats, .. } =
            Reconciler::new(self.treasury).summarize_books(None, time)?;
        if !discrepancies.is_empty() {
            return Err(TreasuryError::Unbalanced(period));
        }
        caveats.retain(|caveat| !(allows_stale_ledger && matches!(caveat, Caveat::StaleLedger { .. })));
        if let Some(caveat) = caveats.pop() {
            return Err(TreasuryError::Unconfirmed { period, caveat });
        }
        progress.set_progress("numbering statements", 0, 1);
        for payout in Payouts::new(self.treasury).list_payouts(None)?.1 {
            let entry = Journal::new(self.treasury).begin_entry("payout withheld", time).with_party(&payout.charger);
            entry.post(Account::OwedToHosts, Account::WithheldPayouts, payout.withheld_minor)?;
        }
        self.freeze_open_period()?;
        HostStatements::new(self.treasury).issue_host_statements(period, time)?;
        self.treasury.execute(
            "INSERT INTO payables SELECT NULL, 'payout', period, charger, payee, NULL, NULL, payable_minor, NULL
             FROM host_payouts WHERE period = ? AND payable_minor != 0 ORDER BY charger",
            [period],
        )?;
        self.treasury.execute("INSERT INTO periods SELECT ?, ?, * FROM totals", (period, time))?;
        Withholdings::new(self.treasury, time).deduct_paid_closes(period)?;
        self.freeze_locations()?;
        Reconciler::new(self.treasury).summarize_books(Some(period), time)
    }
}
