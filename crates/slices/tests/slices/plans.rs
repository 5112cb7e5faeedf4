use std::cmp::Reverse;
use std::collections::BTreeSet;

use cowbridge_fba::QuorumSet;
use cowbridge_slices::{
    Limit, PlugIn, Tolerance, TrafficHistory, assess_faults, compute_tolerance, plan_backbone, plan_default,
    plan_diverse, plan_search,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DAY_S: i64 = 86_400;

fn build_roster(valley_sizes: &[usize]) -> TrafficHistory {
    let valleys = (0..).zip(valley_sizes).flat_map(|(valley, &size)| vec![valley; size]).collect();
    TrafficHistory { valleys, visits: Vec::new() }
}

/// Valleys of five chargers in a row. Each driver has a home valley and sometimes visits the next one.
fn generate_traffic(valley_count: u32, seed: u64) -> TrafficHistory {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let generate_visit = |time_s| {
        let driver = rng.random_range(0..valley_count * 30);
        let valley = (driver % valley_count + u32::from(rng.random_bool(0.3))).min(valley_count - 1);
        PlugIn { time_s, driver, charger: valley * 5 + rng.random_range(0..5).min(rng.random_range(0..5)) }
    };
    let visits = (0..10 * DAY_S).step_by(15).map(generate_visit).collect();
    TrafficHistory { visits, ..build_roster(&vec![5; valley_count as usize]) }
}

/// Returns the liars and the whole valleys that can neither split nor block.
fn count_tolerated_faults(traffic: &TrafficHistory, plan: &[QuorumSet]) -> (usize, usize) {
    assert_eq!(plan.len(), traffic.valleys.len());
    plan.iter().for_each(|set| set.validate().unwrap());
    let count_tolerated = |domains: &[u32]| {
        let Tolerance { splitting, blocking } = compute_tolerance(plan, domains).expect("the plan is safe");
        splitting.min(blocking)
    };
    (count_tolerated(&Vec::from_iter(0..plan.len() as u32)), count_tolerated(&traffic.valleys))
}

#[test]
fn default_plan_without_history_tolerates_what_the_roster_allows() {
    for (valley_sizes, expected) in [
        (&[1][..], (0, 0)),
        (&[3], (0, 0)),
        (&[4], (1, 0)),
        (&[5, 5], (3, 0)),
        (&[4, 3, 3], (3, 0)),
        (&[4; 4], (3, 1)),
        (&[2; 14], (9, 4)),
        (&[1; 13], (4, 4)),
        (&[9; 20], (9, 4)),
    ] {
        let roster = build_roster(valley_sizes);
        assert_eq!(count_tolerated_faults(&roster, &plan_default(&roster)), expected, "valley_sizes={valley_sizes:?}");
    }
}

#[test]
fn every_style_is_safe_on_random_rosters() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let valley_sizes: Vec<usize> = (0..rng.random_range(1..=5)).map(|_| rng.random_range(1..=5)).collect();
        let roster = build_roster(&valley_sizes);
        let chargers = Vec::from_iter(0..roster.valleys.len() as u32);
        for plan in [plan_backbone, plan_diverse, plan_search] {
            assert!(compute_tolerance(&plan(&roster), &chargers).is_some(), "valley_sizes={valley_sizes:?}");
        }
    }
}

#[test]
fn backbone_takes_the_four_best_connected_chargers_of_thirteen_valleys() {
    let backbone = &plan_backbone(&generate_traffic(15, 1))[0];
    assert_eq!((backbone.threshold, backbone.inner_sets.len()), (9, 13));
    for group in &backbone.inner_sets {
        let first = group.validators[0] / 5 * 5;
        assert_eq!(group, &QuorumSet::new_flat(3, first..first + 4));
    }
}

#[test]
fn sparse_history_keeps_rarely_visited_chargers_out_of_the_backbone() {
    let mut traffic = build_roster(&[5; 8]);
    let regular_chargers = [3, 4, 8, 9, 13, 18, 23, 28, 33, 38];
    let chargers = (0..40).chain(regular_chargers.into_iter().cycle().take(70));
    traffic.visits =
        (0..).zip(chargers).map(|(day, charger)| PlugIn { time_s: day * DAY_S, driver: 0, charger }).collect();
    assert_eq!(plan_default(&traffic)[0], QuorumSet::new_flat(7, regular_chargers));
}

#[test]
fn diverse_sets_differ_and_share_no_validator() {
    let roster = build_roster(&[5; 4]);
    let plan = plan_diverse(&roster);
    assert_eq!(BTreeSet::from_iter(&plan).len(), 20);
    assert!((0..20).all(|node| plan.iter().any(|set| !set.validators.contains(&node))));
    assert!(count_tolerated_faults(&roster, &plan).0 >= 3);
}

#[test]
fn search_lowers_the_limit_on_other_traffic_without_losing_tolerance() {
    let (past, future) = (generate_traffic(16, 1), generate_traffic(16, 2));
    let searched = plan_search(&past);
    assert_eq!(count_tolerated_faults(&past, &searched), (12, 4));
    let compute_median = |plan: &[QuorumSet]| {
        let sessions = (0..future.visits.len() / 2).step_by(200).collect();
        Limit::from_visits(&future.visits, plan, None, sessions, (0..80).collect(), 2)
            .summarize_delays(2)
            .p50_hours
            .unwrap()
    };
    let (searched_hours, backbone_hours) = (compute_median(&searched), compute_median(&plan_backbone(&past)));
    assert!(searched_hours < backbone_hours, "searched_hours={searched_hours} backbone_hours={backbone_hours}");
    let single_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    assert_eq!(single_thread.install(|| plan_search(&past)), searched);
}

#[test]
fn search_tolerates_the_busiest_twentieth_lying_where_the_backbone_does() {
    // The busiest charger of each valley is also the fastest. Idle chargers raise a twentieth of the roster to 14.
    let mut traffic = generate_traffic(16, 1);
    traffic.valleys.resize(280, 0);
    let mut chargers = Vec::from_iter(0..80);
    chargers
        .sort_by_cached_key(|&charger| Reverse(traffic.visits.iter().filter(|visit| visit.charger == charger).count()));
    let (backbone, searched) = (plan_backbone(&traffic), plan_search(&traffic));
    assert_ne!(searched, backbone);
    for plan in [backbone, searched] {
        assert!(assess_faults(&plan, &chargers[..14], &[]).is_tolerated(), "{:?}", plan[0]);
    }
}
