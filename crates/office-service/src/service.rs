//! Runs requests and contacts against one open office.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::ensure;
use cowbridge_office::OfficeContact;
use cowbridge_runtime::{Endpoint, Responder, get_unix_time};
use cowbridge_sync::ContactError;
use cowbridge_treasury::{Bookkeeper, Progress, ProgressTracker};

use crate::access::authorize_action;
use crate::audit_log::{build_record, summarize_value};
use crate::request::Dispatcher;
use crate::{Actor, Command, ErrorKind, Execute, OfficeDirectory, Query, Request, Response, ServiceError};

const READ_LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const READ_LOCK_RETRY_DELAY: Duration = Duration::from_millis(2);

/// Returns Unix seconds.
pub type Clock = Box<dyn Fn() -> i64 + Send + Sync>;

/// One process at a time can open a directory. Any number of threads can share the service.
pub struct OfficeService {
    directory: OfficeDirectory,
    books: Mutex<Bookkeeper>,
    clock: Clock,
    progress: ProgressTracker,
    /// Whether a contact or a command may have made a duty due.
    pub(crate) has_updates: AtomicBool,
}

/// What a [`Command`] or a duty runs against.
pub struct Context<'a> {
    pub books: &'a mut Bookkeeper,
    pub directory: &'a OfficeDirectory,
    pub actor: &'a Actor,
    pub is_dry_run: bool,
    pub time: i64,
}

impl OfficeService {
    pub fn open(directory: OfficeDirectory) -> anyhow::Result<Self> {
        Self::open_with_clock(directory, Box::new(get_unix_time))
    }

    pub fn open_with_clock(directory: OfficeDirectory, clock: Clock) -> anyhow::Result<Self> {
        let books = directory.open_bookkeeper(clock())?;
        Ok(Self { directory, progress: books.progress.clone(), books: books.into(), clock, has_updates: false.into() })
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

    /// Returns the office's end of a contact with a phone.
    pub fn begin_contact(&self, window_bytes: u32) -> Result<impl Responder, ContactError> {
        let contact = OfficeContact::new(&mut self.lock_books().office, window_bytes, self.get_time())?;
        Ok(OfficeResponder { service: self, contact })
    }

    /// After a panic, memory may be ahead of the disk. Every thread then panics here, which ends the process.
    pub(crate) fn lock_books(&self) -> MutexGuard<'_, Bookkeeper> {
        self.books.lock().expect("another thread panicked while it held the office")
    }

    /// Gives up after `READ_LOCK_TIMEOUT`, so that a page does not wait for a long command.
    fn try_lock_books(&self) -> Result<MutexGuard<'_, Bookkeeper>, ServiceError> {
        let start = Instant::now();
        while start.elapsed() < READ_LOCK_TIMEOUT {
            match self.books.try_lock() {
                Ok(books) => return Ok(books),
                Err(_) => std::thread::sleep(READ_LOCK_RETRY_DELAY),
            }
        }
        Err(ServiceError { kind: ErrorKind::Busy, message: "a long command is running; try again in a moment".into() })
    }
}

impl Execute for OfficeService {
    fn execute(&self, Request { actor, is_dry_run, action }: Request) -> Response {
        authorize_action(&self.directory, &actor, &action)?;
        let (action_name, is_read_only) = (action.get_name(), action.is_read_only());
        Ok(action.dispatch(&Invocation { service: self, actor, is_dry_run, action_name, is_read_only })?)
    }
}

struct Invocation<'a> {
    service: &'a OfficeService,
    actor: Actor,
    is_dry_run: bool,
    action_name: &'static str,
    is_read_only: bool,
}

impl Dispatcher for Invocation<'_> {
    fn run_command<C: Command>(&self, command: C) -> anyhow::Result<C::Output> {
        let &Self { service, ref actor, is_dry_run, action_name, is_read_only } = self;
        ensure!(C::SUPPORTS_DRY_RUN || !is_dry_run, "this command has no dry run");
        let mut books = if is_read_only && matches!(actor, Actor::Staff(_)) {
            service.try_lock_books()?
        } else {
            service.lock_books()
        };
        let (directory, time) = (&service.directory, service.get_time());
        if is_read_only {
            return command.run(&mut Context { books: &mut books, directory, actor, is_dry_run, time });
        }
        books.mirror_path.take_if(|_| !C::NEEDS_MIRROR);
        let result = books.run_transaction(is_dry_run, time, |books| {
            let parameters = summarize_value(&command);
            let output = command.run(&mut Context { books, directory, actor, is_dry_run, time })?;
            if let Some(record) = build_record(time, actor, action_name, parameters, summarize_value(&output)) {
                books.treasury.append_audit_record(&record)?;
            }
            Ok(output)
        });
        if !C::NEEDS_MIRROR {
            books.mirror_path = directory.read_mirror_database_path()?;
        }
        service.has_updates.fetch_or(*actor != Actor::Daemon && !is_dry_run, Ordering::Relaxed);
        result
    }

    fn run_query<Q: Query>(&self, query: Q) -> anyhow::Result<Q::Output> {
        self.service.directory.run_query(query, self.service.get_time())
    }
}

struct OfficeResponder<'a> {
    service: &'a OfficeService,
    contact: OfficeContact,
}

impl Endpoint for OfficeResponder<'_> {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        let (mut books, time) = (self.service.lock_books(), self.service.get_time());
        let office = books.commit_records(time).map_err(|error| ContactError::Storage(error.to_string()))?;
        self.contact.receive(office, bytes, time)
    }

    fn is_done(&self) -> bool {
        self.contact.is_done()
    }
}

impl Responder for OfficeResponder<'_> {
    fn abort(self) -> Result<(), ContactError> {
        self.contact.abort(&mut self.service.lock_books().office, self.service.get_time())
    }
}
