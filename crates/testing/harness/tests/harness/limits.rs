//! What happens at the limits of the summary and of the roster.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding};
use cowbridge_office::{ChargerLifecycle, MemoryLease, OfficeError};
use cowbridge_protocol::{ChargerId, DriverId, MAX_CHARGER_COUNT};

use crate::known_issues_storage::top_up_at;

/// A summary has at most 4,096 runs of records, and each epoch is one.
#[test]
fn records_of_more_epochs_than_a_summary_lists_reach_every_charger() {
    const EPOCH_COUNT: u32 = 6_000;
    let mut cooperative = Cooperative { window_bytes: 250_000, ..Cooperative::default() };
    for epoch_index in 0..EPOCH_COUNT {
        cooperative.office.lease_epoch_from(MemoryLease::new(epoch_index));
        top_up_at(&mut cooperative, DriverId(0), ChargerId(0));
    }
    let expected = cooperative.office.get_node().get_replica().get_held_records().clone();
    assert!(expected.len() >= EPOCH_COUNT as usize);
    for _ in 0..60 {
        cooperative.send_courier_to_office();
        assert!(cooperative.send_courier(ChargerId(1)).outcome.is_synced);
    }
    let held = cooperative.machines[1].get_node().get_replica().get_held_records();
    assert_eq!(held.len(), expected.len());
    assert!(*held == expected);
}

#[test]
fn enrolment_fails_once_no_charger_index_is_free() {
    const ROSTER_LENGTH: u32 = MAX_CHARGER_COUNT as u32 - 1;
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
        Founding::without_members(ChargerId::range(0..ROSTER_LENGTH).map(Founding::describe_charger).collect())
    });
    let policy = cowbridge_fba::QuorumSet::new_flat(3, ChargerId::range(0..4)).into();
    let mut office = cowbridge_harness::open_empty_office(&FOUNDING, policy, 0);
    let mut enroll_charger = |key_index| {
        let info = Founding::describe_charger(ChargerId(key_index));
        ChargerLifecycle::new(&mut office).enroll_charger(info, 0).map(|(charger, _)| charger)
    };
    assert_eq!(enroll_charger(ROSTER_LENGTH).unwrap(), ChargerId(ROSTER_LENGTH));
    let error = enroll_charger(ROSTER_LENGTH + 1).unwrap_err();
    assert!(matches!(error, OfficeError::RosterFull), "{error}");
    assert!(error.to_string().contains("8192"), "{error}");
    assert_eq!(office.get_node().get_replica().get_held_records().iter().flat_map(Clone::clone).count(), 1);
}
