//! The office together with its database. Whatever needs both of them is decided here.

mod accounts;
mod backlog;
mod disputes;
mod phones;
mod records;
mod refresh;
mod retirement;
mod scheduler;
mod top_ups;

use std::sync::Arc;

use cowbridge_ledger::LogState;
use cowbridge_office::{BalanceCursor, Checkpoints, Office, Replacements};
use cowbridge_protocol::RecordNumber;

use cowbridge_treasury::{
    BalanceIndex, LedgerFacts, ProgressTracker, Result, ReturnedGrants, SessionIndex, Treasury, TreasuryError,
};

pub use self::accounts::AccountChange;
use self::backlog::BacklogStage;
pub use self::retirement::{MemberCredit, RetirementCause, RetirementNotice};
pub use self::scheduler::OfficeHandle;
pub(crate) use self::scheduler::{Scheduler, Worker};
pub use self::top_ups::{Collection, DeskTopUp, TopUps};
use crate::mirror::Mirror;

/// The office's records are the truth about credit. They are signed first and the database follows, so that a crash in
/// between, or an old database, is repaired by the next transaction.
pub struct Bookkeeper {
    pub office: OfficeHandle,
    pub treasury: Treasury,
    pub progress: ProgressTracker,
    /// While this is set, no transaction commits without the mirror.
    pub(crate) mirror: Option<Mirror>,
    position: IndexPosition,
    /// Why the last refresh failed, until it has been stored outside the transaction that the failure rolls back.
    refresh_problem: Option<String>,
}

/// How far the database has followed the office. A rollback restores it, so every transaction clones it.
#[derive(Clone, Default)]
struct IndexPosition {
    /// Indexed by charger. None is ahead of its cursor in the database.
    states: Arc<Vec<Arc<LogState>>>,
    /// The database has this many of the registry's applied records, except for `unstored_records`.
    record_count: usize,
    unstored_records: Arc<[RecordNumber]>,
    /// `None` until a refresh has compared every balance.
    balance_cursor: Option<Arc<BalanceCursor>>,
    /// `None` unless a refresh in slices is under way.
    backlog_stage: Option<BacklogStage>,
}

impl Bookkeeper {
    pub fn open(office: Office, treasury: Treasury, time: i64) -> Result<Self> {
        let (office, progress, position) = (OfficeHandle::new(office), treasury.progress.clone(), Default::default());
        let mut books = Self { office, treasury, progress, mirror: None, position, refresh_problem: None };
        books.load_database(time)?;
        if BalanceIndex::new(&books.treasury).is_refresh_partial()? {
            books.begin_slices();
        }
        Ok(books)
    }

    /// Gives the office what only the database has kept.
    fn load_database(&mut self, time: i64) -> Result<()> {
        Replacements::new(&mut self.office)
            .restore_doubts(BalanceIndex::new(&self.treasury).list_doubts_wh()?.into_iter());
        self.forget_balance_cursor();
        self.restore_records(time)?;
        LedgerFacts::new(&self.treasury).restore_facts(&mut self.office)
    }

    /// Makes the next refresh compare every balance with the ledger, and not only those that have changed.
    pub(crate) fn forget_balance_cursor(&mut self) {
        self.position.balance_cursor = None;
    }

    /// Lets the office and the index continue from a checkpoint of the office's books.
    pub fn load_checkpoint(&mut self, bytes: &[u8]) -> Result<()> {
        let cursors = SessionIndex::new(&self.treasury).load_cursors()?;
        let select_state = |state: &LogState| match cursors.get(&state.get_log()) {
            Some(&cursor) if cursor >= state.get_length() => state.clone(),
            _ => LogState::new(state.get_log()),
        };
        self.position.states = Arc::new(
            Checkpoints::new(&mut self.office).load_checkpoint(bytes).iter().map(select_state).map(Arc::new).collect(),
        );
        Ok(())
    }

    /// Runs `run` in a transaction, which is rolled back after an error or if `is_dry_run`. Calls nest.
    ///
    /// Records that have arrived before it, and those that `run` signs, are stored and booked.
    pub fn run_transaction<T, E: From<TreasuryError>>(
        &mut self,
        is_dry_run: bool,
        time: i64,
        run: impl FnOnce(&mut Self) -> std::result::Result<T, E>,
    ) -> std::result::Result<T, E> {
        // Only the outermost transaction syncs the records.
        if !self.treasury.is_in_transaction() {
            self.commit_records(time)?;
        } else {
            self.store_new_records(time)?;
        }
        self.load_retirements()?;
        let result = self.run_atomically::<_, E>(is_dry_run, |books| {
            let is_nested = books.office.begin_batch();
            let result = run(books);
            books.office.end_batch(is_nested).map_err(TreasuryError::from)?;
            let value = result?;
            books.store_records(time)?;
            ReturnedGrants::new(&books.treasury).match_returned_grants(&books.office, time)?;
            books.update_positions(time)?;
            Ok(value)
        });
        if !self.treasury.is_in_transaction() {
            // Reads start no transaction. An error must not hide `result`, and the next transaction reports it.
            _ = self.load_retirements();
        }
        self.confirm_stored_records();
        self.progress.clear();
        if let Some(problem) = self.refresh_problem.take() {
            BalanceIndex::new(&self.treasury).store_refresh_problem(&problem)?;
        }
        result
    }

    /// Puts every record that the office holds into the database and its mirror. Call it before any can leave.
    pub fn commit_records(&mut self, time: i64) -> Result<()> {
        if !self.treasury.is_in_transaction() {
            self.attach_mirror(time)?;
        }
        self.store_new_records(time)?;
        self.office.commit()?;
        self.confirm_stored_records();
        Ok(())
    }

    /// Lets reads and contacts run, if every record has been committed.
    fn confirm_stored_records(&self) {
        if !self.treasury.is_in_transaction() && matches!(self.has_unstored_records(), Ok(false)) {
            self.office.confirm_stored_records();
        }
    }

    fn attach_mirror(&mut self, time: i64) -> Result<()> {
        match &self.mirror {
            None => self.treasury.detach_mirror(),
            Some(mirror) if mirror.attach_to(&mut self.treasury)? => self.load_database(time)?,
            Some(_) => {}
        }
        Ok(())
    }

    /// Call it before each command: a running office loses its lease to a copy, or when it is resumed from a snapshot.
    pub(crate) fn check_lease(&mut self) -> Result<()> {
        if self.mirror.is_none() {
            self.office.note_missing_mirror()?;
        }
        Ok(())
    }

    /// Lets transactions run without the mirror, and returns it. A reachable one first repairs a rollback of the
    /// office.
    pub(crate) fn suspend_mirror(&mut self, time: i64) -> Result<Option<Mirror>> {
        if self.mirror.as_ref().is_some_and(|mirror| mirror.find_other_owner().is_some()) {
            // The owner goes on from the same guard, and a block-level copy shares its lease.
            self.office.note_possible_rollback()?;
        } else if self.mirror.is_none() || self.attach_mirror(time).is_err() {
            self.office.note_missing_mirror()?;
        }
        Ok(self.replace_mirror(None))
    }

    /// The next transaction attaches or detaches the mirror.
    pub(crate) fn replace_mirror(&mut self, mirror: Option<Mirror>) -> Option<Mirror> {
        self.office.forget_stored_records();
        std::mem::replace(&mut self.mirror, mirror)
    }

    fn store_new_records(&mut self, time: i64) -> Result<()> {
        if self.has_unstored_records()? {
            self.run_atomically(false, |books| {
                books.audit_unstored_records(time)?;
                books.store_records(time)?;
                TopUps::new(books, time).complete_desk_top_up()?;
                books.update_positions(time)
            })?;
        }
        Ok(())
    }

    fn run_atomically<T, E: From<TreasuryError>>(
        &mut self,
        is_dry_run: bool,
        run: impl FnOnce(&mut Self) -> std::result::Result<T, E>,
    ) -> std::result::Result<T, E> {
        let (position, is_nested) = (self.position.clone(), self.treasury.is_in_transaction());
        self.treasury.begin_transaction()?;
        let result = run(self);
        let is_kept = result.is_ok() && !is_dry_run;
        let end_transaction = || self.treasury.end_transaction(is_kept);
        let end_result =
            if is_nested { end_transaction() } else { self.office.run_with_concurrent_reads(end_transaction) };
        if !is_kept || end_result.is_err() {
            self.position = position;
        }
        result.and_then(|value| Ok(end_result.map(|()| value)?))
    }
}
