"""What the drivers and the treasurer of a `MoneyRun` sent and got back."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from history import History

HOSTS = {"C0": "Dairy", "C1": "Dairy", "C2": "Inn", "C3": "Inn", "C4": "Farm", "C5": "Farm"}
HOST_RATES_MINOR_PER_KWH = {"Dairy": 28}
# Each tariff's chargers and possible prices, above and below the base price. C5 has none.
TARIFFS = {"fast": (["C0", "C2", "C4"], range(50, 90)), "cheap": (["C1", "C3"], range(29, 43))}
# A tariff's payout is its price less this, so a receipt determines the payout.
MARGIN_MINOR_PER_KWH = 11
VOUCHER_VALUE_MINOR = 1_300
VOUCHER_COMMISSION_MINOR = 65
SHARED_MEMBER = "M0"
LIMITED_PHONE = "van1"
MONTHLY_LIMIT_MINOR = 2_000


class Offer(NamedTuple):
    requested_wh: int
    # What `phone price` has shown, or the driver has accepted.
    price_minor_per_kwh: int
    # `time.monotonic()` before the contact.
    start_time_s: float


class Sale(NamedTuple):
    receipt: Any
    # The last attempt, and the phone's unanswered ones at that charger since its previous receipt there.
    offers: list[Offer]
    # `time.monotonic()` after the contact.
    end_time_s: float


@dataclass
class MoneyHistory(History):
    sales: list[Sale] = field(default_factory=list)
    # The phone, the charger and the offer of each attempt with neither a receipt nor a refusal.
    unanswered_offers: list[tuple[str, str, Offer]] = field(default_factory=list)
    price_refusal_count: int = 0
    # The member and the amount of each reference.
    payments: dict[str, tuple[str, int]] = field(default_factory=dict)
    # Each code's row of the printed list.
    vouchers: dict[str, dict[str, str]] = field(default_factory=dict)
    # The code and the phone of each redemption that a charger has confirmed.
    redemptions: set[tuple[str, str]] = field(default_factory=set)
    # The code and the phone of each `voucher add`.
    voucher_claims: set[tuple[str, str]] = field(default_factory=set)
    reserve_answers: list[Any] = field(default_factory=list)
    # `office payouts --period` right after each confirmed close.
    closed_payouts: dict[int, Any] = field(default_factory=dict)
    # The rest is recorded after the last close. An owner is a member ID, or `#NUMBER` for a guest.
    # The calendar months that the run has touched.
    month_count: int = 1
    owners: dict[str, str] = field(default_factory=dict)
    owner_statements: dict[str, Any] = field(default_factory=dict)
    final_receipts: list[Any] = field(default_factory=list)
    period_payouts: dict[int, Any] = field(default_factory=dict)
    final_vouchers: list[Any] = field(default_factory=list)
    final_sellers: list[Any] = field(default_factory=list)
    final_payables: list[Any] = field(default_factory=list)
    # The report of each host, and of the auditor under the key `None`.
    audits: dict[str | None, Any] = field(default_factory=dict)
