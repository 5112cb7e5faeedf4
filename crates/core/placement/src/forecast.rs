//! What a wallet remembers about its own driver.

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;
use serde::{Deserialize, Serialize};

use crate::{ChargerMap, Holding, Transfer, round_up_to_step};

/// Time after which a plan that no visit has fulfilled stops reserving credit.
pub const PLAN_LIFETIME_S: i64 = 14 * 86_400;
const MAX_PLANS: usize = 16;
const MAX_VISITED_CHARGERS: usize = 64;
/// Weight that an observation keeps at each later visit: a half-life of 231 visits. Decay by visit
/// rather than by time keeps the habits of a driver who was away, and tolerates a wrong clock.
const RETENTION: f32 = 0.997;
/// Probability, at each visit anywhere, that the driver stops using a given charger.
const ABANDONMENT_RATE: f64 = 0.001;
/// The same for a whole valley.
const RELOCATION_RATE: f64 = 0.004;
/// Visits assumed elsewhere, so that one stop away from a driver's only valley or charger does not prove a move.
const PRIOR_OTHER_VISIT_COUNT: f64 = 0.2;
/// Visits that a driver's word on their most used charger counts as, at least. The n-th counts as an n-th of that.
const USUAL_CHARGER_VISIT_COUNT: f32 = 8.0;
/// Keeps an abandoned charger's valley at a positive weight.
const MIN_ACTIVE_COUNT: f64 = 1e-3;
/// A driver visits a valley regularly if it has this share of their visits, and more than one.
const MIN_REGULAR_SHARE: f64 = 0.08;

/// Exponentially decayed statistics of one driver. It holds at most 64 chargers and 16 plans.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Forecast {
    /// By descending count.
    visits: Vec<VisitCount>,
    /// Oldest first.
    pub(crate) plans: Vec<TripPlan>,
    pub(crate) home_valley: Option<u32>,
    pub(crate) session_wh: Moments,
    pub(crate) interval_s: Moments,
    last_purchase_time: Option<i64>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
struct VisitCount {
    charger: ChargerId,
    count: f32,
    /// Visits to other chargers since the last one here.
    absence_count: u16,
}

impl VisitCount {
    /// Returns the probability that the absence is chance, and not an abandonment at any visit within it.
    /// `total_count` is the number of all visits that this one is a share of.
    fn estimate_activity(&self, total_count: f64, abandonment_rate: f64) -> f64 {
        let count = f64::from(self.count).max(MIN_ACTIVE_COUNT);
        let share = count / (total_count.max(count) + PRIOR_OTHER_VISIT_COUNT);
        let chance = libm::pow(1.0 - share, self.absence_count.into());
        chance / (chance + abandonment_rate * (1.0 - chance) / share)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct TripPlan {
    pub time: i64,
    pub charger: ChargerId,
    pub amount_wh: u32,
}

impl TripPlan {
    pub fn is_active(&self, time: i64) -> bool {
        time.saturating_sub(self.time) < PLAN_LIFETIME_S
    }
}

/// Decayed count, sum and sum of squares of a series.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Moments {
    count: f32,
    sum: f32,
    square_sum: f32,
}

impl Moments {
    fn record_value(&mut self, value: f32) {
        self.count = self.count * RETENTION + 1.0;
        self.sum = self.sum * RETENTION + value;
        self.square_sum = self.square_sum * RETENTION + value * value;
    }

    /// Returns the mean, with `prior` counted as one observation.
    pub fn estimate_mean(&self, prior: f64) -> f64 {
        (f64::from(self.sum) + prior) / (f64::from(self.count) + 1.0)
    }

    /// Returns variance / mean², with `prior` counted as `prior_count` observations.
    pub fn estimate_relative_variance(&self, prior: f64, prior_count: f64) -> f64 {
        let [count, sum, square_sum] = [self.count, self.sum, self.square_sum].map(f64::from);
        if sum <= 0.0 {
            return prior;
        }
        let observed = (square_sum * count / (sum * sum) - 1.0).max(0.0);
        (observed * count + prior * prior_count) / (count - 1.0 + prior_count)
    }
}

impl Forecast {
    /// Records a plug-in, served or refused, and removes the plans for `charger`. A `requested_wh`
    /// of 0 is evidence of where the driver goes, but not of how much the driver buys.
    pub fn record_visit(&mut self, time: i64, charger: ChargerId, requested_wh: u32) {
        self.plans.retain(|plan| plan.charger != charger && plan.is_active(time));
        self.count_visit(charger);
        if requested_wh > 0 {
            self.session_wh.record_value(requested_wh as f32);
            if let Some(previous_time) = self.last_purchase_time.replace(time) {
                // One long absence or clock step must not dominate the mean.
                let interval_s = time.saturating_sub(previous_time).clamp(0, PLAN_LIFETIME_S);
                self.interval_s.record_value(interval_s as f32);
            }
        }
    }

    /// Reserves `amount_wh` at `charger` until the next visit there, or for [`PLAN_LIFETIME_S`]
    /// after `time`. Plans for one charger add up. A 17th plan evicts the oldest.
    pub fn add_plan(&mut self, time: i64, charger: ChargerId, amount_wh: u32) {
        if self.plans.len() >= MAX_PLANS {
            self.plans.remove(0);
        }
        self.plans.push(TripPlan { time, charger, amount_wh: round_up_to_step(amount_wh) });
    }

    /// Removes the plans, and returns the arguments of [`Self::add_plan`] for each.
    pub fn take_plans(&mut self) -> impl Iterator<Item = (i64, ChargerId, u32)> {
        self.plans.drain(..).map(|plan| (plan.time, plan.charger, plan.amount_wh))
    }

    /// Names the valley where a driver with little history is expected to charge.
    pub fn set_home_valley(&mut self, valley: u32) {
        self.home_valley = Some(valley);
    }

    /// Takes the driver's word on where they usually charge, the most used charger first. Later visits outweigh it.
    pub fn set_usual_chargers(&mut self, chargers: &[ChargerId]) {
        // A long history must not outweigh a newly named charger.
        let first_count = self.visits.first().map_or(0.0, |visit| visit.count).max(USUAL_CHARGER_VISIT_COUNT);
        for (&charger, rank) in chargers.iter().zip(1..=MAX_VISITED_CHARGERS) {
            self.update_count(charger, |count| count.max(first_count / rank as f32));
        }
    }

    /// Returns `(charger, amount_wh)` parts in charger order: at most [`MAX_GRANT_PARTS`](crate::MAX_GRANT_PARTS), none
    /// empty, all but at most one a multiple of `STEP_WH`. They sum to `amount_wh`, unless no charger is usable; then
    /// there are none. Plans are funded first. A grant at `time` 0 or earlier is an
    /// opening balance in the genesis file, whose parts cost no bytes.
    pub fn split_grant(
        &self,
        charger_map: &ChargerMap,
        time: i64,
        amount_wh: u32,
        holdings: &[Holding],
        is_usable: &dyn Fn(ChargerId) -> bool,
    ) -> Vec<(ChargerId, u32)> {
        self.predict_demand(charger_map, time, is_usable).split_grant(time <= 0, amount_wh, holdings)
    }

    /// Returns the transfers of surplus credit for a purchase at `current_charger`. Call it after
    /// [`Self::record_visit`] and the payment. Credit that a plan reserves stays where it is, and credit moves only to
    /// chargers that the driver has visited or named.
    pub fn propose_transfers(
        &self,
        charger_map: &ChargerMap,
        time: i64,
        current_charger: ChargerId,
        holdings: &[Holding],
        is_usable: &dyn Fn(ChargerId) -> bool,
    ) -> Vec<Transfer> {
        // One purchase says nothing about the driver's pace, so it is no reason to put credit out of reach for days.
        if self.interval_s.count == 0.0 {
            return Vec::new();
        }
        let is_familiar = |charger| self.visits.iter().any(|visit| visit.charger == charger);
        self.predict_demand(charger_map, time, is_usable).propose_transfers(
            charger_map,
            current_charger,
            holdings,
            is_usable,
            &is_familiar,
        )
    }

    /// Deletes the visits to `charger`.
    pub fn remove_charger(&mut self, charger: ChargerId) {
        self.visits.retain(|visit| visit.charger != charger);
    }

    /// Counts the visits to `charger` as visits to `successor`.
    pub fn move_visits(&mut self, charger: ChargerId, successor: ChargerId) {
        let Some(index) = self.visits.iter().position(|visit| visit.charger == charger) else { return };
        let moved_count = self.visits.remove(index).count;
        self.update_count(successor, |count| count + moved_count);
    }

    /// Returns the chargers that count as more than one visit, the most visited first.
    pub fn list_frequent_chargers(&self) -> Vec<ChargerId> {
        self.visits.iter().filter(|visit| visit.count > 1.0).map(|visit| visit.charger).collect()
    }

    /// Returns a charger of the most visited valley other than that of `current_charger`, if the driver visits it regularly.
    pub fn find_other_regular_valley(&self, charger_map: &ChargerMap, current_charger: ChargerId) -> Option<ChargerId> {
        let (mut valleys, mut total_count) = (BTreeMap::new(), 0.0);
        for (charger, count) in self.estimate_active_counts(charger_map) {
            valleys.entry(charger_map.get_valley_id(charger)).or_insert((charger, 0.0)).1 += count;
            total_count += count;
        }
        valleys.remove(&charger_map.get_valley_id(current_charger));
        let (charger, count) = valleys.into_values().max_by(|left, right| left.1.total_cmp(&right.1))?;
        (count > 1.0 && count >= MIN_REGULAR_SHARE * total_count).then_some(charger)
    }

    /// Returns whether any charger has been visited, or named as a usual one.
    pub fn has_visits(&self) -> bool {
        !self.visits.is_empty()
    }

    pub fn has_home_valley(&self) -> bool {
        self.home_valley.is_some()
    }

    /// Returns each visited charger's count, multiplied by the probabilities that the driver still uses that charger and
    /// its valley. A driver who moves is thus followed after two or three stops, despite the slow decay.
    pub(crate) fn estimate_active_counts(&self, charger_map: &ChargerMap) -> impl Iterator<Item = (ChargerId, f64)> {
        let total_count: f64 = self.visits.iter().map(|visit| f64::from(visit.count)).sum();
        let mut valleys = BTreeMap::new();
        for visit in &self.visits {
            let valley =
                valleys.entry(charger_map.get_valley_id(visit.charger)).or_insert(VisitCount { count: 0.0, ..*visit });
            valley.count += visit.count;
            valley.absence_count = valley.absence_count.min(visit.absence_count);
        }
        self.visits.iter().map(move |visit| {
            let valley = valleys[&charger_map.get_valley_id(visit.charger)];
            let earlier_count = total_count - f64::from(valley.absence_count);
            let probability = visit.estimate_activity(total_count, ABANDONMENT_RATE)
                * valley.estimate_activity(earlier_count, RELOCATION_RATE);
            (visit.charger, (f64::from(visit.count) * probability).max(MIN_ACTIVE_COUNT))
        })
    }

    fn count_visit(&mut self, charger: ChargerId) {
        for visit in &mut self.visits {
            visit.count *= RETENTION;
            visit.absence_count = visit.absence_count.saturating_add(1);
        }
        self.update_count(charger, |count| count + 1.0);
    }

    fn update_count(&mut self, charger: ChargerId, update: impl FnOnce(f32) -> f32) {
        let previous = self.visits.extract_if(.., |visit| visit.charger == charger).next();
        self.visits.truncate(MAX_VISITED_CHARGERS - 1);
        let count = update(previous.map_or(0.0, |visit| visit.count));
        self.visits.push(VisitCount { charger, count, absence_count: 0 });
        // Descending order makes the truncation above evict the least visited charger.
        self.visits.sort_by(|a, b| b.count.total_cmp(&a.count));
    }
}
