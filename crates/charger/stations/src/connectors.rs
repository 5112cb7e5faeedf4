//! What stations report about their connectors, and what that implies for the transactions on them.

use serde::{Deserialize, Serialize};

use crate::central_system::Time;
use crate::config::{Config, ConnectorConfig, StationConfig};
use crate::message::{Activity, StatusReport};
use crate::reports::Context;
use crate::state::{Flag, State};
use crate::transaction::{Phase, Presence, Transaction};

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

impl ConnectorState {
    pub(crate) fn can_start(self) -> bool {
        self <= Self::Available
    }
}

impl State {
    /// Returns the last reported state, or `Busy` if a transaction is drawing energy.
    pub(crate) fn get_connector_state(&self, station_id: &str, connector: &ConnectorConfig) -> ConnectorState {
        let is_drawing = self.transactions.iter().any(|transaction| {
            transaction.is_running_on(station_id, Some(connector.ocpp_id)) && !transaction.is_standby()
        });
        let reported = self.get_reported_state(connector.number);
        if is_drawing { reported.max(ConnectorState::Busy) } else { reported }
    }

    /// Returns the OCPP 2.0.1 transaction that a remote start would authorize, because it lasts as long as the cable is in.
    pub(crate) fn find_plugged_transaction(
        &self,
        station_id: &str,
        connector: &ConnectorConfig,
    ) -> Option<&Transaction> {
        let mut transactions = self.transactions.iter();
        let last =
            transactions.rfind(|other| other.station_id == station_id && other.ocpp_id == Some(connector.ocpp_id))?;
        let is_open = last.phase == Phase::Running || last.phase == Phase::Expired && last.status.is_deauthorized();
        let is_plugged = self.get_reported_state(connector.number) == ConnectorState::Plugged;
        (is_open && is_plugged && last.event_number.is_some()).then_some(last)
    }

    /// A booted station may have lost its transactions, and reports each of its sockets, which may be fewer than before.
    pub(crate) fn apply_boot(&mut self, station: &StationConfig) {
        let transactions = self.transactions.iter_mut();
        transactions.filter(|other| other.station_id == station.id).for_each(|other| other.status.mark_in_doubt());
        for connector in &station.connectors {
            let is_idle = self.find_active_session(connector.number).is_none();
            let record = self.connectors.get_mut(&connector.number);
            if let Some(record) = record.filter(|record| is_idle && record.sockets.len() > 1) {
                record.sockets.clear();
            }
        }
    }

    /// Returns true if the connector's state changed.
    pub(crate) fn apply_status(&mut self, context: &Context, report: &StatusReport) -> bool {
        let Some(connector) = context.station.find_connector(report.ocpp_id) else { return false };
        let previous = self.get_reported_state(connector.number);
        let record = self.connectors.entry(connector.number).or_default();
        record.sockets.insert(report.socket_id, report.state);
        record.is_suspended = report.activity == Some(Activity::Suspended);
        let current = self.get_reported_state(connector.number);
        let activity = match (previous, current) {
            (ConnectorState::Plugged | ConnectorState::Busy, ConnectorState::Available) => Some(Activity::Departed),
            (_, ConnectorState::Available | ConnectorState::Unavailable | ConnectorState::Faulted) => {
                Some(Activity::NoTransaction)
            }
            _ => report.activity,
        };
        let has_car = matches!(current, ConnectorState::Plugged | ConnectorState::Busy);
        for index in 0..self.transactions.len() {
            let transaction = &self.transactions[index];
            // A status describes the connector's last transaction, or the time after it.
            let is_superseded = has_car && self.has_successor(index);
            if !transaction.is_running_on(&context.station.id, report.ocpp_id) || is_superseded {
                continue;
            }
            // Some stations send no samples while the car pauses.
            if activity == Some(Activity::Suspended) {
                let (timeout_s, now) = (context.config.offline_timeout_s, context.now.monotonic_s);
                let transaction = &mut self.transactions[index];
                let missed_s = transaction.apply_station_time(report.time, timeout_s, now);
                // After an outage, the pause dates from the last rise in the queue. Without one, the outage has counted.
                let has_queued_rise = context.may_have_queued(transaction.start_time.at)
                    && transaction.meter.has_risen_since(context.connected_at);
                match (context.is_clock_current, has_queued_rise) {
                    (true, _) => {}
                    (false, true) => transaction.meter.remove_unverified_time(u64::MAX, now),
                    (false, false) => transaction.meter.clock.add_missed_time(missed_s),
                }
            }
            let transaction = &self.transactions[index];
            // After an outage the status overtakes the queue, which may still hold the stop.
            if has_car && transaction.status.has_departed() && !context.may_have_queued(transaction.start_time.at) {
                self.expire_transaction(index, context.config, context.now);
            } else if let Some(activity) =
                activity.filter(|&activity| activity != Activity::Departed || !transaction.status.has_departed())
            {
                self.apply_activity(index, context, activity);
                // The transaction's own events have yet to confirm the departure.
                if activity == Activity::Departed {
                    self.transactions[index].status.set_presence(Presence::DepartureReported);
                }
            }
        }
        previous != current
    }

    pub(crate) fn apply_activity(&mut self, index: usize, context: &Context, activity: Activity) {
        let transaction = &mut self.transactions[index];
        match activity {
            // Another car must not charge on this payment.
            Activity::Charging if transaction.status.has_departed() && transaction.phase == Phase::Running => {
                self.expire_transaction(index, context.config, context.now);
            }
            Activity::Charging | Activity::Suspended => {
                transaction.status.record_activity();
                transaction.meter.clock.set_charging(activity == Activity::Charging, context.now.monotonic_s);
            }
            Activity::NoCar if transaction.meter.get_billable_wh() == 0 => {
                let has_departed = transaction.status.has_departed();
                transaction.status.set_presence(if has_departed {
                    Presence::DepartureReported
                } else {
                    Presence::InDoubt
                });
                transaction.meter.clock.set_charging(false, context.now.monotonic_s);
            }
            Activity::NoTransaction => transaction.status.mark_in_doubt(),
            Activity::Deauthorized => transaction.status.record_deauthorization(),
            Activity::NoCar | Activity::Departed => transaction.status.set_presence(Presence::Departed),
        }
    }

    /// Settles a transaction whose stop has not arrived, at its last reading.
    pub(crate) fn expire_transaction(&mut self, index: usize, config: &Config, now: Time) {
        let transaction = &self.transactions[index];
        if !transaction.status.is_deauthorized() {
            self.add_flag(transaction.sequence, Flag::StopMissing);
        }
        self.settle_transaction(index, Phase::Expired, now);
        self.update_connector(index, config, now);
    }

    /// Applies the phase of a connector's latest transaction to that connector.
    pub(crate) fn update_connector(&mut self, index: usize, config: &Config, now: Time) {
        let transaction = &self.transactions[index];
        let station = config.find_station(&transaction.station_id);
        let Some(connector) = station.and_then(|station| station.find_connector(transaction.ocpp_id)) else { return };
        if self.has_successor(index) {
            return;
        }
        let record = self.connectors.entry(connector.number).or_default();
        let is_settled = transaction.phase != Phase::Running;
        record.idle_meter = transaction.meter.create_successor(now.monotonic_s).filter(|_| is_settled);
        if transaction.phase == Phase::Stopped {
            // Not every station reports a status after the stop.
            record.is_suspended = false;
            let busy_sockets = record.sockets.values_mut().filter(|state| **state == ConnectorState::Busy);
            busy_sockets.for_each(|state| *state = ConnectorState::Plugged);
        }
    }

    /// Returns whether the transaction at `index` is followed by another on the same connector.
    pub(crate) fn has_successor(&self, index: usize) -> bool {
        let (transaction, mut others) = (&self.transactions[index], self.transactions[index + 1..].iter());
        others.any(|other| (&other.station_id, other.ocpp_id) == (&transaction.station_id, transaction.ocpp_id))
    }

    pub(crate) fn get_reported_state(&self, connector: u16) -> ConnectorState {
        let record = self.connectors.get(&connector);
        record.and_then(|record| record.sockets.values().copied().min()).unwrap_or(ConnectorState::Unknown)
    }
}
