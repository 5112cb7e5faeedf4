//! The time to finality, split by the distance between the session's valley and the observer's.

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;
use cowbridge_scenario::Scenario;
use cowbridge_slices::{Limit, Stage};
use serde::Serialize;

use super::finality::{compute_delay_hours, get_limit_hours};
use super::{Distribution, compute_ratio};
use crate::run::Run;

/// The size of the cooperative for which the default window is chosen.
pub const NEAREST_VALLEY_COUNT: usize = 40;

#[derive(Clone, Debug, Serialize)]
pub struct DelaysByDistance {
    /// The pairs whose session is in one of the [`NEAREST_VALLEY_COUNT`] valleys nearest to the observer's, its own included.
    pub nearest: GroupDelays,
    pub others: GroupDelays,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupDelays {
    pub measured_hours: Distribution,
    /// Until the entry is final, or a certified head covers it.
    pub certified_hours: Distribution,
    pub limit_hours: Distribution,
    pub p50_ratio_to_limit: Option<f64>,
    pub p99_ratio_to_limit: Option<f64>,
}

/// Returns `None` if there are no other valleys, or if one has no position.
pub(super) fn measure_by_distance(run: &Run, limit: &Limit) -> Option<DelaysByDistance> {
    let (valleys, is_near) =
        mark_nearest_valleys(run.scenario).filter(|(_, is_near)| is_near.len() > NEAREST_VALLEY_COUNT)?;
    let (valleys, is_near) = (&valleys, &is_near);
    let [nearest, others] = [true, false].map(|is_nearest| {
        let pairs = run.sampled_sessions.iter().flat_map(|session| {
            let is_included =
                move |observer: ChargerId| is_near[valleys[observer]][valleys[session.plug_in.charger]] == is_nearest;
            (0..run.survivors.len())
                .filter(move |&index| is_included(run.survivors[index]))
                .map(move |index| (session, index))
        });
        let measured_hours: Distribution =
            pairs.clone().map(|(session, index)| compute_delay_hours(session, session.final_times[index])).collect();
        let limit_hours: Distribution = (pairs.clone())
            .map(|(session, index)| {
                get_limit_hours(limit, Stage::Finality, session.contact_index, run.survivors[index])
            })
            .collect();
        GroupDelays {
            p50_ratio_to_limit: compute_ratio(measured_hours.p50, limit_hours.p50),
            p99_ratio_to_limit: compute_ratio(measured_hours.p99, limit_hours.p99),
            measured_hours,
            certified_hours: pairs
                .map(|(session, index)| compute_delay_hours(session, session.certified_times[index]))
                .collect(),
            limit_hours,
        }
    });
    Some(DelaysByDistance { nearest, others })
}

/// Returns the valley of each charger and, for each valley, which valleys have the nearest mean positions.
fn mark_nearest_valleys(scenario: &Scenario) -> Option<(Vec<usize>, Vec<Vec<bool>>)> {
    let (mut indexes, mut valleys, mut sums) = (BTreeMap::new(), Vec::new(), Vec::<[f64; 3]>::new());
    for charger in &scenario.chargers {
        let valley = *indexes.entry(&charger.valley).or_insert(sums.len());
        sums.resize(indexes.len(), [0.0; 3]);
        valleys.push(valley);
        if let Some((latitude, longitude)) = charger.latitude.zip(charger.longitude) {
            let ((z, radius), (y, x)) = (latitude.to_radians().sin_cos(), longitude.to_radians().sin_cos());
            sums[valley].iter_mut().zip([radius * x, radius * y, z]).for_each(|(sum, part)| *sum += part);
        }
    }
    let multiply = |a: &[f64; 3], b: &[f64; 3]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let normalize = |sum: &[f64; 3]| {
        Some(multiply(sum, sum).sqrt()).filter(|&length| length > 0.0).map(|length| sum.map(|part| part / length))
    };
    let directions: Vec<[f64; 3]> = sums.iter().map(normalize).collect::<Option<_>>()?;
    let mark_nearest = |(origin, direction): (usize, &[f64; 3])| {
        let compute_cosine =
            |valley: usize| if valley == origin { 2.0 } else { multiply(direction, &directions[valley]) };
        let (mut order, mut is_near) = (Vec::from_iter(0..directions.len()), vec![false; directions.len()]);
        order.sort_by(|&a, &b| compute_cosine(b).total_cmp(&compute_cosine(a)));
        order.into_iter().take(NEAREST_VALLEY_COUNT).for_each(|valley| is_near[valley] = true);
        is_near
    };
    Some((valleys, directions.iter().enumerate().map(mark_nearest).collect()))
}

#[cfg(test)]
mod tests {
    use cowbridge_scenario::Charger;

    use super::*;

    #[test]
    fn nearest_valleys_follow_the_mean_positions_and_need_one_each() {
        let create_charger = |index: usize| Charger {
            id: index.to_string(),
            valley: format!("V{}", index / 2),
            latitude: Some(46.0),
            longitude: Some(index as f64 / 100.0),
        };
        let mut scenario = Scenario { chargers: (0..200).map(create_charger).collect(), ..Scenario::default() };
        let (valleys, is_near) = mark_nearest_valleys(&scenario).unwrap();
        assert_eq!(is_near[valleys[0]], Vec::from_iter((0..100).map(|valley| valley < 40)));
        assert_eq!(is_near[valleys[199]], Vec::from_iter((0..100).map(|valley| valley >= 60)));
        scenario.chargers[..2].iter_mut().for_each(|charger| charger.latitude = None);
        assert!(mark_nearest_valleys(&scenario).is_none());
    }
}
