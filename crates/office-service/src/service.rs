//! Runs requests and contacts against one open office.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};

use anyhow::ensure;
use cowbridge_office::OfficeContact;
use cowbridge_runtime::{Endpoint, Responder, get_unix_time};
use cowbridge_sync::ContactError;
use cowbridge_treasury::{Bookkeeper, Progress, ProgressTracker};

use crate::request::Dispatcher;
use crate::{Actor, Command, Execute, OfficeDirectory, Query, Request, Response};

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
}

impl Execute for OfficeService {
    fn execute(&self, Request { actor, is_dry_run, action }: Request) -> Response {
        Ok(action.dispatch(&Invocation { service: self, actor, is_dry_run })?)
    }
}

struct Invocation<'a> {
    service: &'a OfficeService,
    actor: Actor,
    is_dry_run: bool,
}

impl Dispatcher for Invocation<'_> {
    fn run_command<C: Command>(&self, command: C) -> anyhow::Result<C::Output> {
        let &Self { service, ref actor, is_dry_run } = self;
        ensure!(C::SUPPORTS_DRY_RUN || !is_dry_run, "this command has no dry run");
        let mut books = service.lock_books();
        let (directory, time) = (&service.directory, service.get_time());
        books.mirror_path.take_if(|_| !C::NEEDS_MIRROR);
        let result = books.run_transaction(is_dry_run, time, |books| {
            command.run(&mut Context { books, directory, actor, is_dry_run, time })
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
