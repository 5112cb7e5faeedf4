//! Stores the wire versions of the last phones, from which the office judges whether they would carry newer statements.

use cowbridge_storage::{StorageError, load_value, save_value};

use crate::{Node, NodeError};

const PHONE_VERSIONS_FILE: &str = "phone-versions";
const PHONE_VERSIONS_VERSION: u16 = 1;
const MAX_PHONE_COUNT: usize = 9;

impl Node {
    /// Returns the newest wire version of each phone, oldest contact first. A damaged file counts as empty.
    pub fn load_phone_versions(&self) -> Result<Vec<u32>, NodeError> {
        match load_value(self.replica.get_data_disk(), PHONE_VERSIONS_FILE, PHONE_VERSIONS_VERSION) {
            Err(StorageError::Corrupt { .. }) => Ok(Vec::new()),
            result => Ok(result?.unwrap_or_default()),
        }
    }

    pub fn record_phone_version(&mut self, wire_version: u32) -> Result<(), NodeError> {
        let old_versions = self.load_phone_versions()?;
        let versions =
            [&old_versions[old_versions.len().saturating_sub(MAX_PHONE_COUNT - 1)..], &[wire_version]].concat();
        if versions == old_versions {
            return Ok(());
        }
        let disk = self.replica.get_data_disk_mut();
        self.store.write_durably(|_| Ok(save_value(disk, PHONE_VERSIONS_FILE, PHONE_VERSIONS_VERSION, &versions)?))
    }
}
