//! The OCPP 1.6J and 2.0.1 central system of one charger: it starts a connector for each paid session, stops it at
//! the paid amount, and closes the session with the metered energy.
//!
//! [`CentralSystem`] is the state machine and performs no I/O. [`Server`] connects it to WebSockets, a disk and a
//! [`SessionLedger`].

mod central_system;
mod command;
mod config;
mod frame;
mod ledger;
mod link;
mod message;
mod meter;
mod server;
mod state;
mod status;
mod transactions;
mod websocket;

pub use central_system::{CentralSystem, Output, Time};
pub use config::{Config, ConfigError, ConnectorConfig, Password, StationConfig};
pub use frame::Version;
pub use ledger::{Close, OpenSession, SessionLedger};
pub use server::{Server, ServerError, StatusHandle};
pub use state::{ConnectorState, Flag, State};
pub use status::{ConnectorStatus, SessionStatus, StationStatus, Status};
