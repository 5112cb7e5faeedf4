//! The rescue allowances of a replay.

use std::collections::BTreeSet;

use cowbridge_audit as audit;
use cowbridge_fba::QuorumSet;
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{
    AllowanceBasis, AllowanceIssuer, AllowancePlanner, AllowanceSizer, Allowances, AssessedPlan, Settlements,
};
use cowbridge_placement::{DriverAssumptions, PastSession, ServedShareModel, Traffic};
use cowbridge_protocol::{AllowanceTerms, ChargerId};
use cowbridge_scenario::Scenario;
use cowbridge_storage::MemoryDisk;
use serde::{Deserialize, Serialize};

use crate::world::create_draft_region;
use crate::{OfficeClerk, World};

/// What the office signs at time 0.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct AllowanceOptions {
    /// The cap of each charger; 0 for no allowance.
    pub cap_wh: u32,
    /// In place of `cap_wh`: the total within which the office fits the caps, in days of the history's sales.
    pub day_count: Option<f64>,
    pub driver_limit_wh: u32,
    pub reserve_percent: u8,
}

pub(crate) fn list_past_sessions(scenario: &Scenario) -> impl Iterator<Item = PastSession> {
    let visits = scenario.history.iter();
    visits.map(|it| PastSession { time: it.time, driver: it.driver, charger: it.charger, energy_wh: it.delivered_wh })
}

/// Returns the plan that `office allowance plan` finds for `served_share`, if it is told the scenario's mean top-up and
/// how often its phones are online.
pub fn find_allowance_plan(
    scenario: &Scenario,
    served_share: f64,
    driver_limit_wh: u32,
) -> anyhow::Result<AssessedPlan> {
    let amounts_wh = Vec::from_iter(scenario.topups.iter().filter(|it| it.time > 0).map(|it| u64::from(it.amount_wh)));
    let online_count = BTreeSet::from_iter(scenario.online_contacts.iter().map(|it| it.driver)).len() as f64;
    let defaults = DriverAssumptions::default();
    let assumptions = DriverAssumptions {
        top_up_wh: amounts_wh
            .iter()
            .sum::<u64>()
            .checked_div(amounts_wh.len() as u64)
            .map_or(defaults.top_up_wh, |it| it as u32),
        online_share: online_count / scenario.driver_ids.len().max(1) as f64,
        online_interval_s: scenario.get_end_time() as f64 * online_count / scenario.online_contacts.len().max(1) as f64,
    };
    let (region, sessions) = (create_draft_region(scenario, 0), Vec::from_iter(list_past_sessions(scenario)));
    let sizer = AllowanceSizer {
        basis: &AllowanceBasis::from_founding(scenario.chargers.len()),
        traffic: &Traffic::new(sessions.iter().copied()),
        model: &ServedShareModel::new(region.get_charger_map(), &sessions, assumptions),
        driver_limit_wh,
    };
    Ok(sizer.find_smallest_plan(served_share)?)
}

impl OfficeClerk {
    /// Also signs the scenario's tariffs of time 0.
    pub fn sign_allowances(&mut self, options: AllowanceOptions) -> anyhow::Result<()> {
        let AllowanceOptions { cap_wh, day_count, driver_limit_wh, reserve_percent } = options;
        Settlements::new(&mut self.office).set_reserve_percent(reserve_percent, 0)?;
        if let Some(day_count) = day_count {
            let plan = AllowancePlanner::new(&mut self.office).read_basis()?.draft_plan(
                &self.past_traffic,
                day_count,
                driver_limit_wh,
            );
            AllowancePlanner::new(&mut self.office).sign_allowance_plan(&plan, 0)?;
        } else if cap_wh > 0 {
            let caps_wh = Allowances::new(&self.office).assign_equal_caps(cap_wh);
            AllowanceIssuer::new(&mut self.office).sign_allowances(&caps_wh, driver_limit_wh, 0)?;
        }
        self.have_caps_changed = true;
        crate::tariffs::assign_tariffs(&mut self.office, &self.founding_tariffs, 0)
    }

    /// Returns the rows of the run record, if a cap has changed since the last call.
    pub fn take_allowance_rows(&mut self) -> Option<Vec<audit::Allowance>> {
        let build_row = |(charger, AllowanceTerms { cap_wh, driver_limit_wh })| audit::Allowance {
            charger,
            cap_wh,
            driver_limit_wh,
        };
        std::mem::take(&mut self.have_caps_changed)
            .then(|| Allowances::new(&self.office).list_highest_allowances().map(build_row).collect())
    }
}

impl World {
    /// Gives the founding wallets the allowances and tariffs that the office signs at time 0, as its answers do for
    /// later ones. Signatures are deterministic, so every host derives the same records.
    pub fn with_founding_allowances(mut self, scenario: &Scenario, options: AllowanceOptions) -> anyhow::Result<Self> {
        let mut disks = Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(MemoryDisk::new()) };
        provision_identity(&mut *disks.secure, &self.office_identity)?;
        let mut clerk =
            OfficeClerk::open(&self, scenario, &[], QuorumSet::new_flat(1, ChargerId::range(0..1)).into(), disks)?;
        clerk.sign_allowances(options)?;
        self.founding_allowances = Allowances::new(&clerk.office).list_allowance_notifications();
        self.founding_allowances.extend(crate::tariffs::list_tariff_notifications(&clerk.office));
        Ok(self)
    }
}
