//! What an allowance plan is expected to serve, and the smallest one that serves a given share.

use cowbridge_placement::{ServedShareModel, Traffic};

use crate::{AllowanceBasis, AllowancePlan, Registry};

/// The largest plan, in days of sales.
pub const MAX_PLAN_DAY_COUNT: f64 = 365.0;
/// The search tries these in each decade, from 0.1 days on. Neighbours differ by about a tenth.
const DAY_COUNT_DIGITS: [u32; 21] =
    [10, 11, 12, 13, 15, 17, 19, 21, 23, 26, 29, 32, 36, 40, 45, 50, 56, 63, 71, 80, 90];

pub struct AllowanceSizer<'a> {
    pub basis: &'a AllowanceBasis,
    pub traffic: &'a Traffic,
    pub model: &'a ServedShareModel<'a>,
    pub driver_limit_wh: u32,
}

pub struct AssessedPlan {
    pub day_count: f64,
    pub plan: AllowancePlan,
    pub served_share: f64,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "no allowance is expected to serve {}% of the demand: with a limit of {} kWh per driver, the most is {:.1}%; ask for \
     less, or raise that limit",
    (1e5 * .served_share).round() / 1e3,
    f64::from(*.driver_limit_wh) / 1e3,
    (1e3 * .max_share).floor() / 10.0
)]
pub struct UnreachableShare {
    pub served_share: f64,
    pub max_share: f64,
    pub driver_limit_wh: u32,
}

impl AllowanceSizer<'_> {
    pub fn assess_plan(&self, day_count: f64) -> AssessedPlan {
        let plan = self.basis.draft_plan(self.traffic, day_count, self.driver_limit_wh);
        let served_share = self.model.estimate_served_share(&self.basis.list_usable_caps(&plan), self.driver_limit_wh);
        AssessedPlan { day_count, plan, served_share }
    }

    /// Returns the smallest plan that serves `served_share`, to about a tenth.
    pub fn find_smallest_plan(&self, served_share: f64) -> Result<AssessedPlan, UnreachableShare> {
        let day_counts =
            [100.0, 10.0, 1.0, 0.1].into_iter().flat_map(|divisor| DAY_COUNT_DIGITS.map(|it| f64::from(it) / divisor));
        let day_counts = Vec::from_iter(day_counts.filter(|&day_count| day_count < MAX_PLAN_DAY_COUNT));
        let (mut candidates, mut smallest) = (&day_counts[..], None);
        while let Some(&day_count) = candidates.get(candidates.len() / 2) {
            let (assessed, (smaller, larger)) =
                (self.assess_plan(day_count), candidates.split_at(candidates.len() / 2));
            (candidates, smallest) = if assessed.served_share >= served_share {
                (smaller, Some(assessed))
            } else {
                (&larger[1..], smallest)
            };
        }
        let assessed = smallest.unwrap_or_else(|| self.assess_plan(MAX_PLAN_DAY_COUNT));
        let error =
            UnreachableShare { served_share, max_share: assessed.served_share, driver_limit_wh: self.driver_limit_wh };
        if assessed.served_share >= served_share { Ok(assessed) } else { Err(error) }
    }
}

impl Registry {
    /// Returns the share of the drivers with a key whose wallets have lately been online.
    pub fn compute_online_share(&self, time: i64) -> f64 {
        let members = self.members.values().filter(|member| member.key.is_some());
        members.clone().filter(|member| member.is_online(time)).count() as f64 / members.count().max(1) as f64
    }
}
