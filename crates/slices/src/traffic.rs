//! The planner's input: the roster's valleys and the plug-ins of the past.

use cowbridge_fba::NodeIndex;
use cowbridge_scenario::{Charger, Identifiers, Scenario, Visit};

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
    /// Sorted by time. May be empty.
    pub visits: Vec<PlugIn>,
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
            visits: visits.iter().map(convert).collect(),
        }
    }

    /// Takes the roster and the history. The contacts lie in the future, which no planner may read.
    pub fn from_scenario(scenario: &Scenario) -> Self {
        Self::new(&scenario.chargers, &scenario.history)
    }

    pub(crate) fn get_duration_s(&self) -> i64 {
        self.visits.first().zip(self.visits.last()).map_or(0, |(first, last)| last.time_s - first.time_s)
    }
}
