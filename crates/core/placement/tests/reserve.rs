//! The size of the reserve, and what it refills.

use cowbridge_ids::ChargerId;
use cowbridge_placement::{Candidate, Holding, OnlineHistory, Prediction, ReservePlan, ReservePolicy};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

const DAY_S: i64 = 86_400;

fn estimate_wait_days(contact_times: impl IntoIterator<Item = i64>, time: i64) -> Option<f64> {
    let mut history = OnlineHistory::default();
    contact_times.into_iter().for_each(|time| _ = history.record_contact(time));
    history.estimate_wait_s(time).map(|wait_s| wait_s / DAY_S as f64)
}

/// A driver who buys 15 kWh every third day, at charger n with a probability that falls as 1 / (n + 1).
fn plan_reserve(policy: ReservePolicy, reserve_wh: i64, amounts_wh: &[u32]) -> ReservePlan {
    let build_candidate =
        |index| Candidate { charger: ChargerId(index), probability: 1.0 / f64::from(index + 1) / 2.45, planned_wh: 0 };
    let prediction = Prediction {
        candidates: (0..6).map(build_candidate).collect(),
        mean_session_wh: 15_000.0,
        session_relative_variance: 0.3,
        mean_interval_s: 3.0 * DAY_S as f64,
    };
    let build_holding = |(charger, &available_wh)| Holding { charger, available_wh, incoming_wh: 0 };
    prediction.plan_reserve(policy, reserve_wh, &Vec::from_iter(ChargerId::enumerate(amounts_wh).map(build_holding)))
}

fn build_policy(wait_days: f64) -> ReservePolicy {
    ReservePolicy { wait_s: Some(wait_days * DAY_S as f64), minimum_wh: None }
}

#[test]
fn wait_follows_the_gaps_and_not_the_number_of_contacts() {
    let weekly_times = (0..12).map(|week| week * 7 * DAY_S);
    let bursts = weekly_times.clone().flat_map(|time| (0..240).map(move |minute| time + 60 * minute));
    for wait_days in [estimate_wait_days(weekly_times, 78 * DAY_S), estimate_wait_days(bursts, 78 * DAY_S)] {
        assert!(wait_days.is_some_and(|days| (3.3..3.8).contains(&days)), "wait_days={wait_days:?}");
    }
}

#[test]
fn new_rare_and_ended_contacts_give_no_estimate() {
    assert_eq!(estimate_wait_days([0, 7_200], 7_200), None);
    assert_eq!(estimate_wait_days((0..9).map(|month| month * 30 * DAY_S), 240 * DAY_S), None);
    assert_eq!(estimate_wait_days([0, 12 * DAY_S], 12 * DAY_S), None);
    let estimate_on_day = |day| estimate_wait_days((0..=30).map(|day| day * DAY_S), day * DAY_S);
    assert_eq!([36, 38].map(|day| estimate_on_day(day).is_some()), [true, false]);
}

#[test]
fn reserve_grows_with_the_frequency_of_contacts() {
    let [often, rarely] = [1.0, 4.0].map(|days| plan_reserve(build_policy(days), 200_000, &[]));
    assert!(often.target_wh > rarely.target_wh && rarely.target_wh >= rarely.minimum_wh && rarely.minimum_wh >= 15_000);
    let offline = ReservePolicy { wait_s: None, minimum_wh: None };
    assert_eq!(plan_reserve(offline, 200_000, &[]), ReservePlan::default());
}

#[test]
fn emptied_charger_is_refilled_first_from_credit_that_is_of_no_use_elsewhere() {
    let plan = plan_reserve(build_policy(2.0), 20_000, &[0, 30_000, 25_000, 20_000, 20_000, 15_000, 60_000]);
    assert_eq!((plan.refills_wh[0].0, plan.surpluses_wh[0]), (ChargerId(0), (ChargerId(6), 60_000)));
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() })]

    #[test]
    fn plan_recalls_only_held_credit_and_no_charger_both_gives_and_gets(
        wait_days in 0.0..7.0,
        minimum_wh in prop::option::of(0..500_000_u32),
        reserve_wh in -50_000..400_000_i64,
        amounts_wh in prop::collection::vec(0..200_000_u32, 0..9),
    ) {
        let plan = plan_reserve(ReservePolicy { minimum_wh, ..build_policy(wait_days) }, reserve_wh, &amounts_wh);
        for (charger, surplus_wh) in plan.surpluses_wh {
            prop_assert!(surplus_wh <= amounts_wh[charger.to_index()]);
            prop_assert!(plan.refills_wh.iter().all(|refill| refill.0 != charger));
        }
    }
}
