//! The office's computer dies, and another one continues from a backup of its data directory and its key.

use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{MemoryLease, Office};

use crate::{OfficeClerk, World};

impl OfficeClerk {
    /// Replaces the office by one on `disks`: a backup of the data directory, and an empty secure directory. There is no
    /// mirror, so later records return only through phones and chargers.
    pub fn restore_office(&mut self, world: &World, mut disks: Disks, time: i64) -> anyhow::Result<()> {
        provision_identity(&mut *disks.secure, &world.office_identity)?;
        self.office = Office::open(world.network.clone(), self.policy.clone(), disks, time)?;
        self.backups.discard_newest_backup();
        let random = u32::from_le_bytes(world.office_identity.secret_key.derive("restored epoch", &time));
        self.office.lease_epoch_from(MemoryLease::new(random));
        Ok(())
    }
}
