//! Which chargers the office plans with, and when it leaves a set alone.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_fba::{QuorumPolicy, QuorumSet};
use cowbridge_harness::{Cooperative, Founding, open_empty_office, run_contact};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::PlanReason::{self, LostSlack, MoreTolerance};
use cowbridge_office::{LedgerDuty, Office, PlanPublisher, Replacements, ValidatorPlanner, ValidatorSets};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{ChargerId, DriverId, ValidatorPolicy};
use cowbridge_storage::MemoryDisk;

use crate::liveness::{open_office, restart_office};

pub const DAY_S: i64 = 86_400;

pub static ONE_VALLEY: LazyLock<Founding> = LazyLock::new(|| Founding::new(7));
static TWO_VALLEYS: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[5, 2]));

/// Every valley has `set`, and the office plans by itself.
pub fn create_cooperative(founding: &'static Founding, set: QuorumSet) -> Cooperative {
    let (mut cooperative, policy) = (Cooperative::new(founding), QuorumPolicy::from(set));
    for machine in &mut cooperative.machines {
        machine.policy = policy.clone();
        machine.restart(0);
    }
    cooperative.office = open_empty_office(founding, policy, 0);
    ValidatorPlanner::new(&mut cooperative.office)
        .set_validator_policy(ValidatorPolicy { is_automatic: true, valley_tolerance: 0 }, 0)
        .unwrap();
    cooperative
}

/// Each day sells at the `reachable` chargers, and brings their updates to the office.
pub fn sell_daily(cooperative: &mut Cooperative, day_count: usize, reachable: Range<u32>) {
    let chargers = Vec::from_iter(ChargerId::range(reachable));
    for _ in 0..day_count {
        cooperative.time += DAY_S;
        chargers.iter().for_each(|&charger| _ = cooperative.buy_energy(DriverId(0), charger, 100).unwrap());
        cooperative.gossip_among(&chargers);
        cooperative.send_courier_to_office();
    }
}

/// Lets the office plan, and gives the courier its plans.
pub fn plan_validators(cooperative: &mut Cooperative) -> Vec<(String, PlanReason)> {
    let Cooperative { office, time, .. } = cooperative;
    if let Some(task) = ValidatorPlanner::new(office).prepare_planning(*time) {
        ValidatorPlanner::new(office)
            .submit_proposal(task.build_proposal(|_| Ok::<_, Infallible>(Vec::new())))
            .unwrap();
    }
    let plans = ValidatorPlanner::new(office).publish_proposal(*time).unwrap();
    cooperative.send_courier_to_office();
    plans.into_iter().map(|plan| (plan.valley, plan.reason)).collect()
}

/// Like [`sell_daily`], but the office plans after each day. Returns its plans.
pub fn run_days(cooperative: &mut Cooperative, day_count: usize, reachable: Range<u32>) -> Vec<(String, PlanReason)> {
    let run_day = |_| {
        sell_daily(cooperative, 1, reachable.clone());
        plan_validators(cooperative)
    };
    (0..day_count).flat_map(run_day).collect()
}

pub fn sell_with_clock_at(cooperative: &mut Cooperative, charger: usize, time: i64) {
    let plug_in = PlugIn { time, ..cooperative.plan_plug_in(100) };
    let machine = &mut cooperative.machines[charger];
    run_contact(&mut cooperative.phones[1], &mut machine.charger, plug_in, usize::MAX).outcome.sale.unwrap().unwrap();
    machine.close_sessions(time);
    cooperative.plug_in(DriverId(1), ChargerId(0), 0, usize::MAX);
}

pub fn list_candidates(cooperative: &mut Cooperative) -> Vec<ChargerId> {
    let traffic =
        ValidatorPlanner::new(&mut cooperative.office).build_planner_roster(cooperative.time).build_traffic(&[]);
    ChargerId::range(0..cooperative.machines.len() as u32)
        .filter(|id| !traffic.excluded_chargers.contains(id))
        .collect()
}

#[test]
fn cut_off_office_replaces_no_validators_while_they_become_silent_one_after_another() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    for (day_count, reachable) in [(1, 0..7), (2, 0..5), (10, 0..3)] {
        assert_eq!(run_days(&mut cooperative, day_count, reachable.clone()), [], "reachable={reachable:?}");
    }
}

#[test]
fn late_signatures_from_before_a_closure_do_not_show_that_a_quorum_is_running() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    run_days(&mut cooperative, 1, 0..7);
    run_days(&mut cooperative, 3, 0..5);
    for charger in [3, 4].map(ChargerId) {
        cooperative.buy_energy(DriverId(2), charger, 100).unwrap();
    }
    run_days(&mut cooperative, 3, 0..3);
    cooperative.plug_in(DriverId(2), ChargerId(0), 0, usize::MAX);
    assert_eq!(run_days(&mut cooperative, 20, 0..3), []);
}

/// Two validators stop after day 0, and all chargers' clocks are behind. `prepare_office` runs before each day's contact.
fn find_replacement_day(mut prepare_office: impl FnMut(&mut Cooperative)) -> Option<u32> {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    let mut run_day = |day: u32| {
        cooperative.time += DAY_S;
        cooperative.buy_energy(DriverId(0), ChargerId(0), 100).unwrap();
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..if day == 0 { 7 } else { 5 })));
        cooperative.time += 100 * DAY_S;
        prepare_office(&mut cooperative);
        cooperative.send_courier_to_office();
        let plans = plan_validators(&mut cooperative);
        cooperative.time -= 100 * DAY_S;
        plans
    };
    (0..30).find(|&day| !run_day(day).is_empty())
}

#[test]
fn silent_validators_are_replaced_two_weeks_later_if_all_clocks_are_behind() {
    assert_eq!(find_replacement_day(|_| {}), Some(1 + 7 + 14));
}

#[test]
fn daily_restart_of_the_office_does_not_postpone_a_replacement() {
    let (data, mut secure) = (MemoryDisk::new(), MemoryDisk::new());
    provision_identity(&mut secure, &ONE_VALLEY.office_identity).unwrap();
    // Each start follows the contact of the day before.
    let mut start_time = 0;
    let restart_office = |Cooperative { office, time, .. }: &mut Cooperative| {
        let (disks, validator_policy) =
            (Disks { data: Box::new(data.clone()), secure: Box::new(secure.clone()) }, office.get_validator_policy());
        *office = Office::open(ONE_VALLEY.network.clone(), office.get_node().get_policy().clone(), disks, start_time)
            .unwrap();
        start_time = *time;
        ValidatorPlanner::new(office).set_validator_policy(validator_policy, 0).unwrap();
    };
    assert_eq!(find_replacement_day(restart_office), Some(1 + 7 + 14));
}

#[test]
fn office_with_a_wrong_clock_replaces_silent_validators_despite_daily_restarts() {
    let (data, mut secure) = (MemoryDisk::new(), MemoryDisk::new());
    provision_identity(&mut secure, &ONE_VALLEY.office_identity).unwrap();
    let restart_office = |Cooperative { office, time, .. }: &mut Cooperative| {
        let (disks, validator_policy) =
            (Disks { data: Box::new(data.clone()), secure: Box::new(secure.clone()) }, office.get_validator_policy());
        *office =
            Office::open(ONE_VALLEY.network.clone(), office.get_node().get_policy().clone(), disks, *time).unwrap();
        ValidatorPlanner::new(office).set_validator_policy(validator_policy, 0).unwrap();
    };
    assert!(find_replacement_day(restart_office).is_some());
}

#[test]
fn validators_that_return_one_after_another_are_not_replaced() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    for (day_count, reachable) in [(1, 0..7), (10, 0..3), (1, 0..5), (1, 0..6), (5, 0..7)] {
        assert_eq!(run_days(&mut cooperative, day_count, reachable.clone()), [], "reachable={reachable:?}");
    }
    cooperative.converge();
}

#[test]
fn validators_that_do_not_return_with_the_others_are_replaced_after_three_days() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    run_days(&mut cooperative, 1, 0..7);
    run_days(&mut cooperative, 10, 0..3);
    assert_eq!(run_days(&mut cooperative, 3, 0..5), []);
    assert_eq!(run_days(&mut cooperative, 1, 0..5), [("valley".into(), LostSlack)]);
}

#[test]
fn valley_behind_a_closed_road_keeps_its_validators() {
    let mut cooperative = create_cooperative(&TWO_VALLEYS, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    run_days(&mut cooperative, 1, 0..7);
    assert_eq!(run_days(&mut cooperative, 12, 0..5), [("valley-0".into(), LostSlack)]);
    let plans = [run_days(&mut cooperative, 1, 0..6), run_days(&mut cooperative, 5, 0..7)].concat();
    assert!(plans.iter().all(|(valley, _)| valley == "valley-0"), "{plans:?}");
    cooperative.converge();
}

#[test]
fn validators_that_lag_in_one_valley_are_dropped_once_and_only_there() {
    let mut cooperative = create_cooperative(&TWO_VALLEYS, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    // These two do not follow the plans of valley-1, and so back none of its later entries.
    for machine in &mut cooperative.machines[3..5] {
        machine.policy.plan_consent.is_pinned = true;
        machine.restart(0);
    }
    for set in [QuorumSet::new_flat(4, ChargerId::range(1..7)), QuorumSet::new_flat(5, ChargerId::range(0..7))] {
        let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley-1", &set)].into(), true).unwrap();
        PlanPublisher::new(&mut cooperative.office).publish_plans(plans, 0).unwrap();
    }
    assert_eq!(run_days(&mut cooperative, 20, 0..7), [("valley-1".into(), LostSlack)]);
}

/// The owners of the first three chargers refuse plans that tolerate fewer liars than `min_fault_tolerance`.
pub fn set_min_tolerances(cooperative: &mut Cooperative, min_fault_tolerance: u32) {
    for machine in &mut cooperative.machines[..3] {
        machine.policy.plan_consent.min_fault_tolerance = min_fault_tolerance;
        machine.restart(0);
    }
}

#[test]
fn plan_that_its_own_validators_would_block_waits_for_their_consent() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    let data = MemoryDisk::new();
    open_office(&mut cooperative, &data);
    set_min_tolerances(&mut cooperative, 2);
    run_days(&mut cooperative, 1, 0..7);
    assert_eq!(run_days(&mut cooperative, 30, 0..5), []);

    restart_office(&mut cooperative, &data);
    let set = QuorumSet::new_flat(4, ChargerId::range(0..5));
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley", &set)].into(), true).unwrap();
    let error = ValidatorPlanner::new(&mut cooperative.office).require_usable_plans(&plans).unwrap_err();
    assert!(error.to_string().contains("(refuses this plan)"), "{error}");

    set_min_tolerances(&mut cooperative, 1);
    assert_eq!(run_days(&mut cooperative, 3, 0..5), [("valley".into(), LostSlack)]);
    cooperative.converge();
}

#[test]
fn new_consent_survives_a_kill_of_the_office_right_after_its_contact() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    let data = MemoryDisk::new();
    open_office(&mut cooperative, &data);
    sell_daily(&mut cooperative, 1, 0..7);
    set_min_tolerances(&mut cooperative, 2);
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..7)));
    cooperative.send_courier_to_office();
    open_office(&mut cooperative, &data);
    assert_eq!(cooperative.office.get_monitor().get_plan_consents().len(), 3);
}

pub fn is_review_due(cooperative: &mut Cooperative) -> bool {
    let task = ValidatorPlanner::new(&mut cooperative.office).prepare_planning(cooperative.time);
    task.is_some_and(|task| task.build_proposal(|_| Err(())).is_err())
}

#[test]
fn first_search_for_faster_sets_waits_for_two_weeks_of_final_sessions() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    for (day_count, expects_review) in [(17, false), (1, true)] {
        sell_daily(&mut cooperative, day_count, 0..7);
        assert_eq!(is_review_due(&mut cooperative), expects_review, "day={}", cooperative.time / DAY_S);
    }
}

#[test]
fn traffic_of_a_past_closure_is_not_searched_for_faster_sets() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    sell_daily(&mut cooperative, 8, 0..7);
    sell_daily(&mut cooperative, 10, 0..3);
    for (day_count, expects_review) in [(1, false), (28, false), (4, true)] {
        sell_daily(&mut cooperative, day_count, 0..7);
        assert_eq!(is_review_due(&mut cooperative), expects_review, "day={}", cooperative.time / DAY_S);
    }
}

#[test]
fn cut_off_office_plans_without_the_chargers_that_it_no_longer_hears() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    sell_daily(&mut cooperative, 1, 0..7);
    sell_daily(&mut cooperative, 9, 0..1);
    assert_eq!(list_candidates(&mut cooperative), [ChargerId(0)]);
}

#[test]
fn charger_whose_clock_was_ahead_is_no_candidate_once_it_stops() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    sell_with_clock_at(&mut cooperative, 6, 3_000 * DAY_S);
    sell_daily(&mut cooperative, 1, 0..4);
    assert_eq!(list_candidates(&mut cooperative), [0, 1, 2, 3, 6].map(ChargerId));
    sell_daily(&mut cooperative, 8, 0..4);
    assert_eq!(list_candidates(&mut cooperative), [0, 1, 2, 3].map(ChargerId));
}

#[test]
fn charger_whose_clock_is_behind_is_a_candidate_while_it_sells() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    cooperative.time = 100 * DAY_S;
    sell_with_clock_at(&mut cooperative, 6, DAY_S);
    sell_daily(&mut cooperative, 1, 0..4);
    assert_eq!(list_candidates(&mut cooperative), [0, 1, 2, 3, 6].map(ChargerId));
}

#[test]
fn dropped_validator_is_chosen_again_once_it_sells() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    run_days(&mut cooperative, 1, 0..4);
    assert_eq!(run_days(&mut cooperative, 12, 0..3), [("valley".into(), LostSlack)]);
    assert_eq!(run_days(&mut cooperative, 2, 0..4), [("valley".into(), MoreTolerance)]);
}

/// A charger that has heard of the first plan only switches to that one, which must then decide its next switch.
#[test]
fn retirement_waits_for_a_plan_that_logs_have_yet_to_pass_through() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    for set in [QuorumSet::new_flat(5, ChargerId::range(0..7)), QuorumSet::new_flat(3, ChargerId::range(0..4))] {
        let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley", &set)].into(), true).unwrap();
        PlanPublisher::new(&mut cooperative.office).publish_plans(plans, 0).unwrap();
    }
    Replacements::new(&mut cooperative.office).set_retiring_chargers([4, 5, 6].map(ChargerId).into());
    assert_eq!(ValidatorPlanner::new(&mut cooperative.office).list_dependent_valleys(ChargerId(6)), ["valley"]);
    sell_daily(&mut cooperative, 3, 0..7);
    assert_eq!(ValidatorPlanner::new(&mut cooperative.office).list_dependent_valleys(ChargerId(6)), [""; 0]);
}

#[test]
fn office_closes_no_plan_by_itself_while_a_silent_charger_has_not_switched() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    run_days(&mut cooperative, 1, 0..7);
    assert_eq!(run_days(&mut cooperative, 20, 0..5), [("valley".into(), LostSlack)]);
    cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time + 365 * DAY_S).unwrap();
    assert!(ValidatorSets::new(&cooperative.office).list_validators()[0].has_earlier_open_plan);
    assert_eq!(PlanPublisher::new(&mut cooperative.office).close_plans(true, cooperative.time).unwrap(), ["valley"]);
}
