//! Snapshots that are written in steps, between which the charger sells and learns.

use cowbridge_harness::{Cooperative, Machine};
use cowbridge_node::{JOURNAL_FILE, NodeError, SNAPSHOT_FILE, ScrubCursor, compute_max_journal_bytes};
use cowbridge_protocol::{ChargerId, Claim, DriverId, Operation, RecordNumber};
use cowbridge_storage::{Disk, FaultKind, FaultTiming};

use crate::disks::{load_settled, sign_filler_records_from};

const STEP_BYTES: usize = 1_500;
const COMPACTING_CHARGER: ChargerId = ChargerId(1);

fn get_machine(cooperative: &mut Cooperative) -> &mut Machine {
    &mut cooperative.machines[COMPACTING_CHARGER]
}

/// Returns a cooperative in which the compacting charger has scheduled a snapshot, and has written none of it.
fn schedule_snapshot() -> Cooperative {
    let mut cooperative = load_settled();
    let (records, time) = (sign_filler_records_from(cooperative.founding, 2_000), cooperative.time);
    let machine = get_machine(&mut cooperative);
    let snapshot = machine.data.read("snapshot").unwrap();
    machine.charger.tuning.is_compaction_manual = true;
    let node = machine.charger.get_node_mut();
    node.defer_compaction();
    node.receive_records(records, time).unwrap();
    node.commit(time).unwrap();
    assert_eq!(machine.data.read("snapshot").unwrap(), snapshot);
    cooperative
}

/// Gives the compacting charger a sale, a new entry of another log, and a record.
fn deliver_updates(cooperative: &mut Cooperative, step_index: u32) {
    let record = sign_filler_records_from(cooperative.founding, 3_000 + step_index).swap_remove(0);
    // A record at every step would keep the records from ever being archived completely.
    if step_index.is_multiple_of(3) {
        get_machine(cooperative).charger.get_node_mut().receive_records(vec![record], 0).unwrap();
    }
    for charger in [ChargerId(2), COMPACTING_CHARGER] {
        cooperative.buy_energy(DriverId(step_index % 3), charger, 10).unwrap();
    }
}

/// Returns the held and final prefix of each log, and the records that can be read.
fn describe_holdings(machine: &Machine) -> (Vec<u32>, Vec<Claim>, Vec<RecordNumber>) {
    let replica = machine.get_node().get_replica();
    let numbers = replica.get_held_records().iter().cloned().flatten();
    (
        replica.list_log_ids().map(|log| replica.get_held_length(log)).collect(),
        machine.list_final_claims(),
        numbers.filter(|&number| replica.read_record(number).is_some()).collect(),
    )
}

fn run_step(cooperative: &mut Cooperative) -> Result<bool, NodeError> {
    let time = cooperative.time;
    get_machine(cooperative).charger.get_node_mut().run_compaction_step(STEP_BYTES, time)
}

#[test]
fn power_loss_after_any_step_loses_nothing_that_arrived_between_the_steps() {
    let mut cooperative = schedule_snapshot();
    for step_index in 0.. {
        deliver_updates(&mut cooperative, step_index);
        let journal_bytes = get_machine(&mut cooperative).data.get_size("journal").unwrap();
        let has_more_steps = run_step(&mut cooperative).unwrap();
        let machine = get_machine(&mut cooperative);
        let mut restarted = machine.duplicate().unwrap();
        restarted.restart(step_index.into());
        assert_eq!(describe_holdings(&restarted), describe_holdings(machine), "step_index={step_index}");
        assert_eq!(restarted.charger.find_outage(), None, "step_index={step_index}");
        if !has_more_steps {
            assert!((1..journal_bytes / 2).contains(&machine.data.get_size("journal").unwrap()));
            assert_eq!(restarted.list_final_payments(ChargerId(0)), machine.list_final_payments(ChargerId(0)));
            break;
        }
    }
}

#[test]
fn failed_write_of_any_step_loses_nothing() {
    for timing in FaultTiming::ALL {
        for success_count in 0.. {
            let mut cooperative = schedule_snapshot();
            while get_machine(&mut cooperative).data.get_size("snapshot.new").unwrap() == 0 {
                assert!(run_step(&mut cooperative).unwrap());
            }
            deliver_updates(&mut cooperative, 0);
            let machine = get_machine(&mut cooperative);
            let expected = describe_holdings(machine);
            machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            while run_step(&mut cooperative).unwrap_or(false) {}
            let machine = get_machine(&mut cooperative);
            let has_failed = machine.fault_plan.has_fired();
            machine.restart(success_count);
            assert_eq!(describe_holdings(machine), expected, "{timing:?}, success_count={success_count}");
            // The next snapshot must not continue the staging file of this one.
            let records = sign_filler_records_from(cooperative.founding, 4_000);
            let machine = get_machine(&mut cooperative);
            machine.charger.get_node_mut().receive_records(records, 0).unwrap();
            machine.charger.get_node_mut().commit(0).unwrap();
            machine.restart(0);
            assert_eq!(describe_holdings(machine).0, expected.0, "{timing:?}, success_count={success_count}");
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn repair_supersedes_a_staged_snapshot_and_is_durable_at_its_commit() {
    let mut cooperative = schedule_snapshot();
    while get_machine(&mut cooperative).data.get_size("snapshot.new").unwrap() == 0 {
        assert!(run_step(&mut cooperative).unwrap());
    }
    let machine = get_machine(&mut cooperative);
    machine.data.flip_bit("archive", 0);
    let (node, mut cursor) = (machine.charger.get_node_mut(), ScrubCursor::default());
    while node.scrub_archive(&mut cursor) {}
    node.commit(0).unwrap();
    assert_eq!(node.get_replica().get_held_length(ChargerId(0)), 0);
    assert!(!node.run_compaction_step(STEP_BYTES, 0).unwrap());
    let expected = describe_holdings(machine);
    machine.restart(0);
    assert_eq!(describe_holdings(machine), expected);
}

/// Each snapshot starts the journal with a second copy of the pending own entries. If that copy counted, a log that
/// exceeds the journal's limit would cause a snapshot at every commit.
#[test]
fn pending_own_entries_do_not_shorten_the_interval_between_snapshots() {
    let mut cooperative = Cooperative::default();
    let (time, mut snapshot_count) = (cooperative.time, 0);
    let machine = get_machine(&mut cooperative);
    let get_sizes = |machine: &Machine| [JOURNAL_FILE, SNAPSHOT_FILE].map(|file| machine.data.get_size(file).unwrap());
    let [mut initial_journal_bytes, mut snapshot_bytes] = get_sizes(machine);
    while snapshot_count < 2 {
        let node = machine.charger.get_node_mut();
        let driver = DriverId(100 + node.get_own_state().unwrap().get_length());
        node.append_entry(vec![Operation::OpenAccount { driver }], &[], time).unwrap();
        node.persist_own_log().unwrap();
        let [journal_bytes, _] = get_sizes(machine);
        machine.charger.get_node_mut().commit(time).unwrap();
        if get_sizes(machine)[1] != snapshot_bytes {
            let growth_bytes = journal_bytes - initial_journal_bytes;
            assert!(growth_bytes >= compute_max_journal_bytes(snapshot_bytes), "growth_bytes={growth_bytes}");
            [initial_journal_bytes, snapshot_bytes] = get_sizes(machine);
            assert!(initial_journal_bytes > 8_192, "the guard holds all pending entries");
            snapshot_count += 1;
        }
    }
}
