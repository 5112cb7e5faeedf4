//! The rescue allowances of a replay.

use cowbridge_audit as audit;
use cowbridge_fba::QuorumSet;
use cowbridge_node::{Disks, provision_identity};
use cowbridge_scenario::Scenario;
use cowbridge_storage::MemoryDisk;
use serde::{Deserialize, Serialize};

use crate::{OfficeClerk, World};

/// What the office signs at time 0.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct AllowanceOptions {
    /// The cap of each charger; 0 for no allowance.
    pub cap_wh: u32,
    pub driver_limit_wh: u32,
    pub reserve_percent: u8,
}

impl OfficeClerk {
    /// Returns the rows of the run record.
    pub fn sign_allowances(&mut self, options: AllowanceOptions) -> anyhow::Result<Vec<audit::Allowance>> {
        let AllowanceOptions { cap_wh, driver_limit_wh, reserve_percent } = options;
        self.office.set_reserve_percent(reserve_percent, 0)?;
        let mut caps_wh = self.office.assign_equal_caps(cap_wh);
        caps_wh.retain(|_, cap_wh| *cap_wh > 0);
        self.office.sign_allowances(&caps_wh, driver_limit_wh, 0)?;
        Ok(caps_wh.into_iter().map(|(charger, cap_wh)| audit::Allowance { charger, cap_wh, driver_limit_wh }).collect())
    }
}

impl World {
    /// Gives the founding wallets the allowances that the office signs at time 0, as its answers do for later ones.
    /// Signatures are deterministic, so every host derives the same records.
    pub fn with_founding_allowances(mut self, scenario: &Scenario, options: AllowanceOptions) -> anyhow::Result<Self> {
        let mut disks = Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(MemoryDisk::new()) };
        provision_identity(&mut *disks.secure, &self.office_identity)?;
        let mut clerk = OfficeClerk::open(&self, scenario, QuorumSet::new_flat(1, 0..1).into(), disks)?;
        clerk.sign_allowances(options)?;
        self.founding_allowances = clerk.office.list_allowance_slips();
        Ok(self)
    }
}
