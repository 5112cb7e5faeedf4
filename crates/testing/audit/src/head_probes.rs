//! The pairs of a charger and a log for which a run records every certified head.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{DAY_S, Scenario};
use serde::{Deserialize, Serialize};

/// A charger with at most this many visits per day of sales is a low-traffic one.
pub(crate) const MAX_LOW_TRAFFIC_VISITS_PER_DAY: f64 = 2.0;
/// Keeps the rows linear in the number of valleys.
const MAX_OBSERVER_COUNT: usize = 16;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HeadProbes {
    /// The least visited of the surviving honest low-traffic chargers.
    pub observers: BTreeSet<ChargerId>,
    /// The most visited surviving honest charger of each valley.
    pub logs: BTreeSet<ChargerId>,
}

impl HeadProbes {
    pub fn select(scenario: &Scenario) -> Self {
        let (last_sale_time, mut visit_counts) = (scenario.get_last_sale_time(), vec![0_u32; scenario.chargers.len()]);
        for contact in scenario.contacts.iter().take_while(|contact| contact.time <= last_sale_time) {
            visit_counts[contact.charger] += 1;
        }
        let mut chargers = scenario.list_surviving_honest_chargers();
        chargers.sort_by_key(|&charger| (visit_counts[charger], Reverse(charger)));
        let max_visit_count = MAX_LOW_TRAFFIC_VISITS_PER_DAY * (last_sale_time / DAY_S + 1) as f64;
        let is_low_traffic = |charger: &ChargerId| f64::from(visit_counts[*charger]) <= max_visit_count;
        let busiest_by_valley: BTreeMap<_, _> =
            chargers.iter().map(|&charger| (&scenario.chargers[charger].valley, charger)).collect();
        Self {
            observers: chargers.iter().copied().take_while(is_low_traffic).take(MAX_OBSERVER_COUNT).collect(),
            logs: busiest_by_valley.into_values().collect(),
        }
    }
}
