//! The posterior over a driver's next sessions.
//!
//! Visits follow a Pitman-Yor process. Each visited charger keeps its count less a discount; the
//! discounts and a constant make up the exploration mass, so a driver who has used many chargers is
//! expected to try more. That mass is spread over the driver's valleys by traffic and distance.

use std::collections::BTreeMap;

use crate::{Atlas, Forecast, MAX_GRANT_PARTS};

const DISCOUNT: f64 = 0.5;
/// Exploration mass of a driver with no history, in visits.
const CONCENTRATION: f64 = 1.0;
/// Weight of the declared home valley, in visits.
const HOME_VALLEY_VISITS: f64 = 3.0;
/// Weight of the valleys that the driver has never visited, in visits.
const NEW_VALLEY_VISITS: f64 = 0.5;
/// Lower bound on the evidence behind a probability, in visits.
const MIN_EVIDENCE: f64 = 10.0;
const PRIOR_SESSION_WH: f64 = 8_000.0;
const PRIOR_SESSION_RELATIVE_VARIANCE: f64 = 0.4;
const PRIOR_SESSION_VARIANCE_COUNT: f64 = 8.0;
const PRIOR_INTERVAL_S: f64 = 86_400.0;

/// A usable charger that the driver may visit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Candidate {
    pub charger: u32,
    /// Probability that an unplanned session is at this charger.
    pub probability: f64,
    /// Energy of the active plans for this charger.
    pub planned_wh: u32,
}

/// A model of one driver's future sessions. All numbers are finite and non-negative.
#[derive(Clone, Debug, PartialEq)]
pub struct Prediction {
    /// Names each charger at most once.
    pub candidates: Vec<Candidate>,
    /// Number of visits behind the probabilities; positive. A lower value spreads credit wider.
    pub evidence: f64,
    pub mean_session_wh: f64,
    /// Variance of the session energy divided by the square of its mean; positive.
    pub session_relative_variance: f64,
    /// Mean time between sessions; positive.
    pub mean_interval_s: f64,
}

impl Forecast {
    /// Returns the posterior at `time`. It has no candidate only if no charger is usable.
    pub fn predict_demand(&self, atlas: &Atlas, time: i64, is_usable: &dyn Fn(u32) -> bool) -> Prediction {
        let mut masses = Vec::new();
        let mut exploration_mass = CONCENTRATION;
        let mut visit_count = 0.0;
        for visit in &self.visits {
            let count = f64::from(visit.count);
            let discount = DISCOUNT * count.min(1.0);
            masses.push((visit.charger, count - discount));
            exploration_mass += discount;
            visit_count += count;
        }
        self.spread_exploration(atlas, exploration_mass, &mut masses);
        masses.retain(|&(charger, mass)| mass > 0.0 && is_usable(charger));
        if masses.is_empty() {
            let busiest = atlas.get_busiest().iter().copied().filter(|&charger| is_usable(charger));
            let busiest: Vec<u32> = busiest.take(MAX_GRANT_PARTS).collect();
            spread_mass(atlas, None, &busiest, 1.0, &mut masses);
        }

        // Demand at an unusable charger moves to the others, hence the normalization.
        let total_mass: f64 = masses.iter().map(|&(_, mass)| mass).sum();
        let unplanned =
            masses.iter().map(|&(charger, mass)| Candidate { charger, probability: mass / total_mass, planned_wh: 0 });
        let plans = self.plans.iter().filter(|plan| plan.is_active(time) && is_usable(plan.charger));
        let planned =
            plans.map(|plan| Candidate { charger: plan.charger, probability: 0.0, planned_wh: plan.amount_wh });
        Prediction {
            candidates: merge_candidates(unplanned.chain(planned).collect()),
            evidence: visit_count + MIN_EVIDENCE,
            mean_session_wh: self.session_wh.estimate_mean(PRIOR_SESSION_WH),
            session_relative_variance: self
                .session_wh
                .estimate_relative_variance(PRIOR_SESSION_RELATIVE_VARIANCE, PRIOR_SESSION_VARIANCE_COUNT),
            mean_interval_s: self.interval_s.estimate_mean(PRIOR_INTERVAL_S),
        }
    }

    /// Spreads `mass` over the driver's valleys in proportion to their visits, and a small share
    /// over the chargers near the most visited valley.
    fn spread_exploration(&self, atlas: &Atlas, mass: f64, masses: &mut Vec<(u32, f64)>) {
        // Per valley: the visit count and the most visited charger (`visits` is sorted by count).
        let mut valleys: BTreeMap<u32, (f64, Option<u32>)> = BTreeMap::new();
        for visit in &self.visits {
            if let Some(valley) = atlas.get_valley_id(visit.charger) {
                valleys.entry(valley).or_insert((0.0, Some(visit.charger))).0 += f64::from(visit.count);
            }
        }
        if let Some(valley) = self.home_valley {
            valleys.entry(valley).or_default().0 += HOME_VALLEY_VISITS;
        }
        let valleys = valleys.iter().filter_map(|(&id, &(count, anchor))| Some((atlas.get_valley(id)?, count, anchor)));
        let mass_per_visit = mass / (valleys.clone().map(|(_, count, _)| count).sum::<f64>() + NEW_VALLEY_VISITS);
        for (valley, count, anchor) in valleys.clone() {
            spread_mass(atlas, anchor, &valley.members, mass_per_visit * count, masses);
        }
        if let Some((valley, _, anchor)) = valleys.max_by(|a, b| a.1.total_cmp(&b.1)) {
            let anchor = anchor.or(Some(valley.members[0]));
            spread_mass(atlas, anchor, &valley.nearby, mass_per_visit * NEW_VALLEY_VISITS, masses);
        }
    }
}

/// Appends `chargers` to `masses`, with `mass` divided among them by their attraction.
fn spread_mass(atlas: &Atlas, anchor: Option<u32>, chargers: &[u32], mass: f64, masses: &mut Vec<(u32, f64)>) {
    let start = masses.len();
    masses.extend(chargers.iter().map(|&charger| (charger, atlas.get_attraction(anchor, charger))));
    let total: f64 = masses[start..].iter().map(|&(_, attraction)| attraction).sum();
    for (_, attraction) in &mut masses[start..] {
        *attraction *= mass / total;
    }
}

fn merge_candidates(mut candidates: Vec<Candidate>) -> Vec<Candidate> {
    candidates.sort_by_key(|candidate| candidate.charger);
    candidates.dedup_by(|duplicate, kept| {
        let is_duplicate = duplicate.charger == kept.charger;
        if is_duplicate {
            kept.probability += duplicate.probability;
            kept.planned_wh = kept.planned_wh.saturating_add(duplicate.planned_wh);
        }
        is_duplicate
    });
    candidates
}
