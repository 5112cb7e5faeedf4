//! Runs requests against one open office.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use cowbridge_runtime::get_unix_time;
use cowbridge_treasury::{AuditLog, Overviews, Payments, Progress, ProgressTracker, Treasury, TreasuryError};
use parking_lot::{ReentrantMutex, ReentrantMutexGuard, RwLock};
use serde::Serialize;
use serde_json::Value;

use crate::access::authorize_action;
use crate::audit_log::{add_wallet_driver, build_record, is_empty, subtract_value, summarize_value};
use crate::bookkeeper::{Scheduler, Worker};
use crate::collection_queue::CollectionQueue;
use crate::duties::DutyFailure;
use crate::failed_commands::{disclose_signed_records, require_free_space};
use crate::health::HealthReport;
use crate::member_account::TreasuryReaders;
use crate::request::Dispatcher;
use crate::{
    Action, Actor, Bookkeeper, Command, ErrorKind, Execute, OfficeDirectory, Procedure, Query, Reply, Request,
    Response, ServiceError,
};

const READ_LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns Unix seconds.
pub type Clock = Box<dyn Fn() -> i64 + Send + Sync>;

/// One process at a time can open a directory. Any number of threads can share the service.
pub struct OfficeService {
    directory: OfficeDirectory,
    /// Locked before `books`. [`Self::run_exclusively`] holds it across requests, and stores their time in it.
    pub(crate) outer_lock: ReentrantMutex<Cell<Option<i64>>>,
    books: Mutex<Bookkeeper>,
    clock: Clock,
    progress: ProgressTracker,
    worker: Worker,
    /// Whether a contact or a command may have made a duty due.
    pub(crate) has_updates: AtomicBool,
    duty_failures: RwLock<Vec<DutyFailure>>,
    pub(crate) collections: CollectionQueue,
    pub(crate) readers: TreasuryReaders,
    pub(crate) latest_health: RwLock<Arc<HealthReport>>,
}

pub(crate) struct BooksGuard<'a> {
    books: MutexGuard<'a, Bookkeeper>,
    scheduler: &'a Scheduler,
    fixed_time: ReentrantMutexGuard<'a, Cell<Option<i64>>>,
}

impl Drop for BooksGuard<'_> {
    fn drop(&mut self) {
        self.books.office.release();
        if self.fixed_time.get().is_none() {
            self.scheduler.resume_contacts();
        }
    }
}

impl Deref for BooksGuard<'_> {
    type Target = Bookkeeper;

    fn deref(&self) -> &Bookkeeper {
        &self.books
    }
}

impl DerefMut for BooksGuard<'_> {
    fn deref_mut(&mut self) -> &mut Bookkeeper {
        &mut self.books
    }
}

/// What a [`Command`] or a duty runs against.
pub struct Context<'a> {
    pub books: &'a mut Bookkeeper,
    pub directory: &'a OfficeDirectory,
    pub actor: &'a Actor,
    pub is_dry_run: bool,
    pub time: i64,
    /// Those of the last round.
    pub(crate) duty_failures: &'a RwLock<Vec<DutyFailure>>,
}

impl<'a> Context<'a> {
    pub(crate) fn new(
        service: &'a OfficeService,
        books: &'a mut Bookkeeper,
        actor: &'a Actor,
        is_dry_run: bool,
        time: i64,
    ) -> Self {
        Self { books, directory: &service.directory, actor, is_dry_run, time, duty_failures: &service.duty_failures }
    }

    /// Runs a whole command that needs only the treasury, while contacts and reads go on.
    pub(crate) fn run_on_treasury<T>(
        &mut self,
        run: impl FnOnce(&Treasury, &ProgressTracker) -> Result<T, TreasuryError>,
    ) -> anyhow::Result<T> {
        let Bookkeeper { office, treasury, progress, .. } = self.books;
        let output = office.lend_to_contacts(|| run(treasury, progress))?;
        // Such records are booked after this command, but before the one that a dry run predicts.
        let message = "a phone has brought lost records back during the dry run; try again";
        ensure!(
            !self.is_dry_run || office.are_records_stored(),
            ServiceError { kind: ErrorKind::Busy, message: message.into() }
        );
        Ok(output)
    }
}

pub(crate) fn run_audited_command<C: Command>(
    command: C,
    name: &str,
    context: &mut Context,
) -> anyhow::Result<C::Output> {
    let (mut parameters, output) = (summarize_value(&command), command.run(context)?);
    add_wallet_driver(&mut parameters, context);
    if let Some(record) = build_record(context.time, context.actor, name, parameters, summarize_value(&output)) {
        AuditLog::new(&context.books.treasury).append_audit_record(&record)?;
    }
    Ok(output)
}

impl OfficeService {
    pub fn open(directory: OfficeDirectory) -> anyhow::Result<Self> {
        Self::open_with_clock(directory, Box::new(get_unix_time))
    }

    pub fn open_with_clock(directory: OfficeDirectory, clock: Clock) -> anyhow::Result<Self> {
        let mut books = directory.open_bookkeeper(clock())?;
        books.office.release();
        Ok(Self {
            directory,
            progress: books.progress.clone(),
            worker: Worker::spawn(&books.office),
            outer_lock: ReentrantMutex::default(),
            books: books.into(),
            clock,
            has_updates: false.into(),
            duty_failures: RwLock::default(),
            collections: CollectionQueue::default(),
            readers: TreasuryReaders::default(),
            latest_health: RwLock::default(),
        })
    }

    pub fn get_directory(&self) -> &OfficeDirectory {
        &self.directory
    }

    pub fn get_time(&self) -> i64 {
        (self.clock)()
    }

    /// Returns the progress of the running command, if it reports any. It does not wait for the command.
    pub fn get_progress(&self) -> Option<Progress> {
        self.progress.get_progress()
    }

    /// Returns whether a request that needs the office would have to wait now.
    pub fn is_busy(&self) -> bool {
        self.outer_lock.is_locked()
    }

    /// Blocks until the running command has ended or reported progress.
    pub(crate) fn wait_for_progress(&self) {
        let get_position = || self.get_progress().map(|progress| (progress.label, progress.done_count));
        let position = get_position();
        while self.try_lock_books().is_err() && get_position() == position {}
    }

    pub(crate) fn set_duty_failures(&self, failures: Vec<DutyFailure>) {
        *self.duty_failures.write() = failures;
    }

    pub(crate) fn get_scheduler(&self) -> &Scheduler {
        self.worker.get_scheduler()
    }

    /// Calls `run` while no other thread can change the office. All of its commands see one time, and its queries see
    /// the same ledger as its commands, so a dry run predicts the command that follows it. Only an import, which reads no
    /// ledger, lets contacts go on.
    pub fn run_exclusively<T>(&self, run: impl FnOnce() -> T) -> T {
        self.book_backlog();
        let time = self.get_time();
        let fixed_time = scopeguard::guard(self.outer_lock.lock(), |fixed_time| {
            fixed_time.set(None);
            self.get_scheduler().resume_contacts();
        });
        fixed_time.set(Some(time));
        // A command that needs a current index refreshes it too, and returns this error.
        if let Err(error) = self.lock_books().run_transaction(false, time, |books| books.refresh(time)) {
            tracing::warn!(%error, "the books are not being updated");
        }
        run()
    }

    /// Like [`Execute::execute`], but the error keeps its type.
    pub fn run_request(&self, Request { actor, is_dry_run, action }: Request) -> anyhow::Result<Reply> {
        authorize_action(&self.directory, &actor, &action)?;
        let (action_name, is_read_only) = (action.get_name(), action.is_read_only());
        let requires_booking = matches!(actor, Actor::Staff(_)) && is_idempotent_booking(&action);
        let audited_output = RefCell::default();
        action.dispatch(&Invocation {
            service: self,
            actor,
            is_dry_run,
            action_name,
            is_read_only,
            requires_booking,
            audited_output,
        })
    }

    /// After a panic, memory may be ahead of the disk. Every thread then panics here, which ends the process.
    pub(crate) fn lock_books(&self) -> BooksGuard<'_> {
        let fixed_time = self.outer_lock.lock();
        let books = self.books.lock().expect("another thread panicked while it held the office");
        let mut guard = BooksGuard { books, scheduler: self.get_scheduler(), fixed_time };
        guard.office.acquire();
        guard
    }

    /// Gives up after `READ_LOCK_TIMEOUT`, so that a page does not wait for a long command.
    fn try_lock_books(&self) -> Result<BooksGuard<'_>, ServiceError> {
        let books = self.outer_lock.try_lock_for(READ_LOCK_TIMEOUT).map(|_outer_guard| self.lock_books());
        let message = "a long command is running; try again in a moment";
        books.ok_or_else(|| ServiceError { kind: ErrorKind::Busy, message: message.into() })
    }
}

impl Execute for OfficeService {
    fn execute(&self, request: Request) -> Response {
        Ok(self.run_request(request)?)
    }
}

/// Returns whether a repetition of `action` succeeds and books nothing. A script relies on that to retry, but a clerk
/// would take it for a second booking.
fn is_idempotent_booking(action: &Action) -> bool {
    use Action::{ChargeBack, CorrectPayout, MakeGood, RefundAccount, RefundPayment, VoidPayment};
    matches!(
        action,
        ChargeBack(_) | CorrectPayout(_) | MakeGood(_) | RefundAccount(_) | RefundPayment(_) | VoidPayment(_)
    )
}

/// One request while it runs.
pub struct Invocation<'a> {
    pub(crate) service: &'a OfficeService,
    pub(crate) actor: Actor,
    is_dry_run: bool,
    action_name: &'static str,
    is_read_only: bool,
    /// Whether the command fails unless it adds a journal entry.
    requires_booking: bool,
    /// The output of a [`Procedure`] at its last audit record.
    audited_output: RefCell<Value>,
}

impl Invocation<'_> {
    /// Like [`Self::run_step`], for a step that adds to `output`. Its transaction puts that part into the audit log.
    pub(crate) fn run_audited_step<O: Serialize, T>(
        &self,
        output: &mut O,
        run: impl FnOnce(&mut Context, &mut O) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_step(|context| {
            let value = run(context, output)?;
            self.audit_output(context, output, false).map(|()| value)
        })
    }

    /// Logs what `output` has gained since the last record. The `is_last` call also logs a procedure that has done nothing.
    fn audit_output(&self, context: &Context, output: &impl Serialize, is_last: bool) -> anyhow::Result<()> {
        let (output, mut audited_output) = (serde_json::to_value(output)?, self.audited_output.borrow_mut());
        let result = subtract_value(&output, &audited_output);
        if (!is_empty(&result) || is_last && audited_output.is_null())
            && let Some(record) =
                build_record(context.time, &self.actor, self.action_name, Value::Null, summarize_value(&result))
        {
            AuditLog::new(&context.books.treasury).append_audit_record(&record)?;
            *audited_output = output;
        }
        Ok(())
    }

    /// Runs one step of a [`Procedure`] in a transaction of its own. Other threads get the office before the next.
    pub(crate) fn run_step<T>(&self, run: impl FnOnce(&mut Context) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut books = self.service.lock_consistent_books();
        let time = books.fixed_time.get().unwrap_or_else(|| self.service.get_time());
        books.check_lease()?;
        books
            .run_transaction(false, time, |books| run(&mut Context::new(self.service, books, &self.actor, false, time)))
    }
}

impl Dispatcher for Invocation<'_> {
    fn run_command<C: Command>(&self, command: C) -> anyhow::Result<C::Output> {
        let &Self { service, ref actor, is_dry_run, action_name, is_read_only, requires_booking, .. } = self;
        ensure!(C::SUPPORTS_DRY_RUN || !is_dry_run, "this command has no dry run");
        let mut books = if is_read_only && matches!(actor, Actor::Staff(_)) {
            service.try_lock_books()?
        } else {
            service.lock_consistent_books()
        };
        let (directory, time) = (&service.directory, books.fixed_time.get().unwrap_or_else(|| service.get_time()));
        if is_read_only {
            return command.run(&mut Context::new(service, &mut books, actor, is_dry_run, time));
        }
        books.check_lease()?;
        let previous_mirror = if C::NEEDS_MIRROR { None } else { books.suspend_mirror(time)? };
        if C::NEEDS_MIRROR && !is_dry_run {
            require_free_space(directory, &books)?;
        }
        if let Some(reference) = command.find_cash_reference() {
            let store_intent =
                |books: &mut Bookkeeper| Payments::new(&books.treasury).store_top_up_intent(reference, time);
            books.run_transaction(is_dry_run, time, store_intent)?;
        }
        let mut has_signed = false;
        let result = books.run_transaction(is_dry_run, time, |books| {
            let last_entry = Overviews::new(&books.treasury).get_last_journal_entry()?;
            let signed_number = books.office.get_next_record_number();
            let output =
                run_audited_command(command, action_name, &mut Context::new(service, books, actor, is_dry_run, time));
            has_signed = books.office.get_next_record_number() != signed_number;
            let output = output?;
            ensure!(
                !requires_booking || Overviews::new(&books.treasury).get_last_journal_entry()? > last_entry,
                TreasuryError::NothingToBook
            );
            Ok(output)
        });
        let mut result = result.map_err(|error| if has_signed { disclose_signed_records(error) } else { error });
        if !C::NEEDS_MIRROR {
            // If the read fails, later transactions must still require the previous mirror.
            books.replace_mirror(previous_mirror.clone());
            books.replace_mirror(directory.read_mirror()?);
            if books.mirror != previous_mirror {
                result = result.context("the change of the mirror has taken effect, but is not in the audit log");
            }
        }
        service.has_updates.fetch_or(*actor != Actor::Daemon && !is_dry_run, Ordering::Relaxed);
        result
    }

    fn run_procedure<P: Procedure>(&self, procedure: P) -> anyhow::Result<P::Output> {
        let &Self { service, ref actor, is_dry_run, .. } = self;
        ensure!(!is_dry_run, "this command has no dry run");
        let output = procedure.run(self)?;
        self.run_step(|context| self.audit_output(context, &output, true))?;
        service.has_updates.fetch_or(*actor != Actor::Daemon, Ordering::Relaxed);
        Ok(output)
    }

    fn run_query<Q: Query>(&self, query: Q) -> anyhow::Result<Q::Output> {
        self.service.directory.run_query(query, ProgressTracker::default(), self.service.get_time())
    }
}
