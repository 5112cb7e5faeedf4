//! What a charger keeps when a part of its data directory is damaged.

use cowbridge_harness::{Branch, Cooperative, Founding, Machine, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::{AccountKeys, Office, OfficeError};
use cowbridge_protocol::{ChargerId, DriverId, Receipt, Record, RecordContent, RecordRun, codec};
use cowbridge_storage::frames::{FRAME_OVERHEAD, encode_frame, read_frames};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::Refusal;

use crate::disks::{load_settled, sign_filler_records, sign_filler_records_from};
use crate::known_issues_storage::deliver_office_records;

const SELLER: ChargerId = ChargerId(0);
/// More than the block guard holds.
const PENDING_SALE_COUNT: usize = 700;

/// Afterwards only the seller holds the entries, because the payer's phone makes no further contact.
fn sell_without_relay(cooperative: &mut Cooperative) -> Vec<Receipt> {
    Vec::from_iter((0..PENDING_SALE_COUNT).map(|_| cooperative.buy_energy(DriverId(0), SELLER, 10).unwrap()))
}

fn write_snapshot(machine: &mut Machine, first_record_number: u32, time: i64) {
    let node = machine.charger.get_node_mut();
    node.receive_records(sign_filler_records_from(Founding::get_default(), first_record_number), time).unwrap();
    node.commit(time).unwrap();
}

#[track_caller]
fn assert_sales_become_final(cooperative: &mut Cooperative, receipts: &[Receipt]) {
    (0..2).for_each(|_| cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId)));
    let payments = cooperative.machines[1].list_final_payments(SELLER);
    let is_final = |receipt: &&Receipt| payments.contains(&(receipt.terms.sequence, DriverId(0), 10));
    assert_eq!(receipts.iter().filter(is_final).count(), receipts.len());
    cooperative.buy_energy(DriverId(1), SELLER, 10).unwrap();
    cooperative.converge();
}

#[test]
fn repair_of_an_archived_own_block_keeps_pending_sales_after_a_crash_at_any_write() {
    let mut cooperative = load_settled();
    let receipts = sell_without_relay(&mut cooperative);
    write_snapshot(&mut cooperative.machines[SELLER], 2_000, cooperative.time);
    cooperative.machines[SELLER].data.flip_bit("archive", 800);
    for success_count in 0.. {
        let mut repaired = Cooperative { time: cooperative.time, ..load_settled() };
        let mut machine = cooperative.machines[SELLER].duplicate().unwrap();
        machine.charger.get_node_mut().scrub_whole_archive();
        assert_eq!(machine.charger.find_outage(), Some(Refusal::Recovering));
        machine.fault_plan.fail_after(success_count, FaultTiming::Torn, FaultKind::DiskFull);
        let is_complete = machine.charger.get_node_mut().commit(repaired.time).is_ok();
        machine.restart(success_count);
        machine.charger.get_node_mut().scrub_whole_archive();
        write_snapshot(&mut machine, 3_000, repaired.time);
        machine.restart(0);
        repaired.machines[SELLER] = machine;
        assert_sales_become_final(&mut repaired, &receipts);
        if is_complete {
            break;
        }
    }
}

#[test]
fn damaged_journal_frame_keeps_later_sales() {
    // The damaged frame holds an entry of the seller, or of another charger. Either is final elsewhere.
    for (origin, byte_index) in [(ChargerId(1), 0), (ChargerId(1), 40), (SELLER, 2), (SELLER, 40)] {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DriverId(1), origin, 10).unwrap();
        cooperative.converge();
        let receipts = sell_without_relay(&mut cooperative);
        let machine = &mut cooperative.machines[SELLER];
        machine.data.flip_bit("journal", 8 * byte_index);
        machine.restart(0);
        machine.charger.get_node_mut().commit(cooperative.time).unwrap();
        machine.restart(0);
        assert_sales_become_final(&mut cooperative, &receipts);
    }
}

#[test]
fn damaged_journal_frame_keeps_later_sales_of_a_destroyed_charger() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(1), SELLER, 10).unwrap();
    cooperative.converge();
    let receipt = cooperative.buy_energy(DriverId(1), SELLER, 20).unwrap();
    cooperative.plug_in(DriverId(1), ChargerId(1), 0, usize::MAX);
    let machine = &mut cooperative.machines[1];
    machine.data.flip_bit("journal", 8 * 40);
    machine.restart(0);
    assert_eq!(machine.get_node().get_replica().get_held_length(SELLER), 0);
    machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    machine.restart(0);
    (0..2).for_each(|_| cooperative.gossip_among(&[1, 2, 3].map(ChargerId)));
    let payments = cooperative.machines[2].list_final_payments(SELLER);
    assert_eq!(payments.last(), Some(&(receipt.terms.sequence, DriverId(1), 20)));
}

#[test]
fn damaged_snapshot_keeps_pending_sales() {
    for is_header_damaged in [true, false] {
        let mut cooperative = load_settled();
        let receipts = sell_without_relay(&mut cooperative);
        let machine = &mut cooperative.machines[SELLER];
        write_snapshot(machine, 2_000, cooperative.time);
        let last_bit = 8 * machine.data.get_size("snapshot").unwrap() - 1;
        machine.data.flip_bit("snapshot", if is_header_damaged { 100 } else { last_bit });
        machine.restart(0);
        assert_sales_become_final(&mut cooperative, &receipts);
    }
}

#[test]
fn damaged_snapshot_frame_keeps_the_logs_of_later_frames() {
    let founding = &*Box::leak(Box::new(Founding::new(33)));
    let (mut cooperative, logs) = (Cooperative::new(founding), [1, 32].map(ChargerId));
    let machine = &mut cooperative.machines[0];
    let node = machine.charger.get_node_mut();
    for log in logs {
        let mut branch = Branch::new(founding, log);
        branch.append_filler(1, 0);
        node.receive_segments(&branch.encode()).unwrap();
    }
    node.receive_records(sign_filler_records(founding), 0).unwrap();
    node.commit(0).unwrap();
    let header_bytes = FRAME_OVERHEAD + read_frames(&machine.data.read("snapshot").unwrap()).0[0].len();
    machine.data.flip_bit("snapshot", 8 * (header_bytes as u64 + 20));
    machine.restart(0);
    assert_eq!(logs.map(|log| machine.get_node().get_replica().get_held_length(log)), [0, 1]);
}

/// Bytes that a peer has chosen can look like a frame, and a search for the next frame finds them.
#[test]
fn frame_after_journal_damage_yields_only_records_with_a_valid_signature() {
    let (mut cooperative, founding) = (Cooperative::default(), Founding::get_default());
    let machine = &mut cooperative.machines[0];
    let records = [1_000, 1_001].map(|number| {
        let content = RecordContent { number, previous_hash: [0; _], is_sealed: false, body: vec![0x7f; 40] };
        Record::sign(content, founding.get_network(), &derive_key("office", 0))
    });
    let node = machine.charger.get_node_mut();
    node.receive_records(records.iter().map(RecordRun::from_record).collect(), 0).unwrap();
    node.commit(0).unwrap();
    let mut payload = read_frames(&machine.data.read("journal").unwrap()).0[0].to_vec();
    let encoded = codec::encode(&records[1]);
    let offset = payload.windows(encoded.len()).position(|window| window == encoded).unwrap();
    payload[offset + 50] ^= 1;
    machine.data.replace("journal", &[&[0xff; 20], &encode_frame(&payload)[..]].concat()).unwrap();
    machine.restart(0);
    let held_records = machine.get_node().get_replica().get_held_records();
    assert_eq!([1_000, 1_001].map(|number| held_records.contains(&number)), [true, false]);
}

#[test]
fn lost_data_directory_does_not_unblock_a_phone() {
    for has_refused in [true, false] {
        let mut cooperative = Cooperative::default();
        AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), 0).unwrap();
        cooperative.send_courier_to_office();
        cooperative.converge();
        if has_refused {
            assert_eq!(cooperative.buy_energy(DriverId(0), SELLER, 10), Err(Refusal::AccountBlocked));
        }
        cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
        cooperative.buy_energy(DriverId(1), SELLER, 10).unwrap();
        assert_eq!(cooperative.buy_energy(DriverId(0), SELLER, 10), Err(Refusal::Recovering));
        cooperative.converge();
        assert_eq!(cooperative.buy_energy(DriverId(0), SELLER, 10), Err(Refusal::AccountBlocked));
    }
}

#[test]
fn revocation_from_before_the_upgrade_is_guarded() {
    let mut cooperative = Cooperative::default();
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    let machine = &mut cooperative.machines[SELLER];
    write_snapshot(machine, 2_000, cooperative.time);
    machine.secure.replace("revocations", &[]).unwrap();
    machine.restart(0);
    machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    machine.replace_data_disk(MemoryDisk::new());
    assert_eq!(cooperative.buy_energy(DriverId(0), SELLER, 10), Err(Refusal::Recovering));
}

#[test]
fn revocations_beyond_one_page_survive_a_lost_data_directory() {
    let mut cooperative = Cooperative::default();
    let block_accounts = |office: &mut Office| {
        let mut keys = AccountKeys::new(office);
        keys.block_account(DriverId(0), 0)?;
        for driver in DriverId::range(3..4_099) {
            keys.enroll_driver(derive_key("driver", driver.0).get_public_key(), 0)?;
            keys.block_account(driver, 0)?;
        }
        Ok::<_, OfficeError>(())
    };
    cooperative.office.sign_batch(block_accounts).unwrap();
    deliver_office_records(&mut cooperative, SELLER);
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(1), 0).unwrap();
    deliver_office_records(&mut cooperative, SELLER);
    cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
    for driver in [0, 1].map(DriverId) {
        assert_eq!(cooperative.buy_energy(driver, SELLER, 10), Err(Refusal::Recovering), "driver={driver:?}");
    }
    cooperative.buy_energy(DriverId(2), SELLER, 10).unwrap();
}

#[test]
fn pending_sales_survive_damage_to_any_part_of_the_journal() {
    let mut original = Cooperative::default();
    sell_without_relay(&mut original);
    let journal_bytes = original.machines[SELLER].data.read("journal").unwrap().len();
    for offset in (40..journal_bytes).step_by(journal_bytes / 16) {
        let mut cooperative = Cooperative::default();
        cooperative.machines[SELLER] = original.machines[SELLER].duplicate().unwrap();
        cooperative.machines[SELLER].data.flip_bit("journal", 8 * offset as u64);
        cooperative.machines[SELLER].restart(0);
        (0..2).for_each(|_| cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId)));
        assert_eq!(cooperative.machines[1].list_final_payments(SELLER).len(), PENDING_SALE_COUNT, "offset={offset}");
    }
}
