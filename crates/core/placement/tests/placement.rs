//! The policy's contract for any input, and its decisions for typical drivers.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_ids::ChargerId;
use cowbridge_placement::{
    ChargerMap, DriverAssumptions, Forecast, Holding, MAX_GRANT_PARTS, MAX_TRANSFERS, PLAN_LIFETIME_S, PastSession,
    STEP_WH, ServedShareModel, Site, Transfer,
};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

const HOUR_S: i64 = 3_600;
const DAY_S: i64 = 24 * HOUR_S;
const VALLEY_SIZE: u32 = 10;
const SESSION_WH: u32 = 5_000;
const ALL_USABLE: &dyn Fn(ChargerId) -> bool = &|_| true;

/// Returns three valleys 55 km apart. In each, traffic falls with the charger number.
fn build_charger_map() -> ChargerMap {
    let build_site = |charger: u32| {
        let (valley, rank) = (charger / VALLEY_SIZE, (charger % VALLEY_SIZE) as f32);
        Site {
            valley,
            position: Some((46.0 + 0.5 * valley as f32, 8.0 + 0.01 * rank)),
            daily_sessions: 100.0 / (1.0 + rank),
        }
    };
    ChargerMap::new((0..3 * VALLEY_SIZE).map(build_site).collect())
}

/// Records `visit_count` visits, 8 h apart, that cycle through `chargers` and end at time 0.
fn build_forecast(chargers: impl IntoIterator<Item = u32, IntoIter: Clone>, visit_count: usize) -> Forecast {
    let mut forecast = Forecast::default();
    for (index, charger) in (1 - visit_count as i64..=0).zip(chargers.into_iter().cycle()) {
        forecast.record_visit(index * 8 * HOUR_S, ChargerId(charger), SESSION_WH);
    }
    forecast
}

fn build_holdings(amounts: &[(ChargerId, u32)]) -> Vec<Holding> {
    amounts.iter().map(|&(charger, available_wh)| Holding { charger, available_wh, incoming_wh: 0 }).collect()
}

/// Returns the amount per charger of a 200 kWh grant on day 1.
fn split_standard_grant(forecast: &Forecast, holdings: &[Holding]) -> BTreeMap<ChargerId, u32> {
    forecast.split_grant(&build_charger_map(), DAY_S, 200_000, holdings, ALL_USABLE).into_iter().collect()
}

fn sum_valley_wh(parts: &BTreeMap<ChargerId, u32>, valley: u32) -> u32 {
    parts
        .range(ChargerId(valley * VALLEY_SIZE)..ChargerId((valley + 1) * VALLEY_SIZE))
        .map(|(_, amount_wh)| amount_wh)
        .sum()
}

#[test]
fn grant_follows_visits_and_covers_exploration() {
    let parts = split_standard_grant(&build_forecast([4, 4, 4, 5], 60), &[]);
    assert!(
        parts[&ChargerId(4)] > parts[&ChargerId(5)] && parts[&ChargerId(5)] > parts[&ChargerId(0)],
        "parts={parts:?}"
    );
    assert_eq!(sum_valley_wh(&parts, 0), 200_000);
}

#[test]
fn grant_accounts_for_available_and_incoming_credit() {
    let holdings = [Holding { charger: ChargerId(4), available_wh: 100_000, incoming_wh: 100_000 }];
    let parts = split_standard_grant(&build_forecast([4, 5], 60), &holdings);
    assert!(!parts.contains_key(&ChargerId(4)) && parts[&ChargerId(5)] > 100_000, "parts={parts:?}");
}

#[test]
fn exploring_driver_is_more_likely_at_unvisited_chargers() {
    let sum_unvisited_probability = |forecast: &Forecast| {
        let candidates = forecast.predict_demand(&build_charger_map(), 0, ALL_USABLE).candidates;
        candidates
            .iter()
            .filter(|candidate| candidate.charger >= ChargerId(7))
            .map(|candidate| candidate.probability)
            .sum::<f64>()
    };
    let regular = build_forecast([0, 1], 45);
    let exploring = build_forecast([0, 1].repeat(20).into_iter().chain(2..7), 45);
    assert!(sum_unvisited_probability(&exploring) > sum_unvisited_probability(&regular));
}

#[test]
fn long_history_overrides_traffic() {
    let charger_map = build_charger_map();
    let forecast = build_forecast([4, 4, 4, 4, 4, 4, 4, 4, 4, 5], 200);
    let candidates = forecast.predict_demand(&charger_map, 0, ALL_USABLE).candidates;
    let favorite = candidates.iter().find(|candidate| candidate.charger == ChargerId(4)).unwrap();
    assert!((favorite.probability - 0.9).abs() < 0.03, "favorite={favorite:?}");
}

#[test]
fn newcomer_gets_credit_in_home_valley_by_traffic() {
    let mut forecast = Forecast::default();
    forecast.set_home_valley(1);
    let parts = split_standard_grant(&forecast, &[]);
    assert!(sum_valley_wh(&parts, 1) > 150_000 && parts[&ChargerId(10)] > parts[&ChargerId(15)], "parts={parts:?}");
}

#[test]
fn tourist_gets_credit_at_busiest_charger_of_every_valley() {
    let parts = split_standard_grant(&Forecast::default(), &[]);
    assert!([0, 10, 20].map(ChargerId).iter().all(|charger| parts[charger] >= 10_000), "parts={parts:?}");
}

#[test]
fn grant_follows_relocated_driver_within_4_visits() {
    let forecast = build_forecast([3, 4].repeat(150).into_iter().chain([23, 24].repeat(2)), 304);
    let parts = split_standard_grant(&forecast, &[]);
    assert!(sum_valley_wh(&parts, 2) > 180_000, "parts={parts:?}");
}

#[test]
fn one_stop_in_another_valley_is_no_relocation() {
    let parts = split_standard_grant(&build_forecast([3, 4].repeat(20).into_iter().chain([23]), 41), &[]);
    assert!(sum_valley_wh(&parts, 0) > 170_000, "parts={parts:?}");
}

#[test]
fn newcomer_gets_credit_across_a_large_valley_without_traffic_figures() {
    for valley_size in [20, 50, 120] {
        let (charger_map, mut forecast) = (ChargerMap::new(vec![Site::default(); valley_size]), Forecast::default());
        forecast.set_home_valley(0);
        let parts = forecast.split_grant(&charger_map, DAY_S, 100_000, &[], ALL_USABLE);
        assert!(parts.iter().all(|&(_, part_wh)| part_wh <= 10_000), "valley_size={valley_size}: parts={parts:?}");
    }
}

#[test]
fn newcomer_gets_most_credit_at_usual_chargers_in_their_order() {
    let (charger_map, mut forecast) = (ChargerMap::new(vec![Site::default(); 50]), Forecast::default());
    forecast.set_usual_chargers(&[30, 7, 12].map(ChargerId));
    let parts = BTreeMap::from_iter(forecast.split_grant(&charger_map, DAY_S, 100_000, &[], ALL_USABLE));
    assert!(
        parts[&ChargerId(30)] > parts[&ChargerId(7)] && parts[&ChargerId(7)] > parts[&ChargerId(12)],
        "parts={parts:?}"
    );
    assert!(parts[&ChargerId(30)] + parts[&ChargerId(7)] + parts[&ChargerId(12)] > 90_000, "parts={parts:?}");
}

#[test]
fn grant_funds_plan_first() {
    let mut forecast = build_forecast([4, 5], 60);
    forecast.add_plan(0, ChargerId(29), 7_050);
    assert_eq!(forecast.split_grant(&build_charger_map(), DAY_S, 7_100, &[], ALL_USABLE), [(ChargerId(29), 7_100)]);
}

#[test]
fn grant_has_no_parts_without_usable_charger() {
    assert_eq!(build_forecast([4], 5).split_grant(&build_charger_map(), DAY_S, 1_000, &[], &|_| false), []);
}

#[test]
fn balanced_holdings_cause_no_transfer() {
    let forecast = build_forecast([4, 4, 5, 6], 60);
    let holdings = build_holdings(&Vec::from_iter(split_standard_grant(&forecast, &[])));
    assert_eq!(forecast.propose_transfers(&build_charger_map(), DAY_S, ChargerId(4), &holdings, ALL_USABLE), []);
}

#[test]
fn surplus_moves_to_empty_charger_only_at_purchase() {
    let (charger_map, forecast) = (build_charger_map(), build_forecast([4, 5], 60));
    let holdings = build_holdings(&[(ChargerId(4), 300_000)]);
    let transfers = forecast.propose_transfers(&charger_map, 0, ChargerId(4), &holdings, ALL_USABLE);
    assert!(
        matches!(
            transfers[0],
            Transfer { source: ChargerId(4), destination: ChargerId(5), amount_wh: 50_000..=150_000 }
        ),
        "transfers={transfers:?}"
    );
}

#[test]
fn surplus_is_requested_from_another_habitual_charger() {
    let holdings = build_holdings(&[(ChargerId(4), 300_000)]);
    let transfers =
        build_forecast([4, 5], 60).propose_transfers(&build_charger_map(), 0, ChargerId(5), &holdings, ALL_USABLE);
    assert!(
        matches!(transfers[0], Transfer { source: ChargerId(4), destination: ChargerId(5), .. }),
        "transfers={transfers:?}"
    );
}

#[test]
fn surplus_stays_if_transfer_would_arrive_after_next_top_up() {
    let holdings = build_holdings(&[(ChargerId(4), 10_000)]);
    assert_eq!(
        build_forecast([4, 5], 60).propose_transfers(&build_charger_map(), 0, ChargerId(4), &holdings, ALL_USABLE),
        []
    );
}

#[test]
fn surplus_stays_where_traffic_is_too_sparse_for_finality() {
    let charger_map = ChargerMap::new(vec![Site { daily_sessions: 0.05, ..Site::default() }; 10]);
    let holdings = build_holdings(&[(ChargerId(4), 300_000)]);
    assert_eq!(build_forecast([4, 5], 60).propose_transfers(&charger_map, 0, ChargerId(4), &holdings, ALL_USABLE), []);
}

#[test]
fn credit_is_recalled_from_disused_charger_unless_it_is_unusable() {
    let (charger_map, forecast) = (build_charger_map(), build_forecast([4, 5], 60));
    let holdings = build_holdings(&[(ChargerId(4), 40_000), (ChargerId(5), 40_000), (ChargerId(29), 200_000)]);
    let transfers = forecast.propose_transfers(&charger_map, 0, ChargerId(4), &holdings, ALL_USABLE);
    assert!(
        matches!(transfers[0], Transfer { source: ChargerId(29), destination: ChargerId(4) | ChargerId(5), .. }),
        "transfers={transfers:?}"
    );
    assert_eq!(
        forecast.propose_transfers(&charger_map, 0, ChargerId(4), &holdings, &|charger| charger != ChargerId(29)),
        []
    );
}

#[test]
fn plan_claims_a_grant_until_it_is_fulfilled_or_expires() {
    let (charger_map, mut forecast) = (build_charger_map(), build_forecast([4, 5], 60));
    forecast.add_plan(0, ChargerId(29), 7_000);
    let is_funded = |forecast: &Forecast, time| {
        forecast.split_grant(&charger_map, time, 7_000, &[], ALL_USABLE) == [(ChargerId(29), 7_000)]
    };
    assert!(is_funded(&forecast, HOUR_S) && !is_funded(&forecast, PLAN_LIFETIME_S));
    forecast.record_visit(HOUR_S, ChargerId(29), SESSION_WH);
    assert!(!is_funded(&forecast, 2 * HOUR_S));
}

#[test]
fn planned_credit_is_not_recalled() {
    let mut forecast = build_forecast([4, 5], 60);
    forecast.add_plan(0, ChargerId(29), 200_000);
    let holdings = build_holdings(&[(ChargerId(4), 40_000), (ChargerId(5), 40_000), (ChargerId(29), 200_000)]);
    let transfers = forecast.propose_transfers(&build_charger_map(), 0, ChargerId(4), &holdings, ALL_USABLE);
    assert!(transfers.iter().all(|transfer| transfer.source != ChargerId(29)), "transfers={transfers:?}");
}

#[test]
fn forecast_is_bounded_and_survives_serialization() {
    let mut forecast = build_forecast(0..5_000, 5_000);
    ChargerId::range(0..5_000).for_each(|charger| forecast.add_plan(0, charger, SESSION_WH));
    let json = serde_json::to_string(&forecast).unwrap();
    assert!(json.len() < 6_000, "length={}", json.len());
    assert_eq!(serde_json::from_str::<Forecast>(&json).unwrap(), forecast);
}

#[test]
fn find_nearest_sorts_by_distance_then_valley() {
    let build_site = |valley, position| Site { valley, position, daily_sessions: 0.0 };
    let positions = [(0, Some((46.0, 8.0))), (1, None), (0, None), (0, Some((47.0, 8.0))), (1, Some((46.0, 9.0)))];
    let charger_map = ChargerMap::new(positions.map(|(valley, position)| build_site(valley, position)).to_vec());
    assert_eq!(
        charger_map.find_nearest(ChargerId(0), [99, 1, 2, 3, 4].map(ChargerId)),
        [4, 3, 2, 1, 99].map(ChargerId)
    );
    assert!((charger_map.get_distance_km(ChargerId(0), ChargerId(3)).unwrap() - 111.2).abs() < 0.1);
}

/// Inputs with extreme values, and with chargers beyond the charger map. Charger 0 is always usable.
#[derive(Debug)]
struct Case {
    charger_map: ChargerMap,
    forecast: Forecast,
    holdings: Vec<Holding>,
    unusable: BTreeSet<ChargerId>,
    time: i64,
}

fn generate_energy_wh() -> impl Strategy<Value = u32> {
    prop_oneof![6 => 0..60_000u32, 2 => 0..300u32, 1 => any::<u32>(), 1 => Just(u32::MAX)]
}

fn generate_case() -> impl Strategy<Value = Case> {
    use proptest::collection::{btree_map, btree_set, vec};
    let time = || prop_oneof![9 => -20 * DAY_S..20 * DAY_S, 1 => any::<i64>()];
    let number = || prop_oneof![0.0..90.0f32, proptest::num::f32::ANY];
    let site = (0..6u32, proptest::option::of((number(), number())), number())
        .prop_map(|(valley, position, daily_sessions)| Site { valley, position, daily_sessions });
    let rows = |max_count| vec((time(), prop_oneof![0..4u32, 0..160u32], generate_energy_wh()), 0..max_count);
    let holdings = btree_map(0..160u32, (generate_energy_wh(), generate_energy_wh()), 0..12);
    (
        vec(site, 1..150).prop_map(ChargerMap::new),
        rows(600),
        rows(4),
        proptest::option::of(0..8u32),
        holdings,
        btree_set(1..160u32, 0..100),
        time(),
    )
        .prop_map(|(charger_map, visits, plans, home_valley, holdings, unusable, time)| {
            let mut forecast = Forecast::default();
            home_valley.into_iter().for_each(|valley| forecast.set_home_valley(valley));
            visits.into_iter().for_each(|(time, charger, requested_wh)| {
                forecast.record_visit(time, ChargerId(charger), requested_wh)
            });
            plans
                .into_iter()
                .for_each(|(time, charger, amount_wh)| forecast.add_plan(time, ChargerId(charger), amount_wh));
            let holdings = holdings.into_iter().map(|(charger, (available_wh, incoming_wh))| Holding {
                charger: ChargerId(charger),
                available_wh,
                incoming_wh,
            });
            Case {
                charger_map,
                forecast,
                holdings: holdings.collect(),
                unusable: unusable.into_iter().map(ChargerId).collect(),
                time,
            }
        })
}

proptest! {
    #![proptest_config(Config {
        cases: 1_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default()
    })]

    #[test]
    fn prediction_is_a_distribution(case in generate_case()) {
        let is_usable = |charger| !case.unusable.contains(&charger);
        let candidates = case.forecast.predict_demand(&case.charger_map, case.time, &is_usable).candidates;
        prop_assert!((candidates.iter().map(|candidate| candidate.probability).sum::<f64>() - 1.0).abs() < 1e-9);
        prop_assert!(candidates.iter().all(|candidate| candidate.probability >= 0.0));
    }

    #[test]
    fn grant_parts_are_valid_and_sum_to_amount(case in generate_case(), amount_wh in generate_energy_wh()) {
        let is_usable = |charger| !case.unusable.contains(&charger);
        let parts = case.forecast.split_grant(&case.charger_map, case.time, amount_wh, &case.holdings, &is_usable);
        prop_assert_eq!(parts.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum::<u64>(), u64::from(amount_wh));
        prop_assert!(parts.len() <= MAX_GRANT_PARTS);
        prop_assert!(parts.is_sorted_by(|a, b| a.0 < b.0));
        prop_assert!(parts.iter().all(|&(charger, part_wh)| part_wh > 0 && is_usable(charger)));
        prop_assert!(parts.iter().filter(|(_, part_wh)| part_wh % STEP_WH != 0).count() <= 1);
    }

    #[test]
    fn transfers_are_valid_and_covered_by_available_credit(case in generate_case(), index: usize) {
        let is_usable = |charger| !case.unusable.contains(&charger);
        let current_charger = case.holdings.get(index % 12).map_or(0, |holding| holding.charger.0);
        let transfers =
            case.forecast.propose_transfers(&case.charger_map, case.time, ChargerId(current_charger), &case.holdings, &is_usable);
        prop_assert!(transfers.len() <= MAX_TRANSFERS);
        let mut remaining_wh: BTreeMap<ChargerId, i64> =
            case.holdings.iter().map(|holding| (holding.charger, i64::from(holding.available_wh))).collect();
        for Transfer { source, destination, amount_wh } in transfers {
            prop_assert!(source != destination && is_usable(source) && is_usable(destination));
            prop_assert!(amount_wh > 0 && amount_wh % STEP_WH == 0);
            *remaining_wh.entry(source).or_default() -= i64::from(amount_wh);
            prop_assert!(remaining_wh[&source] >= 0);
        }
    }
}

#[test]
fn estimated_served_share_rises_with_the_caps() {
    // Every fourth session of a driver is at a charger that they have never used.
    let charger_map = ChargerMap::new(vec![Site::default(); 210]);
    let build_session = |index: u32| {
        let (driver, round) = (index % 10, index / 10);
        let charger = if round % 4 == 3 { driver + 10 * (1 + round / 4) } else { driver };
        PastSession { time: i64::from(index) * HOUR_S, driver, charger: ChargerId(charger), energy_wh: SESSION_WH }
    };
    let sessions = Vec::from_iter((0..800).map(build_session));
    let [without, with_small_caps, with_large_caps] = [0, 2_000, 500_000].map(|cap_wh| {
        let caps_wh = ChargerId::range(0..210).map(|charger| (charger, cap_wh)).collect();
        ServedShareModel::new(&charger_map, &sessions, DriverAssumptions::default())
            .estimate_served_share(&caps_wh, 150_000)
    });
    assert!((0.7..0.85).contains(&without), "without={without}");
    assert!(without < with_small_caps && with_small_caps < 0.95 && with_large_caps > 0.98);
}

#[test]
fn surplus_moves_only_to_a_familiar_charger_and_not_at_the_first_purchase() {
    let (charger_map, holdings) = (build_charger_map(), build_holdings(&[(ChargerId(1), 200_000)]));
    for usual_chargers in [&[ChargerId(1)][..], &[ChargerId(1), ChargerId(2)]] {
        let mut forecast = Forecast::default();
        forecast.set_usual_chargers(usual_chargers);
        for day in 0..2 {
            forecast.record_visit(day * DAY_S, ChargerId(1), SESSION_WH);
            let transfers = forecast.propose_transfers(&charger_map, day * DAY_S, ChargerId(1), &holdings, ALL_USABLE);
            let destinations = Vec::from_iter(transfers.iter().map(|transfer| transfer.destination));
            assert_eq!(destinations, if day == 0 { &[] } else { &usual_chargers[1..] }, "day={day}");
        }
    }
}

#[test]
fn other_regular_valley_needs_repeated_visits_and_a_share_of_all() {
    // The cycle of visits, their count, the current charger, and the expected valley.
    for (chargers, visit_count, current, expected) in [
        (vec![1, 2], 40, 1, None),
        (vec![1, 11], 40, 1, Some(1)),
        (vec![1, 11], 40, 12, Some(0)),
        (vec![1, 11], 2, 1, None),
        (vec![1, 21, 11, 12], 40, 1, Some(1)),
        (vec![1, 2], 40, 25, Some(0)),
        ([vec![1; 19], vec![11]].concat(), 60, 1, None),
    ] {
        let forecast = build_forecast(chargers.clone(), visit_count);
        let charger = forecast.find_other_regular_valley(&build_charger_map(), ChargerId(current));
        let valley = charger.map(|charger| charger.0 / VALLEY_SIZE);
        assert_eq!(valley, expected, "chargers={chargers:?} visit_count={visit_count} current={current}");
    }
}
