//! The rescue allowances of a replay.

use cowbridge_audit as audit;
use serde::{Deserialize, Serialize};

use crate::OfficeClerk;

/// What the office signs at time 0. The records then spread from the first charger, like all others.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct AllowanceOptions {
    /// The cap of each charger; 0 for no allowance.
    pub cap_wh: u32,
    pub driver_limit_wh: u32,
}

impl OfficeClerk {
    /// Returns the rows of the run record.
    pub fn sign_allowances(&mut self, options: AllowanceOptions) -> anyhow::Result<Vec<audit::Allowance>> {
        let AllowanceOptions { cap_wh, driver_limit_wh } = options;
        let mut caps_wh = self.office.assign_equal_caps(cap_wh);
        caps_wh.retain(|_, cap_wh| *cap_wh > 0);
        self.office.sign_allowances(&caps_wh, driver_limit_wh, 0)?;
        Ok(caps_wh.into_iter().map(|(charger, cap_wh)| audit::Allowance { charger, cap_wh, driver_limit_wh }).collect())
    }
}
