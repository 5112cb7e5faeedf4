//! Accounts that have moved from memory to the archive.

use cowbridge_harness::{Cooperative, DRIVER_COUNT, Machine};
use cowbridge_ledger::{Account, Authorizations, Dependency, Rejection, Violation};
use cowbridge_node::{ARCHIVE_FILE, SNAPSHOT_FILE};
use cowbridge_protocol::{ChargerId, DriverId, Entry, Operation, codec};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};

use crate::disks::sign_filler_records;
use crate::format_activation::{activate_format, found_at_format_3};

const SELLER: ChargerId = ChargerId(0);
const EVICTING_CHARGER: usize = 1;

fn sell_to_every_driver(cooperative: &mut Cooperative) {
    for driver in DriverId::range(0..DRIVER_COUNT) {
        cooperative.buy_energy(driver, SELLER, 1_000 + 100 * driver.0).unwrap();
    }
    cooperative.converge();
}

fn read_accounts(machine: &Machine) -> Vec<Account> {
    let replica = machine.get_node().get_replica();
    let state = replica.get_checked_state(SELLER).unwrap();
    let read_account = |index| {
        let mut account = state.read_account(index, replica).unwrap();
        // These depend on which entries were applied with their authorizations.
        (account.channel.verified_position, account.channel.verified_link) = Default::default();
        account
    };
    (0..state.count_accounts()).map(read_account).collect()
}

/// Returns a cooperative in which the evicting charger has none of the seller's accounts in memory.
fn evict_all_accounts() -> Cooperative {
    let mut cooperative = Cooperative::default();
    cooperative.machines[EVICTING_CHARGER].charger.tuning.max_resident_account_count = 0;
    sell_to_every_driver(&mut cooperative);
    assert_eq!(cooperative.machines[EVICTING_CHARGER].get_node().get_replica().count_resident_accounts(), 0);
    cooperative
}

#[track_caller]
fn assert_same_accounts(cooperative: &Cooperative) {
    let expected = read_accounts(&cooperative.machines[SELLER]);
    assert_eq!(expected.len(), DRIVER_COUNT as usize);
    assert_eq!(read_accounts(&cooperative.machines[EVICTING_CHARGER]), expected);
}

#[test]
fn evicted_accounts_survive_a_restart_and_validate_later_payments() {
    let mut cooperative = evict_all_accounts();
    cooperative.machines[EVICTING_CHARGER].restart(0);
    assert_eq!(cooperative.machines[EVICTING_CHARGER].get_node().get_replica().count_resident_accounts(), 0);
    assert_same_accounts(&cooperative);
    sell_to_every_driver(&mut cooperative);
    assert_same_accounts(&cooperative);
}

#[test]
fn evicted_account_still_rejects_replays() {
    let cooperative = evict_all_accounts();
    let replica = cooperative.machines[EVICTING_CHARGER].get_node().get_replica();
    for (operation, violation) in [
        (Operation::OpenAccount { driver: DriverId(0) }, Violation::DuplicateAccount(DriverId(0))),
        (
            Operation::OpenChannel { account: 0, number: 1, root: [0; _] },
            Violation::ChannelReused { number: 1, previous_number: 1 },
        ),
    ] {
        let (mut state, operations) = (replica.get_checked_state(SELLER).unwrap().clone(), vec![operation]);
        let entry = Entry { operations, ..Entry::default() };
        assert_eq!(state.apply(&entry, Authorizations::Absent, replica, &mut Vec::new()), Err(violation.into()));
    }
}

#[test]
fn damaged_pages_convict_nobody_and_are_computed_again() {
    let damages: [fn(&mut MemoryDisk, u64); 2] = [
        |disk, size| (0..size).step_by(16).for_each(|offset| disk.flip_bit("archive", 8 * offset)),
        |disk, _| disk.truncate("archive", 0).unwrap(),
    ];
    for damage_archive in damages {
        let mut cooperative = evict_all_accounts();
        let machine = &mut cooperative.machines[EVICTING_CHARGER];
        let size = machine.data.get_size("archive").unwrap();
        damage_archive(&mut machine.data, size);
        machine.restart(0);
        let replica = machine.get_node().get_replica();
        assert_eq!(
            replica.get_checked_state(SELLER).unwrap().read_account(0, replica).err(),
            Some(Rejection::Pending(Dependency::AccountPage(0)))
        );
        machine.restart(0);
        sell_to_every_driver(&mut cooperative);
        assert_same_accounts(&cooperative);
    }
}

#[test]
fn failed_write_of_an_eviction_loses_no_account() {
    let mut cooperative = Cooperative::default();
    sell_to_every_driver(&mut cooperative);
    let original = &cooperative.machines[EVICTING_CHARGER];
    for timing in FaultTiming::ALL {
        for success_count in 0.. {
            let mut machine = original.duplicate().unwrap();
            machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            machine.charger.get_node_mut().set_max_resident_account_count(0);
            let has_failed = machine.charger.get_node_mut().commit(cooperative.time).is_err();
            machine.restart(success_count);
            assert_eq!(read_accounts(&machine), read_accounts(original), "{timing:?}, success_count={success_count}");
            if !has_failed {
                assert!(success_count > 2, "the commit has evicted nothing");
                break;
            }
        }
    }
}

#[test]
fn catching_up_evicts_before_the_commit() {
    let mut cooperative = Cooperative::default();
    let mut lagging = cooperative.machines[EVICTING_CHARGER].duplicate().unwrap();
    DriverId::range(0..DRIVER_COUNT).for_each(|driver| _ = cooperative.buy_energy(driver, SELLER, 1_000).unwrap());
    let mut writer = cowbridge_protocol::SegmentWriter::default();
    let segment = cooperative.machines[SELLER].get_node().get_replica().read_segment(SELLER, 0).unwrap();
    writer.write(&segment, 0, 0, true);
    let node = lagging.charger.get_node_mut();
    node.set_max_resident_account_count(0);
    node.receive_segments(&writer.take_bytes()).unwrap();
    node.check_received_entries(&mut ChargerId(0));
    assert_eq!(node.get_replica().count_resident_accounts(), DRIVER_COUNT as usize / 2);
}

#[test]
fn damaged_pages_make_no_wallet_forget_a_payment() {
    let mut cooperative = evict_all_accounts();
    let (charger, backup) = (ChargerId(EVICTING_CHARGER as u32), cooperative.phones[0].back_up_wallet());
    cooperative.phones[1] = cooperative.founding.create_phone(DriverId(0), &MemoryDisk::new());
    cooperative.phones[2].restore_wallet(&backup).unwrap();
    // Phone 1 knows of the payment only from this charger.
    let founding_backup = cooperative.phones[1].back_up_wallet();
    cooperative.phones[1].restore_wallet(&founding_backup).unwrap();
    let read_totals_wh = |cooperative: &mut Cooperative| {
        [0, 1, 2].map(|index| {
            assert!(cooperative.plug_in(DriverId(index), charger, 0, usize::MAX).outcome.has_report);
            cooperative.phones[index as usize].get_balance(cooperative.time).get_total_wh()
        })
    };
    assert_eq!(read_totals_wh(&mut cooperative), [199_000; 3]);
    let machine = &mut cooperative.machines[charger];
    machine.data.truncate("archive", 0).unwrap();
    machine.restart(0);
    for round in 0..3 {
        assert_eq!(read_totals_wh(&mut cooperative), [199_000; 3], "round={round}");
    }
}

/// Returns whether `file` of the evicting charger has the balance of the seller's first account in plaintext.
fn shows_balance(cooperative: &Cooperative, file: &str) -> bool {
    let contents = cooperative.machines[EVICTING_CHARGER].data.read(file).unwrap();
    let escrow_wh = read_accounts(&cooperative.machines[SELLER])[0].escrow_wh;
    assert!(!contents.is_empty(), "file={file} is empty");
    let encodings = [codec::encode(&escrow_wh), escrow_wh.to_le_bytes().into()];
    encodings.iter().any(|bytes| contents.windows(bytes.len()).any(|window| window == bytes))
}

#[test]
fn activation_replaces_the_snapshot_by_an_encrypted_one() {
    let mut cooperative = found_at_format_3();
    cooperative.buy_energy(DriverId(0), SELLER, 12_345).unwrap();
    sell_to_every_driver(&mut cooperative);
    cooperative.machines[EVICTING_CHARGER].restart(0);
    let node = cooperative.machines[EVICTING_CHARGER].charger.get_node_mut();
    node.receive_records(sign_filler_records(cooperative.founding), cooperative.time).unwrap();
    node.commit(cooperative.time).unwrap();
    assert!(shows_balance(&cooperative, SNAPSHOT_FILE));

    activate_format(&mut cooperative);
    assert!(!shows_balance(&cooperative, SNAPSHOT_FILE));
    cooperative.machines[EVICTING_CHARGER].restart(0);
    assert_same_accounts(&cooperative);
}

#[test]
fn activation_encrypts_later_pages_and_keeps_the_earlier_ones_readable() {
    let mut cooperative = found_at_format_3();
    cooperative.machines[EVICTING_CHARGER].charger.tuning.max_resident_account_count = 0;
    sell_to_every_driver(&mut cooperative);
    assert!(shows_balance(&cooperative, ARCHIVE_FILE));
    activate_format(&mut cooperative);
    cooperative.buy_energy(DriverId(0), SELLER, 12_345).unwrap();
    cooperative.converge();
    cooperative.machines[EVICTING_CHARGER].restart(0);
    assert_eq!(cooperative.machines[EVICTING_CHARGER].get_node().get_replica().count_resident_accounts(), 0);
    assert!(!shows_balance(&cooperative, ARCHIVE_FILE));
    assert_same_accounts(&cooperative);
}
