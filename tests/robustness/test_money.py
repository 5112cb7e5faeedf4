"""Checks prices, vouchers, shared balances, reserves, closes and audits under load and faults.

It takes the variables that `test_robustness.py` lists.
"""

import copy
from collections.abc import Callable

import money_checks as checks
import pytest
from money_history import LIMITED_PHONE, SHARED_MEMBER, MoneyHistory
from money_run import MIN_PRICE_COUNT, MoneyRun

pytest_plugins = ["office_fixtures"]


@pytest.fixture(scope="module")
def history(cowbridge_executable: str) -> MoneyHistory:
    history = MoneyRun.record_history(cowbridge_executable)
    assert isinstance(history, MoneyHistory)
    return history


def test_run_has_tariffs_contested_vouchers_and_reserve_grants(history: MoneyHistory) -> None:
    assert len({checks.get_price(sale.receipt) for sale in history.sales}) >= MIN_PRICE_COUNT
    assert len(history.voucher_claims) > len(history.redemptions) > 0
    assert any(answer["parts_wh"] for answer in history.reserve_answers)
    assert history.closed_payouts


@pytest.mark.parametrize("check", checks.CHECKS)
def test_promise_holds(history: MoneyHistory, check: checks.MoneyCheck) -> None:
    assert list(check(history)) == []


def test_nothing_crashes(history: MoneyHistory) -> None:
    assert history.failures == []


def lower_shown_prices(history: MoneyHistory) -> None:
    for receipt, offers, _ in history.sales:
        offers[:] = [offers[-1]._replace(price_minor_per_kwh=checks.get_price(receipt) - 1)]


def change_booked_debit(history: MoneyHistory) -> None:
    history.owner_statements[SHARED_MEMBER]["sessions"][0]["spent_wh"] += 1


def change_payout(history: MoneyHistory) -> None:
    next(rows for rows in history.period_payouts.values() if rows)[0]["payable_minor"] += 1


def change_closed_period(history: MoneyHistory) -> None:
    next(iter(history.closed_payouts.values())).append({})


def redeem_voucher_twice(history: MoneyHistory) -> None:
    history.redemptions |= {(min(history.redemptions)[0], phone) for phone in history.owners}


def lose_payment(history: MoneyHistory) -> None:
    history.payments["lost"] = SHARED_MEMBER, 1


def exceed_limit(history: MoneyHistory) -> None:
    lines = history.owner_statements[SHARED_MEMBER]["phones"]
    next(line for line in lines if line["name"] == LIMITED_PHONE)["drawn_minor"] = 10**6


def skip_audited_session(history: MoneyHistory) -> None:
    history.audits[None]["verified_session_count"] -= 1


@pytest.mark.parametrize(
    ("corrupt_history", "check"),
    [
        (lower_shown_prices, checks.check_price_paid_is_at_most_price_shown),
        (change_booked_debit, checks.check_sessions_equal_receipts),
        (change_payout, checks.check_payouts_equal_receipts),
        (change_closed_period, checks.check_closed_periods_never_change),
        (redeem_voucher_twice, checks.check_vouchers_are_redeemed_once),
        (lose_payment, checks.check_money_is_conserved),
        (exceed_limit, checks.check_limit_bounds_grants),
        (skip_audited_session, checks.check_audits_pass),
    ],
)
def test_check_detects_violation(
    history: MoneyHistory, corrupt_history: Callable[[MoneyHistory], None], check: checks.MoneyCheck
) -> None:
    corrupt_history(corrupted := copy.deepcopy(history))
    assert set(check(corrupted)) > set(check(history))
