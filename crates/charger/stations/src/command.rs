//! Calls to a station, and their encoding in each version.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::config::{Config, ConnectorConfig, StationConfig};
use crate::frame::Version;
use crate::state::State;

/// Half of the connection's idle timeout, for stations that stop answering pings.
pub(crate) const HEARTBEAT_INTERVAL_S: u32 = 30;

pub(crate) enum Command {
    /// `component` is empty in OCPP 1.6.
    Configure {
        component: &'static str,
        name: &'static str,
        value: String,
    },
    TriggerStatus {
        ocpp_id: u32,
        /// OCPP 2.0.1 reports one socket of the EVSE per request.
        socket_id: u8,
    },
    TriggerSample {
        ocpp_id: u32,
    },
    /// A call without any effect. See [`QueueProbe`](crate::queue_probe::QueueProbe).
    ProbeQueue,
    Start {
        sequence: u32,
        ocpp_id: u32,
        tag: String,
        profile: Option<Profile>,
    },
    RenewProfile {
        sequence: u32,
        transaction_id: String,
        profile: Profile,
    },
    Stop {
        transaction_id: String,
    },
    Reset {
        is_hard: bool,
    },
    Unlock {
        ocpp_id: u32,
        socket_id: u8,
    },
}

/// A transaction profile that allows full power until `cutoff_s`, and none afterwards.
///
/// `cutoff_s` counts from the start of the transaction.
pub(crate) struct Profile {
    pub connector: ConnectorConfig,
    /// See [`ConnectorConfig::is_assumed_single_phase`].
    pub assumes_single_phase: bool,
    pub cutoff_s: u64,
    /// That start by the station's clock, which makes the profile absolute. Stations count a relative profile from the
    /// transaction's start, from its authorization or from the profile's receipt.
    pub start_time: Option<jiff::Timestamp>,
    /// For a renewal: a part of the schedule that has already passed, and the time in which full power delivers the
    /// payment. A station that counts from the receipt runs that part again, so its limit allows at most one payment.
    pub elapsed: Option<(u64, u64)>,
}

/// Returns the commands that prepare a station. Each setting has its own call, so a rejection affects no other.
pub(crate) fn list_setup_commands(
    config: &Config,
    station: &StationConfig,
    state: &State,
    version: Version,
) -> Vec<Command> {
    const REGISTER: &str = "Energy.Active.Import.Register";
    let sample_interval = config.sample_interval_s.to_string();
    // The station abandons a remote start before the session's timeout returns the payment.
    let plug_timeout = config.get_plug_timeout_s().to_string();
    let heartbeat_interval = HEARTBEAT_INTERVAL_S.to_string();
    let no_history = match version {
        // The signed readings of OCPP 1.6 are among the samples of the stop.
        Version::V16 if station.signs_meter_values => REGISTER,
        Version::V16 => "",
        Version::V201 => "0",
    };
    // OCPP 1.6 key, OCPP 2.0.1 component, OCPP 2.0.1 variable, value.
    let settings = [
        (Some("MeterValueSampleInterval"), "SampledDataCtrlr", "TxUpdatedInterval", sample_interval.as_str()),
        (Some("MeterValuesSampledData"), "SampledDataCtrlr", "TxUpdatedMeasurands", REGISTER),
        (None, "SampledDataCtrlr", "TxStartedMeasurands", REGISTER),
        (None, "SampledDataCtrlr", "TxEndedMeasurands", REGISTER),
        (Some("TransactionMessageAttempts"), "OCPPCommCtrlr", "MessageAttempts", "10"),
        (Some("TransactionMessageRetryInterval"), "OCPPCommCtrlr", "MessageAttemptInterval", "10"),
        (Some("AllowOfflineTxForUnknownId"), "AuthCtrlr", "OfflineTxForUnknownIdEnabled", "false"),
        (Some("LocalAuthorizeOffline"), "AuthCtrlr", "LocalAuthorizeOffline", "false"),
        (Some("LocalPreAuthorize"), "AuthCtrlr", "LocalPreAuthorize", "false"),
        (Some("StopTransactionOnInvalidId"), "TxCtrlr", "StopTxOnInvalidId", "true"),
        (Some("StopTransactionOnEVSideDisconnect"), "TxCtrlr", "StopTxOnEVSideDisconnect", "true"),
        (Some("HeartbeatInterval"), "OCPPCommCtrlr", "HeartbeatInterval", heartbeat_interval.as_str()),
        (Some("ConnectionTimeOut"), "TxCtrlr", "EVConnectionTimeOut", plug_timeout.as_str()),
        // A stop need not repeat the samples of its transaction.
        (Some("StopTxnSampledData"), "SampledDataCtrlr", "TxEndedInterval", no_history),
    ];
    let signing_settings = [
        (Some("SampledDataSignReadings"), "SampledDataCtrlr", "SignReadings", "true"),
        (Some("PublicKeyWithSignedMeterValue"), "OCPPCommCtrlr", "PublicKeyWithSignedMeterValue", "EveryMeterValue"),
    ];
    let settings = settings.into_iter().chain(signing_settings.into_iter().filter(|_| station.signs_meter_values));
    let configure = settings.filter_map(|(key, component, variable, value)| {
        let (component, name) = if version == Version::V16 { ("", key?) } else { (component, variable) };
        Some(Command::Configure { component, name, value: value.to_owned() })
    });
    let triggers = station.connectors.iter().flat_map(|connector| list_status_triggers(connector, state, version));
    let whole_station = (version == Version::V16).then_some(Command::TriggerStatus { ocpp_id: 0, socket_id: 1 });
    configure.chain(triggers).chain(whole_station).collect()
}

/// Returns a request for each known socket of `connector`. In OCPP 2.0.1 one more asks for the first unknown socket,
/// which a station that has not booted may never have reported.
pub(crate) fn list_status_triggers(connector: &ConnectorConfig, state: &State, version: Version) -> Vec<Command> {
    let mut socket_ids = BTreeSet::from([1]);
    if let Some(record) = state.connectors.get(&connector.number).filter(|_| version == Version::V201) {
        socket_ids.extend(record.sockets.keys());
        socket_ids.extend((1..=u8::MAX).find(|socket_id| !record.sockets.contains_key(socket_id)));
    }
    socket_ids.into_iter().map(|socket_id| Command::TriggerStatus { ocpp_id: connector.ocpp_id, socket_id }).collect()
}

/// Returns true if the response to any command reports success.
pub(crate) fn is_accepted(payload: &Value) -> bool {
    payload["status"] == "Accepted" || payload["setVariableResult"][0]["attributeStatus"] == "Accepted"
}

/// Returns true if the response to a remote start reports an error. libocpp accepts the start if only its profile has one.
pub(crate) fn has_error_code(payload: &Value) -> bool {
    let is_benign =
        |code: &str| ["NoError", "TxInProgress", "TxStarted"].iter().any(|it| it.eq_ignore_ascii_case(code));
    payload["statusInfo"]["reasonCode"].as_str().is_some_and(|code| !is_benign(code))
}

impl Command {
    /// Returns the action and the payload.
    pub fn encode(&self, version: Version) -> (&'static str, Value) {
        let (action, mut payload) = match version {
            Version::V16 => self.encode_v16(),
            Version::V201 => self.encode_v201(),
        };
        if let Self::Start { profile: Some(profile), .. } = self {
            payload["chargingProfile"] = profile.encode(version);
        }
        (action, payload)
    }

    fn encode_v16(&self) -> (&'static str, Value) {
        match self {
            Self::Configure { name, value, .. } => ("ChangeConfiguration", json!({"key": name, "value": value})),
            Self::TriggerStatus { ocpp_id, .. } => {
                ("TriggerMessage", json!({"requestedMessage": "StatusNotification", "connectorId": ocpp_id}))
            }
            Self::TriggerSample { ocpp_id } => {
                ("TriggerMessage", json!({"requestedMessage": "MeterValues", "connectorId": ocpp_id}))
            }
            Self::ProbeQueue => ("GetConfiguration", json!({"key": ["HeartbeatInterval"]})),
            Self::Start { ocpp_id, tag, .. } => {
                ("RemoteStartTransaction", json!({"connectorId": ocpp_id, "idTag": tag}))
            }
            Self::RenewProfile { transaction_id, profile, .. } => {
                let mut encoded = profile.encode(Version::V16);
                encoded["transactionId"] = encode_integer_id(transaction_id);
                ("SetChargingProfile", json!({"connectorId": profile.connector.ocpp_id, "csChargingProfiles": encoded}))
            }
            Self::Stop { transaction_id } => {
                ("RemoteStopTransaction", json!({"transactionId": encode_integer_id(transaction_id)}))
            }
            Self::Reset { is_hard } => ("Reset", json!({"type": if *is_hard { "Hard" } else { "Soft" }})),
            Self::Unlock { ocpp_id, .. } => ("UnlockConnector", json!({"connectorId": ocpp_id})),
        }
    }

    fn encode_v201(&self) -> (&'static str, Value) {
        match self {
            Self::Configure { component, name, value } => {
                let mut data =
                    json!({"component": {"name": component}, "variable": {"name": name}, "attributeValue": value});
                // The retry variables have one instance per message type.
                if name.starts_with("MessageAttempt") {
                    data["variable"]["instance"] = json!("TransactionEvent");
                }
                ("SetVariables", json!({"setVariableData": [data]}))
            }
            Self::TriggerStatus { ocpp_id, socket_id } => (
                "TriggerMessage",
                json!({"requestedMessage": "StatusNotification", "evse": {"id": ocpp_id, "connectorId": socket_id}}),
            ),
            Self::TriggerSample { ocpp_id } => {
                ("TriggerMessage", json!({"requestedMessage": "TransactionEvent", "evse": {"id": ocpp_id}}))
            }
            Self::ProbeQueue => ("GetTransactionStatus", json!({})),
            Self::Start { sequence, ocpp_id, tag, .. } => (
                "RequestStartTransaction",
                json!({"evseId": ocpp_id, "remoteStartId": sequence, "idToken": {"idToken": tag, "type": "Central"}}),
            ),
            Self::RenewProfile { transaction_id, profile, .. } => {
                let mut encoded = profile.encode(Version::V201);
                encoded["transactionId"] = json!(transaction_id);
                ("SetChargingProfile", json!({"evseId": profile.connector.ocpp_id, "chargingProfile": encoded}))
            }
            Self::Stop { transaction_id } => ("RequestStopTransaction", json!({"transactionId": transaction_id})),
            Self::Reset { .. } => ("Reset", json!({"type": "Immediate"})),
            Self::Unlock { ocpp_id, socket_id } => {
                ("UnlockConnector", json!({"evseId": ocpp_id, "connectorId": socket_id}))
            }
        }
    }
}

impl Profile {
    fn encode(&self, version: Version) -> Value {
        let ConnectorConfig { ocpp_id, maximum_power_w, maximum_current_a, .. } = self.connector;
        let (unit, limit) = maximum_current_a.map_or(("W", maximum_power_w), |current_a| ("A", current_a));
        let limits = match self.elapsed.filter(|(elapsed_s, paid_s)| elapsed_s > paid_s && self.start_time.is_none()) {
            Some((elapsed_s, paid_s)) => {
                let elapsed_limit = (u64::from(limit) * paid_s / elapsed_s).max(1) as u32;
                vec![(0, elapsed_limit), (elapsed_s, limit), (self.cutoff_s, 0)]
            }
            None => vec![(0, limit), (self.cutoff_s, 0)],
        };
        let periods = limits.into_iter().map(|(start_s, limit)| {
            let mut period = json!({"startPeriod": start_s, "limit": limit});
            if let Some(phase_count) = self.connector.phase_count.or(self.assumes_single_phase.then_some(1)) {
                period["numberPhases"] = json!(phase_count);
            }
            period
        });
        let mut schedule = json!({"chargingRateUnit": unit, "chargingSchedulePeriod": Vec::from_iter(periods)});
        let mut profile =
            json!({"stackLevel": 0, "chargingProfilePurpose": "TxProfile", "chargingProfileKind": "Relative"});
        if let Some(start_time) = self.start_time {
            (profile["chargingProfileKind"], schedule["startSchedule"]) =
                (json!("Absolute"), json!(start_time.to_string()));
        }
        // One profile ID per connector, so that a renewal replaces its predecessor.
        match version {
            Version::V16 => {
                profile["chargingProfileId"] = json!(ocpp_id);
                profile["chargingSchedule"] = schedule;
            }
            Version::V201 => {
                profile["id"] = json!(ocpp_id);
                schedule["id"] = json!(ocpp_id);
                profile["chargingSchedule"] = json!([schedule]);
            }
        }
        profile
    }
}

/// The ID is not an integer only if the station changed its version in mid-transaction. It then rejects -1.
fn encode_integer_id(transaction_id: &str) -> Value {
    json!(transaction_id.parse::<i64>().unwrap_or(-1))
}
