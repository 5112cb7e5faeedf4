//! Open bugs of valley snapshots, pruning and followed valleys. Each test first runs a control without the trigger, and
//! expects only its last assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_harness::OPENING_WH;
use cowbridge_node::{AccountReporter, ValleyState};
use cowbridge_protocol::DriverId;

use crate::pruning::{SMALL_BUDGET_BYTES, apply_budget, fill_archives, publish_whole_watermark};
use crate::valley_snapshots::{
    CERTIFIED, LONG_LOG, NEWCOMER, REMOTE, RUNNING, SELLER, UNDEPOSITED_WH, VALIDATORS, catch_up, certify_snapshot,
    create_history, empty_remote_charger_after, get_replica,
};

#[test]
#[should_panic(expected = "the charger recovers without the office")]
fn emptied_charger_sells_although_all_others_start_after_its_guarded_accept() {
    let [control, sale] = [&VALIDATORS[1..], &VALIDATORS]
        .map(|emptied| empty_remote_charger_after(emptied).buy_energy(DriverId(2), REMOTE, 100));
    control.unwrap();
    sale.expect("the charger recovers without the office");
}

#[test]
#[should_panic(expected = "a charger holds the history of its valley")]
fn charger_that_starts_from_a_snapshot_fetches_the_earlier_entries_of_its_valley() {
    let mut cooperative = CERTIFIED.load();
    (0..3).for_each(|_| catch_up(&mut cooperative, NEWCOMER));
    let [control, entry] = [REMOTE, NEWCOMER].map(|id| get_replica(&cooperative, id).read_entry(REMOTE, 0));
    assert!(control.is_some());
    assert!(entry.is_some(), "a charger holds the history of its valley");
}

#[test]
#[should_panic(expected = "pruning hides no credit")]
fn followed_account_keeps_the_credit_of_a_pruned_grant() {
    let mut cooperative = create_history();
    certify_snapshot(&mut cooperative, SELLER);
    publish_whole_watermark(&mut cooperative);
    fill_archives(&mut cooperative);
    cooperative.machines[REMOTE].charger.get_node_mut().force_valley_state("valley-0", Some(ValleyState::Followed));
    cooperative.gossip_among(&RUNNING);
    cooperative.buy_energy(DriverId(2), SELLER, OPENING_WH + 100).unwrap();
    cooperative.gossip_among(&RUNNING);
    let [control, escrow_wh] = [u64::MAX, SMALL_BUDGET_BYTES].map(|budget_bytes| {
        let machine = &mut cooperative.machines[REMOTE];
        assert!(apply_budget(machine, budget_bytes, cooperative.time));
        machine.get_node().describe_accounts(DriverId(2), [SELLER].into(), &[], &mut 0)[&SELLER].escrow_wh
    });
    assert_eq!(control, UNDEPOSITED_WH - 100);
    assert_eq!(escrow_wh, control, "pruning hides no credit");
}

#[test]
#[should_panic(expected = "the search finds every account")]
fn search_for_credit_finds_the_evicted_accounts_of_a_followed_log() {
    let [control, found_count] = [ValleyState::Applied, ValleyState::Followed].map(|state| {
        let mut cooperative = CERTIFIED.load();
        let charger = &mut cooperative.machines[REMOTE].charger;
        charger.tuning.max_resident_account_count = 10;
        charger.get_node_mut().force_valley_state("valley-0", Some(state));
        cooperative.gossip_among(&RUNNING);
        let accounts = get_replica(&cooperative, SELLER).get_checked_state(LONG_LOG).unwrap();
        let reporter = AccountReporter::new(get_replica(&cooperative, REMOTE));
        let drivers = (0..100).map(|index| accounts.get_resident_account(40 * index).unwrap().driver);
        drivers.filter(|&driver| reporter.list_logs_with_account(driver).any(|log| log == LONG_LOG)).count()
    });
    assert_eq!(control, 100);
    assert_eq!(found_count, control, "the search finds every account");
}
