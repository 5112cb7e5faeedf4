//! Plans and alarms in a cooperative whose treasurer has declared a road.

use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding};
use cowbridge_office::PlanReason::{FirstPlan, MoreTolerance, RoadClosure};
use cowbridge_office::{AlarmKind, AlarmMonitor, LedgerDuty, ValidatorPlanner, ValidatorSets};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_scenario::{Road, Season};

use crate::automatic_plans::{DAY_S, create_cooperative, is_review_due, plan_validators, run_days, sell_daily};

/// Only valley-0 can fill a set of 69.
static LARGE: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[69, 3]));
static SMALL: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 4]));
pub static ROLLOUT: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[8, 4]).defer_first_plans());

/// Declares a road that cuts off valley-1.
pub fn declare_road(cooperative: &mut Cooperative, closed_days: Option<Range<i64>>, min_tolerance: Option<u8>) {
    let season = closed_days.map(|days| Season {
        closing_time: days.start * DAY_S,
        opening_time: days.end * DAY_S,
        is_yearly: true,
    });
    let road = Road { name: "pass".into(), valleys: ["valley-1".into()].into(), season, min_tolerance };
    cooperative.office.declare_roads(&[road], false, cooperative.time).unwrap();
}

fn list_alarm_kinds(cooperative: &Cooperative) -> Vec<AlarmKind> {
    AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time).into_iter().map(|alarm| alarm.kind).collect()
}

fn list_tolerances(cooperative: &Cooperative) -> Vec<usize> {
    ValidatorSets::new(&cooperative.office).list_validators().iter().map(|row| row.byzantine_tolerance).collect()
}

pub fn is_log_final(cooperative: &Cooperative, log: u32) -> bool {
    let (log, replica) = (ChargerId(log), cooperative.machines[log as usize].get_node().get_replica());
    replica.get_final_length(log) == replica.get_held_length(log)
}

fn create_small_cooperative() -> Cooperative {
    create_cooperative(&SMALL, QuorumSet::new_flat(7, ChargerId::range(0..10)))
}

#[test]
fn larger_side_is_handed_over_two_weeks_before_the_season_at_the_same_tolerance() {
    let mut cooperative = create_cooperative(&LARGE, QuorumSet::new_flat(43, ChargerId::range(3..72)));
    declare_road(&mut cooperative, Some(17..100), None);
    // The validators sign statements. The other chargers show by a sale that they run.
    let plans = [(); 4].map(|()| {
        cooperative.time += DAY_S;
        (0..3).for_each(|index| _ = cooperative.buy_energy(DriverId(index), ChargerId(index), 100).unwrap());
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..72)));
        cooperative.send_courier_to_office();
        plan_validators(&mut cooperative)
    });
    assert_eq!(plans, [vec![], vec![], vec![("valley-0".into(), RoadClosure)], vec![]]);
    let valley = cooperative.office.get_node().list_plan_statuses().next().unwrap();
    assert_eq!(valley.quorum_set, QuorumSet::new_flat(43, ChargerId::range(0..69)));
    assert_eq!((valley.unswitched_logs, list_tolerances(&cooperative)), (vec![], vec![16, 16]));
}

#[test]
fn signed_tolerance_keeps_the_smaller_side_final_and_ends_with_the_season() {
    let mut cooperative = create_small_cooperative();
    declare_road(&mut cooperative, Some(16..28), Some(1));
    assert_eq!(run_days(&mut cooperative, 15, 0..10), [("valley-1".into(), RoadClosure)]);
    assert_eq!((list_tolerances(&cooperative), list_alarm_kinds(&cooperative)), (vec![3, 1], vec![]));
    for _ in 0..12 {
        cooperative.time += DAY_S;
        cooperative.buy_energy(DriverId(1), ChargerId(6), 100).unwrap();
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(6..10)));
        assert!(is_log_final(&cooperative, 6));
    }
    assert_eq!(run_days(&mut cooperative, 3, 0..10), [("valley-1".into(), MoreTolerance)]);
    assert_eq!(list_tolerances(&cooperative), [3, 3]);
}

#[test]
fn side_without_a_signed_tolerance_waits_and_raises_no_false_alarm() {
    for (closed_days, expected_kinds) in [(Some(2..40), vec![]), (None, vec![AlarmKind::RoadClosed])] {
        let mut cooperative = create_small_cooperative();
        declare_road(&mut cooperative, closed_days, None);
        assert_eq!(run_days(&mut cooperative, 1, 0..10), []);
        assert_eq!(run_days(&mut cooperative, 20, 0..6), []);
        assert_eq!(list_alarm_kinds(&cooperative), expected_kinds);
        let entry = AlarmMonitor::new(&cooperative.office).list_finality(cooperative.time).remove(0).oldest_entry;
        assert_eq!(entry.unwrap().format_cause(), "the opening of pass");
        assert_eq!(run_days(&mut cooperative, 4, 0..10), []);
        assert!(is_log_final(&cooperative, 0) && list_alarm_kinds(&cooperative).is_empty());
    }
}

/// Without the declaration, the office replaces the two silent validators by a set that tolerates fewer liars.
#[test]
fn validators_behind_a_declared_road_are_not_replaced_at_the_cost_of_tolerance() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[5, 2]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    declare_road(&mut cooperative, None, None);
    run_days(&mut cooperative, 1, 0..7);
    assert_eq!(run_days(&mut cooperative, 12, 0..5), []);
    assert!(is_log_final(&cooperative, 0));

    let mut planner = ValidatorPlanner::new(&mut cooperative.office);
    let roster = planner.build_planner_roster(cooperative.time);
    let plan = cowbridge_slices::plan_regional(&roster.build_traffic(&[]), 1);
    let mut sets = roster.extract_sets(&plan);
    planner.retain_sets_despite_roads(&mut sets, &roster, cooperative.time);
    assert_eq!(sets, [].into(), "nor does a manual plan replace them");
}

#[test]
fn rollout_hands_no_valley_to_validators_behind_a_road_that_has_just_closed() {
    let [control, is_final] = [false, true].map(|is_declared| {
        let mut cooperative = Cooperative::new(&ROLLOUT);
        cooperative.hold_all_keys();
        let installed = [0, 4, 5, 6, 8, 9, 10, 11].map(ChargerId);
        installed.iter().for_each(|&charger| cooperative.issue_key(charger));
        installed.iter().for_each(|&charger| _ = cooperative.buy_energy(DriverId(0), charger, 100).unwrap());
        cooperative.gossip_among(&installed);
        cooperative.send_courier_to_office();
        cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
        if is_declared {
            declare_road(&mut cooperative, Some(0..100), None);
        }
        assert_eq!(plan_validators(&mut cooperative), ["valley-0", "valley-1"].map(|name| (name.into(), FirstPlan)));
        (0..2).for_each(|_| cooperative.gossip_among(&installed[..4]));
        is_log_final(&cooperative, 4)
    });
    assert_eq!((control, is_final), (false, true));
}

#[test]
fn review_that_can_return_sets_waits_until_32_days_after_the_season() {
    for (closed_days, expected_day) in [(None, 18), (Some(2..10), 10 + 32)] {
        let mut cooperative = create_small_cooperative();
        closed_days.into_iter().for_each(|days| declare_road(&mut cooperative, Some(days), None));
        for day in 1..=expected_day {
            cooperative.time = (day - 1) * DAY_S;
            sell_daily(&mut cooperative, 1, 0..10);
            assert_eq!(is_review_due(&mut cooperative), day == expected_day, "day={day}");
        }
    }
}
