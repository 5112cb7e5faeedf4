use cowbridge_fba::NodeIndex;
use cowbridge_scenario::DAY_S;
use cowbridge_slices::{
    Limit, PlugIn, QuorumPlan, Stage, TrafficHistory, ValleySets, VotingRules, plan_nearby, plan_regional,
};

use crate::plans::generate_traffic;

/// About two visits per charger and day, for eight weeks. The first chargers of each valley have the most.
fn generate_rural_traffic(seed: u64) -> TrafficHistory {
    let traffic = generate_traffic(16, 30, seed);
    let slow_down = |visit: &PlugIn| {
        let rank = (visit.charger.0 % 30).pow(2) / 30;
        PlugIn { time_s: visit.time_s * 56 / 10, charger: NodeIndex(visit.charger.0 / 30 * 30 + rank), ..*visit }
    };
    TrafficHistory { visits: traffic.visits.iter().map(slow_down).collect(), online_interval_s: Some(DAY_S), ..traffic }
}

#[test]
fn both_planners_are_faster_on_new_traffic_if_they_know_that_phones_are_online() {
    let (past, future) = (generate_rural_traffic(1), generate_rural_traffic(2));
    let planners: [fn(&TrafficHistory) -> QuorumPlan; 2] =
        [|traffic| plan_regional(traffic, 1), |traffic| plan_nearby(traffic, 1, &ValleySets::new()).plan];
    for planner in planners {
        let [offline_hours, online_hours] = [None, past.online_interval_s].map(|online_interval_s| {
            let plan = planner(&TrafficHistory { online_interval_s, ..past.clone() });
            assert!(plan.valley_sets.values().all(|set| set.count_tolerated_members() == Some(16)));
            let limit = Limit::from_history(&future, &plan, VotingRules::default()).unwrap();
            limit.summarize_delays(Stage::Finality).p50_hours.unwrap()
        });
        assert!(online_hours < 0.95 * offline_hours, "online_hours={online_hours} offline_hours={offline_hours}");
    }
}
