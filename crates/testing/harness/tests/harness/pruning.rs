//! Pruning at the disk budget: what it deletes, what it must keep, and crashes in it.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Machine, OPENING_WH, open_empty_office};
use cowbridge_ledger::LogState;
use cowbridge_node::{ARCHIVE_FILE, DEFAULT_MIN_SKIPPED_ENTRY_COUNT, ValleyState};
use cowbridge_office::{AccountKeys, AlarmKind, Watermarks};
use cowbridge_protocol::{
    BLOCK_LENGTH, BackupWatermark, ChargerId, DriverId, Operation, RECORD_CHAIN_LENGTH, RecordNumber,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming};

use crate::disks::sign_filler_records_from;
use crate::valley_snapshots::{
    LONG_LOG, NEWCOMER, REMOTE, ROUND_S, RUNNING, SELLER, SavedCooperative, TRANSFER_WH, catch_up, certify_snapshot,
    create_history, create_history_with_transfer, deliver_certificates, empty_data_directory, encode_states,
    get_replica, get_valley, grant_credit, restart_all_machines, restart_machine, sell_sessions, spend_all_credit,
};

/// Every archive file is full, and the data directory exceeds it whatever the charger prunes.
pub const SMALL_BUDGET_BYTES: u64 = 16_000;
const BACKED_UP_LENGTH: u32 = 60 * BLOCK_LENGTH;
/// Of the grants that are deposited and superseded.
const DEAD_RECORD: RecordNumber = 10;
const BACKED_UP_RECORD_END: RecordNumber = 200;

/// Signs a watermark as for a backup that has only part of the long log and of the records.
fn publish_watermark(cooperative: &mut Cooperative) {
    let office = &mut cooperative.office;
    let mut watermark = office.describe_backup(office.get_node().get_replica(), cooperative.time);
    watermark.block_counts[LONG_LOG] = BACKED_UP_LENGTH / BLOCK_LENGTH;
    let watermark = BackupWatermark { records: std::iter::once(0..BACKED_UP_RECORD_END).collect(), ..watermark };
    assert!(Watermarks::new(office).publish_watermark(watermark, cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&RUNNING);
}

/// Signs a watermark for all that the office holds.
pub fn publish_whole_watermark(cooperative: &mut Cooperative) {
    let watermark = cooperative.office.describe_backup(cooperative.office.get_node().get_replica(), cooperative.time);
    assert!(Watermarks::new(&mut cooperative.office).publish_watermark(watermark, cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&RUNNING);
}

/// Makes every running charger write a snapshot of its own, and so archive its blocks and records.
pub fn fill_archives(cooperative: &mut Cooperative) {
    // The filler records link to no predecessor, so they begin a chain.
    while !cooperative.office.get_next_record_number().is_multiple_of(RECORD_CHAIN_LENGTH) {
        grant_credit(cooperative, DriverId(0), REMOTE, 100);
    }
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&RUNNING);
    let first_number = get_replica(cooperative, SELLER).get_held_records().last().unwrap().end;
    for id in RUNNING {
        let (node, records) = (
            cooperative.machines[id].charger.get_node_mut(),
            sign_filler_records_from(cooperative.founding, first_number as u32),
        );
        node.receive_records(records, 0).unwrap();
        node.commit(cooperative.time).unwrap();
        while node.run_compaction_step(usize::MAX, cooperative.time).unwrap() {}
    }
    restart_all_machines(cooperative);
}

fn prepare_cooperative(has_snapshot: bool, has_watermark: bool) -> Cooperative {
    let mut cooperative = create_history();
    if has_snapshot {
        certify_snapshot(&mut cooperative, SELLER);
    }
    if has_watermark {
        publish_watermark(&mut cooperative);
    }
    fill_archives(&mut cooperative);
    cooperative
}

static PRUNABLE: LazyLock<SavedCooperative> =
    LazyLock::new(|| SavedCooperative::save(&prepare_cooperative(true, true)));

/// Runs the background work of a contact, in short steps. Returns whether all writes succeeded.
pub fn apply_budget(machine: &mut Machine, budget_bytes: u64, time: i64) -> bool {
    machine.charger.tuning.disk_budget_bytes = budget_bytes;
    let node = machine.charger.get_node_mut();
    node.set_disk_budget_bytes(budget_bytes);
    node.defer_compaction();
    std::iter::repeat_with(|| node.run_compaction_step(16_000, time))
        .find(|result| !matches!(result, Ok(true)))
        .unwrap()
        .is_ok()
}

fn prune_remote_charger() -> Cooperative {
    let mut cooperative = PRUNABLE.load();
    assert!(apply_budget(&mut cooperative.machines[REMOTE], SMALL_BUDGET_BYTES, cooperative.time));
    cooperative
}

fn list_starts(machine: &Machine) -> Vec<u32> {
    let replica = machine.get_node().get_replica();
    replica.list_log_ids().map(|log| replica.get_start_length(log)).collect()
}

fn measure_archive(machine: &Machine) -> u64 {
    let files = machine.data.list_files().into_iter().filter(|file| file.starts_with(ARCHIVE_FILE));
    files.map(|file| machine.data.get_size(&file).unwrap()).sum()
}

/// Asserts that the charger reads every entry from each log's start on, and all records that it counts as held.
#[track_caller]
fn assert_readable(machine: &mut Machine) {
    let expected = (machine.list_final_claims(), machine.get_node().get_replica().get_held_records().clone());
    machine.charger.get_node_mut().scrub_whole_archive();
    let replica = machine.get_node().get_replica();
    assert_eq!((machine.list_final_claims(), replica.get_held_records().clone()), expected);
    assert!(
        replica.list_log_ids().all(|log| replica.replay_final_entries(&mut replica.find_replay_start(log), |_| {}))
    );
}

#[test]
fn charger_prunes_other_valleys_up_to_the_watermark_and_frees_their_space() {
    let mut cooperative = PRUNABLE.load();
    let machine = &mut cooperative.machines[REMOTE];
    let (archive_bytes, states) = (measure_archive(machine), encode_states(machine.get_node().get_replica()));
    assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
    assert!(measure_archive(machine) < archive_bytes - 4 * u64::from(BACKED_UP_LENGTH));
    assert_eq!(machine.data.get_size(ARCHIVE_FILE).unwrap(), 0);
    for seed in 0..2 {
        let replica = machine.get_node().get_replica();
        let seller_start = replica.find_base_snapshot(get_valley(SELLER)).unwrap().scope.get_start(SELLER);
        assert_eq!(list_starts(machine), [seller_start, 0, 0, BACKED_UP_LENGTH, 0, 0]);
        assert!(seller_start > 0 && encode_states(replica) == states);
        assert!(replica.read_record(DEAD_RECORD).is_none());
        assert!(replica.get_held_records().gaps(&(BACKED_UP_RECORD_END..300)).next().is_none());
        assert_readable(machine);
        restart_machine(machine, seed);
    }
}

#[test]
fn pruned_data_is_neither_lacking_nor_requested_again() {
    let mut cooperative = prune_remote_charger();
    let expected = list_starts(&cooperative.machines[REMOTE]);
    catch_up(&mut cooperative, REMOTE);
    let node = cooperative.machines[REMOTE].get_node();
    assert_eq!((node.list_incomplete_logs(), list_starts(&cooperative.machines[REMOTE])), (Vec::new(), expected));
    assert_eq!((node.get_statistics().learned_record_bytes, node.get_statistics().learned_segment_bytes), (0, 0));
    spend_all_credit(&mut cooperative, REMOTE, OPENING_WH + TRANSFER_WH);
}

#[test]
fn nothing_is_pruned_below_the_budget_or_without_a_watermark_or_without_a_snapshot() {
    for (has_snapshot, has_watermark, budget_bytes) in
        [(true, true, 100 * measure_archive(&PRUNABLE.load().machines[REMOTE])), (true, false, 0), (false, true, 0)]
    {
        let mut cooperative = prepare_cooperative(has_snapshot, has_watermark);
        let machine = &mut cooperative.machines[REMOTE];
        assert!(apply_budget(machine, budget_bytes.max(SMALL_BUDGET_BYTES), cooperative.time));
        restart_machine(machine, 0);
        assert_eq!(list_starts(machine), [0; 6], "has_snapshot={has_snapshot}, has_watermark={has_watermark}");
        assert!(!machine.get_node().get_replica().has_sparse_records());
        assert_readable(machine);
    }
}

#[test]
fn validator_prunes_no_entry_and_stops_copying() {
    let mut cooperative = PRUNABLE.load();
    let machine = &mut cooperative.machines[1];
    assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
    assert_eq!(list_starts(machine), [0; 6]);
    assert_readable(machine);
    let written_bytes = machine.data.get_written_bytes();
    assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
    assert_eq!(machine.data.get_written_bytes(), written_bytes);
}

#[test]
fn evicted_accounts_of_applied_and_followed_logs_outlive_their_file() {
    for state in [ValleyState::Applied, ValleyState::Followed] {
        let mut cooperative = PRUNABLE.load();
        let charger = &mut cooperative.machines[REMOTE].charger;
        charger.tuning.max_resident_account_count = 10;
        charger.get_node_mut().force_valley_state("valley-0", Some(state));
        cooperative.gossip_among(&RUNNING);
        let machine = &mut cooperative.machines[REMOTE];
        let resident_count = machine.get_node().get_replica().count_resident_accounts();
        assert!(resident_count < 2_000, "{state:?}: resident_count={resident_count}");
        assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
        assert_eq!(machine.data.get_size(ARCHIVE_FILE).unwrap(), 0);
        let rows = machine.get_node().describe_accounts(DriverId(2), [LONG_LOG].into(), &[], &mut 0);
        assert_eq!(rows[&LONG_LOG].escrow_wh, OPENING_WH - TRANSFER_WH, "{state:?}");
        machine.charger.get_node_mut().force_valley_state("valley-0", Some(ValleyState::Applied));
        catch_up(&mut cooperative, REMOTE);
    }
}

#[test]
fn unpruned_log_that_cites_a_pruned_transfer_of_its_valley_is_promoted() {
    let (mut cooperative, mut branch) = create_history_with_transfer(SELLER);
    cooperative.buy_energy(DriverId(2), SELLER, 100).unwrap();
    assert!(get_replica(&cooperative, SELLER).get_checked_state(SELLER).unwrap().has_passed_transfer(LONG_LOG, 0));
    sell_sessions(&mut cooperative, SELLER, 2 * BLOCK_LENGTH);
    cooperative.gossip_among(&RUNNING);
    certify_snapshot(&mut cooperative, SELLER);
    let office = &mut cooperative.office;
    let mut watermark = office.describe_backup(office.get_node().get_replica(), cooperative.time);
    (watermark.block_counts[SELLER], watermark.records) = (0, Default::default());
    assert!(Watermarks::new(office).publish_watermark(watermark, cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    fill_archives(&mut cooperative);
    // It replaces the notice of the first transfer, so that only the archive has that one.
    branch.append_transfer(DriverId(1), SELLER, TRANSFER_WH);
    cooperative.machines[SELLER].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    cooperative.gossip_among(&RUNNING);

    let machine = &mut cooperative.machines[REMOTE];
    assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
    let replica = machine.get_node().get_replica();
    assert!(replica.get_start_length(SELLER) == 0 && replica.get_start_length(LONG_LOG) > 0);
    assert!(!replica.has_sparse_records());
    for state in [ValleyState::Followed, ValleyState::Applied] {
        cooperative.machines[REMOTE].charger.get_node_mut().force_valley_state("valley-0", Some(state));
        cooperative.gossip_among(&RUNNING);
        let is_applied = get_replica(&cooperative, REMOTE).get_checked_state(SELLER).is_some();
        assert_eq!(is_applied, state == ValleyState::Applied);
    }
    assert_readable(&mut cooperative.machines[REMOTE]);
}

#[test]
fn crash_at_any_write_of_a_pruning_loses_nothing() {
    let expected = list_starts(&prune_remote_charger().machines[REMOTE]);
    for timing in FaultTiming::ALL {
        for success_count in 0.. {
            let mut cooperative = PRUNABLE.load();
            let machine = &mut cooperative.machines[REMOTE];
            let (claims, states) = (machine.list_final_claims(), encode_states(machine.get_node().get_replica()));
            machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            let is_complete = apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time);
            for _ in 0..2 {
                restart_machine(machine, success_count);
                assert_readable(machine);
                assert_eq!(machine.list_final_claims(), claims, "{timing:?}, success_count={success_count}");
                assert!(encode_states(machine.get_node().get_replica()) == states);
                assert!(apply_budget(machine, SMALL_BUDGET_BYTES, cooperative.time));
            }
            assert!(list_starts(machine).iter().zip(&expected).all(|(start, limit)| start <= limit));
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn charger_that_has_pruned_recovers_from_damage_and_from_the_loss_of_its_data_directory() {
    for damaged_prefix in [Some(ARCHIVE_FILE), Some("snapshot"), None] {
        let mut cooperative = prune_remote_charger();
        let machine = &mut cooperative.machines[REMOTE];
        match damaged_prefix {
            None => empty_data_directory(machine),
            Some(prefix) => {
                for file in machine.data.list_files().iter().filter(|file| file.starts_with(prefix)) {
                    let offsets = (0..machine.data.get_size(file).unwrap().min(50_000)).step_by(500);
                    offsets.for_each(|offset| machine.data.flip_bit(file, 8 * offset));
                }
                restart_machine(machine, 0);
                machine.charger.get_node_mut().scrub_whole_archive();
            }
        }
        catch_up(&mut cooperative, REMOTE);
        spend_all_credit(&mut cooperative, REMOTE, OPENING_WH + TRANSFER_WH);
    }
}

#[test]
fn validator_fetches_a_pruned_grant_that_an_entry_cites_after_all() {
    let mut cooperative = create_history();
    // Each supersedes the ones before it, so only the last two are live.
    let numbers = Vec::from_iter((0..70).map(|index| {
        let request = cowbridge_protocol::TopUpRequest {
            parts_wh: vec![(SELLER, 100)],
            ..cooperative.phones[1].request_top_up(100, cooperative.time)
        };
        cooperative.office.top_up(&request, &format!("late-{index}"), cooperative.time).unwrap();
        cooperative.office.get_next_record_number() - 1
    }));
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&RUNNING);
    certify_snapshot(&mut cooperative, SELLER);
    publish_whole_watermark(&mut cooperative);
    fill_archives(&mut cooperative);
    assert!(apply_budget(&mut cooperative.machines[1], SMALL_BUDGET_BYTES, cooperative.time));
    let replica = get_replica(&cooperative, ChargerId(1));
    assert_eq!(
        Vec::from_iter(numbers.iter().filter(|&&number| replica.read_record(number).is_some())),
        [&numbers[68], &numbers[69]]
    );

    let node = cooperative.machines[SELLER].charger.get_node_mut();
    let account = node.get_own_state().unwrap().find_account(DriverId(1)).unwrap();
    let claim =
        node.append_entry(vec![Operation::Deposit { account, record: numbers[5] }], &[], cooperative.time).unwrap();
    catch_up(&mut cooperative, ChargerId(1));
    assert_eq!(get_replica(&cooperative, ChargerId(1)).get_final_claim(SELLER), Some(claim));
}

#[test]
fn grant_and_revocation_that_arrive_in_a_gap_of_the_snapshot_are_not_pruned() {
    let mut cooperative = create_history();
    let first_number = cooperative.office.get_next_record_number();
    grant_credit(&mut cooperative, DriverId(2), REMOTE, 500);
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(1), cooperative.time).unwrap();
    let late_numbers = first_number..cooperative.office.get_next_record_number();
    grant_credit(&mut cooperative, DriverId(0), REMOTE, 100);
    let later_record = cooperative.office.read_signed_record(late_numbers.end).unwrap();
    for id in RUNNING {
        let node = cooperative.machines[id].charger.get_node_mut();
        node.receive_record(later_record.clone(), cooperative.time).unwrap();
        node.commit(cooperative.time).unwrap();
    }
    assert!(certify_snapshot(&mut cooperative, SELLER).scope.record_end > late_numbers.end);
    publish_whole_watermark(&mut cooperative);
    fill_archives(&mut cooperative);
    assert!(apply_budget(&mut cooperative.machines[REMOTE], SMALL_BUDGET_BYTES, cooperative.time));
    let replica = get_replica(&cooperative, REMOTE);
    assert!(replica.read_record(DEAD_RECORD).is_none());
    assert_eq!(late_numbers.filter_map(|number| replica.read_record(number)).count(), 2);
}

#[test]
fn office_that_lacks_what_its_watermark_names_says_so_until_it_has_it() {
    let mut cooperative = prepare_cooperative(true, true);
    assert_eq!(cooperative.office.find_watermark_alarm(), None);
    let replica = get_replica(&cooperative, SELLER);
    let mut records =
        replica.get_held_records().iter().cloned().flatten().filter_map(|number| replica.read_record(number));
    let is_watermark = |number| {
        matches!(replica.read_private_record(number), Some(cowbridge_protocol::PrivateRecord::BackupWatermark(_)))
    };
    let number = records.find(|record| is_watermark(record.value.number)).unwrap().value.number;
    let record = cooperative.office.read_signed_record(number).unwrap();
    let policy = cooperative.office.get_node().get_policy().clone();
    cooperative.office = open_empty_office(cooperative.founding, policy, cooperative.time);
    cooperative.office.get_node_mut().receive_record(record, cooperative.time).unwrap();
    let alarm = cooperative.office.find_watermark_alarm().unwrap();
    assert_eq!(alarm.kind, AlarmKind::BackupTooOld);
    assert!(alarm.message.contains("200 records that chargers may have pruned"), "{}", alarm.message);

    // The validators have pruned no entry.
    for _ in 0..8 {
        cooperative.run_relay_contact(SELLER);
        cooperative.send_courier_to_office();
    }
    assert_eq!(cooperative.office.find_watermark_alarm(), None);
    assert!(cooperative.office.get_node().get_replica().replay_final_entries(&mut LogState::new(LONG_LOG), |_| {}));
}

/// Returns a cooperative whose new charger has the default tuning, and holds a watermark for every entry but no entry.
fn create_backed_up_history() -> Cooperative {
    let mut cooperative = create_history();
    certify_snapshot(&mut cooperative, SELLER);
    publish_whole_watermark(&mut cooperative);
    let office = cooperative.office.get_node().get_replica();
    let number = office.get_held_records().last().unwrap().end - 1;
    let record = cooperative.office.read_signed_record(number).unwrap();
    let machine = &mut cooperative.machines[NEWCOMER];
    restart_machine(machine, 0);
    machine.charger.tuning.min_skipped_entry_count = DEFAULT_MIN_SKIPPED_ENTRY_COUNT;
    machine.charger.get_node_mut().receive_record(record, cooperative.time).unwrap();
    machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    assert!(machine.get_node().get_replica().read_backup_watermark().is_some());
    cooperative
}

#[test]
fn charger_takes_backed_up_entries_that_its_windows_and_its_disk_can_hold() {
    let mut cooperative = create_backed_up_history();
    catch_up(&mut cooperative, NEWCOMER);
    let replica = get_replica(&cooperative, NEWCOMER);
    assert_eq!(replica.get_start_length(LONG_LOG), 0);
    assert!(replica.read_entry(LONG_LOG, 0).is_some() && !replica.has_sparse_records());
}

#[test]
fn charger_starts_from_a_snapshot_once_backed_up_entries_have_stalled() {
    let mut cooperative = create_backed_up_history();
    (0..16).for_each(|_| deliver_certificates(&mut cooperative, NEWCOMER));
    cooperative.time += 8 * ROUND_S;
    assert_eq!(get_replica(&cooperative, NEWCOMER).get_held_length(LONG_LOG), 0);
    catch_up(&mut cooperative, NEWCOMER);
    assert_eq!(get_replica(&cooperative, NEWCOMER).get_start_length(LONG_LOG), 70 * BLOCK_LENGTH);
}
