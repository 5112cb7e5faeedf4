//! Office records that a charger has pruned or skipped: none is read as absent, and none that is live is lost.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH};
use cowbridge_node::{RecordLookup, SNAPSHOT_INTERVAL_ROUNDS};
use cowbridge_office::{
    AccountKeys, ChargerLifecycle, ChargerOutages, FormatActivation, LedgerDuty, OutageAnnouncer, VoucherIssuer,
    Watermarks,
};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, DAY_S, DriverId, LedgerFormat, Operation, RecordNumber, SnapshotDescriptor, VoucherTicket,
};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{Refusal, VoucherResult};

use crate::pruning::{SMALL_BUDGET_BYTES, apply_budget};
use crate::store_versions::{read_version, restart_with_format};
use crate::successor_logs::abandon_logs;
use crate::valley_snapshots::{
    NEWCOMER, REMOTE, ROUND_S, RUNNING, SELLER, VALIDATORS, empty_data_directory, get_replica, get_valley,
    grant_credit, restart_all_machines, restart_machine, run_trips_without_entries, sell_sessions,
};
use crate::vouchers::{REDEEMED, redeem_within, type_code};

static FOUNDINGS: LazyLock<[Founding; 2]> = LazyLock::new(|| {
    [LedgerFormat::VERSION_4, LedgerFormat::VERSION_5].map(|it| Founding::from_valley_sizes(&[4, 2]).with_format(it))
});
/// The other drivers make the history.
const DRIVER: DriverId = DriverId(2);
const GRANT_WH: u32 = 9_000;

fn run_round(cooperative: &mut Cooperative, chargers: &[ChargerId]) {
    cooperative.time += ROUND_S;
    cooperative.send_courier_to_office();
    cooperative.gossip_among(chargers);
    cooperative.send_courier_to_office();
}

/// Adds a block of sales at the seller, each under a grant of its own. Returns one that is then dead, and begins no run of records.
fn add_dead_records(cooperative: &mut Cooperative) -> RecordNumber {
    let first_number = cooperative.office.get_next_record_number();
    for _ in 0..BLOCK_LENGTH {
        grant_credit(cooperative, DriverId(0), SELLER, 100);
        cooperative.buy_energy(DriverId(0), SELLER, 100).unwrap();
    }
    run_round(cooperative, &VALIDATORS);
    first_number + 1
}

/// Lets five weeks pass, and then rounds with sales at `log` until all of `chargers` hold its valley's next snapshot.
fn certify_next_snapshot(cooperative: &mut Cooperative, log: ChargerId, chargers: &[ChargerId]) -> SnapshotDescriptor {
    let find_base =
        |cooperative: &Cooperative, id| get_replica(cooperative, id).find_base_snapshot(get_valley(log)).cloned();
    let previous = find_base(cooperative, SELLER);
    restart_all_machines(cooperative);
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    for _ in 0..64 {
        sell_sessions(cooperative, log, 1);
        run_round(cooperative, chargers);
        let bases = Vec::from_iter(chargers.iter().map(|&id| find_base(cooperative, id)));
        if bases[0] != previous && bases.iter().all(|base| *base == bases[0]) {
            return bases[0].clone().unwrap();
        }
    }
    panic!("no snapshot of log={log} is certified after {previous:?}");
}

/// Makes `chargers` prune until none has `dead_record`.
#[track_caller]
fn prune_records(cooperative: &mut Cooperative, chargers: &[ChargerId], dead_record: RecordNumber) {
    run_round(cooperative, chargers);
    let watermark = cooperative.office.describe_backup(cooperative.office.get_node().get_replica(), cooperative.time);
    assert!(Watermarks::new(&mut cooperative.office).publish_watermark(watermark, cooperative.time).unwrap());
    // Each pass empties the oldest archive file, and only new data closes a file.
    for _ in 0..16 {
        for &id in chargers {
            assert!(apply_budget(&mut cooperative.machines[id], SMALL_BUDGET_BYTES, cooperative.time));
        }
        add_dead_records(cooperative);
        cooperative.gossip_among(chargers);
        restart_all_machines(cooperative);
        if chargers.iter().all(|&id| get_replica(cooperative, id).read_record(dead_record).is_none()) {
            return;
        }
    }
    panic!("chargers={chargers:?} have not pruned dead_record={dead_record}");
}

/// Returns a blocked voucher and a valid one, of different batches.
fn issue_vouchers(cooperative: &mut Cooperative, charger: ChargerId) -> [VoucherTicket; 2] {
    let tickets = [(); 2].map(|()| cooperative.issue_vouchers(charger, 1).remove(0));
    let hash = cooperative.founding.hash_voucher(charger, &tickets[0]);
    VoucherIssuer::new(&mut cooperative.office).block_vouchers(&[(charger, hash)], cooperative.time).unwrap();
    tickets
}

fn redeem_voucher(cooperative: &mut Cooperative, charger: ChargerId, ticket: &VoucherTicket) -> Option<VoucherResult> {
    let guest = cooperative.add_phone();
    redeem_within(cooperative, (guest, charger), ticket, usize::MAX)
}

#[track_caller]
fn assert_vouchers(cooperative: &mut Cooperative, charger: ChargerId, [blocked, valid]: &[VoucherTicket; 2]) {
    let results = [blocked.clone(), type_code(valid)].map(|ticket| redeem_voucher(cooperative, charger, &ticket));
    assert_eq!(results, [Some(VoucherResult::Blocked), REDEEMED]);
}

/// The driver's wallet does not learn of it.
fn grant_undelivered_credit(cooperative: &mut Cooperative, charger: ChargerId) -> RecordNumber {
    let mut request = cooperative.phones[DRIVER].request_top_up(GRANT_WH, cooperative.time);
    request.parts_wh = vec![(charger, GRANT_WH)];
    cooperative.office.top_up(&request, "undelivered", cooperative.time).unwrap();
    cooperative.office.get_next_record_number() - 1
}

#[test]
fn first_charger_of_a_valley_fetches_the_records_that_a_neighbouring_snapshot_omits() {
    for founding in &*FOUNDINGS {
        let mut cooperative = Cooperative::new(founding);
        let tickets = issue_vouchers(&mut cooperative, NEWCOMER);
        grant_undelivered_credit(&mut cooperative, NEWCOMER);
        let dead_record = add_dead_records(&mut cooperative);
        add_dead_records(&mut cooperative);
        certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
        prune_records(&mut cooperative, &VALIDATORS, dead_record);

        run_trips_without_entries(&mut cooperative, &VALIDATORS, NEWCOMER, 3);
        assert!(get_replica(&cooperative, NEWCOMER).has_sparse_records());
        let result = redeem_voucher(&mut cooperative, NEWCOMER, &tickets[0]);
        assert_eq!(result, Some(VoucherResult::Refused(Refusal::Recovering)));
        (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
        assert_vouchers(&mut cooperative, NEWCOMER, &tickets);
        assert_eq!(
            cooperative.buy_energy(DRIVER, NEWCOMER, 2 * OPENING_WH).unwrap().terms.paid_wh,
            OPENING_WH + GRANT_WH
        );
    }
}

#[test]
fn pruned_validators_certify_the_first_snapshot_of_a_valley_with_its_live_records() {
    for founding in &*FOUNDINGS {
        let mut cooperative = Cooperative::new(founding);
        let tickets = issue_vouchers(&mut cooperative, NEWCOMER);
        let grant = grant_undelivered_credit(&mut cooperative, NEWCOMER);
        add_dead_records(&mut cooperative);
        certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
        prune_records(&mut cooperative, &VALIDATORS, grant);

        // The remote charger has pruned nothing, and builds the same bytes.
        grant_credit(&mut cooperative, DriverId(0), REMOTE, GRANT_WH);
        sell_sessions(&mut cooperative, REMOTE, 2);
        (0..4).for_each(|_| run_round(&mut cooperative, &RUNNING));
        assert!(certify_next_snapshot(&mut cooperative, REMOTE, &RUNNING).scope.record_end > grant);
        run_trips_without_entries(&mut cooperative, &RUNNING, NEWCOMER, 3);
        // No courier has brought it a record.
        assert!(get_replica(&cooperative, NEWCOMER).read_record(grant).is_some());
        (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
        assert_vouchers(&mut cooperative, NEWCOMER, &tickets);
    }
}

/// Returns a cooperative in which both valleys have a snapshot, with a dead record of those.
fn create_certified_history(
    founding: &'static Founding,
    prepare: impl FnOnce(&mut Cooperative),
) -> (Cooperative, RecordNumber) {
    let mut cooperative = Cooperative::new(founding);
    let dead_record = add_dead_records(&mut cooperative);
    prepare(&mut cooperative);
    sell_sessions(&mut cooperative, REMOTE, 2 * BLOCK_LENGTH);
    add_dead_records(&mut cooperative);
    run_round(&mut cooperative, &RUNNING);
    certify_next_snapshot(&mut cooperative, REMOTE, &RUNNING);
    (0..8).for_each(|_| run_round(&mut cooperative, &RUNNING));
    (cooperative, dead_record)
}

#[test]
fn charger_fetches_once_what_release_0_5_0_has_pruned_and_then_prunes_it_again() {
    let (mut cooperative, dead_record) = create_certified_history(&FOUNDINGS[0], |_| {});
    for is_upgrade in [true, false] {
        prune_records(&mut cooperative, &[REMOTE], dead_record);
        let machine = &mut cooperative.machines[REMOTE];
        if is_upgrade {
            machine.data.write_register("examined-records", &[]).unwrap();
        }
        restart_machine(machine, 0);
        (0..4).for_each(|_| run_round(&mut cooperative, &RUNNING));
        assert_eq!(get_replica(&cooperative, REMOTE).read_record(dead_record).is_some(), is_upgrade);
    }
}

#[test]
fn first_snapshot_after_the_activation_is_selected_from_all_records() {
    let (mut cooperative, dead_record) = create_certified_history(&FOUNDINGS[0], |_| {});
    prune_records(&mut cooperative, &VALIDATORS, dead_record);
    let lacks_records = |cooperative: &mut Cooperative| {
        empty_data_directory(&mut cooperative.machines[NEWCOMER]);
        run_trips_without_entries(cooperative, &RUNNING, NEWCOMER, 3);
        assert!(get_replica(cooperative, NEWCOMER).has_sparse_records());
        RecordLookup::new(get_replica(cooperative, NEWCOMER)).has_skipped_record_after(dead_record)
    };
    assert!(lacks_records(&mut cooperative));

    FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap();
    (0..4).for_each(|_| run_round(&mut cooperative, &RUNNING));
    assert!(VALIDATORS.iter().all(|&id| get_replica(&cooperative, id).read_record(dead_record).is_some()));
    certify_next_snapshot(&mut cooperative, REMOTE, &RUNNING);
    assert!(!lacks_records(&mut cooperative));
}

#[test]
fn incomplete_snapshot_of_the_only_valley_decides_on_vouchers_without_the_office() {
    static FOUNDING: LazyLock<Founding> =
        LazyLock::new(|| Founding::from_valley_sizes(&[4]).with_format(LedgerFormat::VERSION_4));
    let (mut cooperative, charger) = (Cooperative::new(&FOUNDING), ChargerId(3));
    let tickets = issue_vouchers(&mut cooperative, charger);
    let dead_record = add_dead_records(&mut cooperative);
    add_dead_records(&mut cooperative);
    certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
    prune_records(&mut cooperative, &VALIDATORS, dead_record);

    run_trips_without_entries(&mut cooperative, &VALIDATORS, charger, 3);
    (0..4).for_each(|_| cooperative.gossip_among(&[SELLER, charger]));
    let replica = get_replica(&cooperative, charger);
    assert!(replica.has_sparse_records() && replica.read_record(dead_record).is_none());
    assert_vouchers(&mut cooperative, charger, &tickets);
}

#[test]
fn validators_prune_the_records_of_an_idle_valley_and_fetch_them_when_it_sells_again() {
    let mut grant = 0;
    let (mut cooperative, dead_record) =
        create_certified_history(&FOUNDINGS[0], |cooperative| grant = grant_undelivered_credit(cooperative, NEWCOMER));
    prune_records(&mut cooperative, &VALIDATORS, dead_record);
    FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap();
    let later_grant = grant_undelivered_credit(&mut cooperative, REMOTE);
    add_dead_records(&mut cooperative);
    (0..4).for_each(|_| run_round(&mut cooperative, &RUNNING));
    // Only the seller's valley sells in these five weeks.
    certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
    prune_records(&mut cooperative, &VALIDATORS, dead_record);
    (0..4).for_each(|_| run_round(&mut cooperative, &RUNNING));
    for id in VALIDATORS {
        let replica = get_replica(&cooperative, id);
        let has_records = [dead_record, grant, later_grant].map(|number| replica.read_record(number).is_some());
        assert_eq!(has_records, [false, true, true], "id={id}");
    }

    certify_next_snapshot(&mut cooperative, REMOTE, &RUNNING);
    run_trips_without_entries(&mut cooperative, &RUNNING, NEWCOMER, 3);
    let replica = get_replica(&cooperative, NEWCOMER);
    assert!(replica.has_sparse_records() && replica.read_record(grant).is_some());
    assert!(!RecordLookup::new(replica).has_skipped_record_after(dead_record));
}

#[test]
fn pruned_charger_reports_its_live_grants() {
    let mut grant = 0;
    let (mut cooperative, dead_record) =
        create_certified_history(&FOUNDINGS[1], |cooperative| grant = grant_undelivered_credit(cooperative, REMOTE));
    prune_records(&mut cooperative, &[REMOTE], dead_record);
    let replica = get_replica(&cooperative, REMOTE);
    assert!(!replica.get_held_records().contains(&grant));
    assert!(RecordLookup::new(replica).list_grants(DRIVER, 0).grants.contains_key(&grant));
}

/// Signs a recall of every driver's credit at the newcomer. A top-up, which the seller deposits, makes that of `DRIVER` void.
fn sign_recalls(cooperative: &mut Cooperative) {
    let times = cooperative.time + 20 * DAY_S..cooperative.time + 200 * DAY_S;
    let outages =
        ChargerOutages::new(&cooperative.office).draft_declaration(NEWCOMER, times, cooperative.time).unwrap();
    let recall = outages.last().unwrap().recall.unwrap();
    OutageAnnouncer::new(&mut cooperative.office).announce_outages(&[(NEWCOMER, outages)], cooperative.time).unwrap();
    cooperative.time = recall.execution_time;
    cooperative.office.run_duty(LedgerDuty::Outages, cooperative.time).unwrap();
    let record = grant_undelivered_credit(cooperative, SELLER);
    run_round(cooperative, &RUNNING);
    let node = cooperative.machines[SELLER].charger.get_node_mut();
    let account = node.get_own_state().unwrap().count_accounts();
    let operations = vec![Operation::OpenAccount { driver: DRIVER }, Operation::Deposit { account, record }];
    node.append_entry(operations, &[], cooperative.time).unwrap();
}

#[test]
fn void_recall_stays_void_after_pruning_and_after_a_start_from_a_snapshot() {
    for (founding, has_pruned) in FOUNDINGS.iter().flat_map(|founding| [(founding, true), (founding, false)]) {
        let (mut cooperative, dead_record) = create_certified_history(founding, sign_recalls);
        if has_pruned {
            (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
            prune_records(&mut cooperative, &[NEWCOMER], dead_record);
        } else {
            run_trips_without_entries(&mut cooperative, &RUNNING, NEWCOMER, 3);
            assert!(get_replica(&cooperative, NEWCOMER).has_sparse_records());
        }
        (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
        let state = cooperative.machines[NEWCOMER].get_node().get_own_state().unwrap();
        assert_eq!(state.get_recalled(DRIVER), None, "has_pruned={has_pruned}");
        assert!(state.get_recalled(DriverId(1)).is_some(), "has_pruned={has_pruned}");
    }
}

#[test]
fn charger_keeps_the_key_that_it_has_bound_after_the_snapshot() {
    let replace_phone = |cooperative: &mut Cooperative, index| {
        let phone = cooperative.founding.create_phone(DriverId(index), &MemoryDisk::new());
        let update =
            AccountKeys::new(&mut cooperative.office).replace_key(DRIVER, phone.get_public_key(), cooperative.time);
        cooperative.phones[DRIVER] = phone;
        cooperative.phones[DRIVER].apply_update(&update.unwrap()).unwrap();
    };
    // The newcomer is offline from its first sale until after the snapshot.
    let (mut cooperative, dead_record) = create_certified_history(&FOUNDINGS[1], |cooperative| {
        replace_phone(cooperative, 100);
        cooperative.buy_energy(DRIVER, NEWCOMER, 100).unwrap();
        replace_phone(cooperative, 101);
    });
    (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, ChargerId(1), ChargerId(2), NEWCOMER]));
    prune_records(&mut cooperative, &[NEWCOMER], dead_record);
    assert_eq!(cooperative.buy_energy(DRIVER, NEWCOMER, 5_000).unwrap().terms.paid_wh, 5_000);
}

#[test]
fn retired_valley_does_not_end_the_pruning_of_records() {
    let (mut cooperative, _) = create_certified_history(&FOUNDINGS[1], |_| {});
    for charger in [REMOTE, NEWCOMER] {
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(charger, cooperative.time).unwrap();
    }
    let dead_record = add_dead_records(&mut cooperative);
    add_dead_records(&mut cooperative);
    certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
    prune_records(&mut cooperative, &[ChargerId(1)], dead_record);
}

/// An open bug. Only a checkpoint with new entries names a new snapshot.
#[test]
#[should_panic(expected = "have not pruned dead_record")]
fn idle_valley_does_not_end_the_pruning_of_later_records() {
    let (mut cooperative, _) = create_certified_history(&FOUNDINGS[1], |_| {});
    let dead_record = add_dead_records(&mut cooperative);
    add_dead_records(&mut cooperative);
    for _ in 0..2 {
        certify_next_snapshot(&mut cooperative, SELLER, &VALIDATORS);
    }
    prune_records(&mut cooperative, &VALIDATORS, dead_record);
}

#[test]
fn successor_log_keeps_its_pruned_grants_when_it_is_indexed_again() {
    let (mut successor, mut grant) = (REMOTE, 0);
    let (mut cooperative, dead_record) = create_certified_history(&FOUNDINGS[1], |cooperative| {
        successor = abandon_logs(cooperative, [NEWCOMER]);
        grant = grant_undelivered_credit(cooperative, successor);
    });
    (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
    prune_records(&mut cooperative, &[NEWCOMER], dead_record);
    // A start without the state of the successor log indexes the records again.
    let machine = &mut cooperative.machines[NEWCOMER];
    machine.data.flip_bit("snapshot", 8 * (machine.data.get_size("snapshot").unwrap() - 40));
    restart_machine(machine, 0);
    let replica = machine.get_node().get_replica();
    assert_eq!((replica.get_own_log(), replica.get_held_records().contains(&grant)), (Some(successor), false));
    assert_eq!(RecordLookup::new(replica).find_grant_record(DRIVER), Some(grant));
}

#[test]
fn state_that_a_trial_cannot_store_is_restored_after_pruning_and_after_a_start_from_a_snapshot() {
    for has_pruned in [true, false] {
        let (mut cooperative, dead_record) = create_certified_history(&FOUNDINGS[1], |_| {});
        if has_pruned {
            (0..4).for_each(|_| run_round(&mut cooperative, &[SELLER, NEWCOMER]));
            prune_records(&mut cooperative, &[NEWCOMER], dead_record);
        } else {
            run_trips_without_entries(&mut cooperative, &RUNNING, NEWCOMER, 3);
            assert!(get_replica(&cooperative, NEWCOMER).get_start_length(REMOTE) > 0);
        }
        restart_with_format(&mut cooperative, NEWCOMER, LedgerFormat::VERSION_4);
        let operations = vec![Operation::SelectSigning { minute_offset: Some(0) }];
        cooperative.machines[REMOTE].charger.get_node_mut().append_entry(operations, &[], cooperative.time).unwrap();
        let chargers = [&RUNNING[..], &[NEWCOMER]].concat();
        (0..2).for_each(|_| run_round(&mut cooperative, &chargers));
        let encode_state = |cooperative: &Cooperative, id| {
            let replica = get_replica(cooperative, id);
            replica.get_checked_state(REMOTE).unwrap().encode_canonical(replica).unwrap()
        };
        assert_eq!(encode_state(&cooperative, NEWCOMER), encode_state(&cooperative, REMOTE));
        // Each eviction of an account forces a snapshot.
        cooperative.machines[NEWCOMER].charger.tuning.max_resident_account_count = 0;
        cooperative.run_relay_contact(NEWCOMER);
        assert_eq!(read_version(&cooperative.machines[NEWCOMER], "snapshot"), Some(4));

        restart_with_format(&mut cooperative, NEWCOMER, LedgerFormat::VERSION_5);
        cooperative.buy_energy(DRIVER, NEWCOMER, 100).unwrap();
        (0..2).for_each(|_| run_round(&mut cooperative, &chargers));
        assert_eq!(encode_state(&cooperative, NEWCOMER), encode_state(&cooperative, REMOTE), "has_pruned={has_pruned}");
        assert_eq!(cooperative.machines[NEWCOMER].get_node().get_status().recovering_log_count, 0);
    }
}
