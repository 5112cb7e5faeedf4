//! The faults of a charger's connectors, as it reports them to the office in its log.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::DecodeError;
use crate::codec::{decode, encode, require_range};

/// Leaves room in the same entry for a [`ChargerReport`](crate::ChargerReport).
pub const MAX_FAULT_REPORT_BYTES: usize = 184;
/// This many fit into [`MAX_FAULT_REPORT_BYTES`] without vendor codes.
const MAX_FAULT_COUNT: usize = 16;
/// The length of `vendorErrorCode` in OCPP 1.6, and of `techCode` in OCPP 2.0.1.
const MAX_VENDOR_CODE_LENGTH: usize = 50;

/// Most severe first. The index is the wire encoding. The names up to `OtherError` are the error codes of OCPP 1.6.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum FaultCause {
    GroundFailure,
    OverCurrentFailure,
    PowerSwitchFailure,
    HighTemperature,
    OverVoltage,
    UnderVoltage,
    ConnectorLockFailure,
    PowerMeterFailure,
    InternalError,
    ResetFailure,
    EVCommunicationError,
    ReaderFailure,
    LocalListConflict,
    WeakSignal,
    OtherError,
    /// The station reports a fault without an error code.
    Faulted,
    /// The station is not connected, or has not reported this connector.
    Offline,
    /// The station has taken the connector out of service.
    Unavailable,
    /// The charger has suspended the connector, because its sessions deliver no energy.
    FailedSessions,
    /// The connector's last session had readings that could not be billed.
    ImplausibleReadings,
    /// In the connector's last session, the station omitted messages or did not obey the power limit.
    ProtocolViolation,
    StationClock,
}

impl FaultCause {
    /// Returns whether the fault can endanger people or the installation.
    pub fn is_hazard(self) -> bool {
        self <= Self::OverVoltage
    }

    /// Returns whether the station has named the cause.
    pub fn is_error_code(self) -> bool {
        self <= Self::OtherError
    }
}

/// At most [`MAX_VENDOR_CODE_LENGTH`] printable ASCII characters, so it holds no control sequence. It may be empty.
#[derive(Clone, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(try_from = "String")]
pub struct VendorCode(String);

impl VendorCode {
    /// Truncates `text`, and replaces each other character by `?`.
    pub fn new(text: &str) -> Self {
        let characters = text.trim().chars().take(MAX_VENDOR_CODE_LENGTH);
        Self(characters.map(|character| if is_printable(character) { character } else { '?' }).collect())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

fn is_printable(character: char) -> bool {
    matches!(character, ' '..='~')
}

impl TryFrom<String> for VendorCode {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        require_range(text.len() <= MAX_VENDOR_CODE_LENGTH, "vendor_code_length", text.len())?;
        text.chars().try_for_each(|it| require_range(is_printable(it), "vendor_code_character", it))?;
        Ok(Self(text))
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Fault {
    /// The site-wide number.
    pub connector: u16,
    pub cause: FaultCause,
    /// False if the connector still sells.
    pub is_out_of_service: bool,
    pub vendor_code: VendorCode,
}

/// A fault that the charger's process has observed for `duration_s`.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ObservedFault {
    pub fault: Fault,
    pub duration_s: u64,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct DatedFault {
    pub fault: Fault,
    /// Minutes since the founding, by the visitors' clocks where the charger's is wrong.
    pub start_minute: u32,
}

/// All current faults of a charger. It replaces the previous report, and no validity rule reads it.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FaultReport {
    pub faults: Vec<DatedFault>,
    /// Less severe faults that did not fit.
    pub omitted_count: u16,
}

impl FaultReport {
    /// Keeps the most severe of `faults`. If their vendor codes do not fit, the least severe lose theirs.
    pub fn new(mut faults: Vec<DatedFault>) -> Self {
        faults.sort_by_key(|DatedFault { fault, .. }| {
            (Reverse(fault.cause.is_hazard()), Reverse(fault.is_out_of_service), fault.cause, fault.connector)
        });
        let omitted_count = faults.len().saturating_sub(MAX_FAULT_COUNT).try_into().unwrap_or(u16::MAX);
        faults.truncate(MAX_FAULT_COUNT);
        let mut report = Self { faults, omitted_count };
        for index in (0..report.faults.len()).rev() {
            if report.count_bytes() > MAX_FAULT_REPORT_BYTES {
                report.faults[index].fault.vendor_code = VendorCode::default();
            }
        }
        report
    }

    pub fn count_bytes(&self) -> usize {
        encode(self).len()
    }

    /// Accepts only the shortest encoding, because the write budget charges for that.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let report: Self = decode(bytes)?;
        let is_valid = bytes.len() <= MAX_FAULT_REPORT_BYTES && bytes.len() == report.count_bytes();
        require_range(is_valid, "fault_report_bytes", bytes.len()).map(|()| report)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fault(connector: u16, cause: FaultCause) -> DatedFault {
        let fault = Fault { connector, cause, is_out_of_service: true, vendor_code: VendorCode::new(&"x".repeat(99)) };
        DatedFault { fault, start_minute: u32::MAX }
    }

    #[test]
    fn largest_site_fits_and_keeps_its_most_severe_fault() {
        let mut faults = Vec::from_iter((0..1_000).map(|index| create_fault(u16::MAX - index, FaultCause::Offline)));
        faults.push(create_fault(u16::MAX, FaultCause::GroundFailure));
        let report = FaultReport::new(faults.clone());
        assert_eq!((report.faults[0].fault.cause, report.omitted_count), (FaultCause::GroundFailure, 985));
        assert_eq!(FaultReport::decode(&encode(&report)), Ok(report));
        let report = FaultReport::new(faults.split_off(995));
        let lengths = Vec::from_iter(report.faults.iter().map(|dated| dated.fault.vendor_code.as_str().len()));
        assert_eq!(lengths, [50, 50, 0, 0, 0, 0]);
    }

    #[test]
    fn rejects_control_characters_and_oversized_reports() {
        assert_eq!(VendorCode::new(" E\u{1b}[2J\né ").as_str(), "E?[2J??");
        for text in ["E\u{1b}[2J", &"x".repeat(51)] {
            assert!(matches!(decode::<VendorCode>(&encode(text)), Err(DecodeError::Malformed(_))), "text={text:?}");
        }
        let report = FaultReport { faults: vec![create_fault(1, FaultCause::Offline); 4], omitted_count: 0 };
        for bytes in [encode(&report), vec![0x80, 0, 0]] {
            let error = FaultReport::decode(&bytes).err();
            assert!(matches!(error, Some(DecodeError::OutOfRange { field: "fault_report_bytes", .. })), "{error:?}");
        }
    }
}
