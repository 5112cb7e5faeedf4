//! Open bugs of the planner. Each test expects only its last assertion to fail. Remove `should_panic` together with the
//! bug.

use cowbridge_fba::NodeIndex;
use cowbridge_scenario::DAY_S;
use cowbridge_slices::{PlugIn, TrafficHistory, ValleySets, plan_nearby};

use crate::plans::generate_traffic;

/// Two whole valleys are Byzantine, and among the twelve nearest to valley 0.
#[test]
#[should_panic(expected = "the set tolerates its Byzantine validators")]
fn invented_trips_do_not_draw_near_byzantine_valleys_into_a_set() {
    const BYZANTINE_VALLEYS: [u32; 2] = [9, 10];
    let positions = NodeIndex::range(0..480).map(|charger| Some((46.0, 0.1 * f64::from(charger.0 / 30)))).collect();
    let mut traffic = TrafficHistory { positions, ..generate_traffic(16, 30, 1) };
    let count_byzantine_nodes = |traffic: &TrafficHistory| {
        let set = &plan_nearby(traffic, 1, &ValleySets::new()).plan.valley_sets["V0"];
        set.validators.iter().filter(|id| BYZANTINE_VALLEYS.contains(&(id.0 / 30))).count()
    };
    assert_eq!(count_byzantine_nodes(&traffic), 0, "control");
    // Each accomplice charges in valley 0 once a day, and claims seven sessions at the Byzantine nodes around it.
    for (day, accomplice) in (0..10).flat_map(|day| (0..12).map(move |accomplice| (day, accomplice))) {
        let (start_s, valley) =
            (day * DAY_S + i64::from(accomplice) * 7_200, BYZANTINE_VALLEYS[accomplice as usize % 2]);
        let mut route = Vec::from_iter((0..7).map(|stop| 30 * valley + (accomplice / 2 * 5 + stop) % 30));
        route.insert(4, accomplice);
        let build_visit = |(charger, time_s)| PlugIn { time_s, driver: 480 + accomplice, charger: NodeIndex(charger) };
        traffic.visits.extend(route.into_iter().zip(start_s..).map(build_visit));
    }
    traffic.visits.sort_by_key(|visit| visit.time_s);
    let byzantine_count = count_byzantine_nodes(&traffic);
    assert!(byzantine_count <= 16, "the set tolerates its Byzantine validators: byzantine_count={byzantine_count}");
}
