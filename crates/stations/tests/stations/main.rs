//! Tests of the state machine in virtual time. `tests/stations/` at the repository root tests it over real sockets.

mod config;
mod harness;
mod readings;
mod sessions;
