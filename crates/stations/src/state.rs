//! The durable state: sessions, transactions and totals.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::config::{ConnectorConfig, StationConfig};
use crate::ledger::Close;
use crate::meter::Meter;

/// Number of finished sessions, and of unbilled transactions, that are kept to detect duplicates.
const HISTORY_LENGTH: usize = 128;

/// A transaction without a tag is a plugged-in cable (OCPP 2.0.1) until it has drawn this much.
const STANDBY_WH: u64 = 100;

/// Everything that must survive a restart.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct State {
    pub(crate) last_transaction_id: u32,
    /// By sequence number.
    pub(crate) sessions: BTreeMap<u32, Session>,
    /// Oldest first.
    pub(crate) transactions: Vec<Transaction>,
    /// By connector number and socket ID. It is durable because a station that reconnects need not repeat it.
    pub(crate) connector_states: BTreeMap<u16, BTreeMap<u8, ConnectorState>>,
    /// Stations that reported a fault of the whole station (connector 0).
    pub(crate) faulted_stations: BTreeSet<String>,
    pub(crate) excess_wh: u64,
    pub(crate) unattributed_wh: u64,
    pub(crate) unattributed_transaction_count: u64,
}

/// Ordered from the most to the least usable.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectorState {
    Plugged,
    Available,
    Busy,
    Unavailable,
    Faulted,
    Unknown,
    Offline,
}

/// An anomaly in one session.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Flag {
    NeverStarted,
    StopMissing,
    UnknownTransactionId,
    MeterReset,
    ReadingImplausible,
    ReadingMissing,
    EventsMissing,
    ProfileRejected,
    ExcessEnergy,
}

/// A payment. Invariant: at most one transaction is ever bound to it, and `close` never changes once set.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Session {
    pub connector: u16,
    pub paid_wh: u32,
    /// Unix time of the first remote start. It is durable before that call is sent.
    pub requested_at: Option<i64>,
    pub is_started: bool,
    pub close: Option<Close>,
    pub flags: BTreeSet<Flag>,
}

/// A station's transaction, paid or not.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Transaction {
    pub station_id: String,
    pub id: String,
    pub ocpp_id: Option<u32>,
    pub tag: Option<String>,
    /// The session that it is bound to.
    pub sequence: Option<u32>,
    /// `meterStart` and `timestamp` of the OCPP 1.6 start, which identify a copy of it.
    pub start: Option<(Option<u64>, String)>,
    /// Highest `seqNo` received.
    pub event_number: Option<u32>,
    /// True if the connector's latest status is `Available` and arrived while this transaction was running.
    pub is_unplugged: bool,
    pub meter: Meter,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) enum Phase {
    #[default]
    Running,
    /// Settled after a timeout. A later message resumes it, but its session stays closed.
    Expired,
    /// The station reported the stop. This phase is terminal.
    Stopped,
}

impl State {
    /// The transaction counter starts from the clock, so that a replaced disk is unlikely to reuse recent IDs.
    pub fn new(unix_s: i64) -> Self {
        Self {
            last_transaction_id: unix_s.rem_euclid(1 << 30) as u32,
            sessions: BTreeMap::new(),
            transactions: Vec::new(),
            connector_states: BTreeMap::new(),
            faulted_stations: BTreeSet::new(),
            excess_wh: 0,
            unattributed_wh: 0,
            unattributed_transaction_count: 0,
        }
    }

    /// Returns the session that pays for `transaction`, unless it is closed.
    pub(crate) fn find_paying_session(&self, transaction: &Transaction) -> Option<&Session> {
        self.sessions.get(&transaction.sequence?).filter(|session| session.close.is_none())
    }

    /// Returns the oldest session on a connector that is not closed.
    pub(crate) fn find_active_session(&self, connector: u16) -> Option<(u32, &Session)> {
        let mut sessions = self.sessions.iter().map(|(sequence, session)| (*sequence, session));
        sessions.find(|(_, session)| session.connector == connector && session.close.is_none())
    }

    /// Returns the last reported state, or `Busy` if a transaction is drawing energy.
    pub(crate) fn get_connector_state(&self, station_id: &str, connector: &ConnectorConfig) -> ConnectorState {
        let is_drawing = self.transactions.iter().any(|transaction| {
            transaction.is_running_on(station_id, Some(connector.ocpp_id)) && !transaction.is_standby()
        });
        if self.faulted_stations.contains(station_id) {
            return ConnectorState::Faulted;
        }
        let reported = self.get_reported_state(connector.number);
        if is_drawing { reported.max(ConnectorState::Busy) } else { reported }
    }

    pub(crate) fn apply_status(
        &mut self,
        station: &StationConfig,
        ocpp_id: Option<u32>,
        socket_id: u8,
        reported: ConnectorState,
    ) {
        if let Some(connector) = station.connectors.iter().find(|connector| Some(connector.ocpp_id) == ocpp_id) {
            self.connector_states.entry(connector.number).or_default().insert(socket_id, reported);
            let is_unplugged = self.get_reported_state(connector.number) == ConnectorState::Available;
            for transaction in self.transactions.iter_mut().filter(|other| other.is_running_on(&station.id, ocpp_id)) {
                transaction.is_unplugged = is_unplugged;
            }
        } else if ocpp_id == Some(0) && reported >= ConnectorState::Unavailable {
            self.faulted_stations.insert(station.id.clone());
        } else if ocpp_id == Some(0) {
            self.faulted_stations.remove(&station.id);
        }
    }

    fn get_reported_state(&self, connector: u16) -> ConnectorState {
        let sockets = self.connector_states.get(&connector);
        sockets.and_then(|sockets| sockets.values().copied().min()).unwrap_or(ConnectorState::Unknown)
    }

    pub(crate) fn add_flag(&mut self, sequence: Option<u32>, flag: Flag) {
        if let Some(session) = sequence.and_then(|sequence| self.sessions.get_mut(&sequence)) {
            session.flags.insert(flag);
        }
    }

    /// Ends a transaction and accounts for its energy: to its session up to the payment, and the rest as a loss.
    pub(crate) fn settle_transaction(&mut self, index: usize, phase: Phase, unix_s: i64) {
        let is_paid = self.find_paying_session(&self.transactions[index]).is_some();
        let transaction = &mut self.transactions[index];
        let is_standby = transaction.is_standby();
        let energy_wh = transaction.meter.take_energy_wh();
        transaction.phase = phase;
        match transaction.sequence {
            Some(sequence) if is_paid => self.close_session(sequence, energy_wh, unix_s),
            _ => {
                self.unattributed_wh += energy_wh;
                self.unattributed_transaction_count += u64::from(!is_standby);
            }
        }
    }

    pub(crate) fn close_session(&mut self, sequence: u32, energy_wh: u64, unix_s: i64) {
        let session = self.sessions.get_mut(&sequence).expect("the caller found the session");
        assert!(session.close.is_none(), "session sequence={sequence} is already closed");
        let excess_wh = energy_wh.saturating_sub(session.paid_wh.into());
        session.close = Some(Close { sequence, delivered_wh: (energy_wh - excess_wh) as u32, time: unix_s });
        if excess_wh > 0 {
            session.flags.insert(Flag::ExcessEnergy);
            self.excess_wh += excess_wh;
        }
    }

    /// Bounds the history. A session stays while it is in `open_sequences`, or it would be delivered again.
    pub(crate) fn prune_history(&mut self, open_sequences: &BTreeSet<u32>, unix_s: i64) {
        let finished =
            self.sessions.iter().filter(|(key, session)| session.close.is_some() && !open_sequences.contains(key));
        for sequence in finished.map(|(sequence, _)| *sequence).rev().skip(HISTORY_LENGTH).collect::<Vec<_>>() {
            self.sessions.remove(&sequence);
        }
        let unbilled =
            (0..self.transactions.len()).filter(|index| self.find_paying_session(&self.transactions[*index]).is_none());
        for index in unbilled.rev().skip(HISTORY_LENGTH).collect::<Vec<_>>() {
            if self.transactions[index].phase == Phase::Running {
                self.settle_transaction(index, Phase::Expired, unix_s);
            }
            self.transactions.remove(index);
        }
    }
}

impl Transaction {
    pub fn is_running_on(&self, station_id: &str, ocpp_id: Option<u32>) -> bool {
        self.phase == Phase::Running && self.station_id == station_id && self.ocpp_id == ocpp_id
    }

    /// Returns true for an OCPP 2.0.1 transaction that began at plug-in and is waiting for authorization.
    pub fn is_standby(&self) -> bool {
        self.event_number.is_some()
            && self.tag.is_none()
            && self.sequence.is_none()
            && self.meter.get_energy_wh() <= STANDBY_WH
    }
}
