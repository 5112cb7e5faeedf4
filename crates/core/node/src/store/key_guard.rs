//! The part of the secure directory that holds the changed ledger keys. A charger that loses its data directory therefore
//! needs no sealed key again, and never returns to an earlier key.

use cowbridge_storage::{Disk, load_value, save_value};

use super::Store;
use super::guard_files::GuardFile;
use crate::NodeError;
use crate::replica::KeyGuard;

const KEY_GUARD_VERSION: u16 = 3;

impl GuardFile for KeyGuard {
    const FILE: &'static str = "ledger-keys";

    /// The file is absent until the first key change.
    fn load(disk: &dyn Disk) -> Result<Self, NodeError> {
        Ok(load_value(disk, Self::FILE, KEY_GUARD_VERSION)?.unwrap_or_default())
    }

    fn save(&self, disk: &mut dyn Disk) -> Result<(), NodeError> {
        Ok(save_value(disk, Self::FILE, KEY_GUARD_VERSION, self)?)
    }
}

impl Store {
    pub fn load_key_guard(&self) -> Result<KeyGuard, NodeError> {
        KeyGuard::load(&*self.secure_disk)
    }

    pub fn save_key_guard(&mut self, guard: &KeyGuard) -> Result<(), NodeError> {
        self.write_durably(|store| guard.save(&mut *store.secure_disk))
    }
}
