//! The state's file, and the migration of its earlier format.
//!
//! During the trial of a release, the previous one must be able to read each write, and the checkpoint in the secure
//! directory shares these types. A field that is new must therefore be volatile.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::Deserialize;

use crate::config::Config;
use crate::connectors::ConnectorState;
use crate::ledger::Close;
use crate::meter::Meter;
use crate::readings::Readings;
use crate::state::{Connector, Flag, Session, State};
use crate::transaction::{Phase, Transaction, TransactionStatus};

const STATE_FILE: &str = "stations";
const STATE_VERSION: u16 = 2;

impl State {
    /// Returns a new state if `disk` holds none, or a damaged one.
    pub fn load(disk: &dyn Disk, config: &Config, unix_s: i64) -> Result<Self, StorageError> {
        match Self::load_intact(disk, config, unix_s) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "starting without the stations' earlier transactions and meter readings");
                Ok(Self::new(unix_s))
            }
            result => result,
        }
    }

    /// Like [`Self::load`], but damage is an error.
    pub fn load_intact(disk: &dyn Disk, config: &Config, unix_s: i64) -> Result<Self, StorageError> {
        let state = match load_value(disk, STATE_FILE, STATE_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                load_value(disk, STATE_FILE, 1)?.map(|state: StateV1| state.migrate(config, unix_s))
            }
            result => result?,
        };
        Ok(state.unwrap_or_else(|| Self::new(unix_s)))
    }

    pub fn save(&self, disk: &mut dyn Disk) -> Result<(), StorageError> {
        save_value(disk, STATE_FILE, STATE_VERSION, self)
    }
}

/// Frozen. The enums that it shares with the current format may gain variants only at their end.
#[derive(Deserialize)]
struct StateV1 {
    last_transaction_id: u32,
    sessions: BTreeMap<u32, SessionV1>,
    transactions: Vec<TransactionV1>,
    connector_states: BTreeMap<u16, BTreeMap<u8, ConnectorState>>,
    _faulted_stations: BTreeSet<String>,
    excess_wh: u64,
    unattributed_wh: u64,
    unattributed_transaction_count: u64,
}

#[derive(Deserialize)]
struct SessionV1 {
    connector: u16,
    paid_wh: u32,
    requested_at: Option<i64>,
    is_started: bool,
    close: Option<Close>,
    flags: BTreeSet<Flag>,
}

#[derive(Deserialize)]
struct TransactionV1 {
    station_id: String,
    id: String,
    ocpp_id: Option<u32>,
    tag: Option<String>,
    sequence: Option<u32>,
    start: Option<(Option<u64>, String)>,
    event_number: Option<u32>,
    is_unplugged: bool,
    start_wh: Option<u64>,
    last_wh: u64,
    _is_start_exact: bool,
    phase: Phase,
}

impl StateV1 {
    fn migrate(self, config: &Config, unix_s: i64) -> State {
        let now = unix_s.max(0) as u64;
        let sessions: BTreeMap<_, _> =
            self.sessions.into_iter().map(|(sequence, session)| (sequence, session.migrate(now))).collect();
        let transactions = self.transactions.into_iter().map(|old| old.migrate(config, &sessions, now));
        let connectors = self.connector_states.into_iter();
        State {
            saved_at: now,
            restarted_at: 0,
            last_transaction_id: self.last_transaction_id,
            transactions: transactions.collect(),
            sessions,
            connectors: connectors
                .map(|(number, sockets)| (number, Connector { sockets, ..Connector::default() }))
                .collect(),
            excess_wh: self.excess_wh,
            unattributed_wh: self.unattributed_wh,
            unattributed_transaction_count: self.unattributed_transaction_count,
        }
    }
}

impl SessionV1 {
    fn migrate(self, now: u64) -> Session {
        let Self { connector, paid_wh, requested_at, is_started, close, flags } = self;
        let requested_at = requested_at.map(|unix_s| now.min(unix_s.max(0) as u64));
        Session { connector, paid_wh, requested_at, is_started, close, flags, ..Session::default() }
    }
}

impl TransactionV1 {
    fn migrate(self, config: &Config, sessions: &BTreeMap<u32, Session>, now: u64) -> Transaction {
        let Self { ocpp_id, tag, sequence, start, event_number, phase, .. } = self;
        let requested_at = sequence.and_then(|sequence| sessions.get(&sequence)?.requested_at);
        let started_at = requested_at.unwrap_or(now.saturating_sub(config.offline_timeout_s.into()));
        let mut meter = Meter::new(config.get_rating(&self.station_id, ocpp_id), started_at, now);
        let samples_wh = self.start_wh.map(|_| self.last_wh).into_iter().collect();
        meter.apply_readings(&Readings { begin_wh: self.start_wh, samples_wh, ..Readings::default() }, now);
        let mut status = TransactionStatus::default();
        if self.is_unplugged {
            status.mark_in_doubt();
        }
        Transaction {
            ocpp_id,
            tag,
            sequence,
            start,
            event_number,
            status,
            phase,
            ..Transaction::new(self.station_id, self.id, started_at, meter)
        }
    }
}
