//! The part of the roster that an answer to one wallet covers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cowbridge_placement::convert_to_point;
use cowbridge_protocol::{ChargerId, Directory, Valley, ValleyIndex};

use crate::Member;

/// Bounds the work of an answer.
pub(crate) const MAX_HOME_VALLEY_COUNT: usize = 3;

/// Returns the valleys in which `member` has had credit, in descending order of that credit.
pub(crate) fn rank_funded_valleys(directory: &Directory, member: &Member) -> Vec<ValleyIndex> {
    let mut totals_wh = BTreeMap::<_, u64>::new();
    for (&charger, &total_wh) in &member.totals_wh {
        if let Some(valley) = directory.get_valleys().find_valley(charger) {
            *totals_wh.entry(valley).or_default() += u64::from(total_wh);
        }
    }
    let mut ranking = Vec::from_iter(totals_wh);
    ranking.sort_by_key(|&(_, total_wh)| Reverse(total_wh));
    ranking.into_iter().map(|(valley, _)| valley).collect()
}

/// Lists every charger once, valley by valley: first where `member` has had credit, and then by the distance from the
/// nearest of their main valleys. A valley is where its first charger with a position is. Without positions, the
/// distance in the roster counts.
pub(crate) fn list_nearby_chargers(directory: &Directory, member: &Member) -> impl Iterator<Item = ChargerId> {
    let (valleys, funded) = (directory.get_valleys(), rank_funded_valleys(directory, member));
    let find_point =
        |valley: &Valley| valley.logs.iter().find_map(|&id| convert_to_point(directory.get_charger(id)?.position?));
    let homes = &funded[..funded.len().min(MAX_HOME_VALLEY_COUNT)];
    let home_points = Vec::from_iter(homes.iter().filter_map(|&index| find_point(valleys.get_valley(index))));
    let mut others = Vec::from_iter(valleys.list_valleys().filter(|(index, _)| !funded.contains(index)));
    others.sort_by_cached_key(|&(index, valley)| {
        let squared_distance_km2 = find_point(valley).and_then(|point| {
            let measure = |home: &[f64; 3]| home.iter().zip(point).map(|(a, b)| (a - b) * (a - b)).sum::<f64>() as u64;
            home_points.iter().map(measure).min()
        });
        let roster_distance = homes.iter().map(|&home| usize::from(home).abs_diff(index.into())).min();
        (squared_distance_km2.unwrap_or(u64::MAX), roster_distance)
    });
    let indexes = funded.into_iter().chain(others.into_iter().map(|(index, _)| index));
    indexes.flat_map(|index| valleys.get_valley(index).logs.iter().copied())
}
