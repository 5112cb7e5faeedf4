//! Old, empty, damaged and failing disks: a refusal or a repair, never a wrong answer.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, Machine, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_node::{NodeError, ScrubCursor, Unavailable};
use cowbridge_protocol::{ChargerId, Claim, DriverId, PublicRecord, Record, RecordContent, RecordRun, TopUpRequest};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk, StorageError};
use cowbridge_sync::Refusal;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Gives a machine enough records, of a kind that no release knows, to make a snapshot due at its next commit.
fn fill_journal(machine: &mut Machine) {
    let founding = Founding::get_default();
    machine.charger.get_node_mut().receive_records(sign_filler_records(founding), 0).unwrap();
}

pub fn sign_filler_records(founding: &Founding) -> Vec<RecordRun> {
    sign_filler_records_from(founding, 1_000)
}

pub fn sign_filler_records_from(founding: &Founding, first_number: u32) -> Vec<RecordRun> {
    let create_content =
        |number| RecordContent { number, previous_hash: [0; _], is_sealed: false, body: vec![0x7f; 30_000] };
    (first_number..first_number + 10)
        .map(|number| Record::sign(create_content(number.into()), founding.get_network(), &derive_key("office", 0)))
        .map(|record| RecordRun::from_record(&record))
        .collect()
}

/// Lets chargers 0 and 1 sell, so that each log has three blocks, and cites a grant in log 0.
fn sell_for_three_blocks(cooperative: &mut Cooperative) {
    let key = cooperative.phones[0].get_public_key();
    let update = cooperative.office.top_up(
        &TopUpRequest { key, parts_wh: vec![(ChargerId(0), 9_000)], last_record: None, records: Vec::new() },
        "a",
        0,
    );
    cooperative.phones[0].apply_update(&update.unwrap()).unwrap();
    for index in 0..280 {
        cooperative.buy_energy(DriverId(index % 3), ChargerId(index % 2), 10).unwrap();
    }
}

/// Chargers whose ledgers are final. Charger 0 has a snapshot, archived blocks and records, and a journal.
static SETTLED: LazyLock<Vec<[MemoryDisk; 2]>> = LazyLock::new(|| {
    let mut cooperative = Cooperative::default();
    sell_for_three_blocks(&mut cooperative);
    cooperative.converge();
    fill_journal(&mut cooperative.machines[0]);
    for charger in [0, 1, 0].map(ChargerId) {
        cooperative.buy_energy(DriverId(0), charger, 10).unwrap();
    }
    cooperative.converge();
    assert_eq!(cooperative.machines[0].data.list_files(), ["archive", "counted-signatures", "journal", "snapshot"]);
    cooperative.machines.iter().map(|machine| [&machine.data, &machine.secure].map(MemoryDisk::copy_contents)).collect()
});

pub fn load_settled() -> Cooperative {
    let mut cooperative = Cooperative { time: 86_400, ..Cooperative::default() };
    for (machine, disks) in cooperative.machines.iter_mut().zip(&*SETTLED) {
        [machine.data, machine.secure] = disks.each_ref().map(MemoryDisk::copy_contents);
        machine.restart(0);
    }
    cooperative
}

/// Asserts that charger 0 ends with the ledger that charger 1 has finalized, and then sells again.
#[track_caller]
fn assert_repaired(cooperative: &mut Cooperative, case: &str) {
    let claims = cooperative.machines[1].list_final_claims();
    for (log, claim) in ChargerId::enumerate(cooperative.machines[0].list_final_claims()) {
        let hash = cooperative.machines[1].get_node().get_replica().get_hash(log, claim.length);
        assert_eq!(hash, Some(claim.hash), "{case}");
    }
    cooperative.converge();
    for (log, claim) in ChargerId::enumerate(claims) {
        assert_eq!(cooperative.machines[0].get_node().get_replica().get_hash(log, claim.length), Some(claim.hash));
        let payments = [0, 1].map(|charger| cooperative.machines[charger].list_final_payments(log));
        assert_eq!(payments[0], payments[1], "{case}");
    }
    cooperative.buy_energy(DriverId(1), ChargerId(0), 10).expect(case);
    cooperative.converge();
}

#[test]
fn power_loss_loses_nothing_that_a_contact_confirmed() {
    let mut cooperative = Cooperative::default();
    sell_for_three_blocks(&mut cooperative);
    cooperative.converge();
    let machine = &mut cooperative.machines[0];
    for is_snapshot_due in [false, true] {
        if is_snapshot_due {
            fill_journal(machine);
            machine.charger.get_node_mut().commit(cooperative.time).unwrap();
        }
        let before = (machine.list_final_claims(), machine.list_final_payments(ChargerId(1)));
        machine.restart(0);
        assert_eq!((machine.list_final_claims(), machine.list_final_payments(ChargerId(1))), before);
    }
}

#[test]
fn empty_disk_refuses_sales_until_phones_have_brought_the_history() {
    let mut cooperative = load_settled();
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 10), Err(Refusal::Recovering));
    assert_eq!(cooperative.machines[0].get_node().get_status().final_entry_count, 0);
    assert_repaired(&mut cooperative, "empty disk");
}

#[test]
fn old_disk_never_reuses_a_sequence_number() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 10).unwrap();
    let old_disk = cooperative.machines[0].data.copy_contents();
    sell_for_three_blocks(&mut cooperative);
    cooperative.converge();
    // This entry is in the guard and on one phone, which nobody else has met.
    let receipt = cooperative.buy_energy(DriverId(2), ChargerId(0), 555).unwrap();
    cooperative.machines[0].replace_data_disk(old_disk);
    cooperative.phones[1] = cooperative.founding.create_phone(DriverId(1), &MemoryDisk::new());
    assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(0), 10), Err(Refusal::Recovering));
    assert_repaired(&mut cooperative, "old disk");
    assert!(cooperative.machines[3].list_final_payments(ChargerId(0)).contains(&(
        receipt.terms.sequence,
        DriverId(2),
        555
    )));
}

/// The office bounds replacement grants by these votes. Without one it waits; with a shorter one it could replace
/// credit that the lost branch has spent.
#[test]
fn empty_disk_still_names_its_last_vote_on_a_forked_log() {
    for other_length in [5, 3, 9] {
        let mut cooperative = Cooperative::default();
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        let [voted, other, third] = [(5, 0), (other_length, 1), (1, 2)].map(|(length, variant)| {
            let mut branch = Branch::new(cooperative.founding, ChargerId(3));
            branch.append_filler(length, variant);
            branch.encode()
        });
        let node = cooperative.machines[0].charger.get_node_mut();
        node.receive_segments(&voted).unwrap();
        node.commit(0).unwrap();
        let expected_vote = Claim { length: 5, hash: node.get_replica().get_hash(ChargerId(3), 5).unwrap() };
        cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        let node = cooperative.machines[0].charger.get_node_mut();
        [other, third].iter().for_each(|bytes| _ = node.receive_segments(bytes).unwrap());
        (0..2).for_each(|_| cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]));
        let last_claims = cooperative.machines[1]
            .get_node()
            .list_last_claims(ChargerId(3))
            .find(|&(member, _)| member == ChargerId(0));
        assert_eq!(
            last_claims.map(|(_, last)| last.claims),
            Some([Some(expected_vote), None, None, None]),
            "other_length={other_length}"
        );
    }
}

#[test]
fn empty_disk_never_votes_for_a_second_branch() {
    let mut cooperative = Cooperative::default();
    let machine = &mut cooperative.machines[0];
    for (variant, length, expected_vote) in [(0, 5, 5), (1, 3, 0), (1, 5, 0), (1, 9, 0)] {
        let mut branch = Branch::new(cooperative.founding, ChargerId(3));
        branch.append_filler(length, variant);
        machine.replace_data_disk(MemoryDisk::new());
        let node = machine.charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        node.commit(0).unwrap();
        assert_eq!(
            node.get_log_status(ChargerId(3)).unwrap().voted,
            expected_vote,
            "variant={variant}, length={length}"
        );
    }
}

#[test]
fn flipped_bit_in_the_data_directory_is_repaired() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    // The archive starts with its blocks and the cited grant; the rest is the filler.
    for (file, byte_limit) in [("snapshot", u64::MAX), ("journal", u64::MAX), ("archive", 2_500)] {
        for _ in 0..if file == "archive" { 12 } else { 3 } {
            let mut cooperative = load_settled();
            let machine = &mut cooperative.machines[0];
            let bit = random.random_range(0..8 * machine.data.get_size(file).unwrap().min(byte_limit));
            machine.data.flip_bit(file, bit);
            machine.restart(0);
            let mut cursor = ScrubCursor::default();
            while machine.get_node().scrub_archive(&mut cursor) {}
            assert_repaired(&mut cooperative, &format!("{file}, bit={bit}"));
        }
    }
}

#[test]
fn truncated_archive_never_returns_another_record() {
    let (mut cooperative, founding) = (Cooperative::default(), Founding::get_default());
    let machine = &mut cooperative.machines[0];
    fill_journal(machine);
    machine.charger.get_node_mut().commit(0).unwrap();
    machine.data.truncate("archive", 0).unwrap();
    machine.restart(0);
    // Records of equal size now land exactly where the snapshot expects the lost ones.
    let node = machine.charger.get_node_mut();
    node.receive_records(sign_filler_records_from(founding, 2_000), 0).unwrap();
    node.commit(0).unwrap();
    assert_eq!(node.get_replica().read_record(1_000).map(|record| record.value.number), None);
    node.commit(0).unwrap();
    assert!(!node.get_replica().get_held_records().contains(&1_000));
}

#[test]
fn batch_of_records_is_kept_without_its_forgery() {
    let (mut cooperative, mut records) = (Cooperative::default(), sign_filler_records(Founding::get_default()));
    records[4].bodies[0][0] ^= 1;
    let node = cooperative.machines[0].charger.get_node_mut();
    assert_eq!(node.receive_records(records, 0), Ok(1));
    assert_eq!(Vec::from_iter(node.get_replica().get_held_records().iter().cloned()), [1_000..1_004, 1_005..1_010]);
}

#[test]
fn damaged_snapshot_frame_loses_only_the_logs_from_there_on() {
    let founding = &*Box::leak(Box::new(Founding::new(33)));
    let mut cooperative = Cooperative::new(founding);
    let machine = &mut cooperative.machines[0];
    let node = machine.charger.get_node_mut();
    for log in [1, 32].map(ChargerId) {
        let mut branch = Branch::new(founding, log);
        branch.append_filler(1, 0);
        node.receive_segments(&branch.encode()).unwrap();
    }
    node.receive_records(sign_filler_records(founding), 0).unwrap();
    node.commit(0).unwrap();
    let list_lengths =
        |machine: &Machine| [1, 32].map(ChargerId).map(|log| machine.get_node().get_replica().get_held_length(log));
    machine.restart(0);
    assert_eq!(list_lengths(machine), [1, 1]);
    machine.data.flip_bit("snapshot", 8 * machine.data.get_size("snapshot").unwrap() - 1);
    machine.restart(0);
    assert_eq!(list_lengths(machine), [1, 0]);
    assert!(
        machine.get_node().get_log_status(ChargerId(32)).unwrap().voted == 0 && machine.charger.find_outage().is_none()
    );
}

#[test]
fn damaged_or_missing_file_in_the_secure_directory_prevents_the_start() {
    let (cooperative, mut random) = (load_settled(), ChaCha8Rng::seed_from_u64(2));
    for file in cooperative.machines[0].secure.list_files() {
        let mut machine = cooperative.machines[0].duplicate().unwrap();
        machine.secure.flip_bit(&file, random.random_range(0..8 * machine.secure.get_size(&file).unwrap()));
        assert!(matches!(machine.duplicate(), Err(NodeError::Storage(StorageError::Corrupt { .. }))), "{file}");
        machine.secure.replace(&file, &[]).unwrap();
        assert!(matches!(machine.duplicate(), Err(NodeError::NotProvisioned(_))), "{file}");
    }
}

#[test]
fn failed_write_stops_all_answers_until_the_restart() {
    for kind in [FaultKind::DiskFull, FaultKind::SyncFailed] {
        let mut cooperative = load_settled();
        cooperative.machines[0].fault_plan.fail_after(2, FaultTiming::Torn, kind);
        for _ in 0..2 {
            let exchange = cooperative.plug_in(DriverId(0), ChargerId(0), 10, usize::MAX);
            assert!(exchange.error.is_some() && exchange.outcome.sale.is_none(), "{exchange:?}");
            cooperative.machines[0].fault_plan.clear();
        }
        assert_eq!(cooperative.machines[0].get_node().get_status().unavailable, Some(Unavailable::StorageFailed));
        cooperative.machines[0].restart(1);
        assert_repaired(&mut cooperative, &format!("{kind:?}"));
    }
}

#[test]
fn crash_at_any_write_of_a_snapshot_loses_nothing() {
    let cooperative = load_settled();
    let expected =
        (cooperative.machines[1].list_final_claims(), cooperative.machines[1].list_final_payments(ChargerId(0)));
    for timing in FaultTiming::ALL {
        for success_count in 0.. {
            let mut machine = cooperative.machines[2].duplicate().unwrap();
            fill_journal(&mut machine);
            machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            let is_complete = machine.charger.get_node_mut().commit(cooperative.time).is_ok();
            machine.restart(success_count);
            assert_eq!(
                (machine.list_final_claims(), machine.list_final_payments(ChargerId(0))),
                expected,
                "{success_count}"
            );
            if is_complete {
                assert!(machine.data.get_size("snapshot").unwrap() > 0);
                break;
            }
        }
    }
}

#[test]
fn data_directory_of_another_cooperative_is_refused() {
    let (foreign, mut cooperative) = (Founding::new(5), Cooperative::default());
    let mut machine = Machine::provision(
        &foreign.network,
        &foreign.derive_identity(ChargerId(0)),
        cooperative.machines[0].policy.clone(),
    );
    let content = RecordContent::new_public(0, &PublicRecord::RetireCharger { charger: ChargerId(1) });
    let node = machine.charger.get_node_mut();
    node.receive_record(Record::sign(content, foreign.get_network(), &derive_key("office", 0)).into(), 0).unwrap();
    node.commit(0).unwrap();
    cooperative.machines[0].data = machine.data;
    assert!(matches!(cooperative.machines[0].duplicate(), Err(NodeError::ForeignNetwork(_))));
}

#[test]
fn charger_that_meets_its_signature_beyond_its_guard_stops_for_good() {
    // With a sale the twin has signed an entry; without one, only a statement.
    for requested_wh in [1_000, 0] {
        let mut cooperative = Cooperative::default();
        cooperative.converge();
        let original = cooperative.machines[0].duplicate().unwrap();
        cooperative.buy_energy(DriverId(1), ChargerId(1), 1_000).unwrap();
        cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]);
        cooperative.plug_in(DriverId(0), ChargerId(0), requested_wh, usize::MAX);
        cooperative.run_relay_contact(ChargerId(0));
        cooperative.machines[0] = original;
        cooperative.run_relay_contact(ChargerId(0));
        cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        let status = cooperative.machines[0].get_node().get_status();
        assert_eq!((status.unavailable, status.is_voter), (Some(Unavailable::Halted), false));
        assert_eq!(cooperative.buy_energy(DriverId(2), ChargerId(0), 1_000), Err(Refusal::OutOfService));
    }
}

#[test]
fn crash_at_any_write_of_a_branch_switch_ends_on_the_final_branch() {
    for (timing, loses_disk) in FaultTiming::ALL.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        for success_count in 0.. {
            // Charger 0 votes for a branch of log 3 while the others finalize another.
            let (mut cooperative, case) =
                (Cooperative::default(), format!("{success_count}, {timing:?}, {loses_disk}"));
            let mut branch = Branch::new(cooperative.founding, ChargerId(3));
            branch.append_filler(70, 0);
            cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
            cooperative.machines[0].charger.get_node_mut().commit(0).unwrap();
            let receipt = cooperative.buy_energy(DriverId(0), ChargerId(3), 1_000).unwrap();
            cooperative.gossip_among(&[1, 2, 3].map(ChargerId));
            cooperative.machines[0].fault_plan.fail_after(success_count, timing, FaultKind::SyncFailed);
            let is_complete = [0, 1, 2]
                .repeat(6)
                .into_iter()
                .all(|id| cooperative.run_relay_contact(ChargerId(id)).outcome.is_synced);
            match loses_disk {
                true => cooperative.machines[0].replace_data_disk(MemoryDisk::new()),
                false => cooperative.machines[0].restart(success_count),
            }
            cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
            for machine in &cooperative.machines[..3] {
                assert_eq!(
                    machine.list_final_payments(ChargerId(3)),
                    [(receipt.terms.sequence, DriverId(0), 1_000)],
                    "{case}"
                );
                // The lost disk may have held the only copy of the other branch.
                assert!(loses_disk || machine.get_node().get_status().convicted == [ChargerId(3)], "{case}");
            }
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn empty_disk_that_is_first_given_the_losing_branch_recovers_the_final_one() {
    let mut cooperative = Cooperative::default();
    let receipt = cooperative.buy_energy(DriverId(0), ChargerId(3), 1_000).unwrap();
    cooperative.converge();
    let mut branch = Branch::new(cooperative.founding, ChargerId(3));
    branch.append_filler(70, 0);
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    let node = cooperative.machines[0].charger.get_node_mut();
    node.receive_segments(&branch.encode()).unwrap();
    node.commit(cooperative.time).unwrap();
    assert_eq!(node.get_replica().get_final_length(ChargerId(3)), 0);
    cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    assert_eq!(
        cooperative.machines[0].list_final_payments(ChargerId(3)),
        [(receipt.terms.sequence, DriverId(0), 1_000)]
    );
}

#[test]
fn empty_disk_recovers_a_branch_that_is_archived_everywhere_else() {
    let mut cooperative = load_settled();
    for machine in &mut cooperative.machines[1..] {
        fill_journal(machine);
        machine.charger.get_node_mut().commit(cooperative.time).unwrap();
    }
    let mut branch = Branch::new(cooperative.founding, ChargerId(1));
    branch.append_filler(5, 0);
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    (0..2).for_each(|_| cooperative.gossip_among(&[0, 2, 3].map(ChargerId)));
    assert_eq!(cooperative.machines[0].list_final_claims(), cooperative.machines[2].list_final_claims());
}
