//! Tests of the state machine in virtual time. `tests/stations/` at the repository root tests it over real sockets.

mod config;
mod connectors;
mod correct_meter;
mod framing;
mod harness;
mod idle_samples;
mod known_issues;
mod known_issues_power_cut;
mod metering;
mod outages;
mod progress;
mod random_faults;
mod readings;
mod sessions;
mod simulated_station;
mod store;
