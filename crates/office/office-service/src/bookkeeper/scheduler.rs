//! Shares the [`Office`] among wallets' reads, the steps of contacts, and the one thread that holds the books.
//!
//! An `Office` can move between threads, but they cannot share it. A worker thread runs the queued reads and steps, so
//! that no turn waits for another thread to be scheduled. The holder of the books takes the office from the worker, and
//! lends it back while it works on the treasury alone.
//!
//! Reads and contacts send records to phones. None runs while the office has a record that the treasury's mirror may
//! lack.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use cowbridge_office::Office;
use parking_lot::{Condvar, Mutex, MutexGuard};

/// While both have work, the books get this many times as long as the contacts. Turns would not do: one of the books
/// is up to a thousand times as long as one of a contact.
const BOOKS_TIME_FACTOR: u32 = 3;
/// Bounds the time for which contacts can delay a command.
const MAX_CONTACT_BUDGET: Duration = Duration::from_secs(1);

type Read = Box<dyn FnOnce(&Office) + Send>;
type ContactStep = Box<dyn FnOnce(&mut Office) + Send>;

#[derive(Default)]
struct State {
    /// `None` while the worker or the holder of the books uses it.
    office: Option<Box<Office>>,
    reads: Vec<Read>,
    contact_steps: VecDeque<ContactStep>,
    /// The office's count of records when the treasury and its mirror last had all of them.
    stored_record_count: Option<usize>,
    /// Whether the holder of the books waits for the office.
    is_requested: bool,
    /// Set while contacts must not change the office.
    pause_start: Option<Instant>,
    /// For how long contacts still precede the holder of the books.
    contact_budget: Duration,
    /// After a panic, when memory may be ahead of the disk, and at the end of the service.
    is_closed: bool,
}

fn count_records(office: &Office) -> Option<usize> {
    office.get_registry().ok().map(|registry| registry.list_applied_records().len())
}

impl State {
    fn are_records_stored(&self, office: &Office) -> bool {
        self.stored_record_count.is_some_and(|count| count_records(office) == Some(count))
    }

    fn can_run_contact_step(&self) -> bool {
        self.pause_start.is_none()
            && !self.contact_steps.is_empty()
            && !(self.is_requested && self.contact_budget.is_zero())
    }

    /// The holder of the books runs the waiting reads when it gets the office.
    fn has_task_for_worker(&self) -> bool {
        self.can_run_contact_step() || !(self.reads.is_empty() || self.is_requested)
    }

    fn cancel_tasks(&mut self) {
        self.reads.clear();
        self.contact_steps.clear();
    }
}

/// The receiver of a task is disconnected if the task is cancelled: the records are not stored, or the scheduler is
/// closed.
#[derive(Default)]
pub(crate) struct Scheduler {
    state: Mutex<State>,
    task_ready: Condvar,
    office_returned: Condvar,
}

impl Scheduler {
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        if state.is_closed {
            state.cancel_tasks();
            self.office_returned.notify_one();
        }
        self.task_ready.notify_one();
    }

    /// A read waits for at most one step of other work, or for the commit of a transaction that has signed a record.
    pub fn push_read<T: Send + 'static>(&self, read: impl FnOnce(&Office) -> T + Send + 'static) -> Receiver<T> {
        let (sender, result) = channel();
        self.update_state(|state| state.reads.push(Box::new(move |office| _ = sender.send(read(office)))));
        result
    }

    /// A step that `is_continuation` goes first, so that an upload waits for the queue only once.
    pub fn push_contact_step<T: Send + 'static>(
        &self,
        is_continuation: bool,
        step: impl FnOnce(&mut Office) -> T + Send + 'static,
    ) -> Receiver<T> {
        let (sender, result) = channel();
        let push = if is_continuation { VecDeque::push_front } else { VecDeque::<ContactStep>::push_back };
        self.update_state(|state| {
            push(&mut state.contact_steps, Box::new(move |office| _ = sender.send(step(office))))
        });
        result
    }

    /// Ends the pause that [`OfficeHandle::acquire`] has begun.
    pub fn resume_contacts(&self) {
        self.update_state(|state| {
            let pause = state.pause_start.take().map_or(Duration::ZERO, |start| start.elapsed());
            state.contact_budget = MAX_CONTACT_BUDGET.min(state.contact_budget + pause / BOOKS_TIME_FACTOR);
        });
    }

    /// Runs the waiting reads in this thread, if the records are stored.
    fn run_reads(&self, office: &Office) {
        let mut state = self.state.lock();
        if !state.reads.is_empty() && state.are_records_stored(office) {
            let reads = std::mem::take(&mut state.reads);
            drop(state);
            reads.into_iter().for_each(|read| read(office));
        }
    }

    fn close(&self) {
        self.update_state(|state| state.is_closed = true);
    }

    fn run_tasks(&self) {
        scopeguard::defer_on_unwind! { self.close() }
        let mut state = self.state.lock();
        while !state.is_closed {
            let has_task = state.has_task_for_worker();
            let Some(mut office) = state.office.take_if(|_| has_task) else {
                self.office_returned.notify_one();
                self.task_ready.wait(&mut state);
                continue;
            };
            if !state.are_records_stored(&office) {
                state.cancel_tasks();
            }
            let reads = std::mem::take(&mut state.reads);
            let step = if state.can_run_contact_step() { state.contact_steps.pop_front() } else { None };
            let step_duration = MutexGuard::unlocked(&mut state, || {
                reads.into_iter().for_each(|read| read(&office));
                let start = Instant::now();
                step.into_iter().for_each(|step| step(&mut office));
                start.elapsed()
            });
            state.contact_budget = state.contact_budget.saturating_sub(step_duration);
            state.office = Some(office);
        }
    }
}

/// The thread that runs a scheduler's tasks. Dropping it closes the scheduler, and joins the thread.
pub(crate) struct Worker {
    scheduler: Arc<Scheduler>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn spawn(office: &OfficeHandle) -> Self {
        let scheduler = office.scheduler.clone();
        Self { scheduler: scheduler.clone(), thread: Some(thread::spawn(move || scheduler.run_tasks())) }
    }

    pub fn get_scheduler(&self) -> &Scheduler {
        &self.scheduler
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.scheduler.close();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

/// The office, for the holder of the books. It dereferences only while it is acquired, as a new one is.
pub struct OfficeHandle {
    scheduler: Arc<Scheduler>,
    office: Option<Box<Office>>,
}

impl OfficeHandle {
    pub(crate) fn new(mut office: Office) -> Self {
        let scheduler = Arc::<Scheduler>::default();
        // The scheduler owns the office between transactions.
        let weak_scheduler = Arc::downgrade(&scheduler);
        office.set_read_runner(move |office| weak_scheduler.upgrade().iter().for_each(|it| it.run_reads(office)));
        Self { scheduler, office: Some(office.into()) }
    }

    /// Takes the office once the contacts have had their share, and pauses them.
    pub(crate) fn acquire(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.is_requested = true;
        let is_in_use = |state: &mut State| !state.is_closed && (state.office.is_none() || state.has_task_for_worker());
        self.scheduler.office_returned.wait_while(&mut state, is_in_use);
        assert!(!state.is_closed, "another thread panicked while it held the office");
        (self.office, state.is_requested) = (state.office.take(), false);
        state.pause_start.get_or_insert_with(Instant::now);
        drop(state);
        self.run_waiting_reads();
    }

    /// Gives the office to the worker. Contacts stay paused.
    pub(crate) fn release(&mut self) {
        self.scheduler.update_state(|state| {
            state.is_closed |= thread::panicking();
            state.office = self.office.take();
        });
    }

    /// Call it outside any transaction, when the treasury and its mirror have committed all of the office's records.
    pub(super) fn confirm_stored_records(&self) {
        self.scheduler.state.lock().stored_record_count = count_records(self);
    }

    /// Call it when the mirror changes.
    pub(super) fn forget_stored_records(&self) {
        self.scheduler.state.lock().stored_record_count = None;
    }

    pub(crate) fn are_records_stored(&self) -> bool {
        self.scheduler.state.lock().are_records_stored(self)
    }

    /// Calls `run` while the worker runs reads, if the records are stored.
    pub(crate) fn run_with_concurrent_reads<T>(&mut self, run: impl FnOnce() -> T) -> T {
        if !self.are_records_stored() {
            return run();
        }
        self.release();
        let result = run();
        self.acquire();
        result
    }

    /// Like [`Self::run_with_concurrent_reads`]. Contacts run too, so the office can gain entries, evidence and
    /// records.
    pub(crate) fn lend_to_contacts<T>(&mut self, run: impl FnOnce() -> T) -> T {
        if self.are_records_stored() {
            self.scheduler.resume_contacts();
        }
        self.run_with_concurrent_reads(run)
    }
}

impl Deref for OfficeHandle {
    type Target = Office;

    fn deref(&self) -> &Office {
        self.office.as_ref().expect("the office is acquired")
    }
}

impl DerefMut for OfficeHandle {
    fn deref_mut(&mut self) -> &mut Office {
        self.office.as_mut().expect("the office is acquired")
    }
}
