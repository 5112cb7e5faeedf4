//! The cluster: the simulator's actors as processes, on real sockets and disks, on one host or many.
//!
//! A *host* is one process that holds phones and supervises one child process per charger. The first host also holds
//! the office and a copy of every host's journal, from which [`merge_journals`] builds the run record.
//! `docs/reference/cluster.md` describes the protocol between hosts, and what each kind of host failure costs.

mod charger_process;
mod charger_server;
mod collector;
mod host;
mod journal;
mod layout;
mod machine;
mod merge;
mod office;
mod packed;
mod peers;
mod phones;
mod recorder;
mod samples;
mod sequencer;
mod setup;
mod setup_file;
mod share;
mod steps;
mod tasks;
mod temporary_directory;
mod wire;

pub use charger_process::run_charger_process;
pub use host::{HostOptions, HostStatus, request_stop, run_host};
pub use merge::{ClusterSummary, LostHost, MergedRun, merge_journals};
pub use peers::Timeouts;
pub use setup::Setup;
pub use setup_file::SetupFile;
pub use share::HostInput;
pub use temporary_directory::{TemporaryDirectory, hold_temporary_directory};
