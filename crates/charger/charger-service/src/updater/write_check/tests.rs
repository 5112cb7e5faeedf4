use std::io::BufReader;
use std::os::unix::net::UnixStream;
use std::thread::{self, JoinHandle};

use cowbridge_harness::Cooperative;
use cowbridge_node::{JOURNAL_FILE, SNAPSHOT_FILE};
use cowbridge_protocol::{ChargerId, DriverId, Operation};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{FaultKind, FaultTiming, save_value};

use super::*;
use crate::updater::trial_link::{Reply, Request, TrialLink, read_request, write_line};

const CHARGER: ChargerId = ChargerId(3);
const DRIVER: DriverId = DriverId(0);

pub fn create_write_check(cooperative: &Cooperative) -> WriteCheck {
    let machine = &cooperative.machines[CHARGER];
    WriteCheck {
        network: cooperative.founding.network.clone().into(),
        identity: machine.get_node().get_identity().clone(),
        policy: machine.policy.clone(),
        meter: Meter::Full { session_duration_s: 0 },
        secure: machine.secure.copy_contents(),
        data: Box::new(machine.data.clone()),
    }
}

/// Returns the charger's disks as a candidate gets them, and a supervisor that ends at its first refusal.
fn start_trial(cooperative: &Cooperative) -> (Disks, JoinHandle<anyhow::Result<()>>) {
    let ((stream, candidate_stream), mut write_check) = (UnixStream::pair().unwrap(), create_write_check(cooperative));
    let supervisor = thread::spawn(move || {
        let mut stream = BufReader::new(stream);
        while let Ok((Request::Write(write), bytes)) = read_request(&mut stream) {
            write_check.check_write(&write, &bytes)?;
            write_line(stream.get_mut(), &Reply { has_passed: false })?;
        }
        Ok(())
    });
    let (link, machine) = (TrialLink::new(candidate_stream), &cooperative.machines[CHARGER]);
    let data = link.wrap_disk(StoreDirectory::Data, Box::new(machine.data.clone()));
    (Disks { data, secure: link.wrap_disk(StoreDirectory::Secure, Box::new(machine.secure.clone())) }, supervisor)
}

fn start_candidate(cooperative: &mut Cooperative) -> JoinHandle<anyhow::Result<()>> {
    let ((disks, supervisor), machine) = (start_trial(cooperative), &mut cooperative.machines[CHARGER]);
    machine.charger = Charger::open(cooperative.founding.network.clone(), machine.policy.clone(), disks).unwrap();
    // Every commit then writes a snapshot and the archive.
    machine.charger.tuning.max_resident_account_count = 0;
    supervisor
}

#[test]
fn previous_build_keeps_every_receipt_after_a_power_loss_at_any_write_of_a_trial() {
    for success_count in 0.. {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DRIVER, ChargerId(0), 100).unwrap();
        let supervisor = start_candidate(&mut cooperative);
        let fault_plan = cooperative.machines[CHARGER].fault_plan.clone();
        fault_plan.fail_after(success_count / 3, FaultTiming::ALL[success_count as usize % 3], FaultKind::SyncFailed);
        let receipts = Vec::from_iter((0..3).filter_map(|_| {
            ChargerId::range(0..3).for_each(|other| _ = cooperative.plug_in(DRIVER, other, 0, usize::MAX));
            let receipt = cooperative.plug_in(DRIVER, CHARGER, 100, usize::MAX).outcome.sale?.ok()?;
            _ = cooperative.machines[CHARGER].charger.close_session(receipt.terms.sequence, 100, cooperative.time);
            Some(receipt.terms.sequence)
        }));
        cooperative.machines[CHARGER].restart(success_count);
        supervisor.join().unwrap().unwrap();
        cooperative.buy_energy(DriverId(1), CHARGER, 100).unwrap();
        cooperative.converge();
        let payments = cooperative.machines[0].list_final_payments(CHARGER);
        assert!(receipts.iter().all(|&sequence| payments.contains(&(sequence, DRIVER, 100))), "{success_count}");
        if !fault_plan.has_fired() {
            assert!(receipts.len() == 3 && cooperative.machines[CHARGER].data.get_size(SNAPSHOT_FILE).unwrap() > 0);
            break;
        }
    }
}

/// Requires that `write` fails, and leaves both disks as they were but for a staged snapshot.
#[track_caller]
fn assert_refused(cooperative: &Cooperative, expected: &str, write: impl FnOnce(Disks) -> anyhow::Result<()>) {
    let machine = &cooperative.machines[CHARGER];
    let read_files = || {
        [&machine.data, &machine.secure].map(|disk| {
            Vec::from_iter(
                disk.list_files().iter().filter(|file| *file != "staged").map(|file| disk.read(file).unwrap()),
            )
        })
    };
    let (files, (disks, supervisor)) = (read_files(), start_trial(cooperative));
    write(disks).unwrap_err();
    let refusal = format!("{:#}", supervisor.join().unwrap().unwrap_err());
    assert!(refusal.contains(expected), "{refusal}");
    assert!(read_files() == files);
}

/// Returns a cooperative whose charger has a snapshot and a journal, and its secure directory of one sale earlier.
fn create_used_cooperative() -> (Cooperative, MemoryDisk) {
    let mut cooperative = Cooperative::default();
    cooperative.machines[CHARGER].charger.tuning.max_resident_account_count = 0;
    for charger in [ChargerId(0), CHARGER] {
        cooperative.buy_energy(DRIVER, charger, 100).unwrap();
    }
    cooperative.converge();
    cooperative.machines[CHARGER].restart(0);
    let earlier_secure = cooperative.machines[CHARGER].secure.copy_contents();
    cooperative.buy_energy(DRIVER, CHARGER, 100).unwrap();
    (cooperative, earlier_secure)
}

#[test]
fn refuses_a_later_version_or_another_layout_of_any_file() {
    let (cooperative, _) = create_used_cooperative();
    let machine = &cooperative.machines[CHARGER];
    for (has_later_version, expected) in [(true, "has format version 99"), (false, "is corrupt")] {
        let read_changed = |disk: &MemoryDisk, file| {
            let mut payloads = Vec::from_iter(read_frames(&disk.read(file).unwrap()).0.into_iter().map(<[u8]>::to_vec));
            match has_later_version {
                true => payloads[0][0] = 99,
                false => payloads.last_mut().unwrap().push(0),
            }
            Vec::from_iter(payloads.iter().flat_map(|payload| encode_frame(payload)))
        };
        for file in ["identity", "own-guard", "block-guard", "vote-guard"] {
            let bytes = read_changed(&machine.secure, file);
            assert_refused(&cooperative, expected, |mut disks| Ok(disks.secure.write_register(file, &bytes)?));
        }
        let [journal, snapshot] = [JOURNAL_FILE, SNAPSHOT_FILE].map(|file| read_changed(&machine.data, file));
        assert_refused(&cooperative, expected, |mut disks| Ok(disks.data.append(JOURNAL_FILE, &journal).map(drop)?));
        assert_refused(&cooperative, expected, |mut disks| Ok(disks.data.replace(JOURNAL_FILE, &journal)?));
        assert_refused(&cooperative, expected, |mut disks| {
            disks.data.replace("staged", &snapshot).unwrap();
            Ok(disks.data.rename("staged", SNAPSHOT_FILE)?)
        });
    }
    let expected = "has format version 99";
    assert_refused(&cooperative, expected, |mut disks| Ok(save_value(&mut *disks.secure, "quorum-set", 99, &0)?));
    for file in [
        "stall-checkpoint",
        "awaited-votes",
        "overdue-checkpoint",
        "window-load",
        "pending-accusations",
        "accusation-times",
        "stop-requests",
        "void-requests",
    ] {
        assert_refused(&cooperative, expected, |mut disks| Ok(save_value(&mut *disks.data, file, 99, &0)?));
    }
}

#[test]
fn refuses_a_guard_that_rolls_back() {
    let (cooperative, earlier_secure) = create_used_cooperative();
    for (file, expected) in [("own-guard", "retracts own entries"), ("vote-guard", "retracts statements")] {
        let bytes = earlier_secure.read_register(file).unwrap();
        assert_refused(&cooperative, expected, |mut disks| Ok(disks.secure.write_register(file, &bytes)?));
    }
}

#[test]
fn approves_every_write_of_a_validator_whose_echoes_become_final() {
    let mut cooperative = Cooperative::default();
    let supervisor = start_candidate(&mut cooperative);
    for charger in ChargerId::range(0..4) {
        cooperative.buy_energy(DRIVER, charger, 100).unwrap();
        cooperative.plug_in(DRIVER, CHARGER, 0, usize::MAX);
        cooperative.converge();
    }
    drop(cooperative);
    supervisor.join().unwrap().unwrap();
}

/// An open bug. The check decodes the journal's frames, and does not validate their entries.
#[test]
#[should_panic(expected = "the trial refuses an invalid entry")]
fn refuses_an_invalid_entry_of_a_candidate() {
    let operations = [Operation::OpenAccount { driver: DriverId(1) }, Operation::Payment { account: 99, amount_wh: 1 }];
    let [is_valid_entry_refused, is_refused] = operations.map(|operation| {
        let (mut cooperative, _) = create_used_cooperative();
        let supervisor = start_candidate(&mut cooperative);
        let node = cooperative.machines[CHARGER].charger.get_node_mut();
        _ = node.append_unchecked_entry(vec![operation], &[]);
        drop(cooperative);
        supervisor.join().unwrap().is_err()
    });
    assert!(!is_valid_entry_refused, "control");
    assert!(is_refused, "the trial refuses an invalid entry");
}
