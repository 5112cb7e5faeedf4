//! Validators per valley, and their change by the office's records.

use cowbridge_fba::{PlanConsent, PlanId, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Cooperative, DRIVER_COUNT, Founding, Machine, OPENING_WH};
use cowbridge_node::Identity;
use cowbridge_office::{ChargerLifecycle, PlanPublisher, Replacements, ValidatorSets};
use cowbridge_protocol::{ChargerId, ChargerInfo, DriverId, Operation, TopUpRequest, TransferOrder};
use cowbridge_storage::MemoryDisk;

/// The founding validators, which are also valley 0.
const OLD: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
/// With [`ORIGIN`], valley 1.
const NEW: [ChargerId; 4] = [ChargerId(4), ChargerId(5), ChargerId(6), ChargerId(7)];
const ORIGIN: ChargerId = ChargerId(8);

fn create_cooperative() -> Cooperative {
    static FOUNDING: std::sync::LazyLock<Founding> = std::sync::LazyLock::new(|| Founding::from_valley_sizes(&[4, 5]));
    Cooperative::new(&FOUNDING)
}

/// Gives the logs of `valleys` to any three of [`NEW`], and the records to the courier.
fn publish_plan(cooperative: &mut Cooperative, valleys: &[&str]) {
    let set = QuorumSet::new_flat(3, NEW);
    let plans = ValidatorSets::new(&cooperative.office)
        .draft_plans(&valleys.iter().map(|&valley| (valley, &set)).collect(), true)
        .unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
}

fn close_plans(cooperative: &mut Cooperative, ignores_unswitched_logs: bool) -> usize {
    (0..2).for_each(|_| cooperative.send_courier_to_office());
    let valleys =
        PlanPublisher::new(&mut cooperative.office).close_plans(ignores_unswitched_logs, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    valleys.len()
}

fn gossip(cooperative: &mut Cooperative, groups: &[&[ChargerId]]) {
    cooperative.gossip_among(&groups.concat());
}

fn list_final_amounts(cooperative: &Cooperative, observer: ChargerId, log: ChargerId) -> Vec<u32> {
    cooperative.machines[observer].list_final_payments(log).iter().map(|payment| payment.2).collect()
}

fn set_policy(cooperative: &mut Cooperative, charger: ChargerId, edit: impl FnOnce(&mut QuorumPolicy)) {
    edit(&mut cooperative.machines[charger].policy);
    cooperative.machines[charger].restart(0);
}

#[test]
fn backbone_moves_to_regional_sets_and_its_validators_drop_the_valley() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    publish_plan(&mut cooperative, &["valley-1"]);
    assert_eq!(close_plans(&mut cooperative, true), 0);
    cooperative.converge();
    assert_eq!(close_plans(&mut cooperative, false), 1);
    cooperative.buy_energy(DriverId(0), ORIGIN, 2_000).unwrap();
    gossip(&mut cooperative, &[&NEW, &[ORIGIN]]);
    assert_eq!(list_final_amounts(&cooperative, ChargerId(4), ORIGIN), [1_000, 2_000]);
    cooperative.converge();
    let statements = Vec::from_iter(cooperative.machines[4].get_node().get_statements().list_statements());
    let list_signers =
        |log| Vec::from_iter(statements.iter().filter(|item| item.find_section(log).is_some()).map(|item| item.signer));
    assert_eq!([list_signers(ChargerId(0)), list_signers(ORIGIN)], [OLD, NEW]);
    for charger in [ChargerId(0), ChargerId(4), ORIGIN] {
        cooperative.machines[charger].restart(1);
        cooperative.converge();
        cooperative.machines[charger].replace_data_disk(MemoryDisk::new());
        cooperative.converge();
    }
}

#[test]
fn each_side_of_a_partition_decides_only_its_own_term() {
    for (first_side, expected_amounts) in [(OLD, &[1_000][..]), (NEW, &[])] {
        let mut cooperative = create_cooperative();
        cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
        publish_plan(&mut cooperative, &["valley-1"]);
        (0..2).for_each(|_| _ = cooperative.run_relay_contact(ORIGIN));
        cooperative.buy_energy(DriverId(0), ORIGIN, 2_000).unwrap();
        gossip(&mut cooperative, &[&first_side, &[ORIGIN]]);
        assert_eq!(list_final_amounts(&cooperative, first_side[0], ORIGIN), expected_amounts);
        cooperative.converge();
    }
}

#[test]
fn new_validators_drop_a_branch_whose_switch_entry_lost_a_fork() {
    let mut cooperative = create_cooperative();
    let twin = cooperative.machines[ORIGIN].duplicate().unwrap();
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    gossip(&mut cooperative, &[&OLD, &[ORIGIN]]);
    cooperative.machines[ORIGIN] = twin;
    cooperative.replace_courier();
    publish_plan(&mut cooperative, &["valley-1"]);
    (0..2).for_each(|_| _ = cooperative.run_relay_contact(ORIGIN));
    cooperative.buy_energy(DriverId(1), ORIGIN, 2_000).unwrap();
    gossip(&mut cooperative, &[&NEW, &[ORIGIN]]);
    gossip(&mut cooperative, &[&OLD, &NEW]);
    for observer in OLD.into_iter().chain(NEW) {
        assert_eq!(list_final_amounts(&cooperative, observer, ORIGIN), [1_000], "observer={observer}");
        assert_eq!(cooperative.machines[observer].get_node().get_status().convicted, [ORIGIN]);
    }
}

#[test]
fn owners_pin_refuse_or_add_a_requirement() {
    let mut cooperative = create_cooperative();
    set_policy(&mut cooperative, ChargerId(0), |policy| policy.plan_consent.is_pinned = true);
    set_policy(&mut cooperative, ChargerId(1), |policy| policy.plan_consent.min_fault_tolerance = 2);
    let stricter_set = QuorumSet {
        threshold: 2,
        validators: vec![ChargerId(3)],
        inner_sets: vec![QuorumSet::new_flat(3, [3, 2, 1, 0].map(ChargerId))],
    };
    set_policy(&mut cooperative, ORIGIN, |policy| *policy = stricter_set.into());
    cooperative.buy_energy(DriverId(0), ChargerId(4), 1_000).unwrap();
    publish_plan(&mut cooperative, &["valley-1"]);
    cooperative.converge();
    assert_eq!(close_plans(&mut cooperative, false), 1);
    cooperative.buy_energy(DriverId(0), ChargerId(4), 2_000).unwrap();
    gossip(&mut cooperative, &[&OLD[..3], &NEW, &[ORIGIN]]);
    let count_payments = |cooperative: &Cooperative| {
        [ChargerId(0), ChargerId(1), ChargerId(2), ORIGIN]
            .map(|id| list_final_amounts(cooperative, id, ChargerId(4)).len())
    };
    assert_eq!(count_payments(&cooperative), [1, 1, 2, 1]);
    gossip(&mut cooperative, &[&OLD, &NEW, &[ORIGIN]]);
    assert_eq!(count_payments(&cooperative), [1, 1, 2, 2]);
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    gossip(&mut cooperative, &[&OLD, &NEW, &[ORIGIN]]);
    assert_eq!(count_payments(&cooperative), [1, 1, 2, 2]);
    let has_refused =
        |id: usize| cooperative.machines[id].get_node().list_plan_statuses().any(|status| status.has_refused_plan);
    assert_eq!([0, 1, 2, 8].map(has_refused), [true, true, false, false]);
    ChargerId::range(0..2)
        .for_each(|id| set_policy(&mut cooperative, id, |policy| policy.plan_consent = PlanConsent::default()));
    cooperative.converge();
}

#[test]
fn charger_joins_after_the_founding_validators_are_gone() {
    for valley in ["valley-1", "new valley"] {
        let mut cooperative = create_cooperative();
        cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
        cooperative.buy_energy(DriverId(0), ChargerId(0), 2_000).unwrap();
        cooperative.converge();
        // The log of `ORIGIN` never switches.
        publish_plan(&mut cooperative, &["valley-0", "valley-1"]);
        gossip(&mut cooperative, &[&OLD, &NEW]);
        assert_eq!(close_plans(&mut cooperative, true), 2);
        let info = ChargerInfo { valley: valley.into(), ..Founding::describe_charger(ChargerId(9)) };
        let (id, record) =
            ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).unwrap();
        let identity = Identity { enrollment: Some(record), ..cooperative.founding.derive_identity(id) };
        cooperative.machines.push(Machine::provision(
            &cooperative.founding.network,
            &identity,
            QuorumSet::new_flat(3, OLD),
        ));
        let request = TopUpRequest { parts_wh: vec![(id, 8_000)], ..cooperative.phones[1].request_top_up(8_000, 0) };
        cooperative.phones[1]
            .apply_update(&cooperative.office.top_up(&request, "a", cooperative.time).unwrap())
            .unwrap();
        cooperative.buy_energy(DriverId(1), id, 3_000).unwrap();
        cooperative.send_courier_to_office();
        gossip(&mut cooperative, &[&NEW]);
        // Statements are not stored, so none of the founding validators' survives this.
        NEW.iter().for_each(|&charger| cooperative.machines[charger].restart(0));
        cooperative.replace_courier();
        gossip(&mut cooperative, &[&NEW, &[id]]);
        assert_eq!(
            [ORIGIN, ChargerId(0), id].map(|log| list_final_amounts(&cooperative, id, log)),
            [[1_000], [2_000], [3_000]]
        );
        assert_eq!(cooperative.machines[id].list_final_claims(), cooperative.machines[4].list_final_claims());
    }
}

#[test]
fn isolated_charger_switches_after_its_plan_was_closed() {
    let mut cooperative = create_cooperative();
    publish_plan(&mut cooperative, &["valley-1"]);
    gossip(&mut cooperative, &[&OLD, &NEW]);
    assert_eq!([false, true].map(|is_forced| close_plans(&mut cooperative, is_forced)), [0, 1]);
    gossip(&mut cooperative, &[&OLD, &NEW]);
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    gossip(&mut cooperative, &[&OLD, &[ORIGIN]]);
    assert_eq!(list_final_amounts(&cooperative, ChargerId(0), ORIGIN), [0; 0]);
    cooperative.converge();
}

#[test]
fn replacement_waits_for_the_validators_that_a_backed_branch_switches_to() {
    let mut cooperative = create_cooperative();
    publish_plan(&mut cooperative, &["valley-1"]);
    gossip(&mut cooperative, &[&OLD[..2], &[ORIGIN]]);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ORIGIN, cooperative.time).unwrap();
    for (chargers, expected_wh) in [(OLD, 0), (NEW, DRIVER_COUNT * OPENING_WH)] {
        for _ in 0..3 {
            cooperative.send_courier_to_office();
            gossip(&mut cooperative, &[&chargers]);
        }
        let replacements =
            Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap();
        assert_eq!(replacements.iter().map(|replacement| replacement.amount_wh).sum::<u64>(), u64::from(expected_wh));
    }
}

#[test]
fn citing_a_plan_twice_is_invalid_and_citing_that_of_another_valley_is_pending() {
    let mut cooperative = create_cooperative();
    publish_plan(&mut cooperative, &["valley-1"]);
    cooperative.converge();
    let PlanId::Published(record) = cooperative.machines[0].get_node().get_replica().get_final_plan(ChargerId(4))
    else {
        panic!()
    };
    for (charger, expected) in [(4, "is invalid"), (0, "is pending")] {
        let node = cooperative.machines[charger].charger.get_node_mut();
        let message = node.append_entry(vec![Operation::SwitchPlan { record }], &[], 0).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn office_warns_of_a_silent_validator_and_refuses_unsafe_plans() {
    let mut cooperative = create_cooperative();
    cooperative.converge();
    for (elapsed_s, expects_warning) in [(86_400, false), (4 * 86_400, false), (4 * 86_400, true)] {
        cooperative.time += elapsed_s;
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        gossip(&mut cooperative, &[&OLD[..3]]);
        cooperative.send_courier_to_office();
        let row = ValidatorSets::new(&cooperative.office).list_validators().remove(0);
        assert_eq!((row.needs_new_plan, row.silent.len()), (expects_warning, usize::from(expects_warning)), "{row:?}");
    }
    let result =
        ValidatorSets::new(&cooperative.office).draft_plans(&[("valley-1", &QuorumSet::new_flat(2, NEW))].into(), true);
    assert!(result.unwrap_err().to_string().contains("above half"));
}

#[test]
fn blocked_region_stalls_no_log_that_does_not_cite_it() {
    let mut cooperative = create_cooperative();
    for charger in (0..=ORIGIN.0).map(ChargerId) {
        let rule = QuorumRule::new(QuorumSet::new_flat(3, NEW));
        set_policy(&mut cooperative, charger, |policy| _ = policy.valley_rules.insert("valley-1".into(), rule));
    }
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    let order = cooperative.founding.sign_order(TransferOrder {
        driver: DriverId(0),
        source: ORIGIN,
        destination: ChargerId(0),
        limit_wh: 5_000,
        nonce: 1,
    });
    let operation =
        Operation::TransferOut { account: 0, destination: ChargerId(0), amount_wh: 5_000, limit_wh: 5_000, nonce: 1 };
    let node = cooperative.machines[ORIGIN].charger.get_node_mut();
    node.append_entry(vec![operation], order.signature.as_bytes(), cooperative.time).unwrap();
    let reachable_chargers = [&OLD[..], &NEW[..2], &[ORIGIN]];
    gossip(&mut cooperative, &reachable_chargers);
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 2 * OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
    gossip(&mut cooperative, &reachable_chargers);
    assert_eq!([ChargerId(0), ORIGIN].map(|log| list_final_amounts(&cooperative, ChargerId(4), log).len()), [1, 0]);
    cooperative.converge();
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 5_000).unwrap().terms.paid_wh, 5_000);
}
