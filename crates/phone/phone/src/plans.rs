//! Stops that the driver intends to make. [`crate::schedule`] decides how each is funded.

use cowbridge_placement::PLAN_LIFETIME_S;
use cowbridge_protocol::{ChargerId, OutageCause};
use serde::{Deserialize, Serialize};

use crate::{Phone, PhoneError};

pub const MAX_PLAN_COUNT: usize = 16;
/// A `stop_time` may be the start of a day, and then stands for all of that day.
const STOP_DURATION_S: i64 = 86_400;
/// A purchase this long before `stop_time` is the planned one.
const EARLY_ARRIVAL_S: i64 = 3_600;

#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct TripPlan {
    pub charger: ChargerId,
    pub amount_wh: u32,
    /// When the plan was made, counted from the roster's start.
    pub forecast_time: i64,
    pub stop_time: Option<i64>,
}

/// Whether a planned stop can be funded, besides those that were planned before it.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "outlook")]
pub enum PlanOutlook {
    /// The credit has been reported to be there.
    #[default]
    Funded,
    /// By transfers, if those that are not ordered yet are ordered now. An `arrival_time` in the past means that no
    /// charger has reported since.
    Expected { arrival_time: i64 },
    /// Transfers would arrive after the stop, so the wallet orders no more. A top-up funds the stop at once.
    Late { arrival_time: i64 },
    /// The wallet orders no more transfers until the driver has bought this much.
    Unfunded { shortfall_wh: u32 },
    /// No credit can be sent there: the charger is out of use, or the driver owes it an advance.
    Blocked,
    /// Another phone with this key keeps moving the credit elsewhere, so the wallet orders no more. A top-up funds the
    /// stop at once, and planning it again resumes the orders.
    Contested,
    /// Transfers cannot fund it, but the reserve does at the next online contact.
    AtOffice,
    /// An outage of the charger keeps credit from it. Once that ends before the stop, the wallet funds it.
    Unavailable { cause: OutageCause, start_time: i64, end_time: Option<i64> },
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
pub struct PlannedStop {
    pub charger: ChargerId,
    pub amount_wh: u32,
    pub stop_time: Option<i64>,
    pub expiry_time: i64,
    #[serde(flatten)]
    pub outlook: PlanOutlook,
    /// At the charger, and kept for this stop.
    pub ready_wh: u32,
    /// Ordered for this stop. With [`PlanOutlook::Late`], it may arrive after `stop_time`.
    pub in_transit_wh: u32,
    /// What the next online contact sends from the reserve.
    pub reserve_wh: u32,
    /// What the next contact orders.
    pub unsent_wh: u32,
    /// What the wallet orders only once a second charger has confirmed the balance.
    pub unconfirmed_wh: u32,
    /// The time after which an order would be late.
    pub send_deadline: Option<i64>,
    /// Set if a request would be late, so that the contact must be with a charger that holds the credit, such as this.
    pub required_source: Option<ChargerId>,
}

impl Phone {
    /// Notes an intended stop, which replaces any earlier plan for `charger` with the same `stop_time`.
    pub fn plan_stop(
        &mut self,
        charger: ChargerId,
        amount_wh: u32,
        stop_time: Option<i64>,
        time: i64,
    ) -> Result<PlanOutlook, PhoneError> {
        if !self.is_usable(charger) {
            return Err(PhoneError::UnusableCharger(charger));
        }
        self.require_available(charger, stop_time.unwrap_or(time).max(time))?;
        let plan = TripPlan { charger, amount_wh, forecast_time: self.convert_time(time), stop_time };
        if let Some(stop_time) = stop_time.filter(|_| self.compute_expiry_time(&plan) <= time) {
            return Err(PhoneError::PastStop { stop_time, time });
        }
        let mut plans = self.wallet.plans.clone();
        plans.retain(|plan| time < self.compute_expiry_time(plan));
        match plans.iter_mut().find(|it| stop_time.is_some() && (it.charger, it.stop_time) == (charger, stop_time)) {
            Some(earlier) => *earlier = plan,
            None => plans.push(plan),
        }
        if plans.len() > MAX_PLAN_COUNT {
            let undated_index = plans[..MAX_PLAN_COUNT].iter().position(|plan| plan.stop_time.is_none());
            plans.remove(undated_index.ok_or(PhoneError::TooManyPlans(MAX_PLAN_COUNT))?);
        }
        self.wallet.plans = plans;
        self.wallet.conflicts.reset_charger(charger);
        self.save_wallet()?;
        let stop = self.list_plans(time).into_iter().rfind(|it| (it.charger, it.stop_time) == (charger, stop_time));
        Ok(stop.expect("the plan has not expired").outlook)
    }

    /// Returns the plans that have not expired, oldest first.
    pub fn list_plans(&self, time: i64) -> Vec<PlannedStop> {
        let mut stops = self.build_schedule(time, None).stops;
        self.assign_reserve(&mut stops, time);
        stops
    }

    /// Removes the plans for `charger`, and returns whether there was one. Transfers that have been ordered go on.
    pub fn cancel_plan(&mut self, charger: ChargerId) -> Result<bool, PhoneError> {
        self.remove_plans(|plan| plan.charger == charger)
    }

    /// Like [`Self::cancel_plan`], but keeps the plans with another `stop_time`.
    pub fn cancel_stop(&mut self, charger: ChargerId, stop_time: Option<i64>) -> Result<bool, PhoneError> {
        self.remove_plans(|plan| (plan.charger, plan.stop_time) == (charger, stop_time))
    }

    fn remove_plans(&mut self, is_removed: impl FnMut(&mut TripPlan) -> bool) -> Result<bool, PhoneError> {
        let removed_count = self.wallet.plans.extract_if(.., is_removed).count();
        self.save_wallet().map(|()| removed_count > 0)
    }

    /// Removes the earliest plan for `charger` whose date has come by `purchase_time`.
    pub(crate) fn complete_stop(&mut self, charger: ChargerId, purchase_time: i64) {
        // The purchase explains why a later stop here needs credit again.
        if self.wallet.plans.iter().any(|plan| plan.charger == charger) {
            self.wallet.conflicts.reset_charger(charger);
        }
        let stops = self.list_unassessed_stops(purchase_time).into_iter().filter(|stop| stop.charger == charger);
        let first_time = stops.filter_map(|stop| stop.stop_time).min();
        if first_time.is_some_and(|stop_time| stop_time <= purchase_time.saturating_add(EARLY_ARRIVAL_S)) {
            self.wallet.plans.retain(|plan| (plan.charger, plan.stop_time) != (charger, first_time));
        }
    }

    fn compute_expiry_time(&self, plan: &TripPlan) -> i64 {
        let undated_expiry_time = plan.forecast_time - self.convert_time(0) + PLAN_LIFETIME_S;
        plan.stop_time.map_or(undated_expiry_time, |stop_time| stop_time.saturating_add(STOP_DURATION_S))
    }

    /// Returns the plans that have not expired, without their funding. Only an outage sets an outlook.
    pub(crate) fn list_unassessed_stops(&self, time: i64) -> Vec<PlannedStop> {
        let describe_plan = |plan: &TripPlan| PlannedStop {
            charger: plan.charger,
            amount_wh: plan.amount_wh,
            stop_time: plan.stop_time,
            expiry_time: self.compute_expiry_time(plan),
            outlook: self.find_outage_outlook(plan.charger, plan.stop_time, time).unwrap_or_default(),
            ..PlannedStop::default()
        };
        self.wallet.plans.iter().map(describe_plan).filter(|stop| time < stop.expiry_time).collect()
    }
}
