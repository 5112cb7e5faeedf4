//! A technician's commands to a station.
//!
//! Stations differ in whether they report the end of a transaction that a reset or an unlock interrupts. So the paid
//! sessions are stopped first, and close with their final readings.

use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};

use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::config::Config;
use crate::connectors::ConnectorState;
use crate::link::StationLink;
use crate::state::State;

/// A station that hangs confirms no stop, and is the one that needs a reset. Its sessions close at their last readings.
const STOP_TIMEOUT_S: u64 = 30;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum MaintenanceRequest {
    /// `is_hard` applies to OCPP 1.6. Version 2.0.1 has one kind of reset.
    ResetStation {
        station_id: String,
        is_hard: bool,
    },
    UnlockConnector {
        connector: u16,
    },
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub enum MaintenanceError {
    #[error("station={station_id:?} is not in the configuration, which has {known_ids:?}")]
    UnknownStation { station_id: String, known_ids: Vec<String> },
    #[error("connector={0} is not in the configuration")]
    UnknownConnector(u16),
    #[error("station={0} is not connected; check its power and its network cable")]
    NotConnected(String),
    #[error("the station has refused, with status={0:?}")]
    Refused(String),
    #[error("the station has not answered, and may still carry out the command")]
    NoAnswer,
    #[error("another command to a station is in progress")]
    Busy,
    #[error("this charger has no stations")]
    NoStations,
}

pub type MaintenanceResult = Result<(), MaintenanceError>;

/// Passes requests to a running [`Server`](crate::Server).
#[derive(Clone)]
pub struct MaintenanceHandle(pub(crate) Sender<(MaintenanceRequest, Sender<MaintenanceResult>)>);

impl MaintenanceHandle {
    /// Blocks until the station has answered, or its timeouts have passed.
    pub fn run_request(&self, request: MaintenanceRequest) -> MaintenanceResult {
        let (sender, results) = channel();
        _ = self.0.send((request, sender));
        results.recv().unwrap_or(Err(MaintenanceError::NoAnswer))
    }
}

/// The progress of a request's call on one connection.
pub(crate) enum MaintenanceCall {
    Queued(Command),
    Sent,
    Complete(MaintenanceResult),
}

/// A request in progress. Its connectors do not sell.
pub(crate) struct Maintenance {
    station_id: String,
    pub connectors: Vec<u16>,
    /// `None` once the link has it.
    command: Option<Command>,
    /// Monotonic seconds.
    stop_deadline: u64,
}

impl Maintenance {
    pub fn new(
        request: MaintenanceRequest,
        config: &Config,
        state: &State,
        now: u64,
    ) -> Result<Self, MaintenanceError> {
        let (station, connectors, command) = match request {
            MaintenanceRequest::ResetStation { station_id, is_hard } => {
                let known_ids = config.stations.iter().map(|station| station.id.clone()).collect();
                let station = config.find_station(&station_id);
                let station = station.ok_or(MaintenanceError::UnknownStation { station_id, known_ids })?;
                (station, station.connectors.iter().map(|it| it.number).collect(), Command::Reset { is_hard })
            }
            MaintenanceRequest::UnlockConnector { connector: number } => {
                let (station, connector) =
                    config.find_connector(number).ok_or(MaintenanceError::UnknownConnector(number))?;
                // Of the sockets of an OCPP 2.0.1 EVSE, only one holds a cable.
                let sockets = state.connectors.get(&number).into_iter().flat_map(|record| &record.sockets);
                let socket = sockets.min_by_key(|&(_, &state)| match state {
                    ConnectorState::Plugged | ConnectorState::Busy => 0,
                    ConnectorState::Faulted => 1,
                    _ => 2,
                });
                let socket_id = socket.map_or(1, |(&socket_id, _)| socket_id);
                (station, vec![number], Command::Unlock { ocpp_id: connector.ocpp_id, socket_id })
            }
        };
        let stop_deadline = now + STOP_TIMEOUT_S;
        Ok(Self { station_id: station.id.clone(), connectors, command: Some(command), stop_deadline })
    }

    /// Returns the result once the request has ended.
    pub fn poll_result(
        &mut self,
        state: &mut State,
        links: &mut BTreeMap<String, StationLink>,
        now: u64,
    ) -> Option<MaintenanceResult> {
        let Some(link) = links.get_mut(&self.station_id) else {
            let error = MaintenanceError::NotConnected(self.station_id.clone());
            return Some(Err(if self.command.is_some() { error } else { MaintenanceError::NoAnswer }));
        };
        let mut has_session = false;
        for session in state.sessions.values_mut() {
            if session.close.is_none() && self.connectors.contains(&session.connector) {
                (session.is_stop_requested, has_session) = (true, true);
            }
        }
        if let Some(command) = self.command.take_if(|_| !has_session || now >= self.stop_deadline) {
            link.maintenance_call = Some(MaintenanceCall::Queued(command));
        }
        match &link.maintenance_call {
            _ if self.command.is_some() => None,
            Some(MaintenanceCall::Queued(_) | MaintenanceCall::Sent) => None,
            Some(MaintenanceCall::Complete(result)) => Some(result.clone()),
            // The station has reconnected or booted.
            None => Some(Err(MaintenanceError::NoAnswer)),
        }
    }
}
