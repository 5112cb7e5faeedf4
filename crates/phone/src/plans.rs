//! Stops that the driver intends to make.

use cowbridge_placement::{Forecast, PLAN_LIFETIME_S};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::positions::clamp_amount;
use crate::wallet::REQUEST_DURATION_S;
use crate::{Phone, PhoneError};

const MAX_PLAN_COUNT: usize = 16;

#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct Plan {
    pub charger: ChargerId,
    pub amount_wh: u32,
    /// When the plan was made, counted from the roster's start.
    pub forecast_time: i64,
    pub stop_time: Option<i64>,
    /// False if transfers could not meet the plan when it was made.
    pub moves_credit: bool,
}

/// Whether a planned stop can be funded. A top-up funds any plan at once.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "outlook")]
pub enum PlanOutlook {
    Funded,
    /// By transfers, if the driver plugs in somewhere today.
    Expected {
        arrival_time: i64,
    },
    /// Transfers would arrive after the stop, so the wallet orders none.
    Late {
        arrival_time: i64,
    },
    /// The driver has this much too little credit in all, so the wallet orders no transfer.
    Unfunded {
        shortfall_wh: u32,
    },
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct PlannedStop {
    pub charger: ChargerId,
    pub amount_wh: u32,
    pub stop_time: Option<i64>,
    pub expiry_time: i64,
    pub outlook: PlanOutlook,
}

impl Phone {
    /// Notes an intended stop, which replaces any earlier plan for `charger` with the same `stop_time`. The wallet moves
    /// credit there at the next top-up, and at the next plug-in if that meets the plan.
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
        let forecast_time = self.convert_time(time);
        let mut plan = Plan { charger, amount_wh, forecast_time, stop_time, moves_credit: false };
        let outlook = self.assess_plan(&plan, time);
        plan.moves_credit = matches!(outlook, PlanOutlook::Funded | PlanOutlook::Expected { .. });
        let plans = &mut self.wallet.plans;
        plans.retain(|earlier| stop_time.is_none() || (earlier.charger, earlier.stop_time) != (charger, stop_time));
        plans.push(plan);
        plans.drain(..plans.len().saturating_sub(MAX_PLAN_COUNT));
        self.save_wallet().map(|()| outlook)
    }

    /// Returns the plans that have not expired, oldest first.
    pub fn list_plans(&self, time: i64) -> Vec<PlannedStop> {
        let describe_plan = |plan: &Plan| PlannedStop {
            charger: plan.charger,
            amount_wh: plan.amount_wh,
            stop_time: plan.stop_time,
            expiry_time: plan.forecast_time - self.convert_time(0) + PLAN_LIFETIME_S,
            outlook: self.assess_plan(plan, time),
        };
        self.wallet.plans.iter().map(describe_plan).filter(|plan| time < plan.expiry_time).collect()
    }

    /// Removes the plans for `charger`, and returns whether there was one. Transfers that have been ordered go on.
    pub fn cancel_plan(&mut self, charger: ChargerId) -> Result<bool, PhoneError> {
        let removed_count = self.wallet.plans.extract_if(.., |plan| plan.charger == charger).count();
        self.save_wallet().map(|()| removed_count > 0)
    }

    /// Returns the forecast with the plans for which `is_included` holds.
    pub(crate) fn build_forecast(&self, is_included: impl Fn(&Plan) -> bool) -> Forecast {
        let mut forecast = self.wallet.forecast.clone();
        for plan in self.wallet.plans.iter().filter(|plan| is_included(plan)) {
            forecast.add_plan(plan.forecast_time, plan.charger, plan.amount_wh);
        }
        forecast
    }

    pub(crate) fn assess_plan(&self, plan: &Plan, time: i64) -> PlanOutlook {
        let balance = self.get_balance(time);
        let (here, elsewhere): (Vec<_>, Vec<_>) = balance.available.iter().partition(|it| it.charger == plan.charger);
        let [here_wh, elsewhere_wh] = [here, elsewhere]
            .map(|credits| credits.iter().map(|it: &&crate::Credit| i64::from(it.amount_wh)).sum::<i64>());
        let mut missing_wh = i64::from(plan.amount_wh) - here_wh;
        if missing_wh <= 0 {
            return PlanOutlook::Funded;
        }
        let mut arrival_time = time;
        for transit in balance.in_transit.iter().filter(|transit| transit.destination == plan.charger) {
            missing_wh -= i64::from(transit.amount_wh);
            arrival_time = arrival_time.max(transit.arrival_time);
        }
        if missing_wh > elsewhere_wh {
            return PlanOutlook::Unfunded { shortfall_wh: clamp_amount(missing_wh - elsewhere_wh) };
        }
        if missing_wh > 0 {
            arrival_time = time + REQUEST_DURATION_S + self.wallet.estimate_transfer_duration_s(time);
        }
        match plan.stop_time {
            Some(stop_time) if stop_time < arrival_time => PlanOutlook::Late { arrival_time },
            _ => PlanOutlook::Expected { arrival_time },
        }
    }
}
