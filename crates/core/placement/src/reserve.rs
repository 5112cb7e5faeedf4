//! Dividing the credit of a driver who goes online between the chargers and the reserve at the office.
//!
//! A charger needs only what the driver may buy there before the next online contact, which refills it. The rest waits
//! in the reserve, from where it reaches any charger at once. `journal/decisions/credit/online-credit.md` has the
//! options and constants.

use cowbridge_ids::ChargerId;
use serde::{Deserialize, Serialize};

use crate::demand::DemandModel;
use crate::grant::{HORIZON_SHARE, Part, assign_cells};
use crate::{BYTE_PRICE_WH, Candidate, Holding, Prediction, STEP_WH, round_down_to_step, sum_usable_wh};

const DAY_S: f64 = 86_400.0;
/// Contacts within this time count as one, so that an open app does not write the wallet at each poll.
const MIN_GAP_S: i64 = 3_600;
/// The contacts must span this long before they say anything about the driver.
const MIN_OBSERVED_S: f64 = DAY_S / 2.0;
const HALF_LIFE_S: f64 = 30.0 * DAY_S;
/// Counted as one observation. It is long, so that a few contacts that are close by chance start no large reserve.
const PRIOR_GAP_S: f64 = 8.0 * DAY_S;
/// A driver who waits longer for the next contact gets no reserve.
const MAX_WAIT_S: f64 = 4.0 * DAY_S;
/// One long absence or clock step must not outweigh the following weeks.
const MAX_GAP_S: f64 = 21.0 * DAY_S;
/// A shorter silence never shows that the driver has stopped going online.
const MIN_SILENCE_S: f64 = 7.0 * DAY_S;
/// A Settlement record without its parts, and one part with its deposit.
const RECORD_BYTES: f64 = 30.0;
const PART_BYTES: f64 = 10.0;
/// A recall's share of its record, and its entry.
const RECALL_BYTES: f64 = 25.0;
/// A charger's level covers the demand of this many mean waits for the next contact.
const HORIZON_WAIT_COUNT: f64 = 1.5;
/// The mean sessions that stay in the reserve for planned stops.
const MINIMUM_SESSION_COUNT: f64 = 1.1;
/// How long ahead a stop is typically planned. A driver who tops up that often needs no minimum.
const PLANNING_LEAD_S: f64 = 3.0 * DAY_S;
/// The share of the demand between the next contact and the next top-up that waits in the reserve.
const REFILL_SHARE: f64 = 0.5;
/// A smaller share of a mean session is worth neither a reserve nor a recall.
const MIN_SESSION_SHARE: f64 = 0.25;
/// The value of credit in the reserve, in cutoffs: when it is above its target and could refill a charger, and when it
/// is below and a recall could fill it.
const REFILL_CUTOFF_FACTOR: f64 = 0.5;
const RECALL_CUTOFF_FACTOR: f64 = 1.5;
/// With the stops and the debts, a plan stays within the parts of one grant.
const MAX_REFILL_COUNT: usize = 24;
const MAX_SURPLUS_COUNT: usize = 8;

/// The gaps between a wallet's contacts with the office, exponentially decayed.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct OnlineHistory {
    last_time: Option<i64>,
    gap_sum_s: f64,
    gap_square_sum: f64,
}

impl OnlineHistory {
    /// Returns whether the history has changed.
    pub fn record_contact(&mut self, time: i64) -> bool {
        let gap_s = self.last_time.map(|last_time| time.saturating_sub(last_time));
        if gap_s.is_some_and(|gap_s| gap_s.unsigned_abs() < MIN_GAP_S as u64) {
            return false;
        }
        let gap_s = (gap_s.unwrap_or(0) as f64).clamp(0.0, MAX_GAP_S);
        let retention = libm::exp2(-gap_s / HALF_LIFE_S);
        self.gap_sum_s = self.gap_sum_s * retention + gap_s;
        self.gap_square_sum = self.gap_square_sum * retention + gap_s * gap_s;
        self.last_time = Some(time);
        true
    }

    /// Returns the mean time from a random moment to the next contact, so a burst of contacts counts as one. It is
    /// `None` if the wallet is online too rarely for a reserve, or has stopped going online.
    pub fn estimate_wait_s(&self, time: i64) -> Option<f64> {
        let silence_s = time.saturating_sub(self.last_time?) as f64;
        let wait_s = (self.gap_square_sum + PRIOR_GAP_S * PRIOR_GAP_S) / (2.0 * (self.gap_sum_s + PRIOR_GAP_S));
        // One in 150 exponential gaps is that long.
        let has_stopped = silence_s > (5.0 * wait_s).max(MIN_SILENCE_S);
        (self.gap_sum_s >= MIN_OBSERVED_S && wait_s <= MAX_WAIT_S && !has_stopped).then_some(wait_s)
    }
}

/// What a wallet asks of its reserve. The office serves each list in order, as far as the reserve reaches.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ReservePlan {
    /// For advances and planned stops. These may empty the reserve.
    pub needs_wh: Vec<(ChargerId, u32)>,
    /// For the chargers that the driver is likely to visit. These leave `minimum_wh`.
    pub refills_wh: Vec<(ChargerId, u32)>,
    /// What the office may recall to bring the reserve to `target_wh`. An amount of 0 withdraws an earlier recall.
    pub surpluses_wh: Vec<(ChargerId, u32)>,
    pub minimum_wh: u32,
    /// With 0, the wallet wants no reserve.
    pub target_wh: u32,
    /// All of the driver's credit less their debts. From it the office sees whether a silent driver goes on charging.
    pub balance_wh: u32,
}

/// How much of the credit should wait in the reserve.
#[derive(Clone, Copy, Debug)]
pub struct ReservePolicy {
    /// From [`OnlineHistory::estimate_wait_s`].
    pub wait_s: Option<f64>,
    /// The driver's own choice, in place of the estimate.
    pub minimum_wh: Option<u32>,
}

impl ReservePolicy {
    pub fn may_keep_reserve(&self) -> bool {
        self.minimum_wh.map_or(self.wait_s.is_some(), |minimum_wh| minimum_wh > 0)
    }
}

impl Prediction {
    /// Returns the minimum and the target of the reserve, if it is worth having one.
    fn size_reserve(&self, policy: ReservePolicy, balance_wh: f64, horizons: Horizons) -> Option<(f64, f64)> {
        let top_up_interval_s = horizons.top_up_wh / self.mean_session_wh * self.mean_interval_s;
        let minimum_wh = match policy.minimum_wh {
            Some(minimum_wh) => f64::from(minimum_wh),
            None => {
                let share = (top_up_interval_s / PLANNING_LEAD_S - 1.0).clamp(0.0, 1.0);
                share * MINIMUM_SESSION_COUNT * self.mean_session_wh
            }
        };
        let target_wh = minimum_wh + REFILL_SHARE * (horizons.top_up_wh - horizons.contact_wh);
        let is_worthwhile = policy.minimum_wh.is_some() || target_wh >= MIN_SESSION_SHARE * self.mean_session_wh;
        (policy.may_keep_reserve() && is_worthwhile).then_some((minimum_wh.min(balance_wh), target_wh.min(balance_wh)))
    }

    /// Returns a plan without `needs_wh` and `balance_wh`. `holdings` are without the credit of planned stops, and
    /// `reserve_wh` is what the needs leave, which is negative if they exceed the reserve.
    pub fn plan_reserve(&self, policy: ReservePolicy, reserve_wh: i64, holdings: &[Holding]) -> ReservePlan {
        let balance_wh = (sum_usable_wh(holdings, &|_| true) + reserve_wh as f64).max(0.0);
        let top_up_wh = (balance_wh * HORIZON_SHARE).max(self.mean_session_wh);
        let session_count =
            policy.wait_s.map_or(f64::INFINITY, |wait_s| HORIZON_WAIT_COUNT * wait_s / self.mean_interval_s);
        let horizons =
            Horizons { top_up_wh, contact_wh: (session_count.max(1.0) * self.mean_session_wh).min(top_up_wh) };
        let Some((minimum_wh, target_wh)) = self.size_reserve(policy, balance_wh, horizons) else {
            return ReservePlan::default();
        };
        let mut plan = ReservePlan {
            minimum_wh: round_down_to_step(minimum_wh as u32),
            target_wh: round_down_to_step(target_wh as u32).max(STEP_WH),
            ..ReservePlan::default()
        };
        let model = DemandModel::new(self, balance_wh);
        let build_part = |it: &Candidate| Part::new(it.charger, model.build_curve(it, horizons.contact_wh));
        let mut parts = Vec::from_iter(self.candidates.iter().map(build_part));
        if parts.is_empty() {
            return plan;
        }
        let placed_wh = round_down_to_step((balance_wh - target_wh) as u32);
        let cutoff = assign_cells(&mut parts, placed_wh, model.cell_wh).last_marginal_value;
        let mut levels = Levels { parts, cutoff, horizons };
        plan.refills_wh = levels.list_refills(holdings);
        let mut expected_wh = reserve_wh - plan.refills_wh.iter().map(|&(_, it)| i64::from(it)).sum::<i64>();
        for (gain_wh, charger, amount_wh) in levels.rank_surpluses(holdings) {
            // The minimum is restored at any price.
            let level_wh = if gain_wh > BYTE_PRICE_WH * RECALL_BYTES { plan.target_wh } else { plan.minimum_wh };
            if expected_wh < level_wh.into() && f64::from(amount_wh) >= MIN_SESSION_SHARE * self.mean_session_wh {
                plan.surpluses_wh.push((charger, amount_wh));
                expected_wh += i64::from(amount_wh);
            }
        }
        plan.surpluses_wh.truncate(MAX_SURPLUS_COUNT);
        plan
    }
}

/// The energy that the driver is expected to buy.
#[derive(Clone, Copy)]
struct Horizons {
    /// Until the next top-up.
    top_up_wh: f64,
    /// Until the next online contact; at most `top_up_wh`.
    contact_wh: f64,
}

impl Horizons {
    /// Credit stays where it is put until the next top-up, so a change of its value holds for each contact until then.
    fn estimate_gain_wh(self, value_change: f64, amount_wh: u32) -> f64 {
        value_change * f64::from(amount_wh) * self.top_up_wh / self.contact_wh
    }
}

/// The best division of the credit that is not in the reserve, wherever that is now.
struct Levels<'a> {
    parts: Vec<Part<'a>>,
    /// The value of the least useful unit.
    cutoff: f64,
    horizons: Horizons,
}

impl Levels<'_> {
    /// Returns what the chargers lack of their levels, the most valuable first, as far as that repays its bytes.
    fn list_refills(&mut self, holdings: &[Holding]) -> Vec<(ChargerId, u32)> {
        let mut refills = Vec::from_iter(self.parts.iter_mut().filter_map(|part| {
            let held_wh = Holding::find(holdings, part.charger).get_total_wh();
            let amount_wh = round_down_to_step(part.amount_wh.saturating_sub(held_wh));
            let value = part.curve.compute_mean_value(held_wh, amount_wh);
            let gain_wh = self.horizons.estimate_gain_wh(value - REFILL_CUTOFF_FACTOR * self.cutoff, amount_wh);
            let net_gain_wh = gain_wh - BYTE_PRICE_WH * PART_BYTES;
            (net_gain_wh > 0.0).then_some((value, net_gain_wh, (part.charger, amount_wh)))
        }));
        refills.sort_by(|a, b| b.0.total_cmp(&a.0));
        refills.truncate(MAX_REFILL_COUNT);
        let repays_record = refills.iter().map(|refill| refill.1).sum::<f64>() > BYTE_PRICE_WH * RECORD_BYTES;
        refills.into_iter().map(|refill| refill.2).filter(|_| repays_record).collect()
    }

    /// Returns the credit above each level with what it would gain in the reserve, the greatest gain first.
    fn rank_surpluses(&mut self, holdings: &[Holding]) -> Vec<(f64, ChargerId, u32)> {
        let mut surpluses = Vec::from_iter(holdings.iter().map(|holding| {
            let part = self.parts.iter_mut().find(|part| part.charger == holding.charger);
            let level_wh = part.as_ref().map_or(0, |part| part.amount_wh);
            let amount_wh = round_down_to_step(holding.available_wh.saturating_sub(level_wh));
            let value = part.map_or(0.0, |part| part.curve.compute_mean_value(level_wh, amount_wh));
            (
                self.horizons.estimate_gain_wh(RECALL_CUTOFF_FACTOR * self.cutoff - value, amount_wh),
                holding.charger,
                amount_wh,
            )
        }));
        surpluses.sort_by(|a, b| b.0.total_cmp(&a.0));
        surpluses
    }
}
