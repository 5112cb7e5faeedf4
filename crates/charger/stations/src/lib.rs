//! The OCPP 1.6J and 2.0.1 central system of one charger: it starts a connector for each paid session, stops it at
//! the paid amount, and closes the session with the metered energy.
//!
//! [`CentralSystem`] is the state machine and performs no I/O. [`Server`] connects it to WebSockets, a disk and a
//! [`SessionLedger`].

mod central_system;
mod checkpoint;
mod command;
mod config;
mod connectors;
mod faults;
mod frame;
mod ledger;
mod link;
mod maintenance;
mod message;
mod message_buffer;
mod message_reader;
mod meter;
mod queue_probe;
mod rating;
mod readings;
mod report_timer;
mod reports;
mod server;
mod signed_values;
mod simulated_meter;
mod simulated_station;
mod state;
mod station_clock;
mod status;
mod store;
mod suspensions;
mod timing;
mod transaction;
mod websocket;

pub use central_system::{CentralSystem, Output, Time};
pub use checkpoint::Checkpoint;
pub use config::{Config, ConfigError, ConnectorConfig, Password, StationConfig};
pub use connectors::ConnectorState;
pub use frame::{FrameError, Version};
pub use ledger::{Close, OpenSession, SessionLedger};
pub use maintenance::{MaintenanceError, MaintenanceHandle, MaintenanceRequest, MaintenanceResult};
pub use message_reader::MessageReader;
pub use server::{Server, ServerError, StatusHandle};
pub use signed_values::SignedValue;
pub use simulated_station::{SimulatedStation, SimulationError};
pub use state::{Flag, State};
pub use status::{ConnectorStatus, SessionPhase, SessionProgress, SessionStatus, StationStatus, Status};
