//! The charger as a process: its configuration, event loop, meters, status socket, bundle files and updater.

mod binding;
mod bundle;
mod config;
mod contact_history;
mod event_loop;
pub mod installation;
mod maintenance_socket;
mod meter;
mod service;
mod shared;
mod status;
mod status_socket;
mod updater;

pub use bundle::{ExportSummary, ImportSummary, export_bundle, import_bundle};
pub use config::{ChargerConfig, DEFAULT_LISTEN_ADDRESS, Meter};
pub use contact_history::ContactStatus;
pub use event_loop::{Clock, ContactHandle};
pub use maintenance_socket::request_maintenance;
pub use service::ChargerService;
pub use status::{AwaitedCharger, ChargerStatus};
pub use status_socket::{LiveState, query_live_state};
pub use updater::{UpdateStatus, launch_installed_build, run_charger};
