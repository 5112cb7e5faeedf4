//! Calls from a station, reduced to the fields that are used.
//!
//! Parsing a known action never fails. A station discards a transaction message after its last retry, so a schema
//! violation in one field must not lose the others.

use serde_json::Value;

use crate::frame::Version;
use crate::meter::{Readings, parse_register_wh};
use crate::state::ConnectorState;

/// Longer than every identifier that the schemas allow. It bounds the persisted state.
const MAXIMUM_TEXT_LENGTH: usize = 40;

pub(crate) enum Message {
    Boot,
    Heartbeat,
    Authorize {
        tag: Option<String>,
    },
    /// `socket_id` distinguishes the connectors of one OCPP 2.0.1 EVSE.
    Status {
        ocpp_id: Option<u32>,
        socket_id: u8,
        state: ConnectorState,
    },
    /// OCPP 1.6 `StartTransaction`.
    Start(Report),
    /// OCPP 1.6 `MeterValues`.
    Sample(Report),
    /// OCPP 1.6 `StopTransaction`.
    Stop(Report),
    /// OCPP 2.0.1 `TransactionEvent`.
    Event(Report),
    DataTransfer,
    /// A notification that needs only an empty response.
    Notification,
}

/// What one message says about a transaction.
#[derive(Default)]
pub(crate) struct Report {
    /// `None` if the ID is absent or negative.
    pub transaction_id: Option<String>,
    pub ocpp_id: Option<u32>,
    /// Upper case, because tags are case-insensitive.
    pub tag: Option<String>,
    pub remote_start_id: Option<u32>,
    pub event_number: Option<u32>,
    /// Opaque text, compared only to detect duplicates.
    pub timestamp: String,
    pub readings: Readings,
    pub is_last: bool,
}

impl Message {
    /// Returns `None` if `action` is not implemented.
    pub fn parse(version: Version, action: &str, payload: &Value) -> Option<Self> {
        Some(match (version, action) {
            (_, "BootNotification") => Self::Boot,
            (_, "Heartbeat") => Self::Heartbeat,
            (_, "Authorize") => Self::Authorize { tag: parse_tag(payload) },
            (_, "DataTransfer") => Self::DataTransfer,
            (Version::V16, "StatusNotification") => Self::Status {
                ocpp_id: parse_integer(&payload["connectorId"]),
                socket_id: 1,
                state: parse_connector_state(&payload["status"]),
            },
            (Version::V201, "StatusNotification") => Self::Status {
                ocpp_id: parse_integer(&payload["evseId"]),
                socket_id: parse_integer(&payload["connectorId"]).and_then(|id| id.try_into().ok()).unwrap_or(1),
                state: parse_connector_state(&payload["connectorStatus"]),
            },
            (Version::V16, "StartTransaction") => {
                let mut report = parse_report(payload, &Value::Null);
                report.readings.begin_wh = parse_register_wh(&payload["meterStart"]);
                report.readings.insert(report.readings.begin_wh);
                Self::Start(report)
            }
            (Version::V16, "MeterValues") => Self::Sample(parse_report(payload, &payload["meterValue"])),
            (Version::V16, "StopTransaction") => {
                let mut report = parse_report(payload, &payload["transactionData"]);
                report.readings.insert(parse_register_wh(&payload["meterStop"]));
                Self::Stop(Report { is_last: true, ..report })
            }
            (Version::V201, "TransactionEvent") => Self::Event(parse_event(payload)),
            (
                _,
                "DiagnosticsStatusNotification"
                | "FirmwareStatusNotification"
                | "LogStatusNotification"
                | "MeterValues"
                | "NotifyChargingLimit"
                | "ClearedChargingLimit"
                | "NotifyEvent"
                | "NotifyReport"
                | "SecurityEventNotification",
            ) => Self::Notification,
            _ => return None,
        })
    }
}

fn parse_report(payload: &Value, meter_values: &Value) -> Report {
    Report {
        transaction_id: parse_integer(&payload["transactionId"]).map(|id| id.to_string()),
        ocpp_id: parse_integer(&payload["connectorId"]),
        tag: parse_tag(payload),
        timestamp: parse_text(&payload["timestamp"]).unwrap_or_default(),
        readings: Readings::parse(meter_values),
        ..Report::default()
    }
}

fn parse_event(payload: &Value) -> Report {
    let mut report = Report {
        transaction_id: parse_text(&payload["transactionInfo"]["transactionId"]),
        ocpp_id: parse_integer(&payload["evse"]["id"]),
        remote_start_id: parse_integer(&payload["transactionInfo"]["remoteStartId"]),
        event_number: parse_integer(&payload["seqNo"]),
        is_last: payload["eventType"] == "Ended",
        ..parse_report(payload, &payload["meterValue"])
    };
    if payload["eventType"] == "Started" {
        report.readings.begin_wh = report.readings.begin_wh.or(report.readings.lowest_wh);
    }
    report
}

fn parse_connector_state(value: &Value) -> ConnectorState {
    match value.as_str() {
        Some("Available") => ConnectorState::Available,
        Some("Preparing" | "Occupied") => ConnectorState::Plugged,
        Some("Charging" | "SuspendedEV" | "SuspendedEVSE" | "Finishing" | "Reserved") => ConnectorState::Busy,
        Some("Faulted") => ConnectorState::Faulted,
        _ => ConnectorState::Unavailable,
    }
}

fn parse_tag(payload: &Value) -> Option<String> {
    let tag = parse_text(&payload["idTag"]).or_else(|| parse_text(&payload["idToken"]["idToken"]))?;
    Some(tag.to_ascii_uppercase())
}

fn parse_text(value: &Value) -> Option<String> {
    Some(value.as_str()?.chars().take(MAXIMUM_TEXT_LENGTH).collect())
}

fn parse_integer(value: &Value) -> Option<u32> {
    value.as_u64().and_then(|integer| integer.try_into().ok()).or_else(|| value.as_str()?.parse().ok())
}
