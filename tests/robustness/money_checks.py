"""Recomputes prices, statements and payouts from the receipts of a `MoneyRun`. Each check yields its violations."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from history import PAYOUT_MINOR_PER_KWH, PRICE_MINOR_PER_KWH, UNDAMAGED_CHARGER
from money_history import (
    HOST_RATES_MINOR_PER_KWH,
    HOSTS,
    LIMITED_PHONE,
    MARGIN_MINOR_PER_KWH,
    MONTHLY_LIMIT_MINOR,
    SHARED_MEMBER,
    VOUCHER_COMMISSION_MINOR,
    VOUCHER_VALUE_MINOR,
    MoneyHistory,
    Offer,
)

VOUCHER_WH = 1_000 * VOUCHER_VALUE_MINOR // PRICE_MINOR_PER_KWH
# A charger and a sequence number.
SaleKey = tuple[str, int]


def get_key(sale: Any) -> SaleKey:
    return sale["charger"], sale["sequence"]


def get_price(receipt: Any) -> int:
    return int(receipt["rate"]["price_minor_per_kwh"]) if receipt.get("rate") else PRICE_MINOR_PER_KWH


def compute_energy_wh(receipt: Any) -> int:
    """Every session of the run delivers all that was paid."""
    price = get_price(receipt)
    return int(2 * receipt["paid_wh"] * PRICE_MINOR_PER_KWH + price) // (2 * price)


def compute_payout_rate(receipt: Any) -> int:
    rate = get_price(receipt) - MARGIN_MINOR_PER_KWH if receipt.get("rate") else PAYOUT_MINOR_PER_KWH
    return HOST_RATES_MINOR_PER_KWH.get(HOSTS[receipt["charger"]], rate)


def index_receipts(history: MoneyHistory) -> dict[SaleKey, Any]:
    """A receipt from the time of the sale takes precedence over the wallet's later list."""
    return {get_key(it): it for it in [*history.final_receipts, *(sale.receipt for sale in history.sales)]}


def index_sessions(history: MoneyHistory) -> dict[SaleKey, Any]:
    return {get_key(it): it for statement in history.owner_statements.values() for it in statement["sessions"]}


def is_covered(receipt: Any, offer: Offer) -> bool:
    price = get_price(receipt)
    return price <= offer.price_minor_per_kwh and receipt["paid_wh"] * PRICE_MINOR_PER_KWH <= offer.requested_wh * price


def check_price_paid_is_at_most_price_shown(history: MoneyHistory) -> Iterator[str]:
    """A retry gets the driver's open session, which the other copy of a cloned wallet may have paid earlier."""
    offers_by_sale: dict[SaleKey, list[Offer]] = defaultdict(list)
    offers_by_account = defaultdict(list)
    receipt_times_s: dict[SaleKey, float] = defaultdict(lambda: math.inf)
    for receipt, offers, end_time_s in history.sales:
        key = get_key(receipt)
        offers_by_sale[key] += offers
        receipt_times_s[key] = min(receipt_times_s[key], end_time_s)
    for phone, charger, offer in history.unanswered_offers:
        offers_by_account[history.final_balances[phone]["driver"], charger].append(offer)
    for key, receipt in index_receipts(history).items():
        offers = list(offers_by_sale[key])
        if not offers or receipt["driver"] in history.copied_drivers:
            offers += offers_by_account[receipt["driver"], receipt["charger"]]
        if not any(offer.start_time_s <= receipt_times_s[key] and is_covered(receipt, offer) for offer in offers):
            yield f"receipt={receipt} exceeds offers={offers}"


def check_sessions_equal_receipts(history: MoneyHistory) -> Iterator[str]:
    receipts, sessions = index_receipts(history), index_sessions(history)
    ledger = history.final_ledgers[UNDAMAGED_CHARGER]
    payments = {(name, row.sequence) for name, rows in ledger.items() for row in rows if row.operation == "payment"}
    booked_count = sum(len(statement["sessions"]) for statement in history.owner_statements.values())
    if not payments == receipts.keys() == sessions.keys() or booked_count != len(payments):
        yield f"booked_count={booked_count} unmatched={(payments ^ receipts.keys()) | (payments ^ sessions.keys())}"
    for key in receipts.keys() & sessions.keys():
        receipt, session = receipts[key], sessions[key]
        expected = receipt["driver"], receipt["paid_wh"], get_price(receipt), compute_energy_wh(receipt)
        price = session.get("tariff_price_minor_per_kwh") or PRICE_MINOR_PER_KWH
        booked = session["driver"], session["spent_wh"], price, session.get("energy_wh") or session["spent_wh"]
        # The costs of a grant's sessions add up to its value, so each is rounded at both ends.
        cost_error = abs(1_000 * session["cost_minor"] - receipt["paid_wh"] * PRICE_MINOR_PER_KWH)
        if booked != expected or cost_error >= 2_000:
            yield f"session={session} differs from receipt={receipt}"


def check_payouts_equal_receipts(history: MoneyHistory) -> Iterator[str]:
    sessions, receipts_by_payout = index_sessions(history), defaultdict(list)
    for key, receipt in index_receipts(history).items():
        receipts_by_payout[sessions[key]["period"] if key in sessions else None, key[0]].append(receipt)
    payouts = {(period, row["charger"]): row for period, rows in history.period_payouts.items() for row in rows}
    for payout_key in receipts_by_payout.keys() - payouts.keys():
        yield f"period and charger {payout_key} have receipts and no payout"
    for (period, charger), payout in payouts.items():
        receipts = receipts_by_payout[period, charger]
        thousandths = sum(compute_energy_wh(receipt) * compute_payout_rate(receipt) for receipt in receipts)
        expected = HOSTS[charger], len(receipts), sum(map(compute_energy_wh, receipts)), (thousandths + 500) // 1_000
        if tuple(payout[name] for name in ["payee", "session_count", "sold_wh", "payable_minor"]) != expected:
            yield f"period={period} payout={payout} expected={expected}"
    payables = sorted((row["period"], row["charger"], row["amount_minor"]) for row in history.final_payables)
    if payables != sorted((*key, row["payable_minor"]) for key, row in payouts.items() if row["payable_minor"]):
        yield "the payables differ from the payouts"


def check_closed_periods_never_change(history: MoneyHistory) -> Iterator[str]:
    for period, payouts in history.closed_payouts.items():
        if payouts != history.period_payouts.get(period):
            yield f"period={period} had payouts={payouts}, and has {history.period_payouts.get(period)}"


def list_redeemers(history: MoneyHistory) -> dict[str, str]:
    """Return the owner of each code that the office lists as redeemed."""
    codes = {row["serial"]: code for code, row in history.vouchers.items()}
    rows = [row for row in history.final_vouchers if row["state"] == "redeemed"]
    return {codes[f"{row['batch']}-{row['number']:03}"]: row["redeemer"].split("/")[0] for row in rows}


def check_vouchers_are_redeemed_once(history: MoneyHistory) -> Iterator[str]:
    redeemers, drivers = list_redeemers(history), defaultdict(set)
    for code, phone in history.redemptions:
        drivers[code].add(history.final_balances[phone]["driver"])
        if redeemers.get(code) != history.owners[phone] or len(drivers[code]) > 1:
            yield f"code={code} was confirmed to phone={phone} and {drivers[code]}, and booked to {redeemers.get(code)}"
    claims = {(code, history.owners[phone]) for code, phone in history.voucher_claims}
    for code, owner in redeemers.items() - claims:
        yield f"code={code} is booked to owner={owner}, who has not claimed it"
    ledger = history.final_ledgers[UNDAMAGED_CHARGER]
    entries = [(name, it.amount_wh) for name, rows in ledger.items() for it in rows if it.operation == "redeem_voucher"]
    if Counter(entries) != Counter((history.vouchers[code]["charger"], VOUCHER_WH) for code in redeemers):
        yield f"the ledger has redemptions={Counter(entries)}, and the office {len(redeemers)}"
    [seller] = history.final_sellers
    if seller["owed_minor"] != len(redeemers) * (VOUCHER_VALUE_MINOR - VOUCHER_COMMISSION_MINOR):
        yield f"seller={seller} redemption_count={len(redeemers)}"


def check_money_is_conserved(history: MoneyHistory) -> Iterator[str]:
    """Payments and vouchers equal the sessions' costs, the credit and what is uncollected; phones show that credit."""
    voucher_counts = Counter(list_redeemers(history).values())
    for owner, statement in history.owner_statements.items():
        paid_minor = sum(amount for member, amount in history.payments.values() if member == owner)
        paid_minor += voucher_counts[owner] * VOUCHER_VALUE_MINOR
        closing, cost_minor = statement["closing"], sum(session["cost_minor"] for session in statement["sessions"])
        if paid_minor != cost_minor + closing["credit_minor"] + closing["uncollected_minor"] or closing["debt_minor"]:
            yield f"owner={owner} paid_minor={paid_minor} cost_minor={cost_minor} closing={closing}"
        credits_wh = {line["driver"]: line["closing"]["credit_wh"] for line in statement.get("phones", [])}
        for phone, balance in history.final_balances.items():
            expected_wh = credits_wh.get(balance["driver"], closing["credit_wh"])
            if history.owners[phone] == owner and balance["total_wh"] != expected_wh:
                yield f"phone={phone} balance={balance} expected_wh={expected_wh}"
    if not (books := history.reconciliations[-1][-1])["is_balanced"]:
        yield f"discrepancies={books['discrepancies']} caveats={books['caveats']}"


def check_limit_bounds_grants(history: MoneyHistory) -> Iterator[str]:
    [line] = [line for line in history.owner_statements[SHARED_MEMBER]["phones"] if line["name"] == LIMITED_PHONE]
    if line["drawn_minor"] > history.month_count * MONTHLY_LIMIT_MINOR:
        yield f"line={line} month_count={history.month_count}"


def check_audits_pass(history: MoneyHistory) -> Iterator[str]:
    receipts = index_receipts(history)
    for host, report in history.audits.items():
        sale_count = sum(host in (None, HOSTS[charger]) for charger, _ in receipts)
        rows = [row for rows in history.period_payouts.values() for row in rows if host in (None, row["payee"])]
        totals = [sum(row["payable_minor"] for row in payouts) for payouts in [rows, report["payouts"]]]
        if report["discrepancies"] or report["verified_session_count"] != sale_count or totals[0] != totals[1]:
            yield f"host={host} sale_count={sale_count} totals={totals} discrepancies={report['discrepancies']}"
        if report["periods"] != history.audits[None]["periods"]:
            yield f"host={host} has other fingerprints than the auditor"


MoneyCheck = Callable[[MoneyHistory], Iterator[str]]
CHECKS: list[MoneyCheck] = [
    check_price_paid_is_at_most_price_shown,
    check_sessions_equal_receipts,
    check_payouts_equal_receipts,
    check_closed_periods_never_change,
    check_vouchers_are_redeemed_once,
    check_money_is_conserved,
    check_limit_bounds_grants,
    check_audits_pass,
]
