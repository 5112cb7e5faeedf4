//! The charger as a state machine: it admits contacts, and decides which one runs next. The service, the simulator,
//! the cluster, the test harness and the benchmark all drive it through [`Charger::accept_contact`],
//! [`Charger::handle_input`], [`Charger::run_step`] and [`Charger::poll_output`].
//!
//! Work is divided into short steps. Each step of a sale waits in one FIFO run queue, and all background jobs together
//! hold a single position in that queue. A sale therefore waits for at most one background step, however many phones
//! are syncing. Background jobs run to completion one after another, so the journal's suffix that a snapshot copies
//! holds only sales.

use std::collections::{BTreeMap, VecDeque};

use cowbridge_node::{NodeError, ScrubCursor};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::ContactError;

use crate::Charger;
use crate::admission::{
    Admission, AdmissionDecision, MAX_OPENING_BYTES, Pool, decide_opening_admission, select_eviction,
};
use crate::contact::{ChargerContact, Progress};

/// Identifies a contact until the charger restarts. Later contacts compare greater.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ContactId(u64);

#[derive(Debug)]
pub enum Input<'a> {
    /// Bytes from the phone, in any fragmentation. Their number bounds the duration of a step. The contact's next bytes
    /// must wait for the [`Output::Reply`] to these.
    Received(ContactId, &'a [u8]),
    /// The link is closed, by either end. The charger keeps what an incomplete upload has delivered.
    Disconnected(ContactId),
    /// Starts a background pass that reads the whole archive to find damage.
    ScrubDue,
}

#[derive(Debug)]
pub enum Output {
    /// The answer to one [`Input::Received`]. After an error the caller sends [`ContactError::get_reply`], and closes
    /// the link.
    Reply(ContactId, Result<Reply, ContactError>),
    /// The charger has dropped the contact to admit another one. The caller closes its link.
    Evicted(ContactId),
}

#[derive(Debug, Default)]
pub struct Reply {
    /// Everything that these bytes report is durable.
    pub bytes: Vec<u8>,
    /// Whether the contact is complete. The caller then closes the link after sending `bytes`.
    pub is_last: bool,
}

/// The next step of a contact. The last three do early, in parts, what the commit would do at once.
#[derive(Clone, Copy)]
enum Step {
    HandleMessages,
    CheckEntries {
        next_log: ChargerId,
        is_uploaded: bool,
    },
    /// Writes buffered entries, which the next sale would otherwise have to write before its receipt.
    FlushJournal {
        is_uploaded: bool,
    },
    VerifyStatements {
        next_member: usize,
    },
}

#[derive(Clone, Copy)]
enum State {
    AwaitingInput,
    Runnable(Step),
    /// The contact stays in its pool until it is disconnected, because the caller still buffers its last reply.
    Closed,
}

struct Connection {
    contact: ChargerContact,
    state: State,
    admission: Admission,
    received_bytes: usize,
}

enum Task {
    Sale(ContactId),
    /// One step of the first background job.
    Background,
}

enum Job {
    /// Handles one input of a contact whose sale is over.
    Gossip(ContactId),
    /// Commits what incomplete contacts have delivered.
    Commit,
    Compaction,
    /// Yields to the other jobs after each step.
    Scrub(ScrubCursor),
    /// Converts logs to the states of their valleys. It yields likewise.
    Conversion,
    /// Builds valley snapshots, and starts logs from them. It yields likewise.
    Snapshots,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// Boxed, because a tree node reserves room for eleven values.
    connections: BTreeMap<ContactId, Box<Connection>>,
    contact_count: u64,
    input_count: u64,
    /// Invariant: it contains one [`Task::Background`] if `jobs` is not empty.
    run_queue: VecDeque<Task>,
    jobs: VecDeque<Job>,
    outputs: VecDeque<Output>,
}

impl Scheduler {
    fn list_admissions(&self) -> impl Iterator<Item = Admission> + Clone {
        self.connections.values().map(|connection| connection.admission)
    }

    fn push_job(&mut self, job: Job) {
        let is_duplicate = |queued: &Job| std::mem::discriminant(queued) == std::mem::discriminant(&job);
        if matches!(job, Job::Gossip(_)) || !self.jobs.iter().any(is_duplicate) {
            self.jobs.push_back(job);
        }
        self.schedule_background();
    }

    fn schedule_background(&mut self) {
        if !self.jobs.is_empty() && !self.run_queue.iter().any(|task| matches!(task, Task::Background)) {
            self.run_queue.push_back(Task::Background);
        }
    }

    fn receive_bytes(&mut self, id: ContactId, bytes: &[u8]) {
        // The caller may not have polled the contact's eviction yet.
        let Some(connection) = self.connections.get_mut(&id) else { return };
        assert!(matches!(connection.state, State::AwaitingInput), "{id:?} got input that no reply has requested");
        self.input_count += 1;
        connection.admission.last_input_index = self.input_count;
        connection.received_bytes += bytes.len();
        if let Err(error) = connection.contact.push_input(bytes) {
            return self.push_reply(id, Err(error));
        }
        connection.state = State::Runnable(Step::HandleMessages);
        if connection.contact.is_gossiping() {
            self.push_job(Job::Gossip(id));
        } else {
            self.run_queue.push_back(Task::Sale(id));
        }
    }

    fn push_reply(&mut self, id: ContactId, reply: Result<Reply, ContactError>) {
        let connection = self.connections.get_mut(&id).expect("only a connected contact gets a reply");
        let is_closed = !matches!(reply, Ok(Reply { is_last: false, .. }));
        connection.state = if is_closed { State::Closed } else { State::AwaitingInput };
        if is_closed {
            self.push_job(Job::Compaction);
            self.push_job(Job::Conversion);
            self.push_job(Job::Snapshots);
        }
        self.outputs.push_back(Output::Reply(id, reply));
    }

    /// Moves a contact to the pool of its stage, and evicts a contact if that pool is full.
    fn update_pool(&mut self, id: ContactId) {
        let Connection { contact, admission, received_bytes, .. } =
            &mut **self.connections.get_mut(&id).expect("the contact has just run");
        admission.driver = contact.get_driver();
        let pool = match admission.driver {
            _ if contact.is_gossiping() => Pool::Gossip,
            Some(_) => Pool::Sale,
            None if *received_bytes > MAX_OPENING_BYTES => Pool::Gossip,
            None => Pool::Opening,
        };
        if std::mem::replace(&mut admission.pool, pool) != pool
            && let Some(evicted) = select_eviction(self.list_admissions(), pool)
        {
            self.evict_contact(evicted);
        }
    }

    fn evict_contact(&mut self, id: ContactId) {
        self.remove_contact(id);
        self.outputs.push_back(Output::Evicted(id));
    }

    fn remove_contact(&mut self, id: ContactId) {
        if self
            .connections
            .remove(&id)
            .is_some_and(|removed| removed.contact.is_gossiping() && !removed.contact.is_ledger_exchanged())
        {
            self.push_job(Job::Commit);
        }
    }
}

impl Charger {
    /// Admits a new link that carries `window_bytes`. Returns `None` while too many other links are new: the caller
    /// keeps this one and all later ones waiting, in order, and tries again.
    pub fn accept_contact(&mut self, window_bytes: u32, time: i64) -> Result<Option<ContactId>, ContactError> {
        match decide_opening_admission(self.scheduler.list_admissions(), time) {
            AdmissionDecision::Available => {}
            AdmissionDecision::AfterEvicting(evicted) => self.scheduler.evict_contact(evicted),
            AdmissionDecision::Unavailable => return Ok(None),
        }
        // A caller that accepts contacts also runs steps. Tools that only use the node compact within each commit.
        if self.tuning.has_short_steps {
            self.node.defer_compaction();
        }
        self.node.set_max_resident_account_count(self.tuning.max_resident_account_count);
        self.node.set_max_applied_log_count(self.tuning.max_applied_log_count);
        self.node.set_disk_budget_bytes(self.tuning.disk_budget_bytes);
        self.node.set_min_skipped_entry_count(self.tuning.min_skipped_entry_count);
        let contact = ChargerContact::new(self, window_bytes, time)?;
        let scheduler = &mut self.scheduler;
        scheduler.contact_count += 1;
        let id = ContactId(scheduler.contact_count);
        let last_input_index = scheduler.input_count;
        let admission =
            Admission { contact: id, pool: Pool::Opening, driver: None, start_time: time, last_input_index };
        let connection = Connection { contact, state: State::AwaitingInput, admission, received_bytes: 0 };
        scheduler.connections.insert(id, connection.into());
        Ok(Some(id))
    }

    /// Queues the work that `input` causes. It touches neither the ledger nor a disk.
    pub fn handle_input(&mut self, input: Input) {
        match input {
            Input::Received(id, bytes) => self.scheduler.receive_bytes(id, bytes),
            Input::Disconnected(id) => self.scheduler.remove_contact(id),
            Input::ScrubDue => self.scheduler.push_job(Job::Scrub(ScrubCursor::default())),
        }
    }

    /// Runs one step, and returns `false` if there was none. The power may fail between any two steps.
    ///
    /// An error is a failed write of a background job. After any failed write the charger refuses all contacts.
    pub fn run_step(&mut self, is_connector_available: &dyn Fn(u16) -> bool, time: i64) -> Result<bool, NodeError> {
        let result = match self.scheduler.run_queue.pop_front() {
            None => return Ok(false),
            Some(Task::Sale(id)) => {
                if self.run_contact_step(id, is_connector_available, time) {
                    self.scheduler.push_job(Job::Gossip(id));
                }
                Ok(())
            }
            Some(Task::Background) => self.run_background_step(is_connector_available, time),
        };
        self.scheduler.schedule_background();
        result.map(|()| true)
    }

    /// Returns whether a restart would interrupt no session and no contact, and lose nothing that a phone has
    /// delivered.
    pub fn is_idle(&self) -> bool {
        self.is_between_contacts() && self.list_open_sessions().next().is_none()
    }

    /// Returns whether no contact is open and no commit is due.
    pub fn is_between_contacts(&self) -> bool {
        let Scheduler { connections, jobs, .. } = &self.scheduler;
        let is_commit_due = jobs.iter().any(|job| matches!(job, Job::Commit));
        connections.is_empty() && !is_commit_due
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.scheduler.outputs.pop_front()
    }

    #[cfg(feature = "tamper")]
    pub(crate) fn get_link(&mut self, id: ContactId) -> Option<&mut cowbridge_sync::Link> {
        self.scheduler.connections.get_mut(&id).map(|connection| connection.contact.get_link())
    }

    fn run_background_step(
        &mut self,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<(), NodeError> {
        let mut job = self.scheduler.jobs.pop_front().expect("a background task is queued only while there are jobs");
        let has_more_steps = match &mut job {
            Job::Gossip(id) => self.run_contact_step(*id, is_connector_available, time),
            Job::Commit => {
                self.node.commit(time)?;
                self.scheduler.push_job(Job::Compaction);
                self.scheduler.push_job(Job::Conversion);
                self.scheduler.push_job(Job::Snapshots);
                false
            }
            Job::Compaction if self.tuning.is_compaction_manual => false,
            Job::Compaction => self.node.run_compaction_step(self.tuning.step_write_bytes, time)?,
            Job::Scrub(cursor) => self.node.scrub_archive(cursor),
            Job::Conversion => self.node.run_conversion_step(),
            Job::Snapshots => self.node.run_snapshot_step(time)?,
        };
        match job {
            _ if !has_more_steps => {}
            Job::Scrub(_) | Job::Conversion | Job::Snapshots => self.scheduler.jobs.push_back(job),
            _ => self.scheduler.jobs.push_front(job),
        }
        Ok(())
    }

    /// Returns whether the contact has another step before its reply.
    fn run_contact_step(&mut self, id: ContactId, is_connector_available: &dyn Fn(u16) -> bool, time: i64) -> bool {
        // It may have been disconnected or evicted since it was queued.
        let Some(mut connection) = self.scheduler.connections.remove(&id) else { return false };
        let State::Runnable(step) = connection.state else { unreachable!("{id:?} is queued without input") };
        let contact = &mut connection.contact;
        let reply = match self.execute_step(contact, step, is_connector_available, time) {
            Ok(Some(next_step)) => {
                connection.state = State::Runnable(next_step);
                None
            }
            Ok(None) => Some(match self.node.make_durable() {
                Ok(durable) => Ok(Reply { bytes: contact.take_output(durable), is_last: contact.is_done() }),
                Err(error) => Err(error.into()),
            }),
            Err(error) => Some(Err(error)),
        };
        self.scheduler.connections.insert(id, connection);
        let has_more_steps = reply.is_none();
        if let Some(reply) = reply {
            self.scheduler.push_reply(id, reply);
        }
        self.scheduler.update_pool(id);
        has_more_steps
    }

    /// Returns the step after `step`, or `None` if the contact has handled all of its input.
    fn execute_step(
        &mut self,
        contact: &mut ChargerContact,
        step: Step,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Option<Step>, ContactError> {
        Ok(match step {
            Step::HandleMessages => {
                let was_gossiping = contact.is_gossiping();
                match contact.run_step(self, is_connector_available, time)? {
                    Progress::NeedsInput
                        if !was_gossiping || contact.is_ledger_exchanged() || !self.tuning.has_short_steps =>
                    {
                        None
                    }
                    Progress::Uploaded if !self.tuning.has_short_steps => Some(Step::HandleMessages),
                    Progress::NeedsInput => Some(Step::CheckEntries { next_log: ChargerId(0), is_uploaded: false }),
                    Progress::Uploaded => Some(Step::CheckEntries { next_log: ChargerId(0), is_uploaded: true }),
                    Progress::Committed => Some(Step::HandleMessages),
                }
            }
            Step::CheckEntries { mut next_log, is_uploaded } => match self.node.check_received_entries(&mut next_log) {
                true => Some(Step::CheckEntries { next_log, is_uploaded }),
                false => Some(Step::FlushJournal { is_uploaded }),
            },
            Step::FlushJournal { is_uploaded } => {
                self.node.persist_if_buffered(self.tuning.step_write_bytes)?;
                is_uploaded.then_some(Step::VerifyStatements { next_member: 0 })
            }
            Step::VerifyStatements { mut next_member } => {
                match self.node.verify_received_statements(&mut next_member) {
                    true => Some(Step::VerifyStatements { next_member }),
                    false => Some(Step::HandleMessages),
                }
            }
        })
    }
}
