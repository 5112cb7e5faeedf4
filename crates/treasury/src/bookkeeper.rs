//! The office together with its database.

use cowbridge_ledger::LogState;
use cowbridge_office::{Office, OfficeError};

use crate::{ProgressTracker, Reconciliation, Result, Treasury, TreasuryError};

/// Covers a road that is closed for three weeks, and the two exchanges that follow.
pub const DEFAULT_WAITING_DAYS: u32 = 30;

/// The office's records are the truth about credit. They are signed first and the database follows, so that a crash in
/// between, or an old database, is repaired by the next refresh.
pub struct Bookkeeper {
    pub office: Office,
    pub treasury: Treasury,
    pub progress: ProgressTracker,
    /// Why the last refresh failed, until it has been stored outside the transaction that the failure rolls back.
    refresh_problem: Option<String>,
    /// Indexed by charger. None is ahead of its cursor in the database.
    pub(crate) states: Vec<LogState>,
}

impl Bookkeeper {
    pub fn new(office: Office, treasury: Treasury) -> Self {
        Self { office, treasury, progress: ProgressTracker::default(), refresh_problem: None, states: Vec::new() }
    }

    /// Runs `run` in a transaction, which is rolled back after an error or if `is_dry_run`. Calls nest.
    pub fn run_transaction<T, E: From<TreasuryError>>(
        &mut self,
        is_dry_run: bool,
        run: impl FnOnce(&mut Self) -> std::result::Result<T, E>,
    ) -> std::result::Result<T, E> {
        let is_outermost = self.treasury.begin_transaction()?;
        let result = run(self);
        let is_kept = result.is_ok() && !is_dry_run;
        if !is_kept {
            self.states.clear();
        }
        self.progress.clear();
        self.treasury.end_transaction(is_outermost, is_kept)?;
        if let Some(problem) = self.refresh_problem.take() {
            self.treasury.execute("UPDATE status SET problem = ?", [problem])?;
        }
        result
    }

    /// Fails while records may be lost. Whatever could count credit twice must call it first.
    pub fn require_all_records(&self) -> Result<()> {
        Ok(self.office.get_registry().map(drop)?)
    }

    /// Brings the database up to the office's final ledger. If the office is behind its rollback guard, the figures
    /// stay as they were, and the error is also stored for reports to show.
    pub fn refresh(&mut self, time: i64) -> Result<()> {
        let (office, treasury, mut states) = (&mut self.office, &self.treasury, std::mem::take(&mut self.states));
        let result = treasury.write_atomically(|| {
            treasury.store_balances(office, time)?;
            treasury.store_grants(office)?;
            treasury.store_sessions(office.get_node().get_replica(), &mut states, time)?;
            treasury.store_chargers(office.get_node())?;
            treasury.execute("UPDATE status SET refresh_time = ?, problem = NULL", [time])
        });
        match &result {
            // After a rollback the states would be ahead of the cursors.
            Ok(_) => self.states = states,
            Err(TreasuryError::Office(error)) => self.refresh_problem = Some(error.to_string()),
            Err(_) => {}
        }
        result.map(drop)
    }

    /// Like [`Self::refresh`], for work that needs the office's records but not its ledger.
    pub fn refresh_if_complete(&mut self, time: i64) -> Result<()> {
        match self.refresh(time) {
            Err(TreasuryError::Office(OfficeError::LedgerIncomplete { .. })) => Ok(()),
            result => result,
        }
    }

    /// Fixes the figures of the open period for good. What becomes final later falls into the next one.
    pub fn close_period(&mut self, time: i64) -> Result<Reconciliation> {
        self.refresh(time)?;
        let treasury = &self.treasury;
        treasury.write_atomically(|| {
            let Reconciliation { period, is_balanced, .. } = treasury.reconcile(None)?;
            if !is_balanced {
                return Err(TreasuryError::Unbalanced(period));
            }
            treasury.execute("INSERT INTO periods SELECT ?, ?, * FROM totals", (period, time))?;
            treasury.reconcile(Some(period))
        })
    }
}
