//! Calls from a station, reduced to the fields that are used.
//!
//! Parsing a known action never fails. A station discards a transaction message after its last retry, so a schema
//! violation in one field must not lose the others.

use serde_json::Value;

use crate::connectors::ConnectorState;
use crate::faults::ErrorReport;
use crate::frame::{FrameError, Version};
use crate::readings::{Location, Readings, RegisterStreams, parse_register_wh};
use crate::signed_values::{SignedValue, parse_signed_values};

/// Longer than every identifier that the schemas allow. It bounds the persisted state.
const MAX_TEXT_LENGTH: usize = 40;

pub(crate) enum Message {
    Boot,
    Heartbeat,
    Authorize {
        tag: Option<String>,
    },
    /// `StatusNotification`, or the connector states and errors in an OCPP 2.0.1 `NotifyEvent`.
    Statuses(Vec<StatusReport>, Vec<ErrorReport>),
    /// OCPP 1.6 `StartTransaction`.
    Start(Report),
    /// `MeterValues`.
    Sample(Report),
    /// OCPP 1.6 `StopTransaction`.
    Stop(Report),
    /// OCPP 2.0.1 `TransactionEvent`.
    Event(Report),
    DataTransfer,
    /// A notification that needs only an empty response.
    Notification,
}

pub(crate) struct StatusReport {
    pub ocpp_id: Option<u32>,
    /// Distinguishes the connectors of one OCPP 2.0.1 EVSE.
    pub socket_id: u8,
    pub state: ConnectorState,
    pub activity: Option<Activity>,
    /// True for OCPP 1.6 `Preparing`, which shows a cable or a remote start that waits for one.
    pub is_preparing: bool,
    /// Unix seconds on the station's clock.
    pub time: Option<i64>,
}

/// What a status or an event implies for a running transaction.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Activity {
    Charging,
    /// The car is connected and draws no power.
    Suspended,
    /// The car has not arrived yet, or has left.
    NoCar,
    Departed,
    /// Charging has ended, but the transaction may stay open until the cable is removed.
    Deauthorized,
    /// The status is one that a connector has outside transactions.
    NoTransaction,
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
    /// Compared to detect duplicates. It also shows time that the charger's own clock has missed.
    pub timestamp: String,
    pub readings: Readings,
    pub signed_values: Vec<SignedValue>,
    pub activity: Option<Activity>,
    /// True for an OCPP 2.0.1 `Started` event.
    pub is_first: bool,
    /// True for an OCPP 2.0.1 event that occurred without a connection.
    pub is_offline: bool,
    pub is_last: bool,
}

impl Message {
    pub fn parse(
        version: Version,
        action: &str,
        payload: &Value,
        streams: &mut RegisterStreams,
    ) -> Result<Self, FrameError> {
        Ok(match (version, action) {
            (_, "BootNotification") => Self::Boot,
            (_, "Heartbeat") => Self::Heartbeat,
            (_, "Authorize") => Self::Authorize { tag: parse_tag(payload) },
            (_, "DataTransfer") => Self::DataTransfer,
            (Version::V16, "StatusNotification") => {
                let status = parse_status(&payload["connectorId"], &Value::Null, &payload["status"], payload);
                Self::Statuses(vec![status], Vec::from_iter(ErrorReport::from_status(payload)))
            }
            (Version::V201, "StatusNotification") => {
                let status = &payload["connectorStatus"];
                Self::Statuses(
                    vec![parse_status(&payload["evseId"], &payload["connectorId"], status, payload)],
                    Vec::new(),
                )
            }
            (Version::V201, "NotifyEvent") => {
                let events = payload["eventData"].as_array().into_iter().flatten();
                Self::Statuses(parse_status_events(payload), events.filter_map(ErrorReport::from_event).collect())
            }
            (Version::V16, "StartTransaction") => {
                let begin_wh = parse_register_wh(&payload["meterStart"]);
                Self::Start(parse_report(payload, Readings { begin_wh, ..Readings::default() }))
            }
            (_, "MeterValues") => {
                let report = parse_report(payload, Readings::default());
                let ocpp_id = report.ocpp_id.or(parse_integer(&payload["evseId"]));
                let key = (report.transaction_id.clone(), ocpp_id);
                let readings = convert_end_to_sample(streams.parse_readings(key, &payload["meterValue"], false));
                Self::Sample(Report { ocpp_id, readings, ..report })
            }
            (Version::V16, "StopTransaction") => {
                // `meterStop` is a value of the outlet, so it cannot continue those of another location.
                let history =
                    RegisterStreams::default().parse_readings((None, None), &payload["transactionData"], true);
                let mut readings = if history.location == Location::Outlet { history } else { Readings::default() };
                readings.end_wh = parse_register_wh(&payload["meterStop"]).or(readings.end_wh);
                Self::Stop(parse_last_report(payload, readings))
            }
            (Version::V201, "TransactionEvent") => Self::Event(parse_event(payload, streams)),
            (
                _,
                "DiagnosticsStatusNotification"
                | "FirmwareStatusNotification"
                | "LogStatusNotification"
                | "NotifyChargingLimit"
                | "ClearedChargingLimit"
                | "NotifyReport"
                | "NotifyCustomerInformation"
                | "NotifyDisplayMessages"
                | "NotifyMonitoringReport"
                | "PublishFirmwareStatusNotification"
                | "ReportChargingProfiles"
                | "ReservationStatusUpdate"
                | "SignedFirmwareStatusNotification"
                | "SecurityEventNotification",
            ) => Self::Notification,
            (
                _,
                "Get15118EVCertificate"
                | "GetCertificateStatus"
                | "NotifyEVChargingNeeds"
                | "NotifyEVChargingSchedule"
                | "SignCertificate",
            ) => return Err(FrameError::UnsupportedAction(action.to_owned())),
            _ => return Err(FrameError::UnknownAction(action.to_owned())),
        })
    }
}

fn parse_report(payload: &Value, readings: Readings) -> Report {
    let meter_values = payload["meterValue"].as_array().into_iter().flatten();
    let last_sample = meter_values.max_by_key(|value| value["timestamp"].as_str().and_then(parse_time));
    Report {
        transaction_id: parse_integer(&payload["transactionId"]).map(|id| id.to_string()),
        ocpp_id: parse_integer(&payload["connectorId"]),
        tag: parse_tag(payload),
        timestamp: parse_text(&payload["timestamp"])
            .or_else(|| parse_text(&last_sample?["timestamp"]))
            .unwrap_or_default(),
        readings,
        signed_values: ["meterValue", "transactionData"]
            .iter()
            .flat_map(|key| parse_signed_values(&payload[key]))
            .collect(),
        ..Report::default()
    }
}

/// Without an end reading, the last sample takes its role.
fn parse_last_report(payload: &Value, mut readings: Readings) -> Report {
    readings.end_wh = readings.end_wh.or_else(|| readings.samples_wh.pop());
    Report { is_last: true, ..parse_report(payload, readings) }
}

/// For the readings of a message that does not end its transaction.
fn convert_end_to_sample(mut readings: Readings) -> Readings {
    readings.samples_wh.extend(readings.end_wh.take());
    readings
}

fn parse_event(payload: &Value, streams: &mut RegisterStreams) -> Report {
    let information = &payload["transactionInfo"];
    let (transaction_id, is_last) = (parse_text(&information["transactionId"]), payload["eventType"] == "Ended");
    let readings = streams.parse_readings((transaction_id.clone(), None), &payload["meterValue"], is_last);
    let mut report = if is_last {
        parse_last_report(payload, readings)
    } else {
        parse_report(payload, convert_end_to_sample(readings))
    };
    if payload["eventType"] == "Started" {
        let readings = &mut report.readings;
        readings.begin_wh = readings.get_first_wh();
        readings.samples_wh.retain(|&sample_wh| Some(sample_wh) != readings.begin_wh);
        report.is_first = true;
    }
    Report {
        transaction_id,
        ocpp_id: parse_integer(&payload["evse"]["id"]),
        remote_start_id: parse_integer(&information["remoteStartId"]),
        event_number: parse_integer(&payload["seqNo"]),
        is_offline: payload["offline"] == true,
        activity: match (payload["triggerReason"].as_str(), information["chargingState"].as_str()) {
            (Some("EVDeparted"), _) | (Some("EVCommunicationLost"), None | Some("Idle")) => Some(Activity::Departed),
            (Some("RemoteStop" | "StopAuthorized" | "Deauthorized"), _) => Some(Activity::Deauthorized),
            (_, Some("Charging")) => Some(Activity::Charging),
            (_, Some("EVConnected" | "SuspendedEV" | "SuspendedEVSE")) => Some(Activity::Suspended),
            (_, Some("Idle")) => Some(Activity::NoCar),
            _ => None,
        },
        ..report
    }
}

/// Component and variable names are case-insensitive.
fn parse_status_events(payload: &Value) -> Vec<StatusReport> {
    let has_name = |object: &Value, name| object["name"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(name));
    let events = payload["eventData"].as_array().into_iter().flatten();
    let events = events.filter(|event| {
        has_name(&event["component"], "Connector") && has_name(&event["variable"], "AvailabilityState")
    });
    let mut reports = Vec::from_iter(events.map(|event| {
        let evse = &event["component"]["evse"];
        parse_status(&evse["id"], &evse["connectorId"], &event["actualValue"], event)
    }));
    reports.sort_by_key(|report| report.time);
    reports
}

fn parse_status(ocpp_id: &Value, socket_id: &Value, status: &Value, payload: &Value) -> StatusReport {
    let (state, activity) = match status.as_str() {
        // What these imply depends on the other sockets of the EVSE.
        Some("Available") => (ConnectorState::Available, None),
        Some("Occupied") => (ConnectorState::Plugged, None),
        Some("Faulted") => (ConnectorState::Faulted, None),
        Some("Preparing" | "Finishing") => (ConnectorState::Plugged, Some(Activity::NoTransaction)),
        Some("Charging") => (ConnectorState::Busy, Some(Activity::Charging)),
        Some("SuspendedEV" | "SuspendedEVSE") => (ConnectorState::Busy, Some(Activity::Suspended)),
        Some("Reserved") => (ConnectorState::Busy, Some(Activity::NoTransaction)),
        _ => (ConnectorState::Unavailable, None),
    };
    let time = payload["timestamp"].as_str().and_then(parse_time);
    StatusReport {
        ocpp_id: parse_integer(ocpp_id),
        socket_id: parse_integer(socket_id).and_then(|id| id.try_into().ok()).unwrap_or(1),
        state,
        activity,
        is_preparing: status == "Preparing",
        time,
    }
}

/// Returns Unix seconds.
pub(crate) fn parse_time(timestamp: &str) -> Option<i64> {
    timestamp.parse().ok().map(jiff::Timestamp::as_second)
}

fn parse_tag(payload: &Value) -> Option<String> {
    let tag = parse_text(&payload["idTag"]).or_else(|| parse_text(&payload["idToken"]["idToken"]))?;
    Some(tag.to_ascii_uppercase())
}

pub(crate) fn parse_text(value: &Value) -> Option<String> {
    Some(value.as_str()?.chars().take(MAX_TEXT_LENGTH).collect())
}

pub(crate) fn parse_integer(value: &Value) -> Option<u32> {
    value.as_u64().and_then(|integer| integer.try_into().ok()).or_else(|| value.as_str()?.parse().ok())
}
