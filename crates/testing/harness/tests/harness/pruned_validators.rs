//! Validators that lack the first entries of the logs on which they vote.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::Cooperative;
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DriverId, Scope, VotePhase};

use crate::pruning::{SMALL_BUDGET_BYTES, publish_whole_watermark};
use crate::valley_snapshots::{
    LONG_LOG, NEWCOMER, REMOTE, RUNNING, SELLER, VALIDATORS, catch_up, certify_snapshot, certify_snapshot_among,
    create_history, deliver_certificates, empty_data_directory, get_replica, run_trips_without_entries, sell_sessions,
};

/// Publishes a plan for valley 0, lets the logs of `chargers` switch, and closes the earlier plans. The long log never
/// switches, and so keeps a closed plan in use.
fn change_plan(cooperative: &mut Cooperative, validators: [ChargerId; 4], chargers: &[ChargerId]) {
    let set = QuorumSet::new_flat(3, validators);
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley-0", &set)].into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    for _ in 0..2 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(chargers);
    }
    cooperative.send_courier_to_office();
    assert_eq!(PlanPublisher::new(&mut cooperative.office).close_plans(true, cooperative.time).unwrap(), ["valley-0"]);
    cooperative.send_courier_to_office();
    cooperative.gossip_among(chargers);
}

/// Returns a cooperative whose certified snapshot starts after the seller's switch to a plan of `validators`.
fn create_history_with_plan(validators: [ChargerId; 4]) -> Cooperative {
    let mut cooperative = create_history();
    change_plan(&mut cooperative, validators, &RUNNING);
    sell_sessions(&mut cooperative, SELLER, 2 * BLOCK_LENGTH);
    cooperative.gossip_among(&RUNNING);
    certify_snapshot(&mut cooperative, SELLER);
    cooperative
}

#[track_caller]
fn assert_sale_becomes_final(cooperative: &mut Cooperative, quorum: &[ChargerId]) {
    let sequence = cooperative.buy_energy(DriverId(0), SELLER, 100).unwrap().terms.sequence;
    cooperative.replace_courier();
    (0..2).for_each(|_| cooperative.gossip_among(quorum));
    let statuses = Vec::from_iter(quorum.iter().map(|&id| cooperative.machines[id].get_node().get_log_status(SELLER)));
    for &id in quorum {
        assert!(get_replica(cooperative, id).get_final_length(SELLER) > sequence, "validator={id}: {statuses:?}");
        assert_eq!(cooperative.machines[id].get_node().get_status().withheld_logs, [], "validator={id}");
    }
}

#[test]
fn validator_that_starts_from_a_snapshot_after_a_change_of_plan_votes() {
    let mut cooperative = create_history_with_plan(RUNNING);
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    sell_sessions(&mut cooperative, SELLER, 3);
    catch_up(&mut cooperative, REMOTE);
    assert!(get_replica(&cooperative, REMOTE).get_start_length(SELLER) > 0);
    for _ in 0..2 {
        assert_sale_becomes_final(&mut cooperative, &[SELLER, ChargerId(1), REMOTE]);
    }
}

#[test]
fn pruned_and_new_chargers_vote_once_a_plan_names_them() {
    let mut cooperative = create_history_with_plan([SELLER, ChargerId(1), ChargerId(2), LONG_LOG]);
    publish_whole_watermark(&mut cooperative);
    cooperative.machines[REMOTE].charger.tuning.disk_budget_bytes = SMALL_BUDGET_BYTES;
    for _ in 0..4 {
        sell_sessions(&mut cooperative, SELLER, BLOCK_LENGTH / 2);
        cooperative.gossip_among(&RUNNING);
    }
    catch_up(&mut cooperative, NEWCOMER);
    assert!([REMOTE, NEWCOMER].iter().all(|&id| get_replica(&cooperative, id).get_start_length(SELLER) > 0));
    let chargers = [SELLER, ChargerId(1), ChargerId(2), REMOTE, NEWCOMER];
    change_plan(&mut cooperative, [SELLER, ChargerId(1), REMOTE, NEWCOMER], &chargers);
    for _ in 0..2 {
        assert_sale_becomes_final(&mut cooperative, &[SELLER, REMOTE, NEWCOMER]);
    }
}

#[test]
fn validator_with_a_start_counts_the_votes_of_one_that_lags_in_another_log() {
    let mut cooperative = create_history();
    let (lagging, emptied) = (REMOTE, ChargerId(2));
    change_plan(&mut cooperative, RUNNING, &RUNNING);
    sell_sessions(&mut cooperative, ChargerId(1), 1);
    cooperative.gossip_among(&RUNNING);
    sell_sessions(&mut cooperative, ChargerId(1), 3 * BLOCK_LENGTH);
    cooperative.gossip_among(&VALIDATORS);
    certify_snapshot_among(&mut cooperative, SELLER, &VALIDATORS);
    empty_data_directory(&mut cooperative.machines[emptied]);
    run_trips_without_entries(&mut cooperative, &VALIDATORS, emptied, 1);
    cooperative.gossip_among(&VALIDATORS);
    let stale_length = get_replica(&cooperative, lagging).get_final_length(ChargerId(1));
    assert!(get_replica(&cooperative, emptied).get_start_length(ChargerId(1)) > stale_length);

    deliver_certificates(&mut cooperative, lagging);
    let node = cooperative.machines[lagging].get_node();
    let statement = node.get_statements().get_statement(lagging, Scope::Primary).unwrap();
    assert_eq!(statement.get_length(ChargerId(1), VotePhase::Accepted), stale_length);
    assert!(statement.find_explicit_claim(ChargerId(1)).is_some(), "the digest needs a hash that a receiver lacks");
    assert!(statement.find_explicit_claim(SELLER).is_none());
}
