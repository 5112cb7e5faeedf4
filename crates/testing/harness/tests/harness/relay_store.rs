//! The relay cache on the phone's disk.

use cowbridge_harness::{Branch, Cooperative, Founding};
use cowbridge_office::ChargerLifecycle;
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, DriverId, Proof};
use cowbridge_storage::{Disk, FaultKind, FaultPlan, FaultTiming, MemoryDisk};

const LOG_0_FILE: &str = "relay-segments-0";

/// Gives the courier a disk of its own, and returns that disk.
fn install_courier(cooperative: &mut Cooperative) -> MemoryDisk {
    let disk = MemoryDisk::new();
    cooperative.courier = cooperative.founding.create_phone(DriverId(99), &disk);
    disk
}

fn restart_courier(cooperative: &mut Cooperative, disk: &MemoryDisk) {
    cooperative.courier = Phone::open(cooperative.founding.region.clone(), Box::new(disk.clone())).unwrap();
}

/// Sells `sale_count` sessions at `charger`, and lets the courier fetch and save them.
fn fetch_sales(cooperative: &mut Cooperative, charger: ChargerId, sale_count: u32) {
    for index in 0..sale_count {
        cooperative.time += 7_200;
        cooperative.buy_energy(DriverId(index % 3), charger, 100).unwrap();
    }
    assert!(cooperative.run_relay_contact(charger).outcome.is_synced);
    cooperative.courier.save_relay(cooperative.time).unwrap();
}

fn count_held_entries(cooperative: &Cooperative, charger: usize) -> u64 {
    cooperative.machines[charger].get_node().get_status().held_entry_count
}

#[test]
fn a_save_appends_only_what_the_contact_brought() {
    let mut cooperative = Cooperative::default();
    let disk = install_courier(&mut cooperative);
    fetch_sales(&mut cooperative, ChargerId(0), 150);
    let before = disk.read(LOG_0_FILE).unwrap();
    restart_courier(&mut cooperative, &disk);
    fetch_sales(&mut cooperative, ChargerId(0), 0);
    assert_eq!(disk.read(LOG_0_FILE).unwrap(), before);
    fetch_sales(&mut cooperative, ChargerId(0), 1);
    let after = disk.read(LOG_0_FILE).unwrap();
    let appended = after.strip_prefix(&before[..]).unwrap();
    assert!(before.len() > 3_000 && (1..300).contains(&appended.len()), "{} + {}", before.len(), appended.len());
}

#[test]
fn a_restarted_phone_delivers_what_many_saves_stored() {
    let mut cooperative = Cooperative::default();
    let disk = install_courier(&mut cooperative);
    for sale_count in [1, 3, 40, 1, 0, 27] {
        fetch_sales(&mut cooperative, ChargerId(0), sale_count);
        restart_courier(&mut cooperative, &disk);
    }
    cooperative.run_relay_contact(ChargerId(1));
    assert_eq!(count_held_entries(&cooperative, 1), count_held_entries(&cooperative, 0));
}

#[test]
fn a_torn_frame_hides_no_later_save() {
    let mut cooperative = Cooperative::default();
    let mut disk = install_courier(&mut cooperative);
    fetch_sales(&mut cooperative, ChargerId(0), 2);
    fetch_sales(&mut cooperative, ChargerId(0), 2);
    disk.truncate(LOG_0_FILE, disk.get_size(LOG_0_FILE).unwrap() - 5).unwrap();
    restart_courier(&mut cooperative, &disk);
    fetch_sales(&mut cooperative, ChargerId(0), 2);
    restart_courier(&mut cooperative, &disk);
    cooperative.run_relay_contact(ChargerId(1));
    assert_eq!(count_held_entries(&cooperative, 1), count_held_entries(&cooperative, 0));
}

#[test]
fn a_phone_that_restarts_after_every_contact_finalizes_entries_with_bounded_files() {
    let mut cooperative = Cooperative::default();
    let disk = install_courier(&mut cooperative);
    let mut sizes = Vec::new();
    for index in 0..400 {
        fetch_sales(&mut cooperative, ChargerId(index % 4), u32::from(index % 4 == 0 && index < 380));
        restart_courier(&mut cooperative, &disk);
        sizes.push(disk.get_size("relay-statements").unwrap());
    }
    assert!(!sizes.is_sorted() && sizes.iter().all(|&size| size < 40_000), "{sizes:?}");
    let status = cooperative.machines[3].get_node().get_status();
    assert_eq!(status.final_entry_count, count_held_entries(&cooperative, 0));
}

/// Lets the courier fetch a sale, a new enrolment and a proof against `accused`. Returns the enrolled charger.
fn fetch_public_updates(cooperative: &mut Cooperative, accused: ChargerId) -> ChargerId {
    let info = Founding::describe_charger(ChargerId(100 + accused.0));
    let (enrolled, _) = ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).unwrap();
    let [first, second] = [0, 1].map(|variant| {
        let mut branch = Branch::new(cooperative.founding, accused);
        branch.append_filler(1, variant);
        branch
    });
    let proof = Proof::from_segments(first.get_tip_at(1), second.get_tip_at(1)).unwrap();
    cooperative.machines[0].charger.get_node_mut().receive_proof(accused, &proof).unwrap();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 100).unwrap();
    cooperative.send_courier_to_office();
    assert!(cooperative.run_relay_contact(ChargerId(0)).outcome.is_synced);
    enrolled
}

/// Returns whether the courier knows `enrolled`, and whether it carries a proof against `accused` to charger 1.
fn check_public_updates(cooperative: &mut Cooperative, enrolled: ChargerId, accused: ChargerId) -> [bool; 2] {
    let is_enrolled = cooperative.courier.get_directory().get_charger(enrolled).is_some();
    assert!(cooperative.run_relay_contact(ChargerId(1)).outcome.is_synced);
    [is_enrolled, cooperative.machines[1].get_node().get_evidence().contains_key(&accused)]
}

#[test]
fn a_failure_at_any_write_of_a_save_loses_no_earlier_save_and_hides_no_later_one() {
    for (timing, loses_power) in FaultTiming::ALL.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        for success_count in 0.. {
            let (mut cooperative, plan, accused) = (Cooperative::default(), FaultPlan::new(), [2, 3].map(ChargerId));
            let (disk, case) = (install_courier(&mut cooperative), (timing, loses_power, success_count));
            let first = fetch_public_updates(&mut cooperative, accused[0]);
            cooperative.courier.save_relay(cooperative.time).unwrap();
            let second = fetch_public_updates(&mut cooperative, accused[1]);
            disk.set_fault_plan(&plan);
            plan.fail_after(success_count, timing, FaultKind::SyncFailed);
            if cooperative.courier.save_relay(cooperative.time).is_ok() {
                assert!(!plan.has_fired() && success_count > 8, "case={case:?}");
                break;
            }
            plan.clear();
            if loses_power {
                disk.lose_unsynced(success_count);
                restart_courier(&mut cooperative, &disk);
                assert_eq!(check_public_updates(&mut cooperative, first, accused[0]), [true; 2], "case={case:?}");
                cooperative.run_relay_contact(ChargerId(0));
            }
            cooperative.courier.save_relay(cooperative.time).unwrap();
            restart_courier(&mut cooperative, &disk);
            assert_eq!(check_public_updates(&mut cooperative, second, accused[1]), [true; 2], "case={case:?}");
            let lengths =
                [0, 1].map(|id| cooperative.machines[id].get_node().get_replica().get_held_length(ChargerId(0)));
            assert_eq!(lengths[0], lengths[1], "case={case:?}");
        }
    }
}
