//! Open bugs that the swarm has found. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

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

#[track_caller]
fn assert_logs_converge(actions: &[Action]) {
    let [control, result] = [false, true].map(|is_restored| {
        let actions = actions.iter().filter(|action| is_restored || !matches!(action, Action::RestoreOffice));
        let drain_route = list_honest_parties();
        run_script(&Script {
            is_regional: true,
            is_rollout: false,
            follows_valleys: false,
            actions: actions.cloned().collect(),
            drain_route,
        })
    });
    control.expect("control");
    result.expect("every log converges");
}

/// Seeds 93662 and 97124. The restored office does not know that a set needs the retired validator.
#[test]
#[should_panic(expected = "every log converges: log=4 stalls")]
fn key_change_after_a_restore_excludes_no_validator_that_a_lost_plan_needs() {
    assert_logs_converge(&[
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
#[should_panic(expected = "every log converges: log=4 stalls")]
fn plan_after_a_restore_names_no_validator_whose_retirement_is_lost() {
    assert_logs_converge(&[
        build_full_tour(),
        Action::BackUpOffice,
        Action::Retire(RETIRED),
        build_trip_from_office(ChargerId(1)),
        Action::RestoreOffice,
        build_plan(),
    ]);
}

/// Seed 98797. Three validators fetch the twin's branch again, and no statement is left that names the final one.
#[test]
#[should_panic(expected = "every log converges: log=3 differs")]
fn validators_that_lose_their_data_fetch_the_final_branch_of_a_forked_log() {
    assert_forked_log_survives_lost_quorum(false);
}

/// `is_certified`: a certificate names the final branch before the validators lose their data.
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
        run_script(&Script { is_regional: true, is_rollout: false, follows_valleys: false, actions, drain_route })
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
            actions,
            drain_route: list_honest_parties(),
        })
    });
    control.expect("control");
    result.expect("every log converges");
}
