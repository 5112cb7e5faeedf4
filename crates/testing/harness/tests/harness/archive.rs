//! Blocks that move to the archive between two snapshots, and the pages that index them.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Machine};
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Hash};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};

use crate::disks::sign_filler_records;

const LONG_LOG: ChargerId = ChargerId(3);
/// The first 64 blocks fill one page of the index.
const ENTRY_COUNT: u32 = 66 * BLOCK_LENGTH;
const VOTERS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];

/// Chargers that have finalized the long log, and have archived none of it.
static FINALIZED: LazyLock<Vec<[MemoryDisk; 2]>> = LazyLock::new(|| {
    let mut cooperative = Cooperative::default();
    let mut branch = Branch::new(cooperative.founding, LONG_LOG);
    for _ in 0..2 {
        branch.append_filler(ENTRY_COUNT / 2, 0);
        for id in VOTERS {
            cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        }
        cooperative.gossip_among(&VOTERS);
    }
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_final_length(LONG_LOG), ENTRY_COUNT);
    assert_eq!(cooperative.machines[0].data.list_files(), ["counted-signatures", "journal"]);
    cooperative.machines.iter().map(|machine| [&machine.data, &machine.secure].map(MemoryDisk::copy_contents)).collect()
});

/// Returns the cooperative in which the next commit of charger 0 archives blocks, but writes no snapshot.
fn prepare_archiving() -> Cooperative {
    let mut cooperative = Cooperative { time: 86_400, ..Cooperative::default() };
    for (machine, disks) in cooperative.machines.iter_mut().zip(&*FINALIZED) {
        [machine.data, machine.secure] = disks.each_ref().map(MemoryDisk::copy_contents);
        machine.restart(0);
    }
    let records = sign_filler_records(cooperative.founding)[..3].to_vec();
    cooperative.machines[0].charger.get_node_mut().receive_records(records, 0).unwrap();
    // The commit stores the time only if a phone has confirmed it.
    cooperative.machines[0].charger.get_node_mut().record_visitor_clock(24 * 60, cooperative.time);
    cooperative
}

/// Returns the final length of the long log, and its hash at the start of each block.
fn describe_long_log(machine: &Machine) -> (u32, Vec<Option<Hash>>) {
    let replica = machine.get_node().get_replica();
    let lengths = (1..ENTRY_COUNT).step_by(BLOCK_LENGTH as usize);
    (replica.get_final_length(LONG_LOG), lengths.map(|length| replica.get_hash(LONG_LOG, length)).collect())
}

#[test]
fn crash_at_any_write_of_an_archiving_loses_nothing() {
    for timing in FaultTiming::ALL {
        for success_count in 0.. {
            let mut cooperative = prepare_archiving();
            let (expected, machine) = (describe_long_log(&cooperative.machines[1]), &mut cooperative.machines[0]);
            machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            let is_complete = machine.charger.get_node_mut().commit(cooperative.time).is_ok();
            machine.restart(success_count);
            assert_eq!(describe_long_log(machine), expected, "{timing:?}, success_count={success_count}");
            if is_complete {
                assert_eq!(machine.data.list_files(), ["archive", "counted-signatures", "journal", "last-time"]);
                break;
            }
        }
    }
}

#[test]
fn restart_does_not_archive_blocks_again() {
    let mut cooperative = prepare_archiving();
    let machine = &mut cooperative.machines[0];
    machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    let archive_bytes = machine.data.get_size("archive").unwrap();
    machine.restart(0);
    machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    assert_eq!(machine.data.get_size("archive").unwrap(), archive_bytes);
}

#[test]
fn damaged_block_or_index_page_is_repaired() {
    for is_page_damaged in [false, true] {
        let mut cooperative = prepare_archiving();
        let machine = &mut cooperative.machines[0];
        machine.charger.get_node_mut().commit(cooperative.time).unwrap();
        // The archive starts with the first block and ends with the page.
        let last_bit = 8 * machine.data.get_size("archive").unwrap() - 1;
        machine.data.flip_bit("archive", if is_page_damaged { last_bit } else { 0 });
        machine.restart(0);
        assert_eq!(machine.get_node().get_replica().get_final_length(LONG_LOG), 0);
        (0..2).for_each(|_| cooperative.gossip_among(&VOTERS));
        cooperative.machines[0].restart(0);
        assert_eq!(describe_long_log(&cooperative.machines[0]), describe_long_log(&cooperative.machines[1]));
    }
}
