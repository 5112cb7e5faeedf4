"""Checks that phones, the office and the books agree after faults with an allowance, a conviction and a retirement.

It takes the variables that `test_robustness.py` lists.
"""

import copy
from collections.abc import Callable

import balance_checks
import promise_checks as checks
import pytest
from allowance_run import AllowanceRun
from history import FORKED_CHARGER, PRICE_MINOR_PER_KWH, RETIRED_CHARGER, History

pytest_plugins = ["office_fixtures"]


@pytest.fixture(scope="module")
def history(cowbridge_executable: str) -> History:
    return AllowanceRun.record_history(cowbridge_executable)


def test_run_leaves_debts_at_stopped_chargers_and_at_others(history: History) -> None:
    creditors = {charger for charger, _ in +checks.sum_advances(checks.get_reference_ledger(history))}
    assert creditors > {FORKED_CHARGER, RETIRED_CHARGER}
    assert {"fork", "retire", "clone_wallet", "restore_wallet"} <= {kind for kind, _ in history.faults}


@pytest.mark.parametrize(
    "check",
    [
        balance_checks.check_phone_balances_equal_books,
        balance_checks.check_member_money,
        checks.check_books_balance,
        checks.check_finality_is_permanent,
        checks.check_ledgers_converge,
        checks.check_receipts_are_durable,
        checks.check_sequences_are_gapless,
        checks.check_top_ups_credit_once,
    ],
)
def test_promise_holds(history: History, check: checks.Check) -> None:
    checks.assert_no_violations(history, check)


def test_nothing_crashes(history: History) -> None:
    assert history.failures == []


def hide_debt_from_clone(history: History) -> None:
    history.final_balances["phone0-clone"]["total_wh"] += 1


def leave_credit_in_transit(history: History) -> None:
    balance = next(balance for balance in history.final_balances.values() if balance["available"])
    balance["in_transit"].append(balance["available"].pop())


def omit_forgiven_debts(history: History) -> None:
    history.final_statements[history.final_balances["debtor"]["driver"]]["forgiven_debts"].clear()


def omit_late_repayment_from_books(history: History) -> None:
    history.final_late_repayments.append((RETIRED_CHARGER, 2**31, history.final_balances["debtor"]["driver"], 1))


def add_surplus_without_late_repayment(history: History) -> None:
    statement = history.final_statements[history.final_balances["debtor"]["driver"]]
    statement["balance"]["granted_wh"] += 1_000
    statement["closing"]["debt_minor"] += PRICE_MINOR_PER_KWH


@pytest.mark.parametrize(
    ("corrupt_history", "check"),
    [
        (hide_debt_from_clone, balance_checks.check_phone_balances_equal_books),
        (leave_credit_in_transit, balance_checks.check_phone_balances_equal_books),
        (omit_forgiven_debts, balance_checks.check_member_money),
        (omit_late_repayment_from_books, checks.check_books_balance),
        (add_surplus_without_late_repayment, checks.check_top_ups_credit_once),
    ],
)
def test_check_detects_violation(
    history: History, corrupt_history: Callable[[History], None], check: checks.Check
) -> None:
    corrupt_history(corrupted := copy.deepcopy(history))
    assert set(check(corrupted)) > set(check(history))
