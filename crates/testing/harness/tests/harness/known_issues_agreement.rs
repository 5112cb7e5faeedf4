//! Open bugs of voting, plans and proofs. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedPhone};
use cowbridge_office::{ChargerLifecycle, PlanPublisher, Replacements, ValidatorSets};
use cowbridge_protocol::{ChargerId, DriverId, Scope};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};

use crate::automatic_plans::{DAY_S, ONE_VALLEY, create_cooperative, run_days, set_min_tolerances};

/// The only Byzantine charger. It is one of the four founding validators.
const TAMPERED: ChargerId = ChargerId(3);
const HONEST_VALIDATORS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];

static EIGHT_CHARGERS: LazyLock<Founding> = LazyLock::new(|| Founding::new(8));

fn publish_plan(cooperative: &mut Cooperative, validators: [ChargerId; 4]) {
    let sets = [("valley", &QuorumSet::new_flat(3, validators))];
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&sets.into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
}

/// Gossips for longer than every timeout in the node.
fn gossip_for_two_weeks(cooperative: &mut Cooperative, chargers: &[ChargerId]) {
    for _ in 0..14 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(chargers);
        cooperative.time += DAY_S;
    }
}

fn deliver_branch(cooperative: &mut Cooperative, charger: ChargerId, branch: &Branch) {
    let node = cooperative.machines[charger].charger.get_node_mut();
    node.receive_segments(&branch.encode()).unwrap();
    node.commit(cooperative.time).unwrap();
}

/// Validator 1 gets the first entry of the tampered log, a payment. Only validator 0 gets the second, and echoes it.
fn echo_withheld_entry(loses_data: bool) -> Cooperative {
    let (mut cooperative, mut branch) = (Cooperative::default(), Branch::new(Founding::get_default(), TAMPERED));
    cooperative.gossip_among(&HONEST_VALIDATORS);
    for charger in [1, 0].map(ChargerId) {
        branch.append_payment(DriverId(0), 1_000, DriverId(0));
        deliver_branch(&mut cooperative, charger, &branch);
    }
    assert_eq!(cooperative.machines[0].get_node().get_log_status(TAMPERED).unwrap().voted, 2);
    if loses_data {
        cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    }
    cooperative
}

#[test]
#[should_panic(expected = "three honest validators of four finalize the payment")]
fn validator_that_loses_its_data_votes_for_the_prefix_of_its_lost_echo() {
    let [control, is_final] = [false, true].map(|loses_data| {
        let mut cooperative = echo_withheld_entry(loses_data);
        gossip_for_two_weeks(&mut cooperative, &HONEST_VALIDATORS);
        !cooperative.machines[1].list_final_payments(TAMPERED).is_empty()
    });
    assert!(control, "control");
    assert!(is_final, "three honest validators of four finalize the payment");
}

#[test]
#[should_panic(expected = "the office replaces the stranded credit")]
fn stranded_credit_is_replaced_after_a_validator_has_lost_its_vote() {
    let [control, is_replaced] = [false, true].map(|loses_data| {
        let mut cooperative = echo_withheld_entry(loses_data);
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(TAMPERED, cooperative.time).unwrap();
        gossip_for_two_weeks(&mut cooperative, &HONEST_VALIDATORS);
        !Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap().is_empty()
    });
    assert!(control, "control");
    assert!(is_replaced, "the office replaces the stranded credit");
}

#[test]
#[should_panic(expected = "a new plan restores finality")]
fn blocked_validator_set_can_be_replaced() {
    let [control, is_final] = [1, 2].map(|destroyed_count| {
        let (mut cooperative, seller) = (Cooperative::new(&EIGHT_CHARGERS), ChargerId(4));
        publish_plan(&mut cooperative, [4, 5, 6, 7].map(ChargerId));
        for charger in ChargerId::range(0..destroyed_count) {
            ChargerLifecycle::new(&mut cooperative.office).retire_charger(charger, cooperative.time).unwrap();
        }
        let running = Vec::from_iter(ChargerId::range(destroyed_count..8));
        gossip_for_two_weeks(&mut cooperative, &running);
        let closed = PlanPublisher::new(&mut cooperative.office).close_plans(true, cooperative.time).unwrap();
        assert_eq!(closed, ["valley"]);
        cooperative.buy_energy(DriverId(0), seller, 1_000).unwrap();
        gossip_for_two_weeks(&mut cooperative, &running);
        !cooperative.machines[seller].list_final_payments(seller).is_empty()
    });
    assert!(control, "control");
    assert!(is_final, "a new plan restores finality");
}

/// Chargers 0 to 2 are no validators, so they publish no statement that could declare their owners' settings.
#[test]
#[should_panic(expected = "an automatic plan is not blocked by its new validators")]
fn automatic_plan_names_no_new_validators_that_refuse_it() {
    let [control, is_final] = [0, 3].map(|min_fault_tolerance| {
        let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(3..7)));
        set_min_tolerances(&mut cooperative, min_fault_tolerance);
        run_days(&mut cooperative, 30, 0..7);
        cooperative.machines[6].list_final_payments(ChargerId(6)).len() == 30
    });
    assert!(control, "control");
    assert!(is_final, "an automatic plan is not blocked by its new validators");
}

#[test]
#[should_panic(expected = "a charger that no quorum set names publishes no statements")]
fn forged_interest_makes_no_charger_publish_statements() {
    let [control, is_voter] = [false, true].map(|is_forged| {
        let (mut cooperative, follower) = (Cooperative::new(&EIGHT_CHARGERS), ChargerId(7));
        let charger = &mut cooperative.machines[0].charger;
        let mut phone = ScriptedPhone::connect(&EIGHT_CHARGERS, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
        let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the charger sent no summary") };
        let (signer, scope) = (follower, Scope::Primary);
        let interest = StatementPosition { signer, scope, counter: 0, fingerprint: 0, interest_age_hours: 1 };
        let summary = Summary { statements: Vec::from_iter(is_forged.then_some(interest)), ..Summary::default() };
        let wire = summary.encode(Some(&Summary::decode(*wire, None).unwrap()));
        phone.exchange(charger, &[Message::Summary(wire)]).unwrap();
        phone.disconnect(charger);
        cooperative.gossip_among(&[ChargerId(0), follower]);
        cooperative.machines[follower].get_node().get_status().is_voter
    });
    assert!(!control, "control");
    assert!(!is_voter, "a charger that no quorum set names publishes no statements");
}
