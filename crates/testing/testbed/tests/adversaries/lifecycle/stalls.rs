//! Stalls that the swarm has found. Where only an abandonment ends one, the test first shows the stall.

use cowbridge_protocol::ChargerId;

use super::actions::{Action, BUSY_VALLEY, CHARGER_COUNT, Party, Script, TAMPERED};
use super::execution::run_script;

/// It shares a set of four with the tampered charger, which is silent.
const RETIRED: ChargerId = ChargerId(10);

fn build_plan() -> Action {
    Action::PublishPlan { valley: BUSY_VALLEY, validators: vec![TAMPERED, ChargerId(7), ChargerId(9), RETIRED] }
}

fn list_honest_parties() -> Vec<Party> {
    let chargers = ChargerId::range(0..CHARGER_COUNT).filter(|&charger| charger != TAMPERED);
    chargers.map(Party::Charger).chain([Party::Office]).collect()
}

fn build_full_tour() -> Action {
    Action::Gossip { route: list_honest_parties(), tour_count: 4 }
}

fn build_trip_from_office(charger: ChargerId) -> Action {
    Action::Gossip { route: vec![Party::Office, Party::Charger(charger)], tour_count: 2 }
}

/// The logs converge without the restore in `actions`, and with it only after the treasurer's decision.
#[track_caller]
fn assert_abandonment_ends_stall(mut actions: Vec<Action>) {
    let run_actions = |actions| {
        let drain_route = list_honest_parties();
        run_script(&Script {
            is_regional: true,
            is_rollout: false,
            follows_valleys: false,
            small_disk_chargers: Vec::new(),
            actions,
            drain_route,
        })
    };
    let control = actions.iter().filter(|action| !matches!(action, Action::RestoreOffice));
    run_actions(control.cloned().collect()).expect("control");
    assert!(run_actions(actions.clone()).unwrap_err().to_string().contains("log=4 stalls"));
    let chargers = ChargerId::range(0..CHARGER_COUNT).filter(|&id| id != TAMPERED && id != RETIRED).collect();
    actions.extend([
        build_full_tour(),
        Action::ResumeOffice,
        build_full_tour(),
        Action::PublishPlan { valley: BUSY_VALLEY, validators: [4, 7, 8, 9].map(ChargerId).into() },
        Action::Abandon { chargers, lost_validators: Vec::new() },
        build_full_tour(),
    ]);
    // A restored office first has the indexes of the successors reserved.
    actions.extend_from_within(actions.len() - 2..);
    run_actions(actions).expect("every log converges");
}

/// Seeds 93662 and 97124. The restored office does not know that a set needs the retired validator.
#[test]
fn logs_continue_after_a_key_change_has_excluded_a_validator_of_a_lost_plan() {
    assert_abandonment_ends_stall(vec![
        build_full_tour(),
        Action::BackUpOffice,
        build_plan(),
        build_trip_from_office(RETIRED),
        Action::RestoreOffice,
        Action::Retire(RETIRED),
        Action::Gossip { route: vec![Party::Office], tour_count: 2 },
    ]);
}

/// Seed 97139. The restored office does not know that a key change has excluded the validator.
#[test]
fn logs_continue_after_a_plan_has_named_a_validator_whose_retirement_is_lost() {
    assert_abandonment_ends_stall(vec![
        build_full_tour(),
        Action::BackUpOffice,
        Action::Retire(RETIRED),
        build_trip_from_office(ChargerId(1)),
        Action::RestoreOffice,
        build_plan(),
    ]);
}

/// An open bug. Remove `should_panic` together with it. The restored office retires a validator of the lost plan.
#[test]
#[should_panic(expected = "a lost plan stalls no log")]
fn logs_converge_without_an_abandonment_after_a_restore_has_lost_a_plan() {
    let [control, error] = [false, true].map(|is_restored| {
        let mut actions = vec![build_full_tour(), Action::BackUpOffice, build_plan(), build_trip_from_office(RETIRED)];
        actions.extend(is_restored.then_some(Action::RestoreOffice));
        actions.extend([Action::Retire(RETIRED), Action::Gossip { route: vec![Party::Office], tour_count: 2 }]);
        let script = Script {
            is_regional: true,
            is_rollout: false,
            follows_valleys: false,
            small_disk_chargers: Vec::new(),
            actions,
            drain_route: list_honest_parties(),
        };
        run_script(&script).err().map(|error| error.to_string())
    });
    assert_eq!(control, None, "control");
    assert!(error.as_ref().is_none_or(|message| message.contains("log=4 stalls")), "error={error:?}");
    assert_eq!(error, None, "a lost plan stalls no log");
}

/// Seed 98797. Three validators fetch the twin's branch again, and no statement is left that names the final one.
#[test]
fn abandonment_ends_the_wait_for_a_quorum_that_has_lost_its_data() {
    assert_forked_log_survives_lost_quorum(false);
}

/// `is_certified`: a certificate names the final branch before the validators lose their data. Otherwise
/// the treasurer abandons the log.
pub(super) fn assert_forked_log_survives_lost_quorum(is_certified: bool) {
    let build_route = |indexes: &[u32]| Vec::from_iter(indexes.iter().map(|&index| Party::Charger(ChargerId(index))));
    let [control, result] = [false, true].map(|is_quorum_lost| {
        let tour = Action::Gossip { route: build_route(&[4, 3, 2, 9, 0, 7, 8, 6, 1, 5, 10]), tour_count: 4 };
        // Another log's entries use up the round's checkpoint.
        let mut actions = if is_certified { Vec::new() } else { vec![Action::FillBlock(ChargerId(4)), tour.clone()] };
        actions.extend([
            Action::FillBlock(TAMPERED),
            tour,
            Action::SwapTwins,
            Action::Gossip { route: vec![Party::Charger(TAMPERED), Party::Office], tour_count: 1 },
        ]);
        for validator in [2, 0] {
            let trip = Action::Gossip { route: build_route(&[validator, 9]), tour_count: 1 };
            actions.extend([Action::LoseData(ChargerId(validator)), trip]);
        }
        actions.extend(is_quorum_lost.then_some(Action::LoseData(ChargerId(1))));
        let drain_route = [build_route(&[7, 4, 5, 9, 10]), vec![Party::Office], build_route(&[1, 2, 0, 8, 6])].concat();
        let mut script = Script {
            is_regional: true,
            is_rollout: false,
            follows_valleys: false,
            small_disk_chargers: Vec::new(),
            actions,
            drain_route,
        };
        if is_quorum_lost && !is_certified {
            assert!(run_script(&script).unwrap_err().to_string().contains("log=3 differs"));
            script.actions.push(Action::Gossip { route: script.drain_route.clone(), tour_count: 4 });
            script.actions.push(Action::Abandon { chargers: vec![TAMPERED], lost_validators: Vec::new() });
        }
        run_script(&script)
    });
    control.expect("control");
    result.expect("every log converges");
}

/// Seed 120177. Only unissued chargers can complete the set.
#[test]
fn key_change_excludes_no_validator_that_a_plan_of_unissued_chargers_needs() {
    let list_parties = |indexes: &[u32]| Vec::from_iter(indexes.iter().map(|&index| Party::Charger(ChargerId(index))));
    let validators = vec![TAMPERED, ChargerId(5), ChargerId(4), ChargerId(7)];
    let [control, result] = [true, false].map(|is_issued_first| {
        let mut actions = vec![
            Action::IssueKey(ChargerId(5)),
            Action::RestoreOffice,
            Action::PublishPlan { valley: BUSY_VALLEY, validators: validators.clone() },
        ];
        actions.extend([4, 7].map(ChargerId).map(Action::IssueKey).into_iter().filter(|_| is_issued_first));
        actions.extend([
            Action::Gossip { route: [vec![Party::Office], list_parties(&[7, 5, 3, 4])].concat(), tour_count: 4 },
            Action::Retire(ChargerId(5)),
            build_trip_from_office(ChargerId(0)),
            build_trip_from_office(ChargerId(6)),
        ]);
        run_script(&Script {
            is_regional: true,
            is_rollout: true,
            follows_valleys: false,
            small_disk_chargers: Vec::new(),
            actions,
            drain_route: list_honest_parties(),
        })
    });
    control.expect("control");
    result.expect("every log converges");
}
