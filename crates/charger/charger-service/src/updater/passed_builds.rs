//! The builds that have passed a trial on this charger, in a file of the secure directory.
//!
//! A slot's description is no authority, because it is in the data directory. The launcher of every package reads this
//! file: fields may be added, but never changed.

use std::fs;
use std::path::Path;

use cowbridge_protocol::SoftwareVersion;
use cowbridge_runtime::{RuntimeError, write_atomically};
use serde::{Deserialize, Serialize};

const PASSED_BUILDS_FILE: &str = "passed-builds";

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(super) struct BuildId {
    pub version: SoftwareVersion,
    /// Of the executable and the next keys.
    pub digest: String,
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct PassedBuilds {
    builds: Vec<BuildId>,
}

impl PassedBuilds {
    /// A missing or damaged file lists no build.
    pub fn read(secure_directory: &Path) -> Self {
        let bytes = fs::read(secure_directory.join(PASSED_BUILDS_FILE)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Needs no lock on the directory, which the candidate holds during a trial.
    pub fn write(&self, secure_directory: &Path) -> Result<(), RuntimeError> {
        write_atomically(&secure_directory.join(PASSED_BUILDS_FILE), |output| Ok(serde_json::to_writer(output, self)?))
    }

    /// Returns the list with `id` instead of any other build of its version.
    pub fn with_build(&self, id: BuildId) -> Self {
        let others = self.builds.iter().filter(|other| other.version != id.version);
        Self { builds: others.chain([&id]).cloned().collect() }
    }

    pub fn contains(&self, id: &BuildId) -> bool {
        self.builds.contains(id)
    }

    pub fn into_newest(self) -> Option<BuildId> {
        self.builds.into_iter().max_by_key(|id| id.version)
    }
}
