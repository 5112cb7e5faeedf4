//! Tests of the state machine in virtual time. `tests/stations/` at the repository root tests it over real sockets.

mod broken_stations;
mod config;
mod connectors;
mod correct_meter;
mod delays;
mod faults;
mod framing;
mod harness;
mod idle_samples;
mod known_issues;
mod metering;
mod outages;
mod profiles;
mod progress;
mod random_faults;
mod random_outages;
mod reading_forms;
mod readings;
mod restarts;
mod safe_defaults;
mod sessions;
mod simulated_station;
mod store;
