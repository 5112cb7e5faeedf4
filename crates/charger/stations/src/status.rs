//! A snapshot for the technician, for the driver and for the charger's decision to sell.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::ObservedFault;
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::connectors::ConnectorState;
use crate::frame::Version;
use crate::link::StationLink;
use crate::meter::Meter;
use crate::state::{Flag, State};
use crate::suspensions::Suspensions;

/// Above the delay of a message, and below every time zone's offset.
const MAX_CLOCK_ERROR_S: u64 = 60;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Status {
    pub stations: Vec<StationStatus>,
    /// Sessions in progress, and recent ones that have flags.
    pub sessions: Vec<SessionStatus>,
    /// Energy delivered above the payment, in total.
    pub excess_wh: u64,
    /// Metered energy that belongs to no open session, in total.
    pub unattributed_wh: u64,
    /// Transactions settled without a session, including those whose energy is unknown.
    pub unattributed_transaction_count: u64,
    /// Only [`CentralSystem::poll_status`](crate::CentralSystem::poll_status) lists them.
    #[serde(default)]
    pub faults: Vec<ObservedFault>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StationStatus {
    pub id: String,
    /// `None` if the station is not connected.
    pub version: Option<Version>,
    /// Settings that the station rejected, left unanswered or applies only after a reboot.
    pub rejected_settings: Vec<String>,
    /// How far its timestamps are ahead of the charger's clock. `None` until this connection has sent two samples.
    pub clock_error_s: Option<i64>,
    pub connectors: Vec<ConnectorStatus>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ConnectorStatus {
    pub number: u16,
    pub state: ConnectorState,
    pub is_available: bool,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct SessionStatus {
    pub sequence: u32,
    pub connector: u16,
    pub paid_wh: u32,
    /// The billed energy if the session is closed, or else the energy metered so far.
    pub delivered_wh: u64,
    pub is_closed: bool,
    pub flags: BTreeSet<Flag>,
}

/// What a driver sees of a session.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SessionProgress {
    pub phase: SessionPhase,
    /// The energy so far, at most the payment. It is the bill once the phase is `Ended`; until then it can also fall.
    pub delivered_wh: u32,
    /// `None` if no recent readings show it.
    pub power_w: Option<u32>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionPhase {
    /// The station has not started, or the car draws no power.
    WaitingForCar,
    Charging,
    /// A stop is due, and the station has not confirmed it.
    Stopping,
    Ended,
}

impl SessionProgress {
    pub(crate) fn new(state: &State, sequence: u32, now: u64) -> Self {
        let session = &state.sessions[&sequence];
        if let Some(close) = session.close {
            return Self { phase: SessionPhase::Ended, delivered_wh: close.delivered_wh, power_w: Some(0) };
        }
        let transaction = state.transactions.iter().find(|transaction| transaction.sequence == Some(sequence));
        let phase = match transaction {
            _ if session.is_stop_requested => SessionPhase::Stopping,
            Some(transaction) if transaction.status.is_stop_due() => SessionPhase::Stopping,
            Some(transaction) if transaction.meter.clock.is_charging() => SessionPhase::Charging,
            _ => SessionPhase::WaitingForCar,
        };
        let Some(transaction) = transaction else { return Self { phase, delivered_wh: 0, power_w: Some(0) } };
        let delivered_wh = transaction.meter.get_billable_wh().min(session.paid_wh.into()) as u32;
        Self { phase, delivered_wh, power_w: transaction.meter.get_power_w(now) }
    }
}

impl StationStatus {
    pub(crate) fn has_wrong_clock(&self) -> bool {
        self.clock_error_s.is_some_and(|error_s| error_s.unsigned_abs() > MAX_CLOCK_ERROR_S)
    }
}

impl Status {
    pub fn has_available_connector(&self) -> bool {
        self.stations.iter().flat_map(|station| &station.connectors).any(|connector| connector.is_available)
    }

    /// Returns whether any connector is in service, busy or not.
    pub fn has_working_connector(&self) -> bool {
        self.stations.iter().flat_map(|station| &station.connectors).any(|it| it.state < ConnectorState::Unavailable)
    }

    /// Counts the connectors that are out of service, the stations with a wrong clock, and the recent sessions in which
    /// a station misbehaved. A session that only never started or paused is no fault: its car may have left, or be
    /// full.
    pub fn count_faults(&self) -> u32 {
        let connectors = self.stations.iter().flat_map(|station| &station.connectors);
        let connector_count = connectors.filter(|connector| connector.state >= ConnectorState::Unavailable).count();
        let clock_count = self.stations.iter().filter(|station| station.has_wrong_clock()).count();
        let has_fault = |session: &&SessionStatus| {
            session.flags.iter().any(|flag| !matches!(flag, Flag::NeverStarted | Flag::PauseExceeded))
        };
        (connector_count + clock_count + self.sessions.iter().filter(has_fault).count()) as u32
    }

    /// Returns false for a connector that is not configured, offline, faulted or busy.
    pub fn is_connector_available(&self, number: u16) -> bool {
        let mut connectors = self.stations.iter().flat_map(|station| &station.connectors);
        connectors.any(|connector| connector.number == number && connector.is_available)
    }

    pub(crate) fn new(
        config: &Config,
        state: &State,
        links: &BTreeMap<String, StationLink>,
        suspensions: &Suspensions,
        maintained_connectors: &[u16],
    ) -> Self {
        let stations = config.stations.iter().map(|station| {
            let link = links.get(&station.id);
            let connectors = station.connectors.iter().map(|connector| {
                let reported = link.map(|link| link.get_connector_state(state, &station.id, connector));
                let connector_state = match (reported, state.find_active_session(connector.number)) {
                    (None, _) => ConnectorState::Offline,
                    _ if suspensions.is_suspended(connector.number) => ConnectorState::Faulted,
                    (Some(reported), Some(_)) => reported.max(ConnectorState::Busy),
                    (Some(reported), None) => reported,
                };
                let is_available = connector_state.can_start() && !maintained_connectors.contains(&connector.number);
                ConnectorStatus { number: connector.number, state: connector_state, is_available }
            });
            let rejected_settings = link.iter().flat_map(|link| &link.rejected_settings);
            StationStatus {
                id: station.id.clone(),
                version: link.map(|link| link.version),
                clock_error_s: link.and_then(|link| link.clock.get_error_s()),
                rejected_settings: rejected_settings.map(|name| (*name).to_owned()).collect(),
                connectors: connectors.collect(),
            }
        });
        let sessions =
            state.sessions.iter().filter(|(_, session)| session.close.is_none() || !session.flags.is_empty());
        let sessions = sessions.map(|(&sequence, session)| {
            let transaction = state.transactions.iter().find(|transaction| transaction.sequence == Some(sequence));
            let metered_wh = transaction.map_or(0, |transaction| transaction.meter.get_billable_wh());
            SessionStatus {
                sequence,
                connector: session.connector,
                paid_wh: session.paid_wh,
                delivered_wh: session.close.map_or(metered_wh, |close| close.delivered_wh.into()),
                is_closed: session.close.is_some(),
                flags: session.flags.clone(),
            }
        });
        let idle_meters = state.connectors.values().filter_map(|connector| connector.idle_meter.as_ref());
        Self {
            stations: stations.collect(),
            sessions: sessions.collect(),
            excess_wh: state.excess_wh,
            unattributed_wh: state.unattributed_wh + idle_meters.map(Meter::get_billable_wh).sum::<u64>(),
            unattributed_transaction_count: state.unattributed_transaction_count,
            faults: Vec::new(),
        }
    }
}
