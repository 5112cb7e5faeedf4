"""Checks the promises against what users of the real commands see while servers, links and phones fail under load.

| Variable | Default | Meaning |
| --- | --- | --- |
| `ROBUSTNESS_SEED` | 1 | Seeds the phones' choices and the faults |
| `ROBUSTNESS_ROUNDS` | 1 | Rounds of faults. Every second one waits for snapshots and archives, and damages them |
| `ROBUSTNESS_DIRECTORY` | temporary | A new directory with a short path, for each run's disks, logs and commands |
"""

import copy
import struct
import zlib
from collections import Counter
from collections.abc import Callable

import balance_checks
import promise_checks as checks
import pytest
from history import FORKED_CHARGER, OPEN_SESSION_CHARGER, UNDAMAGED_CHARGER, History, Row, digest_log
from load_run import LoadRun
from server_faults import AWAIT_ARCHIVES, DISK_FAULTS, PROCESS_FAULTS
from storage_faults import INDEX_FAULTS, REGISTER_FAULTS, has_kept_newest_value

pytest_plugins = ["office_fixtures"]


@pytest.fixture(scope="module")
def history(cowbridge_executable: str) -> History:
    return LoadRun.record_history(cowbridge_executable)


def test_run_covers_every_fault_and_operation(history: History) -> None:
    faults = Counter(kind for kind, _ in history.faults)
    operations = Counter(row.operation for rows in checks.get_reference_ledger(history).values() for row in rows)
    outcomes = Counter("receipt" if item.receipt else item.refusal or "unknown" for item in history.purchases)
    exports = Counter("refused" if export.error else "written" for export in history.exports)
    print(f"\n{faults=}\n{operations=}\n{outcomes=}\n{exports=}\ntop_up_count={len(history.top_ups)}")
    print(f"recovered_registers={Counter(item.register for item in history.damaged_opens if item.is_recovered)}")
    other_faults = ["cut_link", "kill_phone", "clone_wallet", "restore_wallet", "fork"]
    assert set(faults) >= {*PROCESS_FAULTS, *DISK_FAULTS, *other_faults, "damaged_journal"}
    assert AWAIT_ARCHIVES not in faults or {"damaged_archive", "damaged_snapshot"} & set(faults)
    assert set(faults) >= {*REGISTER_FAULTS, "damage_wallet", "damage_relay"}
    assert AWAIT_ARCHIVES not in faults or set(faults) >= {*INDEX_FAULTS, "interrupt_archiving"}
    assert set(operations) >= {"deposit", "payment", "close", "transfer_out", "transfer_in"}
    assert set(outcomes) >= {"receipt", "NoEscrow", "Untrusted"}
    assert any(len(top_up.answers) > 1 for top_up in history.top_ups)


@pytest.mark.parametrize("check", checks.CHECKS + balance_checks.BALANCE_CHECKS)
def test_promise_holds(history: History, check: checks.Check) -> None:
    checks.assert_no_violations(history, check)


def encode_slot(generation: int, value: bytes = b"value") -> bytes:
    length, trailer = struct.pack("<I", 12), struct.pack("<QI", generation, zlib.crc32(value))
    return value + length + struct.pack("<I", zlib.crc32(length + trailer)) + trailer


def test_fallback_to_the_spare_slot_is_detected() -> None:
    before = [b"first", encode_slot(5), encode_slot(4)]
    # After 0, 1 and 2 writes.
    recoveries = [before, [b"second", encode_slot(5), encode_slot(6)], [b"first", encode_slot(7), encode_slot(6)]]
    fork = encode_slot(5, b"other")
    fallbacks = [[b"second", *before[1:]], [b"first", fork, encode_slot(4)], [b"second", fork, encode_slot(6)]]
    assert [has_kept_newest_value(before, after) for after in recoveries + fallbacks] == 3 * [True] + 3 * [False]


def get_rows(history: History, holder: str = UNDAMAGED_CHARGER) -> list[Row]:
    return history.final_ledgers[holder][OPEN_SESSION_CHARGER]


def lose_last_half_of_log(history: History) -> None:
    rows = get_rows(history, "C3")
    del rows[len(rows) // 2 :]


def lose_first_entry(history: History) -> None:
    get_rows(history)[:] = [row for row in get_rows(history) if row.sequence != 0]


def change_exported_entry(history: History) -> None:
    history.exports[-1].logs[OPEN_SESSION_CHARGER] = digest_log(
        [row._replace(entry_hash="00") for row in get_rows(history)]
    )


def shrink_last_export(history: History) -> None:
    del history.exports[-1].logs[OPEN_SESSION_CHARGER]


def revert_final_receipt(history: History) -> None:
    receipts = history.receipt_statuses["phone0"]
    next(statuses for statuses in receipts.values() if "final" in statuses).append("pending")


def convict_honest_charger(history: History) -> None:
    history.statuses[0]["convicted"] = [FORKED_CHARGER, "C4"]


def lose_proof(history: History) -> None:
    del history.final_proofs["C4"]


def exceed_cap(history: History) -> None:
    rows = get_rows(history)
    amount_wh = checks.sum_caps(history)[rows[-1].driver] + 1
    rows.append(rows[-1]._replace(operation="deposit", debit_wh=0, amount_wh=amount_wh))
    rows.append(rows[-1]._replace(operation="payment", debit_wh=amount_wh))


def charge_twice(history: History) -> None:
    rows = get_rows(history)
    rows += [row._replace(sequence=row.sequence + len(rows)) for row in rows if row.operation == "payment"]


def credit_twice(history: History) -> None:
    top_up = history.top_ups[0]
    history.final_statements[top_up.driver]["balance"]["granted_wh"] += top_up.amount_wh


def lose_one_watt_hour(history: History) -> None:
    history.reconciliations[-1][-1]["closing"]["escrow_wh"] -= 1


def start_with_damaged_register(history: History) -> None:
    next(attempt for attempt in history.damaged_opens if not attempt.is_recovered).exit_code = None


def list_late_sale_of_honest_charger(history: History) -> None:
    history.final_late_sales.append({"charger": UNDAMAGED_CHARGER, "sequence": 1_000_000})


def refuse_after_drain(history: History) -> None:
    history.final_purchases[0].receipt = None


def show_one_watt_hour_more(history: History) -> None:
    history.final_balances["phone3"]["total_wh"] += 1


def overcharge_session(history: History) -> None:
    statement = history.final_statements[history.top_ups[0].driver]
    statement["sessions"][0]["cost_minor"] += 10_000
    statement["closing"]["credit_minor"] -= 10_000


def pay_forked_charger(history: History) -> None:
    next(payout for payout in history.final_payouts if payout["charger"] == FORKED_CHARGER)["payable_minor"] += 1


def post_entry_twice(history: History) -> None:
    history.final_journal.append(history.final_journal[0])


@pytest.mark.parametrize(
    ("corrupt_history", "check"),
    [
        (lose_last_half_of_log, checks.check_receipts_are_durable),
        (change_exported_entry, checks.check_finality_is_permanent),
        (shrink_last_export, checks.check_finality_is_permanent),
        (revert_final_receipt, checks.check_finality_is_permanent),
        (convict_honest_charger, checks.check_only_fork_is_convicted),
        (lose_proof, checks.check_only_fork_is_convicted),
        (exceed_cap, checks.check_spending_is_within_cap),
        (lose_first_entry, checks.check_sequences_are_gapless),
        (lose_last_half_of_log, checks.check_ledgers_converge),
        (charge_twice, checks.check_payments_were_requested),
        (credit_twice, checks.check_top_ups_credit_once),
        (lose_one_watt_hour, checks.check_books_balance),
        (list_late_sale_of_honest_charger, checks.check_books_balance),
        (start_with_damaged_register, checks.check_damaged_registers_are_refused),
        (refuse_after_drain, checks.check_service_recovers),
        (show_one_watt_hour_more, balance_checks.check_phone_balances_equal_books),
        (overcharge_session, balance_checks.check_member_money),
        (pay_forked_charger, balance_checks.check_payouts),
        (post_entry_twice, balance_checks.check_journal),
    ],
)
def test_check_detects_violation(
    history: History, corrupt_history: Callable[[History], None], check: checks.Check
) -> None:
    corrupted = copy.deepcopy(history)
    corrupt_history(corrupted)
    assert set(check(corrupted)) > set(check(history))
