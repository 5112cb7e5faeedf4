//! The I/O around the cores: files, quorum configuration, and TCP in the place of the radio link.
//!
//! [`accept_connections`], [`serve_contact`] and [`run_contact`] are generic over [`Endpoint`], so the charger, the
//! office and the testbed share one transport.

mod child_process;
mod connection_pool;
mod error;
mod files;
pub mod installation;
mod listener;
mod memory;
mod output_file;
mod quorum_change;
mod quorum_config;
mod stored_openings;
mod transport;
mod watchdog;

pub use child_process::{ChildProcess, exit_with_parent};
pub use connection_pool::{Connection, ConnectionLimits, ConnectionPool, accept_connections};
pub use cowbridge_files::{PortableFile, RequestFile, RosterFile};
pub use error::RuntimeError;
pub use files::{
    FileFormat, FrameReader, GenesisFile, create_directory_with_only, create_empty_directory, read_toml,
    repeat_if_replaced, write_atomically, write_header, write_value,
};
pub use listener::{ACCEPT_RETRY_DELAY, bind_listener, bind_port_pair, spawn_connections};
pub use memory::{allocate_for_other_threads, disable_huge_pages};
pub use output_file::{check_output_path, write_output_file};
pub use quorum_change::{check_quorum_change, record_quorum_sets, restore_recorded_sets};
pub use quorum_config::QuorumConfig;
pub use stored_openings::StoredOpenings;
pub use transport::{
    CONTACT_TIMEOUT, Endpoint, Limits, LinkStatistics, Responder, TransportError, run_contact, serve_contact,
};
pub use watchdog::{extend_watchdog_for_start, restart_watchdog_timer, start_watchdog};

/// Returns the system clock in Unix seconds. No safety rule depends on it.
pub fn get_unix_time() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs() as i64)
}
