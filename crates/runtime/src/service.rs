//! The long-running charger process.

use std::convert::Infallible;
use std::net::{TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use cowbridge_charger::{Charger, ChargerContact};
use cowbridge_node::ScrubCursor;
use cowbridge_stations::{Server, StatusHandle};
use cowbridge_storage::FileDisk;
use cowbridge_sync::ContactError;
use parking_lot::{FairMutex, Mutex};

use crate::contact_history::ContactHistory;
use crate::meter::close_sessions_in_full;
use crate::shared::SharedCharger;
use crate::status_socket::{bind_status_socket, serve_live_state};
use crate::{
    ChargerConfig, ChargerStatus, Endpoint, Limits, LiveState, MAX_CONNECTION_COUNT, Meter, Responder, RuntimeError,
    accept_connections, compact_in_steps, get_unix_time, receive_in_steps, serve_contact,
};

const SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone)]
pub struct ChargerService {
    charger: SharedCharger,
    /// Held across the steps of one part of an upload, or of one compaction. A step of a sale then waits for only one
    /// of those steps, however many phones are syncing.
    gossip_turn: Arc<FairMutex<()>>,
    stations: Option<StatusHandle>,
    limits: Limits,
    start: Instant,
    history: Arc<Mutex<ContactHistory>>,
}

impl ChargerService {
    /// Serves phones and stations until a write fails or a thread panics. The caller must then exit the process.
    pub fn run(config: &ChargerConfig, mut charger: Charger) -> Result<Infallible, RuntimeError> {
        charger.get_node_mut().defer_compaction();
        let name = charger.get_node().get_replica().get_directory().format_charger(charger.get_id());
        let report_listen_error = |source| RuntimeError::Listen { address: config.listen, source };
        let listener = TcpListener::bind(config.listen).map_err(report_listen_error)?;
        let address = listener.local_addr().map_err(report_listen_error)?;
        let status_listener = bind_status_socket(&config.data_directory)?;
        let (fatal_errors, receiver) = channel();
        let charger = SharedCharger::new(charger, fatal_errors.clone());
        let stations = start_meter(config, charger.clone(), &fatal_errors)?;
        let service = Self {
            charger,
            gossip_turn: Arc::default(),
            stations,
            limits: config.limits,
            start: Instant::now(),
            history: Arc::default(),
        };
        let (status_service, scrub_service) = (service.clone(), service.clone());
        spawn_task(&fatal_errors, move || scrub_service.scrub_archive_periodically());
        spawn_task(&fatal_errors, move || serve_live_state(&status_listener, || status_service.get_live_state()));
        spawn_task(&fatal_errors, move || {
            accept_connections(&listener, MAX_CONNECTION_COUNT, |stream| service.serve_phone(stream))
        });
        tracing::info!(charger = name, %address, "listening for phones");
        Err(receiver.recv().expect("this thread holds a sender"))
    }

    /// Each step queues like one of gossip, so a sale waits for at most one of them.
    fn scrub_archive_periodically(&self) -> ! {
        loop {
            let mut cursor = ScrubCursor::default();
            let mut run_step = || {
                let _turn = self.gossip_turn.lock();
                self.charger.lock().get_node().scrub_archive(&mut cursor)
            };
            while run_step() {}
            thread::sleep(SCRUB_INTERVAL);
        }
    }

    fn get_uptime_hours(&self) -> u64 {
        self.start.elapsed().as_secs() / 3_600
    }

    fn get_live_state(&self) -> LiveState {
        let contacts = self.history.lock().get_status(self.get_uptime_hours());
        let charger = self.charger.lock();
        let statements = charger.get_node().get_board().list_statements();
        LiveState {
            status: ChargerStatus::new(&charger, Some(contacts), self.stations.as_ref().map(StatusHandle::get_status)),
            statements: statements.map(|statement| statement.as_bytes().to_vec().into()).collect(),
        }
    }

    fn serve_phone(&self, stream: &TcpStream) {
        let start = Instant::now();
        let contact = ChargerContact::new(&mut self.charger.lock(), self.limits.window_bytes, get_unix_time());
        let (link, result) = match contact {
            Ok(contact) => serve_contact(stream, ChargerResponder { service: self, contact }, self.limits),
            Err(error) => (Default::default(), Err(error.into())),
        };
        let (sent_bytes, received_bytes) = (link.sent_bytes, link.received_bytes);
        let duration_ms = start.elapsed().as_millis() as u64;
        let count_missing_entries = || self.charger.lock().get_node().get_status().missing_entry_count;
        self.history.lock().record_contact(self.get_uptime_hours(), result.is_ok(), count_missing_entries);
        match result {
            Ok(()) => tracing::info!(sent_bytes, received_bytes, duration_ms, "contact complete"),
            Err(error) => tracing::warn!(sent_bytes, received_bytes, duration_ms, %error, "contact incomplete"),
        }
        self.compact_store();
    }

    /// Gossip waits until the compaction is complete, so the journal's suffix that a snapshot copies holds only sales.
    fn compact_store(&self) {
        let _turn = self.gossip_turn.lock();
        // The guard of the charger reports a failed write as fatal.
        _ = compact_in_steps(|| self.charger.lock(), get_unix_time());
    }
}

/// Starts the thread that closes sessions. Returns the stations' status if there are stations.
fn start_meter(
    config: &ChargerConfig,
    charger: SharedCharger,
    fatal_errors: &Sender<RuntimeError>,
) -> Result<Option<StatusHandle>, RuntimeError> {
    match config.meter.clone() {
        Meter::Full { session_duration_s } => {
            spawn_task(fatal_errors, move || Ok(close_sessions_in_full(&charger, session_duration_s)?));
            Ok(None)
        }
        Meter::Ocpp(ocpp) => {
            let server = Server::bind(ocpp, Box::new(FileDisk::open(&config.data_directory.join("stations"))?))?;
            let status = server.get_status_handle();
            tracing::info!(address = %server.get_local_address()?, "listening for stations");
            spawn_task(fatal_errors, move || Ok(server.run(&charger)?));
            Ok(Some(status))
        }
    }
}

/// Runs `task` on a thread. The process cannot do without it, so its end is fatal.
fn spawn_task(
    fatal_errors: &Sender<RuntimeError>,
    task: impl FnOnce() -> Result<Infallible, RuntimeError> + Send + 'static,
) {
    let fatal_errors = fatal_errors.clone();
    thread::spawn(move || {
        let Err(error) = catch_unwind(AssertUnwindSafe(task)).unwrap_or(Err(RuntimeError::Panic));
        fatal_errors.send(error)
    });
}

struct ChargerResponder<'a> {
    service: &'a ChargerService,
    contact: ChargerContact,
}

impl Endpoint for ChargerResponder<'_> {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        let stations = self.service.stations.as_ref();
        let is_available = |connector| stations.is_none_or(|stations| stations.is_connector_available(connector));
        let _turn = self.contact.is_gossiping().then(|| self.service.gossip_turn.lock());
        receive_in_steps(&mut self.contact, || self.service.charger.lock(), bytes, &is_available, get_unix_time())
    }

    fn is_done(&self) -> bool {
        self.contact.is_done()
    }
}

impl Responder for ChargerResponder<'_> {
    fn abort(self) -> Result<(), ContactError> {
        let _turn = self.service.gossip_turn.lock();
        self.contact.abort(&mut self.service.charger.lock(), get_unix_time())
    }
}
