//! The planner's input: the roster's valleys and the plug-ins of the past.

use std::collections::BTreeSet;

use cowbridge_fba::NodeIndex;
use cowbridge_scenario::{Charger, DAY_S, Identifiers, Scenario, Visit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{FOUNDING_HORIZON_S, RoadConstraint};

/// A shorter history says little about delays of three days.
const MIN_PERIOD_DAYS: i64 = 7;
/// Older traffic is ignored, which bounds the planner's tables.
pub const MAX_PERIOD_DAYS: i64 = 56;
/// So is traffic before the last this many days, if they have [`SUFFICIENT_VISIT_COUNT`] visits per charger.
const SUFFICIENT_PERIOD_DAYS: i64 = 28;
/// It gives a charger's rate of visits to within 7%.
const SUFFICIENT_VISIT_COUNT: usize = 200;
/// More frequent online contacts change no plan, and would only lengthen the trace.
const MIN_ONLINE_INTERVAL_S: i64 = DAY_S / 4;

/// One plug-in of one phone at one charger.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PlugIn {
    pub time_s: i64,
    pub driver: u32,
    pub charger: NodeIndex,
}

/// A roster and its past traffic. Valley and driver indexes are dense and start at 0.
#[derive(Clone, Debug, Default)]
pub struct TrafficHistory {
    /// The valley of each charger.
    pub valleys: Vec<u32>,
    /// The name of each valley.
    pub valley_names: Vec<String>,
    /// The latitude and longitude of each charger, in degrees. May be empty.
    pub positions: Vec<Option<(f64, f64)>>,
    /// Chargers that must not be validators. At least one charger is not in it.
    pub excluded_chargers: BTreeSet<NodeIndex>,
    /// Sorted by time. May be empty.
    pub visits: Vec<PlugIn>,
    /// The mean time between two contacts of one phone with the office. `None` without internet.
    pub online_interval_s: Option<i64>,
    /// The roads that the sets are not to cross, the most important first.
    pub roads: Vec<RoadConstraint>,
}

pub(crate) fn count_drivers(visits: &[PlugIn]) -> usize {
    visits.iter().map(|visit| visit.driver as usize + 1).max().unwrap_or(0)
}

impl TrafficHistory {
    /// `visits` must be sorted by time.
    pub fn new(chargers: &[Charger], visits: &[Visit]) -> Self {
        let mut valley_ids = Identifiers::default();
        let convert = |visit: &Visit| PlugIn { time_s: visit.time, driver: visit.driver, charger: visit.charger };
        Self {
            valleys: chargers.iter().map(|charger| valley_ids.intern(&charger.valley)).collect(),
            positions: chargers.iter().map(|charger| charger.latitude.zip(charger.longitude)).collect(),
            valley_names: valley_ids.into_ids(),
            excluded_chargers: NodeIndex::enumerate(chargers)
                .filter(|row| row.1.is_vacant())
                .map(|row| row.0)
                .collect(),
            visits: visits.iter().map(convert).collect(),
            ..Self::default()
        }
    }

    /// Takes what a treasurer knows at the founding: the roster, the history, the roads, and how often phones are
    /// online. The contacts lie in the future, which no planner may read.
    pub fn from_scenario(scenario: &Scenario) -> Self {
        Self {
            online_interval_s: scenario.compute_online_interval_s(),
            roads: RoadConstraint::select_roads(&scenario.roads, 0..FOUNDING_HORIZON_S),
            ..Self::new(&scenario.chargers, &scenario.history)
        }
    }

    pub(crate) fn get_duration_s(&self) -> i64 {
        self.visits.first().zip(self.visits.last()).map_or(0, |(first, last)| last.time_s - first.time_s)
    }

    /// Returns `None` if the history is shorter than a week.
    pub(crate) fn repeat_last_period(&self) -> Option<PeriodicTraffic> {
        let period_days = (self.get_duration_s() + DAY_S / 2) / DAY_S;
        let end_s = self.visits.last().filter(|_| period_days >= MIN_PERIOD_DAYS)?.time_s + 1;
        let get_last_days =
            |day_count| &self.visits[self.visits.partition_point(|visit| visit.time_s < end_s - day_count * DAY_S)..];
        let is_sparse = get_last_days(SUFFICIENT_PERIOD_DAYS).len() < SUFFICIENT_VISIT_COUNT * self.valleys.len();
        let period_days = period_days.min(if is_sparse { MAX_PERIOD_DAYS } else { SUFFICIENT_PERIOD_DAYS });
        let (period_s, office) = (period_days * DAY_S, NodeIndex::from_index(self.valleys.len()));
        let shift = |visit: &PlugIn| PlugIn { time_s: visit.time_s - end_s + period_s, ..*visit };
        let mut visits = Vec::from_iter(get_last_days(period_days).iter().map(shift));
        if let Some(interval_s) = self.online_interval_s {
            insert_online_contacts(&mut visits, office, period_s, interval_s.max(MIN_ONLINE_INTERVAL_S));
        }
        let visit_count = visits.len();
        visits.extend_from_within(..);
        visits[visit_count..].iter_mut().for_each(|visit| visit.time_s += period_s);
        Some(PeriodicTraffic { period_s, visits, office })
    }
}

/// Adds visits to `office` by random drivers, at the times of random visits. Only their rate is known, because a contact
/// names no driver.
fn insert_online_contacts(visits: &mut Vec<PlugIn>, office: NodeIndex, period_s: i64, interval_s: i64) {
    let (mut rng, visit_count, driver_count) =
        (ChaCha8Rng::seed_from_u64(0), visits.len() as u32, count_drivers(visits));
    for _ in 0..driver_count as i64 * period_s / interval_s {
        let time_s = visits[rng.random_range(0..visit_count) as usize].time_s;
        visits.push(PlugIn { time_s, driver: rng.random_range(0..driver_count as u32), charger: office });
    }
    visits.sort_by_key(|visit| visit.time_s);
}

/// The last whole days of a history twice in a row, starting at time 0, so that sessions late in the period complete
/// too.
pub(crate) struct PeriodicTraffic {
    pub period_s: i64,
    /// With the online contacts.
    pub visits: Vec<PlugIn>,
    /// It follows the chargers, as a node that only relays.
    pub office: NodeIndex,
}

impl PeriodicTraffic {
    /// Returns up to `max_count` evenly spaced indexes of the first period's plug-ins for which `is_selected` holds.
    pub fn sample_steps(&self, max_count: usize, is_selected: impl Fn(&PlugIn) -> bool) -> Vec<usize> {
        let is_selected = |visit: &PlugIn| visit.charger != self.office && is_selected(visit);
        let steps = Vec::from_iter((0..self.visits.len() / 2).filter(|&step| is_selected(&self.visits[step])));
        let count = max_count.min(steps.len());
        (0..count).map(|index| steps[index * steps.len() / count]).collect()
    }
}
