//! The office's computer dies, and another one continues from a backup of its data directory and its key.

use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{EpochLease, Office};
use cowbridge_protocol::{Epoch, RecordNumber};

use crate::{OfficeClerk, World};

/// The lease of a machine that has never signed a record.
struct NewMachineLease {
    random: u32,
    epoch: Option<Epoch>,
}

impl EpochLease for NewMachineLease {
    fn can_claim_number(&self, number: RecordNumber) -> bool {
        self.epoch == Some(Epoch::from_record(number))
    }

    fn claim_number(&mut self, number: RecordNumber) -> bool {
        self.can_claim_number(number)
    }

    fn begin_epoch(&mut self, generation: u32) -> Epoch {
        *self.epoch.insert(Epoch::new(generation, self.random))
    }

    /// Only another copy of the office on this machine would read the confirmation, and a replay makes none.
    fn confirm_numbers(&mut self, _: RecordNumber) {}

    fn find_confirmed_end(&self, _: Epoch) -> Option<RecordNumber> {
        None
    }
}

impl OfficeClerk {
    /// Replaces the office by one on `disks`: a backup of the data directory, and an empty secure directory. There is no
    /// mirror, so later records return only through phones and chargers.
    pub fn restore_office(&mut self, world: &World, mut disks: Disks, time: i64) -> anyhow::Result<()> {
        provision_identity(&mut *disks.secure, &world.office_identity)?;
        self.office = Office::open(world.network.clone(), self.policy.clone(), disks, time)?;
        let random = u32::from_le_bytes(world.office_identity.secret_key.derive("restored epoch", &time));
        self.office.lease_epoch_from(NewMachineLease { random, epoch: None });
        Ok(())
    }
}
