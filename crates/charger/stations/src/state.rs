//! The durable state: sessions, transactions and totals.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::central_system::Time;
use crate::connectors::ConnectorState;
use crate::ledger::Close;
use crate::meter::{Meter, Settlement};
use crate::transaction::{Phase, Presence, Transaction};

/// Number of finished sessions, and of unbilled transactions, that are kept to detect duplicates.
const HISTORY_LENGTH: usize = 128;

/// Everything that must survive a restart. Its times are seconds of a monotonic clock that continues across restarts.
/// The fields that are not serialized describe the present process.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct State {
    /// No time in the state is later than this.
    pub(crate) saved_at: u64,
    /// When this process began. Every time that an earlier one stored is lower.
    #[serde(skip)]
    pub(crate) restarted_at: u64,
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
    /// It is not stored.
    PauseExceeded,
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
    #[serde(serialize_with = "serialize_flags")]
    pub flags: BTreeSet<Flag>,
    #[serde(skip)]
    pub predates_restart: bool,
    /// `None` until its first poll.
    #[serde(skip)]
    pub paid_at: Option<u64>,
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
        self.restarted_at = now;
        for transaction in self.transactions.iter_mut().filter(|transaction| transaction.phase != Phase::Stopped) {
            transaction.start_time.record_restart(downtime_s - 1);
            transaction.meter.clock.skip_time(downtime_s);
            // A transaction that waits for its car is in doubt.
            transaction.has_car = transaction.status.get_presence() != Presence::InDoubt;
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

/// Omits the flag that the previous release cannot read. See [`crate::store`].
fn serialize_flags<S: Serializer>(flags: &BTreeSet<Flag>, serializer: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(flags.iter().filter(|&&flag| flag != Flag::PauseExceeded)).serialize(serializer)
}
