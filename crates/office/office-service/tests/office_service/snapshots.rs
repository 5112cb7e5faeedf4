//! Snapshots of the office's machine, and block-level copies of its disk.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use cowbridge_office_service::accounts::Collect;
use cowbridge_office_service::backup::SetMirror;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::money::VoidPayment;
use cowbridge_office_service::restore::{ListHeldPayments, ReleasePayments, Resume};
use cowbridge_protocol::{ChargerId, Epoch, RecordNumber};
use cowbridge_treasury::Account::Bank;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, copy_directory};
use crate::mirrors::assert_copy_leaves_mirror_alone;

/// The lease's boot time follows its token and its confirmed end.
const BOOT_TIME_OFFSET: usize = 24;

/// The office's directory, and its lease in shared memory.
pub struct Snapshot {
    lease_path: PathBuf,
    lease_bytes: Vec<u8>,
}

impl Snapshot {
    /// Records a payment for each of two members, and stops the office.
    pub fn create(cooperative: &mut Cooperative) -> Self {
        (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
        cooperative.import_payments("A,M0,4.00\nB,M1,8.00");
        cooperative.service = None;
        copy_directory(&cooperative.get_path("office"), &cooperative.get_path("snapshot"));
        let lease_path = cooperative.get_founding_lease_path();
        Self { lease_bytes: fs::read(&lease_path).unwrap(), lease_path }
    }

    pub fn roll_back_office(&self, cooperative: &mut Cooperative, includes_memory: bool) {
        cooperative.service = None;
        fs::remove_dir_all(cooperative.get_path("office")).unwrap();
        copy_directory(&cooperative.get_path("snapshot"), &cooperative.get_path("office"));
        if includes_memory {
            fs::write(&self.lease_path, &self.lease_bytes).unwrap();
        }
        cooperative.restart_office();
    }
}

/// Returns the record number of the member's grant. If the office has noticed a rollback, the treasurer releases it.
pub fn collect_grant(cooperative: &Cooperative, member: usize) -> RecordNumber {
    let member_id = format!("M{member}");
    let collect_payments = || {
        let request = cooperative.build_request(member, &[(ChargerId(0), 1)]);
        cooperative.call(Collect { request, member: Some(member_id.clone()) })
    };
    let mut answer = collect_payments();
    if answer.summary.held_payment_count > 0 {
        let held = cooperative.call(ListHeldPayments).into_iter().filter(|row| row.member == member_id);
        cooperative.call(ReleasePayments { references: held.map(|row| row.reference).collect() });
        answer = collect_payments();
    }
    answer.update.grants.last().unwrap().record.value.number
}

#[test]
fn snapshot_with_memory_reuses_no_record_number_once_its_clock_is_corrected() {
    let mut cooperative = Cooperative::new(2);
    let mut snapshot = Snapshot::create(&mut cooperative);
    cooperative.restart_office();
    let lost_number = collect_grant(&cooperative, 0);
    snapshot.roll_back_office(&mut cooperative, true);
    // A step of the clock moves the kernel's boot time away from the stored one.
    snapshot.lease_bytes.resize(BOOT_TIME_OFFSET + size_of::<i64>(), 0);
    let bytes = snapshot.lease_bytes.last_chunk_mut().unwrap();
    *bytes = (i64::from_le_bytes(*bytes) - 60).to_le_bytes();
    fs::write(&snapshot.lease_path, &snapshot.lease_bytes).unwrap();
    assert_ne!(collect_grant(&cooperative, 1), lost_number);
}

#[test]
fn running_office_that_is_rolled_back_with_its_memory_catches_up_from_its_mirror() {
    let mut cooperative = Cooperative::new(2);
    cooperative.start_mirror();
    let (snapshot, path) =
        (Snapshot::create(&mut cooperative), cooperative.get_path("mirror/treasury/treasury.sqlite"));
    let earlier_bytes = fs::read(&path).unwrap();
    cooperative.restart_office();
    let lost_number = collect_grant(&cooperative, 0);
    cooperative.service = None;
    let later_bytes = fs::read(&path).unwrap();
    // The snapshot's process has an open connection to the mirror, and has cached its earlier pages.
    fs::write(&path, earlier_bytes).unwrap();
    snapshot.roll_back_office(&mut cooperative, true);
    cooperative.assert_refusal(VoidPayment { reference: "UNKNOWN".into() }, "UNKNOWN");
    fs::write(&path, later_bytes).unwrap();
    assert_ne!(collect_grant(&cooperative, 1), lost_number);
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!([0, 1].map(|member| cooperative.get_statement(member, None).balance.granted_wh), [10_000, 20_000]);
}

/// Returns a stopped office with a mirror and the payment A of 1.00. Its copy `clone` has the same inode and creation
/// time of `secure/`, as on a cloned disk.
fn clone_office() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.import_payments("A,M0,1.00");
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("clone"));
    fs::remove_dir_all(cooperative.get_path("clone/secure")).unwrap();
    symlink(cooperative.get_path("office/secure"), cooperative.get_path("clone/secure")).unwrap();
    cooperative
}

#[test]
fn cloned_disk_neither_writes_nor_stops_the_mirror() {
    let mut cooperative = clone_office();
    assert_copy_leaves_mirror_alone(&mut cooperative, "clone");
}

#[test]
fn office_takes_no_changes_from_a_clone_that_ran_while_it_was_unmounted() {
    let mut cooperative = clone_office();
    let [office_path, hidden_path, clone_path] = ["office", "hidden", "clone"].map(|name| cooperative.get_path(name));
    fs::rename(&office_path, &hidden_path).unwrap();
    fs::remove_file(clone_path.join("secure")).unwrap();
    symlink(hidden_path.join("secure"), clone_path.join("secure")).unwrap();
    cooperative.service = Some(cooperative.open_service("clone"));
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.service = None;
    fs::remove_dir_all(&clone_path).unwrap();
    fs::rename(&hidden_path, &office_path).unwrap();
    cooperative.restart_office();
    cooperative.assert_refusal(VoidPayment { reference: "A".into() }, "another office has taken it over");
    cooperative.call(SetMirror(None));
    assert_eq!(cooperative.get_balances_minor([Bank]), [100]);
}

#[test]
fn moved_office_keeps_its_mirror() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.service = None;
    fs::rename(cooperative.get_path("office"), cooperative.get_path("moved")).unwrap();
    cooperative.service = Some(cooperative.open_service("moved"));
    cooperative.import_payments("A,M0,1.00");
    assert!(!cooperative.restore_office("moved", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [100]);
}

/// Simulates a step of the clock, which moves the kernel's boot time away from the one in the lease file, if that exists.
fn step_clock(lease_path: &Path, step_s: i64) {
    if let Ok(mut bytes) = fs::read(lease_path) {
        let boot_time = bytes[BOOT_TIME_OFFSET..].first_chunk_mut().unwrap();
        *boot_time = (i64::from_le_bytes(*boot_time) - step_s).to_le_bytes();
        fs::write(lease_path, bytes).unwrap();
    }
}

/// Delivers a payment of the backup and the snapshot while the clock is stepped, and reverts the step.
fn deliver_during_clock_step(cooperative: &mut Cooperative) -> Snapshot {
    let snapshot = Snapshot::create(cooperative);
    cooperative.advance_time(2 * DAY_S);
    cooperative.restart_office();
    cooperative.back_up_office();
    step_clock(&snapshot.lease_path, 60);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 2);
    step_clock(&snapshot.lease_path, -60);
    snapshot
}

#[test]
fn restore_after_a_reverted_clock_step_awaits_the_lost_grants() {
    let mut cooperative = Cooperative::new(2);
    deliver_during_clock_step(&mut cooperative);
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(cooperative.call(Resume::default()).held_payment_count, 2);
}

#[test]
fn reverted_clock_step_does_not_revive_the_lease_of_a_snapshot() {
    let mut cooperative = Cooperative::new(2);
    deliver_during_clock_step(&mut cooperative).roll_back_office(&mut cooperative, false);
    assert_ne!(Epoch::from_record(collect_grant(&cooperative, 0)), Epoch::FOUNDING);
}
