//! What the checks excuse in abandoned logs, and what they do not.

use cowbridge_audit::*;
use cowbridge_ids::ChargerId;

use crate::checks::assert_violation;
use crate::fixture::*;
use crate::per_log::edit_log_end;

const ABANDONED: ChargerId = ChargerId(1);

/// The only entry of charger 1, a sampled sale, is booked under its terminal head, and is final nowhere.
fn book_sale(record: &mut RunRecord) {
    record.abandoned_logs.push(AbandonedLog { charger: ABANDONED, final_length: 0, length: 1, successor_log: Some(5) });
    record.finality.retain(|row| row.charger != ABANDONED);
    record.replicas.iter_mut().for_each(|replica| replica.final_entry_count = 3);
}

/// A survivor holds the sale of the destroyed charger, whose log is abandoned.
fn leave_sale_to_treasurer(record: &mut RunRecord) {
    record.abandoned_logs.push(AbandonedLog { charger: DESTROYED, final_length: 0, length: 0, successor_log: None });
    edit_log_end(record, ChargerId(2), DESTROYED).held_length = 1;
}

#[test]
fn passes_with_a_booked_sale_and_one_that_is_left_to_the_treasurer() {
    let (scenario, mut record) = build_run();
    book_sale(&mut record);
    leave_sale_to_treasurer(&mut record);
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed && verdicts.to_string().contains("left to the treasurer: 1"), "{verdicts}");
}

#[test]
fn booked_sale_excuses_nothing_else() {
    let assert_booked_violation = |name, expected_text, corrupt: fn(&mut RunRecord)| {
        assert_violation(name, expected_text, |record| {
            book_sale(record);
            corrupt(record);
        });
    };
    let name = "receipts_durable";
    assert_booked_violation(name, "is not in ledger.csv", |record| record.ledger.truncate(4));
    assert_booked_violation(name, "no payment", |record| record.ledger[4].debit_wh = 900);
    assert_booked_violation(name, "is not in ledger.csv", |record| {
        record.ledger.truncate(4);
        record.abandoned_logs[0] = AbandonedLog { length: 0, successor_log: None, ..record.abandoned_logs[0] };
    });
    let name = "equal_ledgers";
    assert_booked_violation(name, "finality.csv has no row", |record| record.finality.truncate(2));
    assert_booked_violation(name, "differ in ledger_digest", |record| record.replicas[1].ledger_digest = [0; 32]);
    assert_booked_violation(name, "final_entry_count=3; expected 4", |record| {
        record.ledger.push(build_row(ABANDONED, 1, 9, "deposit", 1, 0));
    });
    assert_booked_violation(name, "spent_wh=1000 in ledger.csv and 0 in office_ledger.csv", |record| {
        record.office_ledger = Some(record.ledger[..4].into());
    });
    assert_booked_violation("no_conflicting_finality", "C1", |record| {
        let row = Finality { time: 0, observer: ChargerId(2), charger: ABANDONED, sequence: 0, entry_hash: [0; 32] };
        record.finality.extend([row, Finality { observer: ChargerId(1), entry_hash: [4; 32], ..row }]);
    });
}

#[test]
fn sale_of_a_destroyed_charger_is_excused_only_in_an_abandoned_log_that_a_survivor_holds() {
    assert_violation("receipts_durable", "is not in ledger.csv", |record| {
        leave_sale_to_treasurer(record);
        record.abandoned_logs.clear();
    });
    assert_violation("receipts_durable", "no surviving charger holds the entry", |record| {
        leave_sale_to_treasurer(record);
        edit_log_end(record, ChargerId(2), DESTROYED).held_length = 0;
        record.plug_ins[6].driver = record.plug_ins[4].driver;
    });
}

#[test]
fn final_entries_of_an_abandoned_log_are_due_everywhere() {
    let abandon_log = |record: &mut RunRecord| {
        let log = AbandonedLog { charger: ChargerId(0), final_length: 3, length: 3, successor_log: Some(5) };
        record.abandoned_logs.push(log);
    };
    let (scenario, mut record) = build_run();
    abandon_log(&mut record);
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
    assert_violation("equal_ledgers", "final_entry_count=3; expected 4", |record| {
        abandon_log(record);
        record.replicas[1].final_entry_count = 3;
    });
    assert_violation("equal_ledgers", "at observer_id=C2 differs from ledger.csv", |record| {
        abandon_log(record);
        let (observer, charger, final_hash) = (ChargerId(2), ChargerId(0), Some([3; 32]));
        record.differences.push(Difference {
            observer,
            charger,
            final_length: 2,
            held_length: 3,
            final_hash,
            final_hash_prefix: None,
        });
    });
}

#[test]
fn booked_sale_is_due_everywhere_if_it_was_final_anywhere() {
    let (scenario, mut record) = build_run();
    book_sale(&mut record);
    let (time, observer) = (22 * HOUR_S, ChargerId(1));
    record.finality.push(Finality { time, observer, charger: ABANDONED, sequence: 0, entry_hash: [4; 32] });
    assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["equal_ledgers", "certified_heads_everywhere"]);
}
