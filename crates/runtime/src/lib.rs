//! The I/O around the cores: files, the charger's configuration, and TCP in the place of the radio link.
//!
//! [`accept_connections`], [`serve_contact`] and [`run_contact`] are generic over [`Endpoint`], so the charger, the
//! office and the testbed share one transport.

mod client;
mod config;
mod error;
mod files;
mod listener;
mod meter;
mod service;
mod shared;
mod transport;

pub use client::{PlugInReport, connect, run_plug_in};
pub use config::{ChargerConfig, DEFAULT_LISTEN_ADDRESS, Meter, read_toml, resolve_quorum_set};
pub use error::RuntimeError;
pub use files::{FileFormat, GenesisFile, RequestFile, RosterFile, write_atomically};
pub use listener::{MAX_CONNECTION_COUNT, accept_connections};
pub use service::ChargerService;
pub use transport::{
    CONTACT_TIMEOUT, Endpoint, Limits, LinkStatistics, Responder, TransportError, run_contact, serve_contact,
};

/// Returns the system clock in Unix seconds. No safety rule depends on it.
pub fn get_unix_time() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs() as i64)
}
