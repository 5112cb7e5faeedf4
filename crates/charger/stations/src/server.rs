//! The event loop that connects the state machine to sockets, the disk and the ledger.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use cowbridge_storage::{Disk, StorageError};
use parking_lot::Mutex;

use crate::central_system::{CentralSystem, Time};
use crate::config::{Config, ConfigError};
use crate::ledger::SessionLedger;
use crate::maintenance::{MaintenanceHandle, MaintenanceRequest, MaintenanceResult};
use crate::state::State;
use crate::status::Status;
use crate::websocket::{Event, EventKind, accept_connections};

/// The longest delay between a sale and its remote start.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const EVENT_QUEUE_LENGTH: usize = 8;

pub struct Server {
    config: Config,
    listener: TcpListener,
    disk: Box<dyn Disk>,
    central_system: CentralSystem,
    status: StatusHandle,
    maintenance: MaintenanceHandle,
    maintenance_requests: Receiver<(MaintenanceRequest, Sender<MaintenanceResult>)>,
    /// For the request in progress.
    maintenance_reply: Option<Sender<MaintenanceResult>>,
    /// The current connection of each station, by station ID.
    connections: BTreeMap<String, Connection>,
}

/// The latest [`Status`]. Its lock is never held during other work, so the charger may read it under its own lock.
#[derive(Clone)]
pub struct StatusHandle(Arc<Mutex<Status>>);

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("invalid OCPP configuration")]
    Config(#[from] ConfigError),
    #[error("cannot listen for stations on listen={address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot load or save the state of the stations")]
    Storage(#[from] StorageError),
}

struct Connection {
    id: u64,
    outgoing: SyncSender<String>,
}

impl StatusHandle {
    pub fn get_status(&self) -> Status {
        self.0.lock().clone()
    }

    /// The result lags a sale by up to one poll, so the charger must also refuse a connector with an open session.
    pub fn is_connector_available(&self, connector: u16) -> bool {
        self.0.lock().is_connector_available(connector)
    }
}

impl Server {
    /// Validates `config`, loads the state from `disk` and binds the listening socket.
    pub fn bind(config: Config, disk: Box<dyn Disk>) -> Result<Self, ServerError> {
        config.validate()?;
        let state = State::load(&*disk, &config, get_unix_s())?;
        let mut central_system = CentralSystem::new(config.clone(), state)?;
        let address = config.listen;
        let listener =
            cowbridge_runtime::bind_listener(address).map_err(|source| ServerError::Listen { address, source })?;
        let status = StatusHandle(Arc::new(Mutex::new(central_system.poll_status())));
        let (sender, maintenance_requests) = channel();
        Ok(Self {
            config,
            listener,
            disk,
            central_system,
            status,
            maintenance: MaintenanceHandle(sender),
            maintenance_requests,
            maintenance_reply: None,
            connections: BTreeMap::new(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub fn get_status_handle(&self) -> StatusHandle {
        self.status.clone()
    }

    pub fn get_maintenance_handle(&self) -> MaintenanceHandle {
        self.maintenance.clone()
    }

    /// Serves stations until the state cannot be saved. Every connector is then offline and the process should exit.
    pub fn run(self, ledger: &impl SessionLedger) -> Result<Infallible, ServerError> {
        self.run_with_clock(ledger, std::convert::identity)
    }

    /// Like [`Self::run`], on a clock that `convert_time` derives from the system's.
    pub fn run_with_clock(
        mut self,
        ledger: &impl SessionLedger,
        convert_time: impl Fn(Time) -> Time,
    ) -> Result<Infallible, ServerError> {
        let config = self.config.clone();
        let listener =
            self.listener.try_clone().map_err(|source| ServerError::Listen { address: config.listen, source })?;
        let (sender, events) = sync_channel(EVENT_QUEUE_LENGTH);
        for station in config.stations.iter().filter(|station| !station.password.is_valid_v16_key()) {
            tracing::warn!(station_id = station.id, "the password exceeds the 20 bytes that OCPP 1.6 stations store");
        }
        thread::spawn(move || accept_connections(&listener, config, &sender));
        match ledger.load_checkpoint() {
            Ok(None) => {}
            Ok(Some(checkpoint)) => self.central_system.restore_checkpoint(checkpoint, &ledger.list_open_sessions()),
            Err(error) => tracing::warn!(%error, "starting without the checkpoint of the open sessions"),
        }
        let started_at = Instant::now();
        loop {
            let event = events.recv_timeout(POLL_INTERVAL);
            let now = convert_time(Time { unix_s: get_unix_s(), monotonic_s: started_at.elapsed().as_secs() });
            if let Ok(event) = event {
                self.handle_event(event, now);
            }
            if let Ok((request, reply)) = self.maintenance_requests.try_recv() {
                match self.central_system.request_maintenance(request, now) {
                    Ok(()) => self.maintenance_reply = Some(reply),
                    error => _ = reply.send(error),
                }
            }
            let result = self.apply_output(ledger, now);
            if result.is_err() {
                self.config.stations.iter().for_each(|station| self.central_system.handle_disconnect(&station.id));
            }
            let status = self.central_system.poll_status();
            *self.status.0.lock() = status;
            result?;
        }
    }

    fn handle_event(&mut self, Event { station_id, connection_id, kind }: Event, now: Time) {
        let is_current = self.connections.get(&station_id).is_some_and(|connection| connection.id == connection_id);
        match kind {
            EventKind::Connected { version, outgoing } => {
                tracing::info!(station_id, subprotocol = version.get_subprotocol(), "station connected");
                self.central_system.handle_connect(&station_id, version, now);
                self.connections.insert(station_id, Connection { id: connection_id, outgoing });
            }
            _ if !is_current => {}
            EventKind::Frame(text) => {
                if let Err(error) = self.central_system.handle_frame(&station_id, &text, now) {
                    tracing::warn!(station_id, length = text.len(), %error, "cannot process a frame");
                }
            }
            EventKind::Disconnected => self.disconnect_station(&station_id),
        }
    }

    fn apply_output(&mut self, ledger: &impl SessionLedger, now: Time) -> Result<(), StorageError> {
        let open_sessions = ledger.list_open_sessions();
        let output = self.central_system.poll(&open_sessions, now);
        // They go first: after a crash, the station repeats its message, but the saved state would close the session.
        for (sequence, value) in output.signed_values {
            if let Err(error) = ledger.store_signed_value(sequence, value) {
                tracing::warn!(sequence, %error, "cannot store a signed meter value");
            }
        }
        if let Some(state) = &output.state {
            state.save(&mut *self.disk)?;
        }
        if let Some(Err(error)) = output.checkpoint.map(|checkpoint| ledger.save_checkpoint(&checkpoint)) {
            tracing::warn!(%error, "cannot save the checkpoint of the open sessions");
        }
        for session in open_sessions {
            let progress = self.central_system.get_progress(session.sequence).expect("the poll adopted the session");
            ledger.report_progress(session.sequence, progress);
        }
        for close in output.closes {
            match ledger.close_session(close.sequence, close.delivered_wh, close.time) {
                Ok(()) => tracing::info!(close.sequence, close.delivered_wh, "session closed"),
                Err(error) => tracing::warn!(close.sequence, %error, "cannot close the session; retrying"),
            }
        }
        if let Some(result) = output.maintenance_result {
            self.maintenance_reply.take().into_iter().for_each(|reply| _ = reply.send(result.clone()));
        }
        for (station_id, frame) in output.frames {
            // A full queue means that the station does not read. It must not block the other stations.
            if self.connections.get(&station_id).is_some_and(|connection| connection.outgoing.try_send(frame).is_err())
            {
                self.disconnect_station(&station_id);
            }
        }
        Ok(())
    }

    fn disconnect_station(&mut self, station_id: &str) {
        tracing::info!(station_id, "station disconnected");
        self.connections.remove(station_id);
        self.central_system.handle_disconnect(station_id);
    }
}

fn get_unix_s() -> i64 {
    jiff::Timestamp::now().as_second()
}
