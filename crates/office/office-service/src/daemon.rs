//! The long-running office: phones, other processes' commands, and the duties.

use std::convert::Infallible;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixListener;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use cowbridge_node::ScrubCursor;
use cowbridge_runtime::{CONTACT_TIMEOUT, ConnectionLimits, Limits, accept_connections, serve_contact, start_watchdog};

use crate::client::answer_request;
use crate::duties::{DutyFailure, RunDuties};
use crate::{Actor, Execute, OfficeService};

/// A phone's own window is usually the smaller one.
const LIMITS: Limits = Limits { timeout: CONTACT_TIMEOUT, window_bytes: 16_000_000 };
/// An established connection buffers at most one window.
const CONNECTION_LIMITS: ConnectionLimits =
    ConnectionLimits { max_count: 96, max_opening_count: 96, max_established_count: Some(32) };
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time between two rounds of duties. A contact or a command starts one earlier.
const MAX_DUTY_INTERVAL: Duration = Duration::from_secs(600);
/// After a round of duties, contacts get this many times its duration before the next.
const IDLE_FACTOR: u32 = 9;
const MAX_IDLE_TIME: Duration = Duration::from_secs(30);
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(20);
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(86_400);
/// More than the download of an app holds.
const CACHED_RECORD_COUNT: usize = 10_000;
/// A poll can wait for one step.
const COMPACTION_STEP_BYTES: usize = 1_024 * 1_024;
const COMPACTION_INTERVAL: Duration = Duration::from_secs(1);

/// A server for the service's requests, such as the console. The daemon ends when it returns.
pub type Frontend = Box<dyn FnOnce(Arc<OfficeService>) -> anyhow::Result<()> + Send>;

pub struct Daemon {
    service: Arc<OfficeService>,
    frontends: Vec<Frontend>,
}

impl Daemon {
    /// Binds the socket for commands. They queue there until [`Self::run`].
    pub fn bind(service: OfficeService, phone_listener: TcpListener) -> anyhow::Result<Self> {
        let path = service.get_directory().get_socket_path();
        // The service holds the office's lock, so an existing socket is left over from an earlier run.
        if path.exists() {
            fs::remove_file(&path)?;
        }
        let socket = UnixListener::bind(&path)
            .with_context(|| format!("cannot listen on {}; try a shorter --directory", path.display()))?;
        tracing::info!(address = %phone_listener.local_addr()?, "listening for phones");
        let mut daemon = Self { service: service.into(), frontends: Vec::new() };
        daemon.add_frontend(Box::new(move |service| {
            accept_connections(&phone_listener, CONNECTION_LIMITS, |connection| {
                if connection.wait_for_input(LIMITS.timeout).is_ok() {
                    serve_phone(&service, &connection.stream);
                }
            })
        }));
        daemon.add_frontend(Box::new(move |service| {
            loop {
                if let Err(error) = answer_request(&socket.accept()?.0, &service) {
                    tracing::warn!(%error, "cannot answer a command");
                }
            }
        }));
        daemon.add_frontend(Box::new(|service| scrub_archive(&service)));
        daemon.add_frontend(Box::new(|service| compact_store(&service)));
        Ok(daemon)
    }

    pub fn add_frontend(&mut self, frontend: Frontend) {
        self.frontends.push(frontend);
    }

    /// Runs until a write to the ledger fails or a frontend ends. Whatever has left the process is durable, so it needs
    /// no signal handler.
    pub fn run(self) -> anyhow::Result<Infallible> {
        let Self { service, mut frontends } = self;
        let (round_sender, rounds) = mpsc::sync_channel(1);
        frontends.push(Box::new(move |service| {
            for error in rounds.iter().filter_map(|()| service.plan_validators().err()) {
                tracing::warn!(%error, "cannot plan validators");
            }
            Ok(())
        }));
        service.lock_books().office.get_node_mut().cache_latest_records(CACHED_RECORD_COUNT, service.get_time());
        service.update_health()?;
        let mut threads = Vec::from_iter(frontends.into_iter().map(|frontend| {
            let service = service.clone();
            thread::spawn(move || frontend(service))
        }));
        let watched_service = service.clone();
        start_watchdog(move || watched_service.wait_for_progress());
        loop {
            let start = Instant::now();
            run_duties(&service)?;
            // A full channel means that the planner has yet to look at an earlier round.
            _ = round_sender.try_send(());
            thread::sleep((IDLE_FACTOR * start.elapsed()).min(MAX_IDLE_TIME));
            while !service.has_updates.swap(false, Ordering::Relaxed) && start.elapsed() < MAX_DUTY_INTERVAL {
                if let Some(thread) = threads.extract_if(.., |thread| thread.is_finished()).next() {
                    thread.join().ok().context("a thread panicked")??;
                    bail!("a listener has stopped");
                }
                thread::sleep(POLL_INTERVAL);
            }
        }
    }
}

impl OfficeService {
    /// Makes the daemon run its duties soon. Call it after a contact.
    pub fn schedule_duties(&self) {
        self.has_updates.store(true, Ordering::Relaxed);
    }
}

/// Reads the whole archive daily, so that damage is found while chargers can still repair it.
fn scrub_archive(service: &OfficeService) -> ! {
    loop {
        let mut cursor = ScrubCursor::default();
        while service.lock_books().office.get_node().scrub_archive(&mut cursor) {
            thread::sleep(SCRUB_STEP_INTERVAL);
        }
        thread::sleep(SCRUB_PASS_INTERVAL);
    }
}

/// Takes the archiving and the snapshots out of the commits, where they would hold the office for seconds.
fn compact_store(service: &OfficeService) -> anyhow::Result<()> {
    service.lock_books().office.get_node_mut().defer_compaction();
    loop {
        while service
            .lock_books()
            .office
            .get_node_mut()
            .run_compaction_step(COMPACTION_STEP_BYTES, service.get_time())?
        {}
        thread::sleep(COMPACTION_INTERVAL);
    }
}

fn serve_phone(service: &OfficeService, stream: &TcpStream) {
    let (link, result) = match service.begin_contact(LIMITS.window_bytes) {
        Ok(responder) => serve_contact(stream, responder, LIMITS),
        Err(error) => (Default::default(), Err(error.into())),
    };
    service.schedule_duties();
    match result {
        Ok(()) => tracing::info!(link.sent_bytes, link.received_bytes, "contact complete"),
        Err(error) => tracing::warn!(link.sent_bytes, link.received_bytes, %error, "contact incomplete"),
    }
}

/// Fails if the office can no longer write. An office that is behind its guard goes on, so that it can catch up.
fn run_duties(service: &OfficeService) -> anyhow::Result<()> {
    match service.call(Actor::Daemon, RunDuties) {
        Ok(mut report) => {
            // These have alarms.
            report.weakened_valleys.clear();
            if report != Default::default() {
                tracing::info!(?report, "duties complete");
            }
        }
        Err(error) => {
            tracing::warn!(%error, "the books are not being updated");
            service.set_duty_failures(vec![DutyFailure { duty: "all".into(), message: error.to_string() }]);
        }
    }
    service.lock_books().office.get_node().require_storage()?;
    service.update_health()
}
