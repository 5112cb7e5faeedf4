//! What is wrong with each connector: the stations' error codes, and what the charger observes itself.
//!
//! Nothing here is stored. The charger's log has the last report, and a station repeats its status on request.

use std::collections::BTreeMap;

use cowbridge_protocol::{Fault, FaultCause, ObservedFault, VendorCode};
use serde::Deserialize;
use serde_json::Value;

use crate::config::{Config, ConnectorConfig};
use crate::connectors::ConnectorState;
use crate::message::{parse_integer, parse_text};
use crate::state::{Flag, State};
use crate::status::Status;
use crate::suspensions::Suspensions;

/// Per station. A further error is ignored until another has ended.
const MAX_ERROR_COUNT: usize = 256;

/// The start or the end of an error.
pub(crate) struct ErrorReport {
    /// 0 for the whole station.
    pub ocpp_id: u32,
    /// Distinguishes simultaneous errors. OCPP 1.6 has one per connector.
    source: String,
    error: Option<(FaultCause, VendorCode)>,
}

fn parse_error_code(value: &Value) -> Option<FaultCause> {
    FaultCause::deserialize(value).ok().filter(|cause| cause.is_error_code())
}

impl ErrorReport {
    /// Reads an OCPP 1.6 `StatusNotification`.
    pub fn from_status(payload: &Value) -> Option<Self> {
        let cause = match payload["errorCode"].as_str() {
            None | Some("NoError") => (payload["status"] == "Faulted").then_some(FaultCause::Faulted),
            Some(_) => Some(parse_error_code(&payload["errorCode"]).unwrap_or(FaultCause::OtherError)),
        };
        let vendor_code = VendorCode::new(payload["vendorErrorCode"].as_str().unwrap_or_default());
        let error = cause.map(|cause| (cause, vendor_code));
        Some(Self { ocpp_id: parse_integer(&payload["connectorId"])?, source: String::new(), error })
    }

    /// Reads an item of an OCPP 2.0.1 `NotifyEvent`. That version has no error codes, so the component gives the cause.
    pub fn from_event(event: &Value) -> Option<Self> {
        let parse_name = |object: &Value| Some(parse_text(&object["name"])?.to_ascii_lowercase());
        let (component, variable) = (parse_name(&event["component"])?, parse_name(&event["variable"])?);
        let cause = match (component.as_str(), variable.as_str()) {
            ("overcurrentprotection", "operated" | "active") | (_, "overload") => FaultCause::OverCurrentFailure,
            (_, variable) if !matches!(variable, "problem" | "tripped") => return None,
            ("rcd" | "groundisolationprotection", _) => FaultCause::GroundFailure,
            ("overcurrentprotection" | "overcurrentprotectionrecloser", _) => FaultCause::OverCurrentFailure,
            ("powercontactor", _) => FaultCause::PowerSwitchFailure,
            ("temperaturesensor" | "aircoolingsystem" | "liquidcoolingsystem", _) => FaultCause::HighTemperature,
            ("connectorplugretentionlock", _) => FaultCause::ConnectorLockFailure,
            ("fiscalmetering", _) => FaultCause::PowerMeterFailure,
            ("controller", _) => FaultCause::InternalError,
            ("tokenreader", _) => FaultCause::ReaderFailure,
            _ => FaultCause::OtherError,
        };
        let cause = parse_error_code(&event["techCode"]).unwrap_or(cause);
        let has_ended = event["cleared"] == true
            || event["actualValue"].as_str().is_some_and(|value| value.eq_ignore_ascii_case("false"));
        let vendor_code = [&event["techCode"], &event["component"]["name"]].into_iter().find_map(Value::as_str);
        let instance = parse_text(&event["component"]["instance"]).unwrap_or_default();
        Some(Self {
            ocpp_id: parse_integer(&event["component"]["evse"]["id"]).unwrap_or(0),
            source: format!("{component}/{instance}/{variable}"),
            error: (!has_ended).then(|| (cause, VendorCode::new(vendor_code.unwrap_or_default()))),
        })
    }
}

/// By OCPP connector ID and source.
type StationErrors = BTreeMap<(u32, String), (FaultCause, VendorCode)>;

#[derive(Default)]
pub(crate) struct FaultTracker {
    /// By station ID.
    errors: BTreeMap<String, StationErrors>,
    /// The faults of the last poll, by connector number and cause, with their starts in monotonic seconds.
    faults: BTreeMap<(u16, FaultCause), (Fault, u64)>,
}

impl FaultTracker {
    pub fn record_boot(&mut self, station_id: &str) {
        self.errors.remove(station_id);
    }

    /// Ends the errors of a connector that is in service again, and those of the whole station. Not every station
    /// reports their end.
    pub fn record_recovery(&mut self, station_id: &str, ocpp_id: u32) {
        if let Some(errors) = self.errors.get_mut(station_id) {
            errors.retain(|&(other_id, _), _| other_id != 0 && other_id != ocpp_id);
        }
    }

    pub fn record_error(&mut self, station_id: &str, ErrorReport { ocpp_id, source, error }: ErrorReport) {
        let (errors, key) = (self.errors.entry(station_id.to_owned()).or_default(), (ocpp_id, source));
        errors.remove(&key);
        if let Some(error) = error.filter(|_| errors.len() < MAX_ERROR_COUNT) {
            errors.insert(key, error);
        }
    }

    /// Returns one error per cause. The connector's own replaces that of the whole station.
    fn collect_errors(&self, station_id: &str, connector: &ConnectorConfig) -> BTreeMap<FaultCause, VendorCode> {
        let errors = self.errors.get(station_id).into_iter().flatten();
        errors.filter(|((id, _), _)| [0, connector.ocpp_id].contains(id)).map(|(_, error)| error.clone()).collect()
    }

    /// Lists the error codes of the last poll that outlast `cause`. A tripped RCD often cuts the station's power, and a
    /// station need not repeat its code, so the next phone may otherwise never learn the cause.
    fn list_continued_errors(&self, connector: u16, cause: FaultCause) -> impl Iterator<Item = &Fault> {
        let previous = self.faults.range((connector, FaultCause::GroundFailure)..=(connector, FaultCause::OtherError));
        previous.map(|(_, (fault, _))| fault).filter(move |fault| match cause {
            FaultCause::Offline => true,
            FaultCause::Faulted => fault.is_out_of_service,
            _ => false,
        })
    }

    /// Lists the current faults, and starts the duration of each new one.
    pub fn poll_faults(
        &mut self,
        (config, state, suspensions): (&Config, &State, &Suspensions),
        status: &Status,
        now: u64,
    ) -> Vec<ObservedFault> {
        let mut faults = Vec::new();
        for (station, station_status) in config.stations.iter().zip(&status.stations) {
            for (index, (connector, current)) in station.connectors.iter().zip(&station_status.connectors).enumerate() {
                let mut errors = self.collect_errors(&station.id, connector);
                let own_cause = match current.state {
                    ConnectorState::Offline | ConnectorState::Unknown => {
                        errors.clear();
                        Some(FaultCause::Offline)
                    }
                    _ if suspensions.is_suspended(connector.number) => Some(FaultCause::FailedSessions),
                    _ if !errors.is_empty() => None,
                    ConnectorState::Faulted => Some(FaultCause::Faulted),
                    ConnectorState::Unavailable => Some(FaultCause::Unavailable),
                    _ => None,
                };
                errors.extend(own_cause.map(|cause| (cause, VendorCode::default())));
                if let Some(&worst_cause) = errors.keys().next() {
                    for fault in self.list_continued_errors(connector.number, worst_cause) {
                        errors.remove(&FaultCause::Faulted);
                        faults.push(fault.clone());
                    }
                }
                let (connector, is_out_of_service) = (connector.number, current.state >= ConnectorState::Unavailable);
                let create_fault = |(cause, vendor_code)| Fault { connector, cause, is_out_of_service, vendor_code };
                faults.extend(errors.into_iter().map(create_fault));
                let clock = (index == 0 && station_status.has_wrong_clock()).then_some(FaultCause::StationClock);
                faults.extend(
                    clock.into_iter().chain(find_session_fault(state, connector)).map(|cause| Fault {
                        is_out_of_service: false,
                        ..create_fault((cause, VendorCode::default()))
                    }),
                );
            }
        }
        let previous = std::mem::take(&mut self.faults);
        let add_duration = |fault: Fault| {
            let key = (fault.connector, fault.cause);
            let start_time = previous.get(&key).map_or(now, |&(_, start_time)| start_time);
            self.faults.insert(key, (fault.clone(), start_time));
            ObservedFault { fault, duration_s: now - start_time }
        };
        faults.into_iter().map(add_duration).collect()
    }
}

/// Only the last session that ran counts, so a correct one ends the fault.
fn find_session_fault(state: &State, connector: u16) -> Option<FaultCause> {
    let session =
        state.sessions.values().rfind(|it| it.connector == connector && it.is_started && it.close.is_some())?;
    let causes = session.flags.iter().filter_map(|flag| match flag {
        Flag::NeverStarted | Flag::PauseExceeded => None,
        Flag::MeterReset | Flag::ReadingImplausible | Flag::ReadingMissing | Flag::MeterFrozen => {
            Some(FaultCause::ImplausibleReadings)
        }
        Flag::StopMissing
        | Flag::UnknownTransactionId
        | Flag::EventsMissing
        | Flag::ProfileRejected
        | Flag::ExcessEnergy => Some(FaultCause::ProtocolViolation),
    });
    causes.min()
}
