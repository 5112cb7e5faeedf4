use std::collections::BTreeSet;
use std::ops::Range;

use cowbridge_scenario::Road;
use cowbridge_slices::{
    PlanSummary, QuorumPlan, RoadConstraint, TrafficHistory, ValleySets, assess_roads, plan_nearby, plan_regional,
};

use crate::plans::{build_roster, generate_traffic};

const VALLEY_SIZE: u32 = 20;

fn list_names(valleys: Range<u32>) -> Vec<String> {
    valleys.map(|valley| format!("V{valley}")).collect()
}

fn build_road(name: &str, valleys: Range<u32>, min_tolerance: Option<u8>) -> RoadConstraint {
    Road { name: name.into(), valleys: list_names(valleys).into_iter().collect(), season: None, min_tolerance }.into()
}

/// Calls `check` with the plans of both planners, with and without a history, for 16 valleys in a row.
fn check_plans(roads: &[RoadConstraint], check: impl Fn(&QuorumPlan, &TrafficHistory)) {
    for traffic in [generate_traffic(16, VALLEY_SIZE, 1), build_roster(&[VALLEY_SIZE as usize; 16])] {
        let traffic = TrafficHistory { roads: roads.to_vec(), ..traffic };
        check(&plan_regional(&traffic, 1), &traffic);
        check(&plan_nearby(&traffic, 1, &ValleySets::new()).plan, &traffic);
    }
}

fn collect_member_valleys(plan: &QuorumPlan, valley: u32) -> BTreeSet<u32> {
    let sets = plan.list_sets(Some(&format!("V{valley}")));
    sets[0].validators.iter().map(|id| id.0 / VALLEY_SIZE).collect()
}

#[test]
fn larger_side_keeps_its_validators_and_the_tolerance_while_the_smaller_one_waits() {
    check_plans(&[build_road("pass", 0..3, None)], |plan, traffic| {
        let summary = PlanSummary::new(plan, traffic).unwrap();
        let tolerance = summary.byzantine_tolerance;
        assert_eq!((tolerance.splitting, tolerance.blocking), (16, 26));
        assert!(summary.byzantine_tolerance_beside_valleys[0] >= 4);
        assert!((3..16).all(|valley| collect_member_valleys(plan, valley).first() >= Some(&3)));
        assert_eq!(summary.roads[0].waiting_valleys, list_names(0..3));
        assert_eq!((summary.roads.len(), summary.roads[0].slowed_valleys.len()), (1, 0));
    });
}

#[test]
fn plan_that_ignores_a_road_is_reported_to_cross_it() {
    let traffic = generate_traffic(16, VALLEY_SIZE, 1);
    let plan = plan_regional(&traffic, 1);
    let impact =
        assess_roads(&plan, &TrafficHistory { roads: vec![build_road("pass", 0..8, None)], ..traffic }).remove(0);
    let affected = [impact.waiting_valleys, impact.slowed_valleys].concat();
    assert!(["V7", "V8"].iter().all(|valley| affected.contains(&valley.to_string())), "{affected:?}");
    assert!(!affected.contains(&"V0".into()), "{affected:?}");
}

#[test]
fn valley_that_must_cross_one_road_avoids_the_others() {
    check_plans(&[build_road("gorge", 6..8, None), build_road("pass", 0..8, None)], |plan, traffic| {
        for (valleys, side) in [(0..6, 0..6), (6..8, 0..8), (8..16, 8..16)] {
            for valley in valleys {
                let members = collect_member_valleys(plan, valley);
                assert!(members.iter().all(|member| side.contains(member)), "valley={valley} members={members:?}");
            }
        }
        let waiting = assess_roads(plan, traffic).into_iter().map(|impact| impact.waiting_valleys);
        assert_eq!(Vec::from_iter(waiting), [list_names(6..8), vec![], list_names(6..8)]);
    });
}

#[test]
fn accepted_tolerance_applies_only_to_the_valleys_behind_the_road() {
    check_plans(&[build_road("pass", 0..2, Some(8))], |plan, traffic| {
        let impact = assess_roads(plan, traffic).remove(0);
        assert_eq!((impact.waiting_valleys.len(), impact.slowed_valleys.len()), (0, 0));
        let valleys = impact.reduced_tolerances.iter().map(|it| it.valley.clone());
        assert_eq!(Vec::from_iter(valleys), list_names(0..2));
        assert!(impact.reduced_tolerances.iter().all(|it| (8..16).contains(&it.byzantine_count)), "{impact}");
        assert!(impact.to_string().contains("validators of V0 tolerate only"), "{impact}");
        assert_eq!(plan.list_sets(Some("V2"))[0].count_tolerated_members(), Some(16));
    });
}

#[test]
fn side_that_cannot_reach_the_accepted_tolerance_waits() {
    check_plans(&[build_road("pass", 0..1, Some(8))], |plan, traffic| {
        let summary = PlanSummary::new(plan, traffic).unwrap();
        assert_eq!((summary.byzantine_tolerance.splitting, &summary.roads[0].waiting_valleys), (16, &list_names(0..1)));
    });
}
