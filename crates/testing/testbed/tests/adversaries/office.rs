//! The office's duties and the treasurer's commands around a restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_audit::GrantKind;
use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, Fault, FaultKind};
use cowbridge_testbed::{OfficeCommand, OfficeCommandKind};
use parking_lot::Mutex;

use crate::traces::{BACKBONE, CHARGER_COUNT, REMOTE_VALLEY, Trace};

#[test]
fn retirement_and_replacement_wait_until_the_restored_office_resumes() {
    let find_replacement_day = |trace: &Trace| {
        let mut replay = trace.build_replay();
        replay.scenario.faults.push(Fault { time: DAY_S, until: None, target: 9, kind: FaultKind::Destroy });
        let grants = replay.run_checked(|_, _, _| {}).unwrap().grants;
        grants.iter().find(|grant| grant.kind == GrantKind::Replacement).unwrap().time / DAY_S
    };
    let mut trace = Trace::new();
    let usual_day = find_replacement_day(trace.add_drain(0..30));
    // The backup lacks no record, which the office cannot know. The retirement is due on day 8.
    let delayed_day = find_replacement_day(trace.add_fault(FaultKind::RestoreOffice { age_s: 0 }, 0, 7..18));
    assert_eq!(delayed_day, usual_day + 10);
}

#[test]
fn plans_a_forced_closure_and_enrollments_take_effect_around_a_restore() {
    let mut trace = Trace::new();
    trace.add_tours(1, 0..14, &[ChargerId(9), ChargerId(1)], 1_000).add_drain(0..30);
    // Charger 10 cannot switch, so only a forced closure ends the earlier plans.
    trace.add_fault(FaultKind::Pause, 10, 0..20).add_fault(FaultKind::RestoreOffice { age_s: 3 * DAY_S }, 0, 5..7);
    let publish_plan = |validators| OfficeCommandKind::PublishPlan {
        sets: [("main".into(), Arc::new(QuorumSet::new_flat(5, ChargerId::range(validators))))].into(),
        is_regional: false,
    };
    let enrollment = OfficeCommandKind::EnrollCharger { valley: "main".into() };
    let mut replay = trace.build_replay();
    let commands = [
        (1, publish_plan(1..8)),
        (4, enrollment.clone()),
        (6, publish_plan(2..9)),
        (6, enrollment),
        (8, OfficeCommandKind::ForceClosure),
        (3, OfficeCommandKind::EnrollCharger { valley: "main".into() }),
    ];
    replay.office_commands = commands.map(|(day, kind)| OfficeCommand { time: day * DAY_S, kind }).into();
    let views = Arc::new(Mutex::new(BTreeMap::new()));
    let shared_views = views.clone();
    replay
        .run_checked(move |charger, time, node| {
            let directory = node.get_replica().get_directory();
            let plans = Vec::from_iter(directory.get_plans().list_plans("main").map(|plan| PlanId::Published(plan.0)));
            let is_closed = plans.last() == Some(&directory.get_plans().find_first_open_plan("main"));
            let added_count = directory.list_chargers().count() - CHARGER_COUNT as usize;
            shared_views.lock().insert((charger, time / DAY_S), (plans.len(), is_closed, added_count));
        })
        .unwrap();
    // The enrolment of day 4 is lost with the computer, and the commands of day 6 wait for the end of the hold.
    let views = views.lock();
    assert_eq!([7, 19].map(|day| views[&(ChargerId(1), day)]), [(1, false, 1), (2, true, 2)]);
}

/// Charger 11 is destroyed on day 2, so its retirement is due on day 9. The road opens on day 20, and the record of the
/// office then reaches the validators before the phone with the receipts does.
#[test]
fn retirement_waits_for_receipts_behind_a_closed_road() {
    let mut remote_valley = Trace::new();
    remote_valley.add_tours(1, 0..2, &[ChargerId(10), ChargerId(11)], 1_000).add_tours(2, 0..20, &BACKBONE, 1_000);
    remote_valley.add_tours(1, 20..21, &[ChargerId(10)], 0);
    let mut remote_validators = Trace::new();
    remote_validators.add_tours(1, 0..2, &[ChargerId(11)], 1_000).add_tours(
        1,
        2..20,
        &[ChargerId(10), ChargerId(0)],
        1_000,
    );
    for mut trace in [remote_valley, remote_validators] {
        let mut replay = trace.add_tours(3, 21..22, &[ChargerId(10)], 1_000).add_drain(21..32).build_replay();
        replay.scenario.chargers[10].valley = REMOTE_VALLEY.into();
        replay.scenario.faults.push(Fault { time: 2 * DAY_S, until: None, target: 11, kind: FaultKind::Destroy });
        let grants = replay.run_checked(|_, _, _| {}).unwrap().grants;
        assert!(grants.iter().any(|grant| grant.kind == GrantKind::Replacement));
    }
}
