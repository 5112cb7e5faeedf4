//! Logs that the old validators have decided further than the office knows when it closes their plan.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, OPENING_WH, UniformDraft};
use cowbridge_office::{ChargerLifecycle, PlanPublisher, Replacements, ValidatorSets};
use cowbridge_protocol::{ChargerId, DriverId, Operation, TransferOrder};
use cowbridge_storage::MemoryDisk;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 4, 2]));
/// The founding validators of all valleys.
const OLD: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
/// The validators of `valley-2` under the published plan.
const NEW: [ChargerId; 4] = [ChargerId(4), ChargerId(5), ChargerId(6), ChargerId(7)];
/// The two chargers of `valley-2`. Neither is a validator.
const SOURCE: ChargerId = ChargerId(8);
const DESTINATION: ChargerId = ChargerId(9);
const TRANSFER_WH: u32 = 5_000;

/// Gossips with a new courier, which carries only what the office and `groups` hold.
fn gossip_with_office(cooperative: &mut Cooperative, groups: &[&[ChargerId]]) {
    cooperative.replace_courier();
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&groups.concat());
    (0..2).for_each(|_| cooperative.send_courier_to_office());
}

/// Gossips with a new courier, which carries only what `groups` hold.
fn gossip_in_partition(cooperative: &mut Cooperative, groups: &[&[ChargerId]]) {
    cooperative.replace_courier();
    cooperative.gossip_among(&groups.concat());
}

/// Gossips for longer than every timeout in the node.
fn gossip_for_two_weeks(cooperative: &mut Cooperative, groups: &[&[ChargerId]]) {
    for _ in 0..14 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&groups.concat());
        cooperative.time += 86_400;
    }
}

fn publish_plan(cooperative: &mut Cooperative) {
    let plans = ValidatorSets::new(&cooperative.office)
        .draft_plans(&[("valley-2", &QuorumSet::new_flat(3, NEW))].into(), true)
        .unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
}

fn close_plan(cooperative: &mut Cooperative, ignores_unswitched_logs: bool) {
    assert_eq!(
        PlanPublisher::new(&mut cooperative.office).close_plans(ignores_unswitched_logs, cooperative.time).unwrap(),
        ["valley-2"]
    );
}

/// Returns the driver whose credit the tests transfer to `destination`.
fn get_driver(destination: ChargerId) -> DriverId {
    DriverId(DESTINATION.0 - destination.0)
}

/// Appends a transfer as the first entry of `source`.
fn append_transfer(cooperative: &mut Cooperative, source: ChargerId, destination: ChargerId) {
    let (driver, limit_wh, nonce) = (get_driver(destination), TRANSFER_WH, 1);
    let order = FOUNDING.sign_order(TransferOrder { driver, source, destination, limit_wh, nonce });
    let operations = vec![
        Operation::OpenAccount { driver },
        Operation::TransferOut { account: 0, destination, amount_wh: limit_wh, limit_wh, nonce },
    ];
    let node = cooperative.machines[source].charger.get_node_mut();
    node.append_entry(operations, order.signature.as_bytes(), cooperative.time).unwrap();
}

fn spend_transfer(cooperative: &mut Cooperative, charger: ChargerId) {
    let amount_wh = OPENING_WH + TRANSFER_WH;
    assert_eq!(cooperative.buy_energy(get_driver(charger), charger, amount_wh).unwrap().terms.paid_wh, amount_wh);
}

/// Counts the final payments of `log` at an old validator, a new validator and [`DESTINATION`].
fn count_final_payments(cooperative: &Cooperative, log: ChargerId) -> [usize; 3] {
    [OLD[0], NEW[0], DESTINATION].map(|observer| cooperative.machines[observer].list_final_payments(log).len())
}

fn switch_in_partition(is_closed: bool) -> [usize; 3] {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.buy_energy(DriverId(0), SOURCE, 1_000).unwrap();
    publish_plan(&mut cooperative);
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&[&OLD[..], &[SOURCE, DESTINATION]].concat());
    gossip_with_office(&mut cooperative, &[&NEW]);
    if is_closed {
        close_plan(&mut cooperative, true);
    }
    cooperative.buy_energy(DriverId(0), SOURCE, 2_000).unwrap();
    gossip_for_two_weeks(&mut cooperative, &[&OLD, &NEW, &[SOURCE, DESTINATION]]);
    count_final_payments(&cooperative, SOURCE)
}

#[test]
fn log_that_switched_in_a_partition_becomes_final_under_open_plans() {
    assert_eq!(switch_in_partition(false), [2; 3]);
}

#[test]
fn log_that_switched_in_a_partition_becomes_final_after_a_forced_closure() {
    assert_eq!(switch_in_partition(true), [2; 3]);
}

fn transfer_in_partition_before_forced_closure(pairs: &[(ChargerId, ChargerId)]) -> [usize; 3] {
    let mut cooperative = Cooperative::new(&FOUNDING);
    pairs.iter().for_each(|&(source, destination)| append_transfer(&mut cooperative, source, destination));
    gossip_in_partition(&mut cooperative, &[&OLD, &[SOURCE, DESTINATION]]);
    pairs.iter().for_each(|&(_, destination)| spend_transfer(&mut cooperative, destination));
    publish_plan(&mut cooperative);
    gossip_with_office(&mut cooperative, &[&NEW]);
    close_plan(&mut cooperative, true);
    gossip_for_two_weeks(&mut cooperative, &[&NEW, &OLD, &[SOURCE, DESTINATION]]);
    count_final_payments(&cooperative, DESTINATION)
}

#[test]
fn log_that_cites_a_transfer_leaves_a_closed_plan() {
    assert_eq!(transfer_in_partition_before_forced_closure(&[(SOURCE, DESTINATION)]), [1; 3]);
}

#[test]
fn logs_that_cite_each_others_transfers_leave_a_closed_plan() {
    assert_eq!(transfer_in_partition_before_forced_closure(&[(SOURCE, DESTINATION), (DESTINATION, SOURCE)]), [1; 3]);
}

/// `stop_source` deactivates [`SOURCE`] at the office, which then closes the plan without being forced.
fn spend_transfer_from_stopped_log(stop_source: impl FnOnce(&mut Cooperative)) -> [usize; 3] {
    let mut cooperative = Cooperative::new(&FOUNDING);
    publish_plan(&mut cooperative);
    gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
    append_transfer(&mut cooperative, SOURCE, DESTINATION);
    let entries = cooperative.machines[SOURCE].get_node().encode_untaken_entries();
    cooperative.machines[DESTINATION].charger.get_node_mut().receive_segments(&entries).unwrap();
    gossip_in_partition(&mut cooperative, &[&OLD, &[DESTINATION]]);
    spend_transfer(&mut cooperative, DESTINATION);
    stop_source(&mut cooperative);
    close_plan(&mut cooperative, false);
    gossip_with_office(&mut cooperative, &[&NEW]);
    cooperative.buy_energy(DriverId(1), DESTINATION, 1_000).unwrap();
    gossip_for_two_weeks(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
    count_final_payments(&cooperative, DESTINATION)
}

#[test]
fn fork_of_a_source_before_the_closure_does_not_stall_the_destination() {
    let counts = spend_transfer_from_stopped_log(|cooperative| {
        for variant in 0..2 {
            let mut branch = Branch::new(&FOUNDING, SOURCE);
            branch.append_filler(1, variant);
            cooperative.office.get_node_mut().receive_segments(&branch.encode()).unwrap();
        }
    });
    assert_eq!(counts, [2; 3]);
}

#[test]
fn retirement_of_a_source_before_the_closure_does_not_stall_the_destination() {
    let retire = |cooperative: &mut Cooperative| {
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(SOURCE, cooperative.time).unwrap()
    };
    assert_eq!(spend_transfer_from_stopped_log(retire), [2; 3]);
}

#[test]
fn charger_distrusts_a_closed_plan_after_losing_its_data_directory() {
    for loses_data in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        publish_plan(&mut cooperative);
        gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
        close_plan(&mut cooperative, true);
        gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
        cooperative.buy_energy(DriverId(0), SOURCE, 1_000).unwrap();
        gossip_with_office(&mut cooperative, &[&[SOURCE], &OLD, &NEW]);
        assert_eq!(cooperative.machines[NEW[0]].list_final_payments(SOURCE), [(0, DriverId(0), 1_000)]);

        let (machine, mut branch) = (&mut cooperative.machines[DESTINATION], Branch::new(&FOUNDING, SOURCE));
        if loses_data {
            machine.replace_data_disk(MemoryDisk::new());
        }
        branch.append_payment(DriverId(1), 2_000, DriverId(1));
        forge_finality(&mut cooperative, &branch, &[DESTINATION]);
        assert_eq!(cooperative.machines[DESTINATION].list_final_payments(SOURCE), [], "loses_data={loses_data}");
    }
}

#[test]
fn charger_goes_on_and_distrusts_the_closed_plan_after_every_copy_of_the_closure_is_lost() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    publish_plan(&mut cooperative);
    cooperative.buy_energy(DriverId(0), DESTINATION, 1_000).unwrap();
    gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
    close_plan(&mut cooperative, true);
    gossip_with_office(&mut cooperative, &[&[DESTINATION]]);
    cooperative.restore_office();
    cooperative.machines[DESTINATION].replace_data_disk(MemoryDisk::new());
    gossip_in_partition(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);

    cooperative.buy_energy(DriverId(1), DESTINATION, 2_000).unwrap();
    gossip_in_partition(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
    let mut branch = Branch::new(&FOUNDING, SOURCE);
    branch.append_payment(DriverId(1), 2_000, DriverId(1));
    forge_finality(&mut cooperative, &branch, &[DESTINATION]);
    let machine = &cooperative.machines[DESTINATION];
    assert_eq!([DESTINATION, SOURCE].map(|log| machine.list_final_payments(log).len()), [2, 0]);
}

/// Shows `chargers` statements in which a quorum of the old validators accepts `branch` of [`SOURCE`].
fn forge_finality(cooperative: &mut Cooperative, branch: &Branch, chargers: &[ChargerId]) {
    let (mut claims, quorum_set) = ([[None; 2]; 10], &QuorumSet::new_flat(3, OLD));
    claims[SOURCE] = [None, Some(branch.get_claim(branch.get_length()))];
    for &charger in chargers {
        let node = cooperative.machines[charger].charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        for &signer in &OLD[..3] {
            let (counter, explicit_logs) = ((1 << 20) + branch.get_length(), &[(SOURCE, false)]);
            let draft = UniformDraft { signer, counter, quorum_set, claims: &claims, explicit_logs };
            node.receive_statement(FOUNDING.sign_statement(&draft).as_bytes(), cooperative.time).unwrap();
        }
        node.commit(cooperative.time).unwrap();
    }
}

fn replace_credit_wh(cooperative: &mut Cooperative, groups: &[&[ChargerId]]) -> u64 {
    let run_round = |_| {
        gossip_with_office(cooperative, groups);
        Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap()
    };
    (0..3).flat_map(run_round).map(|replacement| replacement.amount_wh).sum()
}

#[test]
fn compromised_closed_plan_cannot_spend_replaced_credit() {
    for (is_replaced_first, loses_data) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut cooperative, mut replaced_wh) = (Cooperative::new(&FOUNDING), 0);
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(SOURCE, cooperative.time).unwrap();
        if is_replaced_first {
            replaced_wh += replace_credit_wh(&mut cooperative, &[&OLD]);
        }
        publish_plan(&mut cooperative);
        gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
        close_plan(&mut cooperative, false);
        gossip_with_office(&mut cooperative, &[&NEW]);
        let disks_before_seal = NEW.map(|charger| cooperative.machines[charger].data.copy_contents());
        assert_eq!(replace_credit_wh(&mut cooperative, &[&OLD]), 0, "the new validators have not seen the seal");
        if !is_replaced_first {
            replaced_wh += replace_credit_wh(&mut cooperative, &[&NEW]);
        }
        assert_eq!(replaced_wh, u64::from(DRIVER_COUNT * OPENING_WH));
        for (charger, disk) in NEW.into_iter().zip(disks_before_seal).filter(|_| loses_data) {
            cooperative.machines[charger].replace_data_disk(disk);
        }
        let mut branch = Branch::new(&FOUNDING, SOURCE);
        branch.append_payment(DriverId(1), 2_000, DriverId(1));
        forge_finality(&mut cooperative, &branch, &NEW);
        gossip_in_partition(&mut cooperative, &[&NEW]);
        assert_eq!(count_final_payments(&cooperative, SOURCE), [0; 3], "{is_replaced_first}, {loses_data}");
    }
}

/// The new validators follow the losing branch, and learn of the closure first.
#[test]
fn branch_that_the_old_validators_finalized_is_ratified_against_the_followed_one() {
    for (is_sealed, restarts) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        publish_plan(&mut cooperative);
        gossip_with_office(&mut cooperative, &[&OLD, &NEW, &[DESTINATION]]);
        close_plan(&mut cooperative, true);
        gossip_with_office(&mut cooperative, &[&NEW]);
        for (validators, amount_wh) in [(OLD, 1_000), (NEW, 2_000)] {
            let mut branch = Branch::new(&FOUNDING, SOURCE);
            branch.append_payment(DriverId(1), amount_wh, DriverId(1));
            cooperative.machines[validators[0]].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
            gossip_in_partition(&mut cooperative, &[&validators]);
        }
        for round in 0..16 {
            for charger in [OLD, NEW].concat() {
                cooperative.run_relay_contact(charger);
                if restarts && round < 8 && round % 2 == 1 {
                    cooperative.machines[charger].restart(0);
                }
            }
            cooperative.send_courier_to_office();
            if is_sealed {
                Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap();
            }
        }
        for charger in [OLD, NEW].concat() {
            let payments = cooperative.machines[charger].list_final_payments(SOURCE);
            assert_eq!(
                payments,
                [(0, DriverId(1), 1_000)],
                "charger={charger}, is_sealed={is_sealed}, restarts={restarts}"
            );
            assert_eq!(cooperative.machines[charger].get_node().get_status().convicted, [SOURCE]);
        }
    }
}
