//! What happens at the limits of the summary and of the roster.

use std::collections::BTreeSet;

use cowbridge_fba::{QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Cooperative, Founding, Machine, UniformDraft, complete_contact, open_empty_office};
use cowbridge_office::{ChargerLifecycle, MemoryLease, Office, OfficeError};
use cowbridge_protocol::{
    ChargerId, ChargerInfo, Claim, DriverId, LedgerFormat, MAX_CHARGER_COUNT, MAX_FORMAT_3_CHARGER_COUNT, RESERVE,
    Statement,
};
use cowbridge_storage::MemoryDisk;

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
        assert!(cooperative.run_relay_contact(ChargerId(1)).outcome.is_synced);
    }
    let held = cooperative.machines[1].get_node().get_replica().get_held_records();
    assert_eq!(held.len(), expected.len());
    assert!(*held == expected);
}

/// The valleys have 45 rows each. All rows but the last four have one key, since deriving a key takes long.
fn describe_roster(row_count: usize) -> Vec<ChargerInfo> {
    let first = Founding::describe_charger(ChargerId(0));
    let describe_row = |row| ChargerInfo {
        name: format!("row-{row}"),
        valley: format!("valley-{}", row / 45),
        ..if row + 4 < row_count { first.clone() } else { Founding::describe_charger(ChargerId::from_index(row)) }
    };
    (0..row_count).map(describe_row).collect()
}

fn open_office(founding: &Founding) -> Office {
    open_empty_office(founding, QuorumSet::new_flat(3, ChargerId::range(0..4)).into(), 0)
}

fn enroll_charger(office: &mut Office, key_index: u32) -> Result<ChargerId, OfficeError> {
    let info = Founding::describe_charger(ChargerId(key_index));
    ChargerLifecycle::new(office).enroll_charger(info, 0).map(|(charger, _)| charger)
}

#[test]
fn enrollment_fails_once_no_charger_index_is_free() {
    for (format, index_count) in
        [(LedgerFormat::VERSION_3, MAX_FORMAT_3_CHARGER_COUNT), (LedgerFormat::VERSION_4, MAX_CHARGER_COUNT)]
    {
        let mut office = open_office(&Founding::without_members(describe_roster(index_count - 1)).with_format(format));
        assert_eq!(enroll_charger(&mut office, 1).unwrap(), ChargerId::from_index(index_count - 1));
        let error = enroll_charger(&mut office, 2).unwrap_err();
        assert!(matches!(error, OfficeError::RosterFull), "{error}");
        assert!(error.to_string().contains("262143 of them, or 8192 until ledger format 4"), "{error}");
        assert_eq!(office.get_node().get_replica().get_held_records().iter().flat_map(Clone::clone).count(), 1);
    }
}

#[test]
fn enrollment_skips_the_index_of_the_reserve() {
    let mut office = open_office(&Founding::without_members(describe_roster(RESERVE.to_index() - 1)));
    let chargers = [1, 2].map(|key_index| enroll_charger(&mut office, key_index).unwrap());
    assert_eq!(chargers, [8_191, 8_193].map(ChargerId));
}

#[test]
fn chargers_with_indexes_above_the_reserve_finalize_a_sale() {
    [18_000, 65_610].into_iter().for_each(finalize_sale_in_last_rows);
}

fn finalize_sale_in_last_rows(row_count: u32) {
    let (validators, driver) = (ChargerId::range(row_count - 4..row_count), DriverId(0));
    let founding = Founding::from_chargers_with_openings(describe_roster(row_count as usize), validators.clone());
    let directory = founding.get_directory();
    assert_eq!((directory.get_charger(RESERVE), directory.get_valleys().find_valley(RESERVE)), (None, None));
    assert_eq!(directory.list_chargers().count(), row_count as usize - 1);

    let mut policy = QuorumPolicy::from(QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let own_rule = QuorumRule::new(QuorumSet::new_flat(3, validators.clone()));
    policy.valley_rules.insert(format!("valley-{}", (row_count - 4) / 45), own_rule);
    let provision = |id| Machine::provision(&founding.network, &founding.derive_identity(id), policy.clone());
    let (mut machines, mut phone) =
        (Vec::from_iter(validators.clone().map(provision)), founding.create_phone(driver, &MemoryDisk::new()));
    complete_contact(&mut phone, &mut machines[0].charger, 0, 1_000);
    for (time, index) in (1..).zip((0..4).cycle().take(16)) {
        complete_contact(&mut phone, &mut machines[index].charger, time * 3_600, 0);
    }
    for machine in &machines {
        assert_eq!(machine.get_node().get_replica().get_final_length(ChargerId(row_count - 4)), 1);
    }
}

#[test]
fn statements_on_18000_logs_verify_and_cover_all_logs_in_turn() {
    let founding = Founding::without_members(describe_roster(18_000));
    let claims = vec![[2, 1].map(|length| Some(Claim { length, hash: [0; _] })); 18_000];
    let (quorum_set, mut logs) = (&QuorumSet::new_flat(47, ChargerId::range(0..69)), BTreeSet::new());
    for counter in 1..=20 {
        let draft = UniformDraft { signer: ChargerId(0), counter, quorum_set, claims: &claims, explicit_logs: &[] };
        let statement = Statement::verify(founding.get_directory(), founding.sign_statement(&draft).as_bytes());
        logs.extend(statement.unwrap().list_sections().flat_map(|section| section.list_logs()));
    }
    assert_eq!(logs.len(), claims.len());
}
