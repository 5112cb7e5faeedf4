//! A station's transaction, paid or not.

use serde::{Deserialize, Serialize};

use crate::message::parse_time;
use crate::meter::Meter;
use crate::timing::StartTime;

/// A transaction without a tag is a plugged-in cable (OCPP 2.0.1) until it has drawn this much.
pub(crate) const STANDBY_WH: u64 = 100;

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
    pub start_time: StartTime,
    /// True if its latest charging state shows a car, so that `Idle` means a departure.
    #[serde(skip)]
    pub has_car: bool,
    /// True if it is stopped because the payment may be used up without a reading that shows it.
    #[serde(skip)]
    pub is_stopped_unverified: bool,
    pub status: TransactionStatus,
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

/// Invariant: after a departure, a stop is due.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(from = "[bool; 4]", into = "[bool; 4]")]
pub(crate) struct TransactionStatus {
    presence: Presence,
    stop: StopState,
}

/// Whether the transaction and its car are still at the connector.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Presence {
    #[default]
    Confirmed,
    /// A boot or a status suggests that the station has discarded the transaction, or its car has not arrived.
    InDoubt,
    /// A status shows a departure. It may have overtaken the transaction's own events, none of which confirms it yet.
    DepartureReported,
    Departed,
}

/// It only advances.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
enum StopState {
    #[default]
    NotDue,
    /// Remote stops are sent until the transaction ends.
    Due,
    /// The station has reported the end of charging, but may keep the transaction open until the cable is removed.
    Deauthorized,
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
            start_time: StartTime::new(started_at),
            has_car: false,
            is_stopped_unverified: false,
            status: TransactionStatus::default(),
            meter,
            phase: Phase::Running,
        }
    }

    /// Makes the energy of the time that `station_time` shows and the charger has missed plausible. Returns that time.
    pub fn apply_station_time(&mut self, station_time: Option<i64>, offline_timeout_s: u32, now: u64) -> u64 {
        let Some(age_s) = self.compute_station_age_s(station_time) else { return 0 };
        let allowed_s = self.start_time.uncertainty_s;
        let missed_s = self.start_time.apply_station_age(age_s, offline_timeout_s, now);
        self.meter.backdate_readings(missed_s.saturating_sub(allowed_s));
        missed_s
    }

    /// Returns `None` unless the station's clock has advanced since the first message.
    pub fn compute_station_age_s(&self, station_time: Option<i64>) -> Option<u64> {
        let start_time = parse_time(&self.start.as_ref()?.1)?;
        u64::try_from(station_time? - start_time).ok().filter(|&age_s| age_s > 0)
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

impl TransactionStatus {
    pub fn get_presence(self) -> Presence {
        self.presence
    }

    pub fn set_presence(&mut self, presence: Presence) {
        self.presence = presence;
        if self.has_departed() {
            self.request_stop();
        }
    }

    /// Records that the station may have discarded the transaction. A departure stands.
    pub fn mark_in_doubt(&mut self) {
        if self.presence == Presence::Confirmed {
            self.presence = Presence::InDoubt;
        }
    }

    /// Records that the transaction goes on, so that a reported departure was that of its own car.
    pub fn record_activity(&mut self) {
        self.presence = if self.has_departed() { Presence::Departed } else { Presence::Confirmed };
    }

    pub fn request_stop(&mut self) {
        self.stop = self.stop.max(StopState::Due);
    }

    pub fn record_deauthorization(&mut self) {
        self.stop = StopState::Deauthorized;
    }

    pub fn has_departed(self) -> bool {
        matches!(self.presence, Presence::DepartureReported | Presence::Departed)
    }

    /// Returns true if the transaction's own messages have yet to confirm what a boot or a status suggests.
    pub fn is_unconfirmed(self) -> bool {
        matches!(self.presence, Presence::InDoubt | Presence::DepartureReported)
    }

    pub fn is_stop_due(self) -> bool {
        self.stop >= StopState::Due
    }

    pub fn is_stop_expected(self) -> bool {
        self.is_stop_due() || self.presence == Presence::InDoubt
    }

    pub fn is_deauthorized(self) -> bool {
        self.stop == StopState::Deauthorized
    }
}

/// The stored form.
impl From<TransactionStatus> for [bool; 4] {
    fn from(status: TransactionStatus) -> Self {
        [status.is_unconfirmed(), status.is_stop_due(), status.has_departed(), status.is_deauthorized()]
    }
}

impl From<[bool; 4]> for TransactionStatus {
    fn from([is_unconfirmed, is_stop_due, has_departed, is_deauthorized]: [bool; 4]) -> Self {
        let presence = match (has_departed, is_unconfirmed) {
            (false, false) => Presence::Confirmed,
            (false, true) => Presence::InDoubt,
            (true, true) => Presence::DepartureReported,
            (true, false) => Presence::Departed,
        };
        let stop = match (is_deauthorized, is_stop_due) {
            (true, _) => StopState::Deauthorized,
            (false, true) => StopState::Due,
            (false, false) => StopState::NotDue,
        };
        Self { presence, stop }
    }
}
