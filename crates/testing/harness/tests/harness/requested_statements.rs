//! A charger that no plan names for a valley, and whose statements an owner or an attacker requests.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding};
use cowbridge_node::ValleyState::{Applied, Certified};
use cowbridge_node::{DEFAULT_MAX_APPLIED_LOG_COUNT, Node};
use cowbridge_office::ChargerLifecycle;
use cowbridge_protocol::{ChargerId, ChargerInfo, DriverId, Scope, VotePhase};
use cowbridge_storage::MemoryDisk;

use crate::certificates::{self, DISTANT, ORIGIN, list_chargers};
use crate::regional::set_quorum_set;
use crate::valley_states::{list_states, set_budget};

/// Any three chargers of valley 0 validate all valleys. Each other charger has a valley of its own.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1, 1, 1, 1, 1]));
/// Like [`FOUNDING`], but the valley of [`REQUIRED`] exhausts the default budget, which holds while a node opens.
static LARGE_VALLEY_FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let valleys = [0, 0, 0, 0, 1, 2, 3, 4, 5].into_iter().chain([2; DEFAULT_MAX_APPLIED_LOG_COUNT]);
    let describe_charger =
        |(charger, valley)| ChargerInfo { valley: format!("valley-{valley}"), ..Founding::describe_charger(charger) };
    let chargers = ChargerId::enumerate(valleys).map(describe_charger).collect();
    Founding::from_chargers_with_openings(chargers, ChargerId::range(0..9))
});
const OWNER: ChargerId = ChargerId(4);
/// It applies only what it must.
const REQUIRED: ChargerId = ChargerId(5);
const SELLER: ChargerId = ChargerId(6);
const SELLER_VALLEY: u32 = 3;
const DRIVER: DriverId = DriverId(0);

pub fn require_charger(charger: ChargerId, planned_set: QuorumSet) -> QuorumSet {
    QuorumSet { threshold: 2, validators: vec![charger], inner_sets: vec![planned_set] }
}

fn build_strict_set() -> QuorumSet {
    require_charger(REQUIRED, QuorumSet::new_flat(3, ChargerId::range(0..4)))
}

fn create_cooperative() -> Cooperative {
    create_cooperative_from(&FOUNDING)
}

fn create_cooperative_from(founding: &'static Founding) -> Cooperative {
    let mut cooperative = Cooperative::new(founding);
    cooperative.machines.truncate(9);
    for machine in &mut cooperative.machines {
        machine.policy = QuorumSet::new_flat(3, ChargerId::range(0..4)).into();
        machine.restart(0);
    }
    set_budget(&mut cooperative, REQUIRED, 0);
    cooperative
}

fn get_node(cooperative: &mut Cooperative, charger: ChargerId) -> &mut Node {
    cooperative.machines[charger].charger.get_node_mut()
}

fn count_final_payments(cooperative: &Cooperative, charger: ChargerId, log: ChargerId) -> usize {
    cooperative.machines[charger].list_final_payments(log).len()
}

fn list_applied_valleys(cooperative: &Cooperative) -> Vec<usize> {
    let states = list_states(cooperative.machines[REQUIRED].get_node()).into_iter().enumerate();
    states.filter(|&(_, state)| state == Applied).map(|(valley, _)| valley).collect()
}

#[test]
fn owner_finalizes_every_valley_by_the_accepts_of_a_charger_that_only_follows_them() {
    let (sellers, chargers) = ([0, 4, 6, 7, 8].map(ChargerId), list_chargers(0..9));
    for max_covered_log_count in [usize::MAX, 3, 0] {
        let mut cooperative = create_cooperative();
        cooperative.machines[OWNER].policy = build_strict_set().into();
        cooperative.machines[OWNER].restart(0);
        get_node(&mut cooperative, REQUIRED).set_max_covered_log_count(max_covered_log_count);
        sellers.iter().for_each(|&seller| _ = cooperative.buy_energy(DRIVER, seller, 1_000).unwrap());
        let count_payments =
            |cooperative: &Cooperative| sellers.map(|seller| count_final_payments(cooperative, OWNER, seller));
        cooperative.run_round(&Vec::from_iter(chargers.iter().copied().filter(|&charger| charger != REQUIRED)));
        assert_eq!(count_payments(&cooperative), [0; 5], "max_covered_log_count={max_covered_log_count}");
        let round_count = (1..=60).find(|_| {
            cooperative.run_round(&chargers);
            count_payments(&cooperative) == [1; 5]
        });
        assert!(round_count.is_some(), "max_covered_log_count={max_covered_log_count}");
        assert_eq!(round_count == Some(1), max_covered_log_count == usize::MAX, "round_count={round_count:?}");
        assert_eq!(list_applied_valleys(&cooperative), [2], "max_covered_log_count={max_covered_log_count}");
    }
}

#[test]
fn statement_that_omits_valleys_is_signed_once_in_two_hours() {
    let (mut cooperative, chargers) = (create_cooperative(), list_chargers(0..9));
    cooperative.machines[OWNER].policy = build_strict_set().into();
    cooperative.machines[OWNER].restart(0);
    get_node(&mut cooperative, REQUIRED).set_max_covered_log_count(0);
    let mut counters = BTreeSet::new();
    for _ in 0..8 {
        cooperative.buy_energy(DRIVER, REQUIRED, 100).unwrap();
        cooperative.gossip_among(&chargers);
        let statements = cooperative.machines[REQUIRED].get_node().get_statements();
        let statement = statements.get_statement(REQUIRED, Scope::Primary).unwrap();
        assert_eq!(statement.list_sections().count(), 2);
        counters.insert(statement.counter);
    }
    // A counter is the minute of its signature.
    let mut intervals = counters.iter().zip(counters.iter().skip(1)).map(|(counter, next)| next - counter);
    assert!(counters.len() > 2 && intervals.all(|minutes| (120..150).contains(&minutes)), "{counters:?}");
}

#[test]
fn charger_applies_a_valley_at_once_if_every_quorum_needs_it() {
    let mut cooperative = create_cooperative();
    (0..2).for_each(|validator| set_quorum_set(&mut cooperative, validator, SELLER_VALLEY, build_strict_set()));
    cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    cooperative.gossip_among(&list_chargers(0..9));
    cooperative.converge();
    assert_eq!(count_final_payments(&cooperative, ChargerId(0), SELLER), 1);
    assert_eq!(list_applied_valleys(&cooperative), [2, 3]);
}

#[test]
fn validator_that_requires_a_charger_makes_it_apply_the_valley_only_after_a_stall() {
    for (first_validator, expected_valleys) in [(0, vec![2]), (1, vec![2, 3])] {
        let (mut cooperative, chargers) =
            (create_cooperative_from(&LARGE_VALLEY_FOUNDING), list_chargers(first_validator..9));
        set_quorum_set(&mut cooperative, 3, SELLER_VALLEY, build_strict_set());
        for day in 1..=8 {
            cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
            (0..2).for_each(|_| cooperative.run_round(&chargers));
            if day <= 2 {
                assert_eq!(list_applied_valleys(&cooperative), [2], "day={day}");
            }
            if day % 2 == 0 {
                cooperative.machines[REQUIRED].restart(0);
            }
        }
        assert_eq!(count_final_payments(&cooperative, ChargerId(3), SELLER), 8, "first_validator={first_validator}");
        assert_eq!(list_applied_valleys(&cooperative), expected_valleys, "first_validator={first_validator}");
    }
}

#[test]
fn two_chargers_that_wait_for_each_other_both_apply_the_valley() {
    let (mut cooperative, other_charger) = (create_cooperative(), ChargerId(7));
    set_budget(&mut cooperative, other_charger, 0);
    set_quorum_set(&mut cooperative, 3, SELLER_VALLEY, build_strict_set());
    let other_set = require_charger(other_charger, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    set_quorum_set(&mut cooperative, 2, SELLER_VALLEY, other_set);
    cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
    (0..16).for_each(|_| cooperative.run_round(&list_chargers(1..9)));
    assert_eq!(count_final_payments(&cooperative, ChargerId(1), SELLER), 1);
}

/// Shows `branch_count` branches of the log of `origin` to validator 1. Two convict it.
fn deliver_branches(cooperative: &mut Cooperative, origin: ChargerId, branch_count: u8) {
    for variant in 0..branch_count {
        let mut branch = Branch::new(&FOUNDING, origin);
        branch.append_filler(1, variant);
        get_node(cooperative, ChargerId(1)).receive_segments(&branch.encode()).unwrap();
    }
}

/// Validator 0 is absent. The control has no evidence against it.
#[test]
fn charger_applies_a_valley_at_once_if_only_a_convicted_validator_could_replace_it() {
    for (is_convicted, expected_valleys, expected_count) in [(false, vec![2], 0), (true, vec![2, 3], 1)] {
        let (mut cooperative, chargers) = (create_cooperative(), list_chargers(1..9));
        set_quorum_set(&mut cooperative, 3, SELLER_VALLEY, build_strict_set());
        cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
        cooperative.gossip_among(&chargers);
        deliver_branches(&mut cooperative, ChargerId(0), 1 + u8::from(is_convicted));
        (0..2).for_each(|_| cooperative.gossip_among(&chargers));
        assert_eq!(list_applied_valleys(&cooperative), expected_valleys, "is_convicted={is_convicted}");
        assert_eq!(count_final_payments(&cooperative, ChargerId(1), SELLER), expected_count);
    }
}

#[test]
fn liar_that_requires_a_charger_and_forks_its_log_makes_it_apply_no_valley() {
    let (mut cooperative, liar) = (create_cooperative(), ChargerId(3));
    cooperative.machines[liar].policy = build_strict_set().into();
    cooperative.machines[liar].restart(0);
    cooperative.gossip_among(&list_chargers(0..9));
    deliver_branches(&mut cooperative, liar, 2);
    for _ in 0..16 {
        cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
        cooperative.run_round(&[list_chargers(0..3), list_chargers(4..9)].concat());
        assert_eq!(list_applied_valleys(&cooperative), [2]);
    }
    assert!(get_node(&mut cooperative, REQUIRED).get_evidence().contains_key(&liar));
}

/// Validator 0 fails after its echo. The others accept the sale, and then the office retires the seller.
#[test]
fn accepted_entry_of_a_stopped_log_becomes_final_by_a_required_charger() {
    for max_applied_log_count in [FOUNDING.get_directory().list_chargers().count(), 0] {
        let (mut cooperative, chargers) = (create_cooperative(), list_chargers(1..9));
        set_budget(&mut cooperative, REQUIRED, max_applied_log_count);
        set_quorum_set(&mut cooperative, 3, SELLER_VALLEY, build_strict_set());
        cooperative.gossip_among(&list_chargers(0..9));
        cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
        [SELLER.0, 0, 1, 2, 1, 3].into_iter().for_each(|index| _ = cooperative.run_relay_contact(ChargerId(index)));
        let status = get_node(&mut cooperative, ChargerId(3)).get_log_status(SELLER).unwrap();
        assert!(status.accepted == status.held && status.finalized < status.held, "{status:?}");
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(SELLER, cooperative.time).unwrap();
        cooperative.send_courier_to_office();
        (0..16).for_each(|_| cooperative.run_round(&chargers));
        assert!(get_node(&mut cooperative, REQUIRED).get_log_status(SELLER).unwrap().is_stopped);
        let payment_count = count_final_payments(&cooperative, ChargerId(1), SELLER);
        assert_eq!(payment_count, 1, "max_applied_log_count={max_applied_log_count}");
    }
}

/// Returns a cooperative in which charger 9 requires [`DISTANT`] for valley 0, of which that has only certificates.
fn create_certified_cooperative() -> Cooperative {
    let mut cooperative = certificates::create_cooperative();
    set_quorum_set(&mut cooperative, 9, 0, require_charger(DISTANT, QuorumSet::new_flat(6, ChargerId::range(0..9))));
    let node = get_node(&mut cooperative, DISTANT);
    node.set_max_near_log_count(0);
    node.force_valley_state("valley-0", Some(Certified));
    cooperative
}

#[test]
fn owner_finalizes_a_valley_of_which_the_required_charger_has_only_certificates() {
    let mut cooperative = create_certified_cooperative();
    for payment_count in 1..=2 {
        cooperative.buy_energy(DRIVER, ORIGIN, 1_000).unwrap();
        cooperative.certify_among(&list_chargers(0..9));
        cooperative.gossip_among(&list_chargers(0..12));
        assert_eq!(count_final_payments(&cooperative, ChargerId(9), ORIGIN), payment_count - 1);
        cooperative.gossip_among(&list_chargers(9..13));
        let status = get_node(&mut cooperative, ChargerId(9)).get_log_status(ORIGIN).unwrap();
        assert_eq!(count_final_payments(&cooperative, ChargerId(9), ORIGIN), payment_count, "{status:?}");
        let node = get_node(&mut cooperative, DISTANT);
        let statement = node.get_statements().get_statement(DISTANT, Scope::Secondary).unwrap();
        assert_eq!(statement.get_length(ORIGIN, VotePhase::Accepted), status.finalized);
        assert_eq!(list_states(node), [Certified, Applied]);
    }
}

/// Under a digest an accept implies an echo, so an echo of another branch would convict the charger.
#[test]
fn charger_that_has_lost_a_certified_head_echoes_no_other_branch() {
    let (mut cooperative, mut branches) =
        (create_certified_cooperative(), [(); 2].map(|()| Branch::new(&certificates::FOUNDING, ORIGIN)));
    branches[0].append_filler(5, 0);
    branches[1].append_filler(3, 1);
    get_node(&mut cooperative, ChargerId(0)).receive_segments(&branches[0].encode()).unwrap();
    cooperative.certify_among(&list_chargers(0..8));
    cooperative.gossip_among(&list_chargers(9..13));
    assert_eq!(get_node(&mut cooperative, ChargerId(9)).get_replica().get_final_length(ORIGIN), 5);
    cooperative.machines[DISTANT].replace_data_disk(MemoryDisk::new());
    let (time, node) = (cooperative.time, get_node(&mut cooperative, DISTANT));
    node.receive_segments(&branches[1].encode()).unwrap();
    node.commit(time).unwrap();
    let status = node.get_log_status(ORIGIN).unwrap();
    assert_eq!((list_states(node)[0], status.held, status.voted), (Applied, 3, 0), "{status:?}");
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..13).filter(|&charger| charger != ORIGIN)));
    assert_eq!(
        get_node(&mut cooperative, DISTANT).get_replica().get_final_claim(ORIGIN),
        Some(branches[0].get_claim(5))
    );
    assert!(cooperative.machines.iter().all(|machine| !machine.get_node().get_evidence().contains_key(&DISTANT)));
}
