//! Two snapshots of one valley that are certified at about the same time.

use cowbridge_harness::{Branch, OPENING_WH};
use cowbridge_node::{SNAPSHOT_INTERVAL_ROUNDS, Verdict};
use cowbridge_protocol::{BLOCK_LENGTH, DriverId, SnapshotDescriptor};

use crate::valley_snapshots::{
    LONG_LENGTH, LONG_LOG, REMOTE, ROUND_S, RUNNING, SELLER, TRANSFER_WH, UNDEPOSITED_WH, VALIDATORS, certify_snapshot,
    create_history, get_valley, restart_all_machines,
};

#[test]
fn snapshot_keeps_a_transfer_that_only_a_longer_base_has_seen_taken_in() {
    let mut cooperative = create_history();
    let mut branch = Branch::new(cooperative.founding, LONG_LOG);
    branch.append_transfer(DriverId(2), REMOTE, TRANSFER_WH);
    branch.append_filler(LONG_LENGTH - 1, 0);
    branch.append_transfer(DriverId(2), SELLER, 1_000);
    branch.append_filler(BLOCK_LENGTH, 0);
    for id in RUNNING {
        cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    cooperative.gossip_among(&RUNNING);
    restart_all_machines(&mut cooperative);

    // A validator that hears nothing more drafts its snapshot after the certified one.
    let mut proposer = cooperative.machines[VALIDATORS[2]].duplicate().unwrap();
    let time = cooperative.time + 2 * i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    let round = cooperative.founding.get_directory().get_roster().compute_round(time).next_multiple_of(4);
    while proposer.charger.get_node_mut().run_snapshot_step(time).unwrap() {}
    let checkpoint = proposer.get_node().draft_checkpoint(get_valley(SELLER), round).unwrap();
    let shorter = SnapshotDescriptor::from_checkpoint(&checkpoint).unwrap().scope;

    let escrow_wh = OPENING_WH + UNDEPOSITED_WH + 1_000;
    assert_eq!(cooperative.buy_energy(DriverId(2), SELLER, escrow_wh).unwrap().terms.paid_wh, escrow_wh);
    (0..BLOCK_LENGTH).for_each(|index| _ = cooperative.buy_energy(DriverId(index % 2), SELLER, 100).unwrap());
    cooperative.gossip_among(&RUNNING);
    let longer = certify_snapshot(&mut cooperative, SELLER).scope;
    assert_eq!(shorter.get_start(LONG_LOG), longer.get_start(LONG_LOG));
    assert!(shorter.get_start(SELLER) < longer.get_start(SELLER) && shorter.round > longer.round);

    let node = cooperative.machines[VALIDATORS[1]].charger.get_node_mut();
    for _ in 0..3 {
        node.check_checkpoint(&checkpoint);
        while node.run_snapshot_step(time).unwrap() {}
    }
    assert_eq!(node.check_checkpoint(&checkpoint), Verdict::Valid);
}
