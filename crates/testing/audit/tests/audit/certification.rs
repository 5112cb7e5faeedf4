//! Chargers that end with certified heads instead of entries.

use cowbridge_audit::*;
use cowbridge_ids::ChargerId;
use cowbridge_scenario::{DAY_S, Scenario};

use crate::checks::assert_violation;
use crate::fixture::*;
use crate::per_log::edit_log_end;

const OBSERVER: ChargerId = ChargerId(2);

/// Leaves `OBSERVER` with no entry and with all heads.
fn replace_entries_by_heads(record: &mut RunRecord) {
    record.certified = record.finality.extract_if(.., |row| row.observer == OBSERVER).collect();
    let replica = &mut record.replicas[OBSERVER];
    (replica.final_entry_count, replica.ledger_digest, replica.honest_digest) = (0, [0; 32], Some([0; 32]));
}

/// Adds what `OBSERVER` held on the last two days.
fn add_progress(record: &mut RunRecord, held_entry_counts: [u64; 2]) {
    record.progress.extend([5, 26].into_iter().zip(held_entry_counts).map(|(hour, held_entry_count)| Progress {
        time: hour * HOUR_S,
        observer: OBSERVER,
        held_entry_count,
        final_entry_count: 0,
    }));
}

#[test]
fn wrong_certified_heads_fail_although_the_first_charger_has_no_digest() {
    assert_violation("certified_heads_everywhere", "the certified_digest of charger_id=C2", |record| {
        record.replicas[ChargerId(0)].certified_digest = None;
        record.replicas[OBSERVER].certified_digest = Some([7; 32]);
        add_progress(record, [1, 1]);
    });
}

#[test]
fn charger_that_lacks_entries_fails_once_nothing_changes_whatever_the_counters() {
    assert_violation("equal_ledgers", "charger_id=C2 has final_entry_count=0; expected 4", |record| {
        replace_entries_by_heads(record);
        add_progress(record, [1, 1]);
        record.metrics.as_mut().unwrap().add("ledger_bytes.operations", 1_000_000_000);
    });
}

#[test]
fn charger_that_lacks_entries_after_a_short_drain_is_inconclusive_and_named() {
    type EditRun = fn(&mut Scenario, &mut RunRecord);
    let shortenings: [(&str, EditRun); 3] = [
        ("charger_id=C2 was still catching up", |_, record| add_progress(record, [1, 2])),
        ("charger_id=C2 has window_bytes=15 in all", |scenario, _| {
            scenario.contacts.iter_mut().filter(|it| it.charger == OBSERVER).for_each(|it| it.window_bytes = 1);
        }),
        ("charger_id=C2 has visits on fewer than two days", |scenario, _| {
            scenario.contacts.retain(|it| it.charger != OBSERVER || it.requested_wh > 0 || it.time >= DAY_S);
        }),
    ];
    for (expected_text, shorten_drain) in shortenings {
        let (mut scenario, mut record) = build_run();
        replace_entries_by_heads(&mut record);
        shorten_drain(&mut scenario, &mut record);
        let verdicts = check_record(&scenario, &record);
        assert_eq!(verdicts.list_checks(Status::Inconclusive), ["equal_ledgers"], "{verdicts}");
        assert!(verdicts.list_checks(Status::Passed).contains(&"certified_heads_everywhere"), "{verdicts}");
        assert!(!verdicts.passed && verdicts.to_string().contains(expected_text), "{verdicts}");
    }
}

#[test]
fn difference_only_in_the_log_of_a_charger_that_is_catching_up_is_inconclusive() {
    for (log, expected) in [(OBSERVER, Status::Inconclusive), (ChargerId(0), Status::Failed)] {
        let (scenario, mut record) = build_run();
        add_progress(&mut record, [1, 2]);
        let observer = ChargerId(1);
        record.replicas[observer].final_entry_count += 1;
        record.differences.push(Difference {
            observer,
            charger: log,
            final_length: 9,
            held_length: 9,
            final_hash: None,
            final_hash_prefix: None,
        });
        assert_eq!(check_record(&scenario, &record).list_checks(expected), ["equal_ledgers"], "log={log}");
    }
}

#[test]
fn final_prefix_must_be_the_ledgers_after_any_drain() {
    for (hash_byte, expected) in [(2, &[][..]), (3, &["equal_ledgers"])] {
        let (scenario, mut record) = build_run();
        replace_entries_by_heads(&mut record);
        add_progress(&mut record, [1, 2]);
        record.differences.push(Difference {
            observer: OBSERVER,
            charger: ChargerId(0),
            final_length: 2,
            held_length: 2,
            final_hash: None,
            final_hash_prefix: Some([hash_byte; 3]),
        });
        assert_eq!(check_record(&scenario, &record).list_failed_checks(), expected, "hash_byte={hash_byte}");
    }
}

#[test]
fn charger_that_is_catching_up_needs_every_certified_head() {
    let assert_head_violation = |name, expected_text, corrupt: fn(&mut RunRecord)| {
        assert_violation(name, expected_text, |record| {
            replace_entries_by_heads(record);
            add_progress(record, [1, 2]);
            corrupt(record);
        });
    };
    let name = "certified_heads_everywhere";
    assert_head_violation(name, "certified_digest of charger_id=C2", |record| {
        record.replicas[OBSERVER].certified_digest = Some([0; 32]);
    });
    assert_head_violation(name, "of charger_id=C2", |record| record.replicas[OBSERVER].certified_digest = None);
    assert_head_violation(name, "certified.csv has no row of observer_id=C2", |record| record.certified.truncate(1));
    assert_head_violation("equal_ledgers", "but ledger.csv lacks it", |record| record.certified[0].sequence = 3);
    assert_head_violation("no_conflicting_finality", "observers C0 and C2", |record| {
        record.certified[0].entry_hash = [0; 32];
    });
    assert_head_violation(name, "observer_id=C2 ends with certified_length=0", |record| {
        let row = Finality { time: 0, observer: ChargerId(0), charger: TAMPERED, sequence: 0, entry_hash: [5; 32] };
        record.tampered_finality.push(row);
        ChargerId::range(0..2).for_each(|observer| edit_log_end(record, observer, TAMPERED).final_length = 1);
    });
}

#[test]
fn certified_head_that_the_first_charger_lacks_is_no_reversal() {
    let (scenario, mut record) = build_run();
    record.certified = vec![Finality { observer: OBSERVER, sequence: 3, ..record.finality[0] }];
    assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["equal_ledgers"]);
}

#[test]
fn certification_counts_a_later_head_and_leaves_finality_infinite() {
    let (scenario, mut record) = build_run();
    replace_entries_by_heads(&mut record);
    record.certified[0] = Finality { time: 40 * HOUR_S, sequence: 2, entry_hash: [3; 32], ..record.certified[0] };
    let report = Report::new(&scenario, &record, &build_quorum_sets());
    let (certified_hours, final_hours) =
        (report.time_to_certification.unwrap().measured_hours, report.time_to_finality.measured_hours);
    assert_eq!(final_hours.infinite_count - certified_hours.infinite_count, 2);
    assert!(certified_hours.percentiles.contains(&40.0), "{certified_hours:?}");
}

#[test]
fn head_age_is_that_of_the_oldest_uncovered_receipt_of_a_valleys_busiest_log() {
    let (mut scenario, mut record) = build_run();
    // Sales last 44 days. The busiest log, C0, has its only receipt on day 0, and C2 has 14 visits from day 5 on.
    scenario.contacts.iter_mut().for_each(|contact| contact.time *= 24);
    scenario.contacts[45].requested_wh = 500;
    let head =
        Finality { time: 11 * DAY_S, observer: OBSERVER, charger: ChargerId(0), sequence: 1, entry_hash: [2; 32] };
    record.certified = SURVIVORS.map(|observer| Finality { observer, ..head }).into();
    let probes = HeadProbes::select(&scenario);
    assert_eq!((probes.observers, probes.logs), (SURVIVORS.into(), [ChargerId(0)].into()));
    let ages = Report::new(&scenario, &record, &build_quorum_sets()).time_to_certification.unwrap().head_age_hours;
    assert_eq!((ages.count, ages.p50, ages.max), (43, 0.0, 10.0 * 24.0));
}
