//! Lets this build start although a newer one, whose slot is lost or damaged, has upgraded the data directory.
//!
//! The files are moved to a subdirectory, so the next start recovers as from a lost data directory.

use cowbridge_charger::Charger;
use cowbridge_node::{Disks, NodeError};
use cowbridge_runtime::RuntimeError;
use cowbridge_stations::ServerError;
use cowbridge_storage::{FileDisk, MemoryDisk, StorageError};

use super::passed_builds::PassedBuilds;
use super::slots::{Build, SLOTS_DIRECTORY, get_slots_directory};
use crate::ChargerConfig;
use crate::installation::move_data_aside;

fn is_version_error(error: &RuntimeError) -> bool {
    match error {
        RuntimeError::Node(NodeError::Storage(StorageError::UnsupportedVersion { .. })) => true,
        RuntimeError::Server(error) => {
            matches!(error.downcast_ref(), Some(ServerError::Storage(StorageError::UnsupportedVersion { .. })))
        }
        _ => false,
    }
}

/// Does nothing unless the start has failed with `error` because of such a fallback.
pub(super) fn move_newer_data(config: &ChargerConfig, error: &RuntimeError) -> Result<(), RuntimeError> {
    if !config.installs_releases || !is_version_error(error) {
        return Ok(());
    }
    let (own_version, passed) = (config.release.software_version, PassedBuilds::read(&config.secure_directory));
    let has_intact_slot = FileDisk::open_read_only(&get_slots_directory(&config.data_directory))
        .is_ok_and(|slots| Build::find_installed(&slots, own_version, &passed).is_some());
    let Some(lost) = passed.into_newest().filter(|id| id.version > own_version && !has_intact_slot) else {
        return Ok(());
    };
    // The error may be about the secure directory.
    let ((network, policy), secure) = (config.load_network()?, FileDisk::open_read_only(&config.secure_directory)?);
    Charger::open(network, policy, Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(secure) })?;
    let _lock = FileDisk::open(&config.data_directory)?;
    move_data_aside(&config.data_directory, &[SLOTS_DIRECTORY])?;
    tracing::error!(version = %lost.version, "its build is lost, so its files have been moved to a subdirectory");
    Ok(())
}
