//! What a technician reads about a connector's fault, at the office and on site.

use cowbridge_protocol::{Fault, FaultCause};

/// Returns a description and a remedy.
fn get_texts(cause: FaultCause) -> (&'static str, &'static str) {
    use FaultCause::*;
    match cause {
        GroundFailure => ("Ground fault", "Have an electrician test the cable's insulation and the RCD before a reset"),
        OverCurrentFailure => ("Overcurrent", "Have an electrician check the breaker, the cable and the current limit"),
        PowerSwitchFailure => {
            ("Contactor failure", "Isolate the station, because the socket may be live. Replace the contactor")
        }
        HighTemperature => ("Overheating", "Check the ventilation, the plug and the terminals"),
        OverVoltage => ("Overvoltage", "Measure the supply and its neutral, and call the grid operator"),
        UnderVoltage => ("Undervoltage", "Check the fuse and the voltage of each phase"),
        ConnectorLockFailure => ("Lock failure", "Run `charger unlock-connector`, and clean or replace the lock"),
        PowerMeterFailure => ("Meter failure", "Check the meter's wiring, or replace it"),
        InternalError => ("Internal error of the station", "Run `charger reset-station`. If it recurs, ask the vendor"),
        ResetFailure => ("Failed reset", "Switch the station off and on"),
        EVCommunicationError => ("No communication with the car", "Check the cable and its pilot contact"),
        ReaderFailure => ("Card reader failure", "Sales need no reader. Repair or disable it at the next visit"),
        LocalListConflict => ("Conflict in the local authorization list", "Clear that list in the station"),
        WeakSignal => ("Weak radio signal", "Connect the station by cable, and disable its modem"),
        OtherError => ("Vendor-specific error", "Look up the vendor's code in the station's manual"),
        Faulted => ("Fault without an error code", "Read the station's display, and run `charger reset-station`"),
        Offline => ("Station offline", "Check its power, its network cable and its password"),
        Unavailable => ("Taken out of service", "Check the emergency stop, and enable the connector in the station"),
        FailedSessions => {
            ("Sessions deliver no energy", "Test the connector with a car, and run `charger reset-station`")
        }
        ImplausibleReadings => ("Implausible meter readings", "Check the meter, and repeat the commissioning test"),
        ProtocolViolation => (
            "Lost messages or an ignored power limit",
            "Check the network cable and the firmware, and repeat the commissioning test",
        ),
        StationClock => ("Wrong station clock", "Set the station to UTC, and to take its time from heartbeats"),
    }
}

/// Includes the OCPP error code and the vendor's code, where the station has sent them.
pub fn describe_fault(fault: &Fault) -> String {
    let error_code = fault.cause.is_error_code().then(|| format!("{:?}", fault.cause));
    let vendor_code = Some(fault.vendor_code.as_str()).filter(|code| !code.is_empty());
    let codes = Vec::from_iter(error_code.into_iter().chain(vendor_code.map(|code| format!("vendor code {code}"))));
    let description = get_texts(fault.cause).0;
    if codes.is_empty() { description.into() } else { format!("{description} ({})", codes.join(", ")) }
}

pub fn get_remedy(cause: FaultCause) -> &'static str {
    get_texts(cause).1
}
