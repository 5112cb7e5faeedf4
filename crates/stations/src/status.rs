//! A snapshot for the technician and for the charger's decision to sell.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::frame::Version;
use crate::link::Link;
use crate::state::{ConnectorState, Flag, State};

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
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StationStatus {
    pub id: String,
    /// `None` if the station is not connected.
    pub version: Option<Version>,
    /// Settings that the station rejected or applies only after a reboot.
    pub rejected_settings: Vec<String>,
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

impl Status {
    /// Returns false for a connector that is not configured, offline, faulted or busy.
    pub fn is_connector_available(&self, number: u16) -> bool {
        let mut connectors = self.stations.iter().flat_map(|station| &station.connectors);
        connectors.any(|connector| connector.number == number && connector.is_available)
    }

    pub(crate) fn new(config: &Config, state: &State, links: &BTreeMap<String, Link>) -> Self {
        let stations = config.stations.iter().map(|station| {
            let link = links.get(&station.id);
            let connectors = station.connectors.iter().map(|connector| {
                let reported = state.get_connector_state(&station.id, connector);
                let connector_state = match (link, state.find_active_session(connector.number)) {
                    (None, _) => ConnectorState::Offline,
                    (Some(_), Some(_)) => reported.max(ConnectorState::Busy),
                    (Some(_), None) => reported,
                };
                let is_available = connector_state <= ConnectorState::Available;
                ConnectorStatus { number: connector.number, state: connector_state, is_available }
            });
            let rejected_settings = link.iter().flat_map(|link| &link.rejected_settings);
            StationStatus {
                id: station.id.clone(),
                version: link.map(|link| link.version),
                rejected_settings: rejected_settings.map(|name| (*name).to_owned()).collect(),
                connectors: connectors.collect(),
            }
        });
        let sessions =
            state.sessions.iter().filter(|(_, session)| session.close.is_none() || !session.flags.is_empty());
        let sessions = sessions.map(|(&sequence, session)| {
            let transaction = state.transactions.iter().find(|transaction| transaction.sequence == Some(sequence));
            let metered_wh = transaction.map_or(0, |transaction| transaction.meter.get_energy_wh());
            SessionStatus {
                sequence,
                connector: session.connector,
                paid_wh: session.paid_wh,
                delivered_wh: session.close.map_or(metered_wh, |close| close.delivered_wh.into()),
                is_closed: session.close.is_some(),
                flags: session.flags.clone(),
            }
        });
        Self {
            stations: stations.collect(),
            sessions: sessions.collect(),
            excess_wh: state.excess_wh,
            unattributed_wh: state.unattributed_wh,
            unattributed_transaction_count: state.unattributed_transaction_count,
        }
    }
}
