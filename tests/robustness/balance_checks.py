"""Compares the phones' balances and the office's money with the top-ups that were bought and the chargers' ledger."""

from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction

from history import PAYOUT_MINOR_PER_KWH, PRICE_MINOR_PER_KWH, STOPPED_CHARGERS, History, Ledger
from promise_checks import Check, get_reference_ledger, sum_advances, sum_booked_spending, sum_caps


def sum_debts(ledger: Ledger) -> Counter[int]:
    """Return what each driver has to repay. A convicted or retired charger is owed nothing."""
    debts_wh: Counter[int] = Counter()
    for (charger, driver), amount_wh in sum_advances(ledger).items():
        debts_wh[driver] += 0 if charger in STOPPED_CHARGERS else amount_wh
    return debts_wh


def check_phone_balances_equal_books(history: History) -> Iterator[str]:
    """Each phone, also a restored or cloned one, shows the office's balance and debt to the watt-hour."""
    spent_wh, debts_wh = sum_booked_spending(history), sum_debts(get_reference_ledger(history))
    for phone, balance in history.final_balances.items():
        statement = history.final_statements[driver := balance["driver"]]
        terms, booked_wh = statement["balance"], statement["closing"]["credit_wh"]
        office_wh = terms["escrow_wh"] + terms["in_transit_wh"] - statement["owed_wh"]
        # `check_top_ups_credit_once` compares `granted_wh` with the purchases.
        expected_wh = terms["granted_wh"] - spent_wh[driver] - debts_wh[driver] - terms["written_off_wh"]
        available_wh, owed_wh = (sum(item["amount_wh"] for item in balance[key]) for key in ["available", "debts"])
        # The last two rounds of the drain have added no entry, so no credit may be in transit.
        listed_wh = available_wh + balance["reserve_wh"] - owed_wh
        # The books show a negative balance as a debt in money.
        if not (balance["total_wh"] == listed_wh == office_wh == expected_wh and booked_wh == max(expected_wh, 0)):
            yield f"{phone} shows {balance}, for {office_wh=}, {booked_wh=} and {expected_wh=}"


def check_member_money(history: History) -> Iterator[str]:
    """What each member paid equals the cost of their sessions, less what is forgiven, plus their balance's value."""
    ledger = get_reference_ledger(history)
    caps_wh, used_wh = sum_caps(history), sum_booked_spending(history) + sum_debts(ledger)
    # Forgiveness is valued apart from its sessions, and the cooperative takes the difference in rounding.
    rounding_minor: Counter[str] = Counter()
    for entry in history.final_journal:
        if entry["kind"] == "adjustment":
            sign = (entry["credit"] == "losses") - (entry["debit"] == "losses")
            rounding_minor[entry["party"]] += sign * int(Decimal(entry["amount"]) * 100)
    overdrawn_parties = {entry["party"] for entry in history.final_journal if entry["kind"] == "overdraft"}
    for driver, statement in history.final_statements.items():
        closing, expected_minor = statement["closing"], Fraction(caps_wh[driver] * PRICE_MINOR_PER_KWH, 1_000)
        paid_minor = sum(payment["amount_minor"] for payment in statement["payments"])
        costs_minor = [session["cost_minor"] for session in statement["sessions"]]
        costs_minor += [-debt["value_minor"] for debt in statement["forgiven_debts"]]
        cost_minor = sum(costs_minor)
        left_minor = closing["credit_minor"] + closing["written_off_minor"] - closing["debt_minor"]
        if not expected_minor == paid_minor == cost_minor + left_minor + rounding_minor[f"#{driver}"]:
            yield f"{driver=} has {paid_minor=}, {cost_minor=} and {closing}, for expected_minor={expected_minor}"
        # Each session is rounded to a whole minor unit, and so is the credit that was written off.
        max_error_minor = Fraction(len(costs_minor) + 1, 2)
        if abs(cost_minor - Fraction(used_wh[driver] * PRICE_MINOR_PER_KWH, 1_000)) > max_error_minor:
            yield f"{driver=} has {cost_minor=} for used_wh={used_wh[driver]}"
        # Energy beyond the credit is rounded per session, also if forgiveness cancels it before an overdraft is posted.
        may_have_overdrawn = statement["forgiven_debts"] or f"#{driver}" in overdrawn_parties
        if abs(rounding_minor[f"#{driver}"]) > (max_error_minor if may_have_overdrawn else 1):
            yield f"{driver=} has adjustments of {rounding_minor[f'#{driver}']} minor units under a single price"


def check_payouts(history: History) -> Iterator[str]:
    """Each host is owed the payout for the final sales of its charger, and only the forked charger's is withheld."""
    payouts = {payout["charger"]: payout for payout in history.final_payouts}
    forked_chargers = [target for kind, target in history.faults if kind == "fork"]
    for charger, rows in get_reference_ledger(history).items():
        payout, sold_wh = payouts[charger], sum(row.debit_wh for row in rows)
        withheld_wh = sold_wh if charger in forked_chargers else 0
        for field, energy_wh in [("withheld_minor", withheld_wh), ("payable_minor", sold_wh - withheld_wh)]:
            if abs(payout[field] - Fraction(energy_wh * PAYOUT_MINOR_PER_KWH, 1_000)) >= 1:
                yield f"{field} of {payout} does not match {energy_wh=}"


def check_journal(history: History) -> Iterator[str]:
    """The exported journal adds up to the reported accounts, and those to the top-ups, statements and payouts."""
    totals_minor: Counter[str] = Counter()
    for entry in history.final_journal:
        amount_minor = int(Decimal(entry["amount"]) * 100)
        totals_minor[entry["debit"]] += amount_minor
        totals_minor[entry["credit"]] -= amount_minor
    statements = history.final_statements.values()
    payout_minor = sum(payout["payable_minor"] + payout["withheld_minor"] for payout in history.final_payouts)
    expected_minor = {
        "cash": sum_caps(history).total() * PRICE_MINOR_PER_KWH // 1_000,
        "prepaid_credit": -sum(statement["closing"]["credit_minor"] for statement in statements),
        "written_off_credit": -sum(statement["closing"]["written_off_minor"] for statement in statements),
        "revenue": -sum(session["cost_minor"] for statement in statements for session in statement["sessions"]),
        "host_costs": payout_minor,
        "owed_to_hosts": -payout_minor,
    }
    reported_minor = {row["account"]: row["closing_minor"] for row in history.reconciliations[-1][-1]["accounts"]}
    # A run has no bank payment, refund, make-good or VAT, so every other account must end at 0.
    for account in sorted({*totals_minor, *expected_minor, *reported_minor}):
        amounts_minor = [source.get(account, 0) for source in [totals_minor, reported_minor, expected_minor]]
        if len(set(amounts_minor)) > 1:
            yield f"{account=} has {amounts_minor=} in the journal, in the reconciliation and as expected"


BALANCE_CHECKS: list[Check] = [check_phone_balances_equal_books, check_member_money, check_payouts, check_journal]
