//! The rules for the logs of tampered and of destroyed chargers.

use cowbridge_audit::*;
use cowbridge_ids::ChargerId;
use cowbridge_scenario::{Fault, FaultKind};

use crate::checks::assert_violation;
use crate::fixture::*;

/// The last sale is at hour 5, and the last contact at hour 47.
const DRAIN_MIDPOINT_TIME: i64 = 26 * HOUR_S;

pub fn edit_log_end(record: &mut RunRecord, observer: ChargerId, charger: ChargerId) -> &mut LogEnd {
    record.log_ends.iter_mut().find(|end| (end.observer, end.charger) == (observer, charger)).unwrap()
}

/// Makes the next entry of the tampered log final at `observer` alone.
fn finalize_tampered_entry(record: &mut RunRecord, observer: ChargerId, time: i64, hash_byte: u8) {
    let (end, entry_hash) = (edit_log_end(record, observer, TAMPERED), [hash_byte; 32]);
    let sequence = end.final_length;
    *end = LogEnd { final_length: sequence + 1, final_hash: Some(entry_hash), held_length: sequence + 1, ..*end };
    (end.applied_length, end.certified_length) = (sequence + 1, sequence + 1);
    record.tampered_finality.push(Finality { time, observer, charger: TAMPERED, sequence, entry_hash });
    if record.late_ledger.len() as u64 == sequence {
        record.late_ledger.push(build_row(TAMPERED, sequence, hash_byte, "deposit", 0, 0));
    }
    let replica = &mut record.replicas[observer];
    (replica.final_entry_count, replica.ledger_digest) = (replica.final_entry_count + 1, entry_hash);
}

#[test]
fn reports_a_tampered_entry_that_became_final_after_the_middle_of_the_drain() {
    let (scenario, mut record) = build_run();
    finalize_tampered_entry(&mut record, ChargerId(1), DRAIN_MIDPOINT_TIME + 1, 5);
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
    assert!(verdicts.to_string().contains("charger_id=C3 ends with final lengths from 0 to 1"), "{verdicts}");
}

#[test]
fn late_tampered_entry_that_is_final_but_not_applied_is_no_reversal() {
    let (scenario, mut record) = build_run();
    let time = DRAIN_MIDPOINT_TIME + 1;
    record.tampered_finality.push(Finality {
        time,
        observer: ChargerId(1),
        charger: TAMPERED,
        sequence: 0,
        entry_hash: [5; 32],
    });
    assert!(!check_record(&scenario, &record).passed);
    edit_log_end(&mut record, ChargerId(1), TAMPERED).unapplied_count = 1;
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
}

#[test]
fn requires_everywhere_a_tampered_entry_that_was_final_by_the_middle_of_the_drain() {
    assert_violation("equal_ledgers", "observer_id=C2 ends with final_length=0", |record| {
        ChargerId::range(0..2).for_each(|observer| finalize_tampered_entry(record, observer, DRAIN_MIDPOINT_TIME, 5));
        record.ledger.append(&mut record.late_ledger);
    });
    for (name, expected_text) in [("equal_ledgers", "final at observer_id=C4"), ("finality_never_reversed", "lacks it")]
    {
        assert_violation(name, expected_text, |record| {
            let row = Finality { time: 0, observer: DESTROYED, charger: TAMPERED, sequence: 0, entry_hash: [5; 32] };
            record.tampered_finality.push(row);
        });
    }
}

#[test]
fn late_tampered_entry_excuses_no_other_difference() {
    let assert_late_violation = |name, expected_text, corrupt: fn(&mut RunRecord)| {
        assert_violation(name, expected_text, |record| {
            finalize_tampered_entry(record, ChargerId(1), 40 * HOUR_S, 5);
            corrupt(record);
        });
    };
    let name = "equal_ledgers";
    assert_late_violation(name, "differ in honest_digest", |record| record.replicas[1].honest_digest = Some([0; 32]));
    assert_late_violation(name, "final_entry_count=4; expected 5", |record| record.replicas[1].final_entry_count = 4);
    assert_late_violation(name, "final_entry_count=5; expected 4", |record| record.log_ends.clear());
    assert_late_violation(name, "has no honest_digest", |record| {
        record.replicas.iter_mut().for_each(|replica| (replica.honest_digest, replica.certified_digest) = (None, None));
    });
    assert_late_violation(name, "final_entry_count=5; expected 4", |record| {
        (edit_log_end(record, ChargerId(2), DESTROYED).final_length, record.replicas[2].final_entry_count) = (1, 5);
    });
    assert_late_violation("no_conflicting_finality", "observers C1 and C2", |record| {
        [6, 7].into_iter().for_each(|hash_byte| finalize_tampered_entry(record, ChargerId(2), 40 * HOUR_S, hash_byte));
    });
    assert_late_violation("finality_never_reversed", "ends with final_length=0", |record| {
        record.tampered_finality[0].observer = ChargerId(2);
    });
    assert_late_violation("record_complete", "tampered_finality.csv", |record| record.tampered_finality.clear());
    assert_late_violation("record_complete", "no final_hash", |record| {
        edit_log_end(record, ChargerId(1), TAMPERED).final_hash = None
    });
    assert_late_violation("record_complete", "log_ends.csv has 0 rows", |record| record.log_ends.truncate(5));
}

#[test]
fn audits_late_tampered_entries_that_the_ledger_lacks() {
    for (name, expected_text, row) in [
        ("spending_within_cap", "spent_wh=5001", build_row(TAMPERED, 0, 5, PAYMENT_OPERATION, 0, 2_001)),
        ("spending_within_cap", "has spent -1 Wh", build_row(TAMPERED, 0, 5, "close", 0, -1)),
        ("debits_authorized", "501 Wh", build_row(TAMPERED, 0, 5, PAYMENT_OPERATION, 0, 501)),
        ("allowances_respected", "above cap_wh=0", build_row(TAMPERED, 0, 5, "advance", 0, -1)),
        ("gapless_sequences", "sequence=1 starts its log", build_row(TAMPERED, 1, 5, "deposit", 0, 0)),
        ("no_conflicting_finality", "late_ledger.csv", build_row(TAMPERED, 0, 6, "deposit", 0, 0)),
        ("record_complete", "late_ledger.csv ends before", build_row(ChargerId(0), 3, 5, "deposit", 0, 0)),
        ("record_complete", "no charger has applied", build_row(ChargerId(0), 3, 5, "deposit", 0, 0)),
        ("record_complete", "no driver_id", LedgerRow { driver: None, ..build_row(TAMPERED, 0, 5, "close", 0, 1) }),
    ] {
        assert_violation(name, expected_text, |record| {
            finalize_tampered_entry(record, ChargerId(1), 40 * HOUR_S, 5);
            record.late_ledger = vec![row];
        });
    }
}

#[test]
fn late_refund_excuses_no_overspend_in_the_ledger() {
    assert_violation("spending_within_cap", "spent_wh=5001", |record| {
        record.ledger.push(build_row(TAMPERED, 0, 5, PAYMENT_OPERATION, 0, 2_001));
        record.late_ledger.push(build_row(TAMPERED, 1, 6, "close", 0, -2_001));
    });
}

#[test]
fn shorter_final_prefix_must_lie_on_the_ledger() {
    assert_violation("no_conflicting_finality", "observers C0 and C1", |record| {
        record.ledger.extend([0, 1].map(|sequence| build_row(TAMPERED, sequence, 5, "deposit", 0, 0)));
        let end = edit_log_end(record, ChargerId(1), TAMPERED);
        (end.final_length, end.final_hash) = (1, Some([6; 32]));
    });
}

#[test]
fn requires_a_destroyed_chargers_receipt_whose_entry_another_charger_holds() {
    assert_violation("receipts_durable", "charger_id=C4", |record| {
        edit_log_end(record, ChargerId(2), DESTROYED).held_length = 1
    });
}

#[test]
fn requires_a_destroyed_chargers_receipt_whose_phone_reaches_another_charger() {
    let (mut scenario, mut record) = build_run();
    (scenario.contacts[4].driver, record.plug_ins[4].driver) = (0, 0);
    assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["receipts_durable"]);
    scenario.faults.push(Fault { time: 5 * HOUR_S, until: Some(6 * HOUR_S), target: 0, kind: FaultKind::LosePhone });
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
}

#[test]
fn cut_contact_excuses_no_receipt() {
    for (is_cut, sequence) in [(true, 1), (true, 0), (false, 1)] {
        let (mut scenario, mut record) = build_run();
        scenario.contacts[4].driver = 0;
        let outcome = Outcome::Receipt(Receipt { sequence, ..*record.plug_ins[4].get_receipt().unwrap() });
        record.plug_ins[4] = PlugIn { driver: 0, is_cut, outcome, ..record.plug_ins[4] };
        assert!(!check_record(&scenario, &record).passed, "is_cut={is_cut} sequence={sequence}");
    }
}

#[test]
fn cut_contact_does_not_count_as_the_delivery_of_a_receipt() {
    let (mut scenario, mut record) = build_run();
    (scenario.contacts[5].driver, record.plug_ins[5].driver) = (2, 2);
    assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["receipts_durable"]);
    record.plug_ins[5].is_cut = true;
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
}
