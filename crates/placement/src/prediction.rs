//! A driver's next sessions, predicted from that driver's visits and the atlas.
//!
//! The prior weight of a charger is its valley's share of the driver's visits, divided within the
//! valley by traffic and distance. [`crate::habit`] combines it with the driver's visit counts.

use crate::atlas::PREFERENCE_EXPONENT;
use crate::habit::{Observation, estimate_shares};
use crate::{Atlas, Forecast, MAX_GRANT_PARTS};

/// Weight of the declared home valley, in visits.
const HOME_VALLEY_VISITS: f64 = 3.0;
/// Weight of the valleys that the driver has never visited, in visits.
const NEW_VALLEY_VISITS: f64 = 0.15;
/// Bounds the work per prediction: unvisited chargers of further valleys are not candidates.
const MAX_VALLEYS: usize = 4;
/// Added to the weight of a visited charger, which may be outside those valleys or the atlas.
const VISITED_WEIGHT: f64 = 1e-4;
const PRIOR_SESSION_WH: f64 = 8_000.0;
const PRIOR_SESSION_RELATIVE_VARIANCE: f64 = 0.4;
/// Weight of [`PRIOR_SESSION_RELATIVE_VARIANCE`], in sessions.
const PRIOR_SESSION_COUNT: f64 = 8.0;
const PRIOR_INTERVAL_S: f64 = 86_400.0;

/// A usable charger that the driver may visit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Candidate {
    pub charger: u32,
    /// Probability that an unplanned session is at this charger.
    pub probability: f64,
    /// Posterior variance of `probability` divided by its square; 0 if it is known exactly.
    pub relative_variance: f64,
    /// Energy of the active plans for this charger.
    pub planned_wh: u32,
}

/// A model of one driver's future sessions. All numbers are finite and non-negative.
#[derive(Clone, Debug, PartialEq)]
pub struct Prediction {
    /// Names each charger at most once.
    pub candidates: Vec<Candidate>,
    pub mean_session_wh: f64,
    /// Variance of the session energy divided by the square of its mean; positive.
    pub session_relative_variance: f64,
    /// Mean time between sessions; positive.
    pub mean_interval_s: f64,
}

impl Forecast {
    /// Returns the prediction at `time`. It has a candidate if any charger of `atlas` is usable.
    pub fn predict_demand(&self, atlas: &Atlas, time: i64, is_usable: &dyn Fn(u32) -> bool) -> Prediction {
        let observations = self.collect_observations(atlas, is_usable);
        let shares = estimate_shares(&observations, atlas.get_population());
        let total_share: f64 = shares.iter().map(|share| share.get_mean()).sum();
        let candidates = observations.iter().zip(shares).map(|(observation, share)| Candidate {
            charger: observation.charger,
            probability: share.get_mean() / total_share,
            relative_variance: share.get_relative_variance(),
            planned_wh: 0,
        });
        let mut candidates: Vec<Candidate> = candidates.collect();
        for plan in self.plans.iter().filter(|plan| plan.is_active(time) && is_usable(plan.charger)) {
            match candidates.iter_mut().find(|candidate| candidate.charger == plan.charger) {
                Some(candidate) => candidate.planned_wh = candidate.planned_wh.saturating_add(plan.amount_wh),
                None => candidates.push(Candidate {
                    charger: plan.charger,
                    planned_wh: plan.amount_wh,
                    ..Candidate::default()
                }),
            }
        }
        Prediction {
            candidates,
            mean_session_wh: self.session_wh.estimate_mean(PRIOR_SESSION_WH),
            session_relative_variance: self
                .session_wh
                .estimate_relative_variance(PRIOR_SESSION_RELATIVE_VARIANCE, PRIOR_SESSION_COUNT),
            mean_interval_s: self.interval_s.estimate_mean(PRIOR_INTERVAL_S),
        }
    }

    /// Returns one observation per usable charger that the driver has visited or may visit. Without
    /// any, as for a tourist who names no valley, it returns the busiest usable chargers. The weights
    /// sum to 1: demand at an unusable charger moves to the others.
    pub(crate) fn collect_observations(&self, atlas: &Atlas, is_usable: &dyn Fn(u32) -> bool) -> Vec<Observation> {
        let visits = self.estimate_active_counts();
        let mut observations = build_prior(atlas, &visits, self.home_valley);
        observations.extend(visits.iter().map(|&(charger, count)| Observation {
            charger,
            weight: VISITED_WEIGHT,
            count,
        }));
        observations.retain(|observation| is_usable(observation.charger));
        if observations.is_empty() {
            let busiest = atlas.get_busiest().iter().copied().filter(|&charger| is_usable(charger));
            let busiest: Vec<u32> = busiest.take(MAX_GRANT_PARTS).collect();
            observations.extend(divide_weight(atlas, None, &busiest, 1.0));
        }
        observations.sort_by_key(|observation| observation.charger);
        observations.dedup_by(|duplicate, kept| {
            let is_duplicate = duplicate.charger == kept.charger;
            if is_duplicate {
                kept.weight += duplicate.weight;
                kept.count += duplicate.count;
            }
            is_duplicate
        });
        let total_weight: f64 = observations.iter().map(|observation| observation.weight).sum();
        observations.iter_mut().for_each(|observation| observation.weight /= total_weight);
        observations
    }
}

/// A valley that the driver uses.
struct ValleyUse {
    valley: u32,
    visit_count: f64,
    /// The most visited charger, from which distances are measured.
    anchor: Option<u32>,
}

/// Returns the prior weights in the driver's valleys and near the most visited one. `visits` holds
/// `(charger, count)` by descending count.
fn build_prior(atlas: &Atlas, visits: &[(u32, f64)], home_valley: Option<u32>) -> Vec<Observation> {
    let visited = visits.iter().filter_map(|&(charger, visit_count)| {
        Some(ValleyUse { valley: atlas.get_valley_id(charger)?, visit_count, anchor: Some(charger) })
    });
    let home = home_valley.map(|valley| ValleyUse { valley, visit_count: HOME_VALLEY_VISITS, anchor: None });
    let mut uses: Vec<ValleyUse> = Vec::new();
    for addition in visited.chain(home) {
        match uses.iter_mut().find(|existing| existing.valley == addition.valley) {
            Some(existing) => existing.visit_count += addition.visit_count,
            None => uses.push(addition),
        }
    }
    uses.iter_mut()
        .for_each(|valley_use| valley_use.visit_count = libm::pow(valley_use.visit_count, PREFERENCE_EXPONENT));
    uses.sort_by(|a, b| b.visit_count.total_cmp(&a.visit_count));
    let total_count = uses.iter().map(|valley_use| valley_use.visit_count).sum::<f64>() + NEW_VALLEY_VISITS;
    let known = uses.iter().filter_map(|valley_use| Some((valley_use, atlas.get_valley(valley_use.valley)?)));
    let mut prior = Vec::new();
    for (rank, (valley_use, valley)) in known.take(MAX_VALLEYS).enumerate() {
        prior.extend(divide_weight(atlas, valley_use.anchor, &valley.members, valley_use.visit_count / total_count));
        if rank == 0 {
            prior.extend(divide_weight(
                atlas,
                Some(valley.members[0]),
                &valley.nearby,
                NEW_VALLEY_VISITS / total_count,
            ));
        }
    }
    prior
}

/// Divides `weight` among `chargers` in proportion to their attraction.
fn divide_weight(
    atlas: &Atlas,
    anchor: Option<u32>,
    chargers: &[u32],
    weight: f64,
) -> impl Iterator<Item = Observation> {
    let attractions: Vec<f64> = chargers.iter().map(|&charger| atlas.get_attraction(anchor, charger)).collect();
    let scale = weight / attractions.iter().sum::<f64>();
    chargers.iter().zip(attractions).map(move |(&charger, attraction)| Observation {
        charger,
        weight: attraction * scale,
        count: 0.0,
    })
}
