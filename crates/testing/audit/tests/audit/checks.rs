//! Each test breaks one thing in a correct record, and names the check that must notice and what it must say.

use cowbridge_audit::*;
use cowbridge_ids::ChargerId;
use cowbridge_scenario::{Fault, FaultKind};

use crate::fixture::*;

#[track_caller]
pub fn assert_violation(check_name: &str, expected_text: &str, corrupt: impl FnOnce(&mut RunRecord)) {
    let (scenario, mut record) = build_run();
    corrupt(&mut record);
    let verdicts = check_record(&scenario, &record);
    let verdict = verdicts.checks.iter().find(|verdict| verdict.name == check_name).unwrap();
    assert!(!verdicts.passed && verdict.status == Status::Failed, "{verdicts}");
    assert!(verdict.findings.examples.iter().any(|example| example.contains(expected_text)), "{verdicts}");
}

#[test]
fn passes_and_exercises_every_check_on_a_correct_record() {
    let (scenario, mut record) = build_run();
    add_redeemed_voucher(&mut record);
    let verdicts = check_record(&scenario, &record);
    // The fixture has no advance; `allowances.rs` adds one.
    let is_as_expected =
        |verdict: &Verdict| (verdict.status == Status::Passed) != (verdict.name == "allowances_respected");
    assert!(verdicts.passed && verdicts.checks.iter().all(is_as_expected), "{verdicts}");
    assert_eq!(
        verdicts.checks[0].findings.notes,
        [
            "receipts of destroyed chargers that are not in the final ledger: 1",
            "receipts of tampered chargers that are not in the final ledger: 2"
        ]
    );
}

#[test]
fn promise_1_fails_on_a_lost_or_altered_receipt() {
    let name = "receipts_durable";
    assert_violation(name, "is not in ledger.csv", |record| record.ledger.truncate(4));
    assert_violation(name, "another entry_hash", |record| record.ledger[4].entry_hash = [0; 32]);
    assert_violation(name, "no payment", |record| record.ledger[4].debit_wh = 900);
    assert_violation(name, "no payment", |record| record.ledger[4].driver = Some(0));
    assert_violation(name, "charger_id=C4", |record| record.ledger.push(build_row(DESTROYED, 0, 0, "deposit", 0, 0)));
}

#[test]
fn promise_2_fails_on_conflicting_final_entries() {
    let name = "no_conflicting_finality";
    assert_violation(name, "observers C0 and C1", |record| record.finality[1].entry_hash = [0; 32]);
    assert_violation(name, "two hashes", |record| record.ledger[1].entry_hash = [0; 32]);
    assert_violation(name, "observers C1 and C2", |record| {
        let build =
            |observer, byte| Finality { time: 0, observer, charger: TAMPERED, sequence: 0, entry_hash: [byte; 32] };
        record.finality.extend([build(ChargerId(1), 5), build(ChargerId(2), 6)]);
    });
}

#[test]
fn promise_3_fails_on_a_fork_without_a_proof() {
    assert_violation("conflicts_proven", "charger_id=C3 sequence=0", |record| record.convictions.clear());
    assert_violation("conflicts_proven", "charger_id=C3 sequence=0", |record| {
        record.convictions.clear();
        edit_receipt(record, 3).entry_hash = [5; 32];
        record.ledger.push(build_row(TAMPERED, 0, 6, "deposit", 0, 0));
    });
}

#[test]
fn promise_3_requires_no_proof_from_a_phone_that_cannot_relay_it() {
    for kind in [FaultKind::LosePhone, FaultKind::CloneWallet] {
        let (mut scenario, mut record) = build_run();
        scenario.faults.push(Fault { time: 4 * HOUR_S, until: None, target: 1, kind });
        record.convictions.clear();
        let verdicts = check_record(&scenario, &record);
        assert!(verdicts.passed, "{verdicts}");
    }
}

#[test]
fn promise_3_fails_on_a_proof_that_does_not_spread() {
    assert_violation("proofs_everywhere", "observer_id=C2", |record| record.convictions.truncate(2));
}

#[test]
fn promise_4_fails_on_spending_above_the_cap() {
    let name = "spending_within_cap";
    // The replacement grant of 1,000 Wh does not raise the cap.
    assert_violation(name, "spent_wh=5001 above cap_wh=5000", |record| {
        record.ledger.push(build_row(ChargerId(2), 0, 8, PAYMENT_OPERATION, 0, 2_001));
    });
    assert_violation(name, "has spent 5100 Wh in the log", |record| {
        record.ledger[2].debit_wh = 5_100;
        record.ledger[3].debit_wh = -2_100;
    });
    assert_violation(name, "has spent -1 Wh", |record| record.ledger[3].debit_wh = -4_001);
    assert_violation(name, "above bought_wh=5000", |record| record.grants[2].kind = GrantKind::Topup);
    assert_violation(name, "more than was granted so far", |record| record.grants[0].time = 1);
}

#[test]
fn promise_4_fails_on_a_second_delivery_for_one_receipt() {
    assert_violation("spending_within_cap", "delivered_wh to 2000", |record| record.plug_ins[5] = record.plug_ins[1]);
}

#[test]
fn promise_5_fails_on_gaps_and_reused_sequence_numbers() {
    let name = "gapless_sequences";
    assert_violation(name, "sequence=3 follows sequence=1", |record| record.ledger[3].sequence = 3);
    assert_violation(name, "sequence=1 starts its log", |record| drop(record.ledger.remove(0)));
    assert_violation(name, "sequence=0 follows sequence=1", |record| record.ledger[3].sequence = 0);
    assert_violation(name, "names two entries", |record| record.plug_ins[2].charger = DESTROYED);
}

#[test]
fn promise_6_fails_on_unequal_ledgers() {
    let name = "equal_ledgers";
    assert_violation(name, "differ in ledger_digest", |record| record.replicas[2].ledger_digest = [0; 32]);
    assert_violation(name, "final_entry_count=3", |record| record.replicas[1].final_entry_count = 3);
    assert_violation(name, "the log of C0 has final_length=2 and held_length=3 there, and 3 entries", |record| {
        record.replicas[1].final_entry_count = 3;
        record.differences.push(Difference {
            observer: ChargerId(1),
            charger: ChargerId(0),
            final_length: 2,
            held_length: 3,
            final_hash: None,
            final_hash_prefix: None,
        });
    });
    assert_violation(name, "no row of observer_id=C2", |record| record.finality.truncate(5));
}

#[test]
fn promise_7_fails_on_a_final_entry_that_disappears_or_changes() {
    let name = "finality_never_reversed";
    assert_violation(name, "lacks it", |record| {
        let time = 30 * HOUR_S;
        record.finality.push(Finality {
            time,
            observer: ChargerId(1),
            charger: DESTROYED,
            sequence: 0,
            entry_hash: [7; 32],
        });
    });
    assert_violation(name, "has another entry", |record| record.ledger[4].entry_hash = [0; 32]);
}

#[test]
fn fails_on_the_conviction_of_an_honest_charger() {
    assert_violation("no_honest_conviction", "charger_id=C4", |record| record.convictions[0].charger = DESTROYED);
}

#[test]
fn ignores_what_tampered_observers_claim() {
    let (scenario, mut record) = build_run();
    record.convictions.push(Conviction { time: 0, observer: TAMPERED, charger: ChargerId(0) });
    record.finality.push(Finality {
        time: 0,
        observer: TAMPERED,
        charger: ChargerId(0),
        sequence: 1,
        entry_hash: [0; 32],
    });
    let verdicts = check_record(&scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
}

#[test]
fn fails_on_a_forged_debit_within_the_cap() {
    assert_violation("debits_authorized", "600 Wh for requested_wh=500", |record| {
        record.ledger.push(build_row(TAMPERED, 0, 6, PAYMENT_OPERATION, 1, 600));
    });
}

#[test]
fn fails_on_credit_that_is_not_conserved() {
    let assert_balance_violation = |expected_text, corrupt: fn(&mut Vec<Balance>)| {
        assert_violation("credit_conserved", expected_text, |record| corrupt(record.balances.as_mut().unwrap()));
    };
    assert_balance_violation("is not the sum", |balances| balances[0].escrow_wh += 1);
    assert_balance_violation("is not the sum", |balances| {
        (balances[0].escrow_wh, balances[0].in_transit_wh) = (1_901, -1)
    });
    assert_balance_violation("3000 in ledger.csv", |balances| {
        (balances[0].spent_wh, balances[0].escrow_wh) = (0, 4_700)
    });
    assert_balance_violation("5000 in grants.csv", |balances| balances.truncate(1));
    assert_balance_violation("appears twice", |balances| balances.push(balances[0]));
}

#[test]
fn fails_one_byte_above_the_window() {
    assert_violation("window_respected", "moved 1001 bytes", |record| record.plug_ins[9].bytes_up += 1);
}

#[test]
fn fails_on_an_incomplete_record() {
    let name = "record_complete";
    assert_violation(name, "has 0 rows and contacts.csv has 48", |record| *record = RunRecord::default());
    assert_violation(name, "same position", |record| record.plug_ins.swap(8, 9));
    assert_violation(name, "0 rows for charger_id=C2", |record| record.replicas.truncate(2));
    assert_violation(name, "no receipt names it by then", |record| record.finality[3].time = 0);
    assert_violation(name, "without a receipt", |record| record.plug_ins[5].delivered_wh = 1);
    assert_violation(name, "above that of contacts.csv", |record| record.plug_ins[0].delivered_wh += 1);
    assert_violation(name, "requested_wh=0", |record| record.plug_ins[6].outcome = record.plug_ins[0].outcome);
    assert_violation(name, "no bytes", |record| record.plug_ins[0].bytes_up = 0);
    assert_violation(name, "no driver_id", |record| record.ledger[3].driver = None);
    assert_violation(name, "every contact failed", |record| {
        record.plug_ins.iter_mut().for_each(|plug_in| plug_in.outcome = Outcome::Failed);
    });
}

fn list_failed_checks(edit: impl FnOnce(&mut RunRecord)) -> Vec<&'static str> {
    let (scenario, mut record) = build_run();
    edit(&mut record);
    let failed = check_record(&scenario, &record).checks.into_iter().filter(|it| it.status == Status::Failed);
    failed.map(|verdict| verdict.name).collect()
}

#[test]
fn entry_beyond_the_ledger_is_reversed_only_if_its_observer_has_lost_it() {
    for (observer, holder, final_length, is_reversed) in
        [(ChargerId(1), 1, 2, false), (ChargerId(1), 1, 1, true), (ChargerId(1), 2, 2, true), (DESTROYED, 2, 2, false)]
    {
        let failed_checks = list_failed_checks(|record| {
            let charger = ChargerId(1);
            record.finality.push(Finality { time: 4 * HOUR_S, observer, charger, sequence: 1, entry_hash: [7; 32] });
            record.late_lengths.push(LateLength { observer: ChargerId(holder), charger, final_length });
        });
        assert!(failed_checks.contains(&"equal_ledgers"), "{failed_checks:?}");
        assert_eq!(
            failed_checks.contains(&"finality_never_reversed"),
            is_reversed,
            "{observer} {holder} {final_length}"
        );
    }
}

#[test]
fn compares_the_balances_with_the_ledger_of_an_office_that_lags() {
    let drop_last_payment = |record: &mut RunRecord| record.office_ledger = Some(record.ledger[..4].to_vec());
    assert_eq!(list_failed_checks(drop_last_payment), ["equal_ledgers", "credit_conserved"]);
    let failed_checks = list_failed_checks(|record| {
        drop_last_payment(record);
        let balance = &mut record.balances.as_mut().unwrap()[1];
        (balance.spent_wh, balance.escrow_wh) = (0, balance.escrow_wh + balance.spent_wh);
    });
    assert_eq!(failed_checks, ["equal_ledgers"]);
    assert_violation("no_conflicting_finality", "office_ledger.csv has another entry", |record| {
        record.office_ledger.insert(record.ledger.clone())[0].entry_hash = [7; 32];
    });
}

#[test]
fn lagging_ledger_hides_neither_a_changed_hash_nor_a_double_debit() {
    assert_violation("finality_never_reversed", "lacks it", |record| {
        let (observer, charger) = (ChargerId(1), ChargerId(1));
        let build_row = |entry_hash| Finality { time: 4 * HOUR_S, observer, charger, sequence: 1, entry_hash };
        record.finality.extend([[7; 32], [8; 32]].map(build_row));
        record.late_lengths.push(LateLength { observer, charger, final_length: 2 });
    });
    assert_violation("credit_conserved", "office_ledger.csv has other rows", |record| {
        record.office_ledger = Some([&record.ledger[..], &record.ledger[4..]].concat());
        let balance = &mut record.balances.as_mut().unwrap()[1];
        (balance.spent_wh, balance.escrow_wh) = (2_000, balance.escrow_wh - 1_000);
    });
}
