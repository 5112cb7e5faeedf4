//! The long-running charger process.

use std::convert::Infallible;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use cowbridge_charger::{Charger, MAX_ACTIVE_CONTACT_COUNT, MAX_OPENING_CONTACT_COUNT};
use cowbridge_runtime::{
    ConnectionLimits, ConnectionPool, Limits, LinkStatistics, RuntimeError, TransportError, bind_port_pair,
    get_unix_time, run_contact, spawn_connections, start_watchdog,
};
use cowbridge_stations::{MaintenanceHandle, Server, StatusHandle};
use cowbridge_sync::ContactError;
use cowbridge_webrtc::Gateway;
use parking_lot::Mutex;

use crate::contact_history::ContactHistory;
use crate::event_loop::{EventLoop, EventLoopHandle};
use crate::maintenance_socket::{bind_maintenance_socket, serve_maintenance};
use crate::meter::close_sessions_in_full;
use crate::shared::SharedCharger;
use crate::status_socket::{bind_status_socket, serve_live_state};
use crate::updater::{StoreDirectory, UpdateStatus};
use crate::{ChargerConfig, ChargerStatus, Clock, ContactHandle, LiveState, Meter};

/// Room for all of the charger's pools, which decide on evictions, and for those that they have evicted.
const CONNECTION_LIMITS: ConnectionLimits = ConnectionLimits {
    max_count: MAX_OPENING_CONTACT_COUNT + 2 * MAX_ACTIVE_CONTACT_COUNT + 64,
    // Silent connections alone never fill the opening pool, in which a new one would wait for them.
    max_opening_count: MAX_OPENING_CONTACT_COUNT / 2,
    max_established_count: None,
};

const PERIODIC_TASK_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds the time that a charger without a clock battery loses in a restart.
const CLOCK_SAVE_INTERVAL_S: u64 = 3_600;

/// A handle to the threads of a running charger.
#[derive(Clone)]
pub struct ChargerService {
    charger: SharedCharger,
    event_loop: EventLoopHandle,
    stations: Option<StatusHandle>,
    start: Instant,
    history: Arc<Mutex<ContactHistory>>,
    update: Arc<Mutex<Option<UpdateStatus>>>,
}

impl ChargerService {
    /// Serves phones and stations until a write fails or a thread panics. The caller must then exit the process.
    pub(crate) fn run(
        config: &ChargerConfig,
        mut charger: Charger,
        run_updater: impl FnOnce(Self) -> Result<Infallible, RuntimeError> + Send + 'static,
    ) -> Result<Infallible, RuntimeError> {
        let name = charger.get_node().get_replica().get_directory().format_charger(charger.get_id());
        let report_listen_error = |source| RuntimeError::Listen { address: config.listen, source };
        let (listener, gateway) = bind_port_pair(config.listen, Gateway::bind).map_err(report_listen_error)?;
        let address = listener.local_addr().map_err(report_listen_error)?;
        let status_listener = bind_status_socket(&config.data_directory)?;
        let maintenance_listener = bind_maintenance_socket(&config.data_directory)?;
        measure_free_disk(&config.data_directory).into_iter().for_each(|count| charger.set_free_disk_bytes(count));
        // From here on this thread must not lock the charger: after a fatal error the mutex stays locked.
        let (fatal_errors, receiver) = channel();
        let charger = SharedCharger::new(charger, fatal_errors.clone());
        let (stations, maintenance) = start_meter(config, charger.clone(), &fatal_errors)?.unzip();
        spawn_task(&fatal_errors, move || serve_maintenance(&maintenance_listener, maintenance.as_ref()));
        let service = Self::spawn_event_loop(charger, stations, Arc::new(get_unix_time), &fatal_errors);
        tracing::info!(charger = name, %address, "listening for phones");
        let (status_service, phone_service, limits) = (service.clone(), service.clone(), config.limits);
        spawn_task(&fatal_errors, move || serve_live_state(&status_listener, || status_service.get_live_state()));
        spawn_task(&fatal_errors, move || phone_service.accept_phones(&listener, limits));
        spawn_task(&fatal_errors, move || gateway.run().map_err(|source| RuntimeError::Listen { address, source }));
        let event_loop = service.event_loop.clone();
        start_watchdog(move || event_loop.wait_for_step());
        let updater_service = service.clone();
        spawn_task(&fatal_errors, move || run_updater(updater_service));
        let data_directory = config.data_directory.clone();
        spawn_task(&fatal_errors, move || service.run_periodic_tasks(&data_directory));
        Err(receiver.recv().expect("this thread holds a sender"))
    }

    fn run_periodic_tasks(&self, data_directory: &Path) -> Result<Infallible, RuntimeError> {
        loop {
            thread::sleep(PERIODIC_TASK_INTERVAL);
            self.charger.lock().get_node_mut().save_clock(CLOCK_SAVE_INTERVAL_S, get_unix_time())?;
            measure_free_disk(data_directory)
                .into_iter()
                .for_each(|count| self.charger.lock().set_free_disk_bytes(count));
        }
    }

    /// Starts the service for a caller that brings its own clock, meter and links. The caller must exit the process at
    /// the first of `fatal_errors`.
    pub fn start(charger: Charger, clock: Clock, fatal_errors: &Sender<RuntimeError>) -> Self {
        Self::spawn_event_loop(SharedCharger::new(charger, fatal_errors.clone()), None, clock, fatal_errors)
    }

    fn spawn_event_loop(
        charger: SharedCharger,
        stations: Option<StatusHandle>,
        clock: Clock,
        fatal_errors: &Sender<RuntimeError>,
    ) -> Self {
        let (event_loop, handle) = EventLoop::new();
        let service = Self {
            charger,
            event_loop: handle,
            stations,
            start: Instant::now(),
            history: Arc::default(),
            update: Arc::default(),
        };
        let owner = service.clone();
        spawn_task(fatal_errors, move || owner.run_event_loop(event_loop, &clock));
        service
    }

    /// `self` keeps the loop's command channel open.
    fn run_event_loop(self, event_loop: EventLoop, clock: &Clock) -> Result<Infallible, RuntimeError> {
        event_loop.run(&self.charger, self.stations.as_ref(), clock)
    }

    /// Blocks until the charger admits a contact on `stream`, so a listener calls this on its accepting thread.
    pub fn open_contact(&self, stream: &Arc<TcpStream>, window_bytes: u32) -> Result<ContactHandle, ContactError> {
        let stream = stream.clone();
        // This fails only if the peer has already disconnected.
        self.event_loop.open_contact(window_bytes, Arc::new(move || _ = stream.shutdown(Shutdown::Both)))
    }

    /// Runs `contact` over `stream` to its end.
    pub fn serve_contact(&self, stream: &TcpStream, mut contact: ContactHandle, limits: Limits) {
        let start = Instant::now();
        let (link, result) = run_contact(stream, &mut contact, Vec::new(), limits);
        drop(contact);
        self.record_contact(start, link, result);
    }

    /// Logs a contact that has ended, and counts it in the status.
    fn record_contact(&self, start: Instant, link: LinkStatistics, result: Result<(), TransportError>) {
        let (sent_bytes, received_bytes) = (link.sent_bytes, link.received_bytes);
        let duration_ms = start.elapsed().as_millis() as u64;
        let count_missing_entries = || self.charger.lock().get_node().get_status().missing_entry_count;
        self.history.lock().record_contact(self.get_uptime_hours(), result.is_ok(), count_missing_entries);
        match result {
            Ok(()) => tracing::info!(sent_bytes, received_bytes, duration_ms, "contact complete"),
            // A driver may leave at any time, and the app hangs up after each query of a session's status.
            Err(error @ TransportError::Closed) => {
                tracing::info!(sent_bytes, received_bytes, duration_ms, %error, "contact incomplete")
            }
            Err(error) => tracing::warn!(sent_bytes, received_bytes, duration_ms, %error, "contact incomplete"),
        }
    }

    /// Calls `access` between two steps of the charger.
    pub fn access_charger<T>(&self, access: impl FnOnce(&mut Charger) -> T) -> T {
        access(&mut self.charger.lock())
    }

    /// Blocks until the charger has no step left to run.
    pub fn wait_until_idle(&self) {
        self.event_loop.wait_until_idle();
    }

    pub(crate) fn wait_for_step(&self) {
        self.event_loop.wait_for_step();
    }

    pub(crate) fn can_sell(&self) -> bool {
        let has_connector =
            self.stations.as_ref().is_none_or(|stations| stations.get_status().has_available_connector());
        has_connector && self.charger.lock().find_outage().is_none()
    }

    /// Returns the numbers of all contacts and of the complete ones since the start.
    pub(crate) fn count_contacts(&self) -> (u64, u64) {
        self.history.lock().count_contacts()
    }

    pub(crate) fn set_update_status(&self, status: Option<UpdateStatus>) {
        if std::mem::replace(&mut *self.update.lock(), status.clone()) != status
            && let Some(UpdateStatus { version, state }) = status
        {
            tracing::info!(version, state, "update");
        }
    }

    fn accept_phones(&self, listener: &TcpListener, limits: Limits) -> ! {
        let pool = ConnectionPool::new(CONNECTION_LIMITS);
        spawn_connections(listener, |stream| {
            let connection = pool.admit_connection(stream);
            let contact = self.open_contact(&connection.stream, limits.window_bytes).map_err(TransportError::from);
            move || {
                let start = Instant::now();
                match contact.and_then(|contact| connection.wait_for_input(limits.timeout).map(|()| contact)) {
                    Ok(contact) => self.serve_contact(&connection.stream, contact, limits),
                    Err(error) => self.record_contact(start, LinkStatistics::default(), Err(error)),
                }
            }
        })
    }

    fn get_uptime_hours(&self) -> u64 {
        self.start.elapsed().as_secs() / 3_600
    }

    fn get_live_state(&self) -> LiveState {
        let contacts = self.history.lock().get_status(self.get_uptime_hours());
        let charger = self.charger.lock();
        let statements = charger.get_node().get_statements().list_statements();
        let status = ChargerStatus::new(&charger, Some(contacts), self.stations.as_ref().map(StatusHandle::get_status));
        LiveState {
            status: ChargerStatus { update: self.update.lock().clone(), ..status },
            statements: statements.map(|statement| statement.as_bytes().to_vec().into()).collect(),
        }
    }
}

/// Returns the free bytes.
fn measure_free_disk(data_directory: &Path) -> Option<u64> {
    let result = fs4::available_space(data_directory);
    result.inspect_err(|error| tracing::warn!(%error, ?data_directory, "cannot measure the free disk space")).ok()
}

/// Starts the thread that closes sessions. Returns the stations' handles if there are stations.
fn start_meter(
    config: &ChargerConfig,
    charger: SharedCharger,
    fatal_errors: &Sender<RuntimeError>,
) -> Result<Option<(StatusHandle, MaintenanceHandle)>, RuntimeError> {
    match config.meter.clone() {
        Meter::Full { session_duration_s } => {
            spawn_task(fatal_errors, move || Ok(close_sessions_in_full(&charger, session_duration_s)?));
            Ok(None)
        }
        Meter::Ocpp(ocpp) => {
            let meter_values = config.open_meter_values()?;
            charger.lock().set_meter_value_store(meter_values);
            let disk = config.open_disk(StoreDirectory::Stations)?;
            let server = Server::bind(ocpp, disk).map_err(|error| RuntimeError::Server(error.into()))?;
            let handles = (server.get_status_handle(), server.get_maintenance_handle());
            tracing::info!(address = %server.get_local_address()?, "listening for stations");
            spawn_task(fatal_errors, move || server.run(&charger).map_err(|error| RuntimeError::Server(error.into())));
            Ok(Some(handles))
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
