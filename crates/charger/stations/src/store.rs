//! The state's file, and the migration of its earlier format.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::Deserialize;

use crate::config::Config;
use crate::connectors::ConnectorState;
use crate::ledger::Close;
use crate::meter::Meter;
use crate::readings::Readings;
use crate::state::{Connector, Flag, Phase, Session, State, Transaction};

const STATE_FILE: &str = "stations";
const STATE_VERSION: u16 = 2;
/// Holds [`Meter::rejected_registers_wh`] by sequence number. Release 0.3.0 would refuse another field in [`STATE_FILE`].
const REJECTED_REGISTERS_FILE: &str = "rejected-registers";
const REJECTED_REGISTERS_VERSION: u16 = 1;

impl State {
    /// Returns a new state if `disk` holds none, or a damaged one.
    pub fn load(disk: &dyn Disk, config: &Config, unix_s: i64) -> Result<Self, StorageError> {
        let mut state = match Self::load_intact(disk, config, unix_s) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "starting without the stations' earlier transactions and meter readings");
                Self::new(unix_s)
            }
            result => result?,
        };
        if let Err(error) = state.load_rejected_registers(disk) {
            tracing::warn!(%error, "starting without the rejected meter readings");
        }
        Ok(state)
    }

    fn load_rejected_registers(&mut self, disk: &dyn Disk) -> Result<(), StorageError> {
        let mut registers_wh: BTreeMap<u32, Vec<u64>> =
            load_value(disk, REJECTED_REGISTERS_FILE, REJECTED_REGISTERS_VERSION)?.unwrap_or_default();
        for transaction in &mut self.transactions {
            transaction.meter.rejected_registers_wh =
                transaction.sequence.and_then(|sequence| registers_wh.remove(&sequence)).unwrap_or_default();
        }
        Ok(())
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
        let registers_wh: BTreeMap<_, _> = self
            .transactions
            .iter()
            .filter(|other| !other.meter.rejected_registers_wh.is_empty() && self.find_paying_session(other).is_some())
            .filter_map(|transaction| Some((transaction.sequence?, &transaction.meter.rejected_registers_wh)))
            .collect();
        if !registers_wh.is_empty() {
            save_value(disk, REJECTED_REGISTERS_FILE, REJECTED_REGISTERS_VERSION, &registers_wh)?;
        }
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
            is_downtime_unmeasured: false,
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
        Transaction {
            ocpp_id,
            tag,
            sequence,
            start,
            event_number,
            is_in_doubt: self.is_unplugged,
            phase,
            ..Transaction::new(self.station_id, self.id, started_at, meter)
        }
    }
}
