//! The office's view of validators that phones seldom visit, and of phones that are online.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, DRIVER_COUNT};
use cowbridge_office::PlanReason::LostSlack;
use cowbridge_office::{PlanReason, ValidatorPlanner, ValidatorSets};
use cowbridge_protocol::{ChargerId, DriverId};

use crate::automatic_plans::{DAY_S, ONE_VALLEY, create_cooperative, run_days, sell_daily};
use crate::liveness::{create_small_set, restart_office};

/// Chargers 5 and 6 have one visit, after the others have had `day_count`.
fn run_gap(cooperative: &mut Cooperative, day_count: usize) -> Vec<(String, PlanReason)> {
    [run_days(cooperative, day_count, 0..5), run_days(cooperative, 1, 0..7)].concat()
}

#[test]
fn quiet_validator_is_silent_only_after_a_multiple_of_its_usual_gap() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    for day_count in [0, 5, 5, 20, 6] {
        assert_eq!(run_gap(&mut cooperative, day_count), [], "day_count={day_count}");
    }
    // The second longest gap is six days, so a silence takes 31.5.
    assert_eq!(run_days(&mut cooperative, 31, 0..5), []);
    assert_eq!(run_days(&mut cooperative, 3, 0..5), [("valley".into(), LostSlack)]);
}

#[test]
fn one_long_absence_does_not_delay_the_next_silence() {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
    for (day_count, reachable) in [(1, 0..7), (20, 0..5), (1, 0..7), (9, 0..5)] {
        sell_daily(&mut cooperative, day_count, reachable);
    }
    assert_eq!(ValidatorSets::new(&cooperative.office).list_validators()[0].silent, ["charger-5", "charger-6"]);
}

#[test]
fn planner_learns_how_often_members_are_online_and_keeps_that_over_a_restart() {
    let (mut cooperative, data) = create_small_set();
    let find_interval_days = |cooperative: &mut Cooperative| {
        let roster = ValidatorPlanner::new(&mut cooperative.office).build_planner_roster(cooperative.time);
        roster.build_traffic(&[]).online_interval_s.map(|interval_s| (interval_s as f64 / DAY_S as f64).round() as u32)
    };
    assert_eq!(find_interval_days(&mut cooperative), None);
    for _ in 0..10 {
        // One member counts once a day, however many contacts the phone makes.
        (0..50).for_each(|_| cooperative.office.record_online_member(DriverId(0), cooperative.time));
        sell_daily(&mut cooperative, 1, 0..4);
    }
    restart_office(&mut cooperative, &data);
    assert_eq!(find_interval_days(&mut cooperative), Some(DRIVER_COUNT));
}
