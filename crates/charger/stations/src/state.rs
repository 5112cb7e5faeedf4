//! The durable state: sessions, transactions and totals.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::central_system::Time;
use crate::connectors::ConnectorState;
use crate::ledger::Close;
use crate::message::parse_time;
use crate::meter::{CLOCK_TOLERANCE_S, Meter, Settlement};

/// Number of finished sessions, and of unbilled transactions, that are kept to detect duplicates.
const HISTORY_LENGTH: usize = 128;

/// A transaction without a tag is a plugged-in cable (OCPP 2.0.1) until it has drawn this much.
pub(crate) const STANDBY_WH: u64 = 100;

/// Everything that must survive a restart. Its times are seconds of a monotonic clock that continues across restarts.
/// The fields that are not serialized describe the present process.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct State {
    /// No time in the state is later than this.
    pub(crate) saved_at: u64,
    /// When this process began. Every time that an earlier one stored is lower.
    #[serde(skip)]
    pub(crate) restarted_at: u64,
    /// True if the charger's clock has stood still or gone back across the restart.
    #[serde(skip)]
    pub(crate) is_downtime_unmeasured: bool,
    pub(crate) last_transaction_id: u32,
    /// By sequence number.
    pub(crate) sessions: BTreeMap<u32, Session>,
    /// Oldest first.
    pub(crate) transactions: Vec<Transaction>,
    /// By connector number.
    pub(crate) connectors: BTreeMap<u16, Connector>,
    pub(crate) excess_wh: u64,
    pub(crate) unattributed_wh: u64,
    pub(crate) unattributed_transaction_count: u64,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Connector {
    /// By socket ID. It is durable because a station that reconnects need not repeat it.
    pub sockets: BTreeMap<u8, ConnectorState>,
    /// An OCPP 1.6 station may report the suspension before the start.
    pub is_suspended: bool,
    /// Counts what the register gains between two transactions.
    pub idle_meter: Option<Meter>,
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
    MeterFrozen,
}

/// A payment. Invariant: at most one transaction is ever bound to it, and `close` never changes once set.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Session {
    pub connector: u16,
    pub paid_wh: u32,
    /// Time of the first remote start. It is durable before that call is sent.
    pub requested_at: Option<u64>,
    pub is_started: bool,
    /// True if the driver asked to end the session early.
    pub is_stop_requested: bool,
    pub close: Option<Close>,
    pub flags: BTreeSet<Flag>,
    #[serde(skip)]
    pub predates_restart: bool,
    /// `None` until its first poll.
    #[serde(skip)]
    pub paid_at: Option<u64>,
}

/// A station's transaction, paid or not.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Transaction {
    pub station_id: String,
    pub id: String,
    pub ocpp_id: Option<u32>,
    pub tag: Option<String>,
    /// The session that it is bound to.
    pub sequence: Option<u32>,
    /// The start reading and the timestamp of its first message, which identify a copy of that.
    pub start: Option<(Option<u64>, String)>,
    /// Highest `seqNo` received.
    pub event_number: Option<u32>,
    /// The origin of its charging profile.
    pub started_at: u64,
    /// It may have begun this much earlier than `started_at`, by the charger's clock. `meter` allows for that.
    #[serde(skip)]
    pub unconfirmed_age_s: u64,
    /// True if it may have run during a downtime, which the charger's clock can show as too short or too long.
    #[serde(skip)]
    pub spans_restart: bool,
    /// True if `started_at` is an estimate, because its start may have been queued or delayed.
    #[serde(skip)]
    pub is_backdated: bool,
    /// True if its latest charging state shows a car, so that `Idle` means a departure.
    #[serde(skip)]
    pub has_car: bool,
    /// Missed time without new energy that counts as charging time, unless a status shows that the car has paused.
    #[serde(skip)]
    pub assumed_charging_s: u64,
    /// When `assumed_charging_s` last grew.
    #[serde(skip)]
    pub assumed_at: Option<u64>,
    /// True if a boot or a status suggests that the station has discarded it. With `has_departed`, true while none of its
    /// own events has confirmed that departure.
    pub is_in_doubt: bool,
    /// True if it must end. Remote stops are sent until it does.
    pub is_stop_due: bool,
    /// True if the stop is due because the payment may be used up without a reading that shows it.
    #[serde(skip)]
    pub is_stopped_unverified: bool,
    pub has_departed: bool,
    pub is_deauthorized: bool,
    pub meter: Meter,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) enum Phase {
    Running,
    /// Settled after a timeout. Later energy resumes it, but its session stays closed.
    Expired,
    /// The station reported the stop. This phase is terminal.
    Stopped,
}

/// Writes the name that the JSON status and the documentation use.
impl fmt::Display for Flag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl State {
    /// The transaction counter starts from the clock, so that a replaced disk is unlikely to reuse recent IDs.
    pub fn new(unix_s: i64) -> Self {
        Self {
            saved_at: 0,
            restarted_at: 0,
            is_downtime_unmeasured: false,
            last_transaction_id: unix_s.rem_euclid(1 << 30) as u32,
            sessions: BTreeMap::new(),
            transactions: Vec::new(),
            connectors: BTreeMap::new(),
            excess_wh: 0,
            unattributed_wh: 0,
            unattributed_transaction_count: 0,
        }
    }

    /// Begins a process at `now`, which is after `saved_at`. The clock may have been set in between, so the downtime makes
    /// readings plausible, but moves no cutoff until the station confirms it.
    pub(crate) fn record_restart(&mut self, now: u64) {
        let downtime_s = now - self.saved_at;
        (self.restarted_at, self.is_downtime_unmeasured) = (now, downtime_s == 1);
        for transaction in self.transactions.iter_mut().filter(|transaction| transaction.phase != Phase::Stopped) {
            transaction.started_at += downtime_s - 1;
            (transaction.unconfirmed_age_s, transaction.spans_restart) = (downtime_s - 1, true);
            transaction.meter.skip_charging_time(downtime_s);
            // A transaction that waits for its car is in doubt.
            transaction.has_car = transaction.has_departed || !transaction.is_in_doubt;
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

    pub(crate) fn add_flag(&mut self, sequence: Option<u32>, flag: Flag) {
        if let Some(session) = sequence.and_then(|sequence| self.sessions.get_mut(&sequence)) {
            session.flags.insert(flag);
        }
    }

    /// Ends a transaction and accounts for its energy: to its session up to the payment, and the rest as a loss.
    pub(crate) fn settle_transaction(&mut self, index: usize, phase: Phase, now: Time) {
        let is_paid = self.find_paying_session(&self.transactions[index]).is_some();
        let transaction = &mut self.transactions[index];
        let is_standby = transaction.is_standby();
        let Settlement { billable_wh, disputed_wh } = transaction.meter.settle_energy();
        let unverified_s = transaction.meter.get_bound(now.monotonic_s).unverified_s;
        let timeout_s = transaction.meter.get_rating().sample_timeout_s;
        let is_frozen = transaction.is_stopped_unverified && unverified_s > timeout_s
            || phase == Phase::Stopped && billable_wh == 0 && unverified_s > 2 * timeout_s;
        transaction.phase = phase;
        self.unattributed_wh += disputed_wh;
        match transaction.sequence {
            Some(sequence) if is_paid => {
                if is_frozen {
                    self.add_flag(Some(sequence), Flag::MeterFrozen);
                }
                self.close_session(sequence, billable_wh, now.unix_s);
            }
            sequence => {
                self.unattributed_wh += billable_wh;
                self.unattributed_transaction_count +=
                    u64::from(!is_standby && (sequence.is_none() || billable_wh > 0));
            }
        }
    }

    /// Closes a session that has not started.
    pub(crate) fn refund_session(&mut self, sequence: u32, unix_s: i64) {
        if !self.sessions[&sequence].is_stop_requested {
            self.add_flag(Some(sequence), Flag::NeverStarted);
        }
        self.close_session(sequence, 0, unix_s);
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
    pub(crate) fn prune_history(&mut self, open_sequences: &BTreeSet<u32>, now: Time) {
        let finished =
            self.sessions.iter().filter(|(key, session)| session.close.is_some() && !open_sequences.contains(key));
        for sequence in finished.map(|(sequence, _)| *sequence).rev().skip(HISTORY_LENGTH).collect::<Vec<_>>() {
            self.sessions.remove(&sequence);
        }
        let unbilled =
            (0..self.transactions.len()).filter(|index| self.find_paying_session(&self.transactions[*index]).is_none());
        for index in unbilled.rev().skip(HISTORY_LENGTH).collect::<Vec<_>>() {
            if self.transactions[index].phase == Phase::Running {
                self.settle_transaction(index, Phase::Expired, now);
            }
            self.transactions.remove(index);
        }
    }
}

impl Transaction {
    pub fn new(station_id: String, id: String, started_at: u64, meter: Meter) -> Self {
        Self {
            station_id,
            id,
            ocpp_id: None,
            tag: None,
            sequence: None,
            start: None,
            event_number: None,
            started_at,
            unconfirmed_age_s: 0,
            spans_restart: false,
            is_backdated: false,
            has_car: false,
            assumed_charging_s: 0,
            assumed_at: None,
            is_in_doubt: false,
            is_stop_due: false,
            is_stopped_unverified: false,
            has_departed: false,
            is_deauthorized: false,
            meter,
            phase: Phase::Running,
        }
    }

    /// Adds the age that `station_time` shows and the charger has missed, in a downtime or while the start was delayed.
    /// A difference above `offline_timeout_s` is a step of the station's clock. Returns the added seconds.
    pub fn apply_station_time(&mut self, station_time: Option<i64>, offline_timeout_s: u32, now: u64) -> u64 {
        let Some(age_s) = self.compute_station_age_s(station_time) else { return 0 };
        let missed_s = age_s.saturating_sub(now - self.started_at);
        let limit_s = if self.spans_restart { self.started_at } else { self.unconfirmed_age_s };
        if missed_s > offline_timeout_s.into() || missed_s.min(limit_s) <= CLOCK_TOLERANCE_S {
            return 0;
        }
        let missed_s = missed_s.min(limit_s);
        self.meter.backdate_readings(missed_s.saturating_sub(self.unconfirmed_age_s));
        self.unconfirmed_age_s = self.unconfirmed_age_s.saturating_sub(missed_s);
        (self.started_at, self.is_backdated) = (self.started_at - missed_s, true);
        missed_s
    }

    /// If the station's clock cannot measure a downtime either, the energy of `offline_timeout_s` is plausible once.
    pub fn allow_unmeasured_downtime(&mut self, station_time: Option<i64>, offline_timeout_s: u32) {
        // Until energy has flowed, a message can be from the second of the start, and a register of 0 can mean "not ready".
        let start_time = self.start.as_ref().and_then(|(_, timestamp)| parse_time(timestamp));
        let is_at_start = self.meter.get_billable_wh() == 0
            && (station_time.is_some() && station_time == start_time || self.meter.get_register_wh() == Some(0));
        if self.spans_restart && !is_at_start && self.compute_station_age_s(station_time).is_none() {
            let missed_s = u64::from(offline_timeout_s).saturating_sub(self.unconfirmed_age_s);
            self.meter.backdate_readings(missed_s);
            self.unconfirmed_age_s += missed_s;
        }
    }

    /// Returns `None` unless the station's clock has advanced since the first message.
    fn compute_station_age_s(&self, station_time: Option<i64>) -> Option<u64> {
        let start_time = parse_time(&self.start.as_ref()?.1)?;
        u64::try_from(station_time? - start_time).ok().filter(|&age_s| age_s > 0)
    }

    pub fn mark_in_doubt(&mut self) {
        self.is_in_doubt |= !self.has_departed;
    }

    pub fn is_running_on(&self, station_id: &str, ocpp_id: Option<u32>) -> bool {
        self.phase == Phase::Running && self.station_id == station_id && self.ocpp_id == ocpp_id
    }

    /// Returns true for an OCPP 2.0.1 transaction that began at plug-in and is waiting for authorization.
    pub fn is_standby(&self) -> bool {
        self.event_number.is_some()
            && self.tag.is_none()
            && self.sequence.is_none()
            && self.meter.get_billable_wh() <= STANDBY_WH
    }
}
