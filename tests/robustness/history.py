"""What the clients sent and got back. The checks read nothing else."""

import csv
import hashlib
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

CHARGERS = ["C0", "C1", "C2", "C3", "C4", "C5"]
# Is killed and paused, but its data directory is never damaged.
UNDAMAGED_CHARGER = "C0"
# Closes no session before the drain, so a retried purchase must always find the first payment.
OPEN_SESSION_CHARGER = "C1"
FORKED_CHARGER = "C2"
# Only `AllowanceRun` and `LifecycleRun` enrol these.
RETIRED_CHARGER = "C6"
SUCCESSOR_CHARGER = f"{RETIRED_CHARGER}-2"
STOLEN_CHARGER = "C7"
STOPPED_CHARGERS = [FORKED_CHARGER, RETIRED_CHARGER, STOLEN_CHARGER]
HONEST_CHARGERS = [name for name in CHARGERS if name != FORKED_CHARGER]
OFFICE = "office"
# Neither is a whole amount per watt-hour, so nearly every session needs rounding.
PRICE_MINOR_PER_KWH = 43
PAYOUT_MINOR_PER_KWH = 31


class Row(NamedTuple):
    """One operation of `charger export --ledger`."""

    sequence: int
    entry_hash: str
    operation: str
    driver: int
    debit_wh: int
    amount_wh: int


# The rows of each charger's log.
Ledger = dict[str, list[Row]]


class Receipt(NamedTuple):
    charger: str
    sequence: int
    entry_hash: str
    driver: int
    paid_wh: int


class LogDigest(NamedTuple):
    row_count: int
    digest: str


@dataclass
class Purchase:
    """One intention to buy, with its retries. Without `receipt` and `refusal`, its outcome is unknown."""

    phone: str
    driver: int
    charger: str
    requested_wh: int
    attempt_count: int = 0
    kill_count: int = 0
    receipt: Receipt | None = None
    refusal: str | None = None


@dataclass
class TopUp:
    driver: int
    reference: str
    amount_wh: int
    # `is_repeated` of each answer.
    answers: list[bool] = field(default_factory=list)


@dataclass
class Export:
    charger: str
    logs: dict[str, LogDigest]
    error: str | None = None


@dataclass
class DamagedOpen:
    """One attempt to open a directory in which the pointer or the current value of `register` is damaged."""

    owner: str
    register: str
    # `None` if a server has started.
    exit_code: int | None
    output: str
    # Only the pointer was damaged, and the process has continued from the newest value.
    is_recovered: bool


@dataclass
class History:
    """Each list is in the order of observation for any one charger or phone."""

    purchases: list[Purchase] = field(default_factory=list)
    top_ups: list[TopUp] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    statuses: list[Any] = field(default_factory=list)
    # Each restore of an old treasury database starts a new list.
    reconciliations: list[list[Any]] = field(default_factory=lambda: [[]])
    # Per phone directory, the receipts of its last `phone receipts`, with each status that one has had in turn.
    receipt_statuses: dict[str, dict[Receipt, list[str]]] = field(default_factory=dict)
    # Receipts that one `phone receipts` listed and the next one did not.
    vanished_receipts: list[Receipt] = field(default_factory=list)
    # Drivers whose wallet was cloned or restored.
    copied_drivers: set[int] = field(default_factory=set)
    damaged_opens: list[DamagedOpen] = field(default_factory=list)
    faults: list[tuple[str, str]] = field(default_factory=list)
    # Panics, exits that no fault caused, and failures of commands that have no reason to fail.
    failures: list[str] = field(default_factory=list)
    # The length of `purchases` when the office first reported that each charger has switched to the new ledger key.
    key_switch_indices: dict[str, int] = field(default_factory=dict)
    # The output of each `office replace-charger` that has succeeded.
    replacements: list[Any] = field(default_factory=list)
    # The rest is recorded after the drain.
    final_late_sales: list[Any] = field(default_factory=list)
    # The charger, sequence number, driver and amount of each repayment by a deposit or a transfer that was once late.
    final_late_repayments: list[tuple[str, int, int, int]] = field(default_factory=list)
    final_phones: list[str] = field(default_factory=list)
    final_purchases: list[Purchase] = field(default_factory=list)
    final_ledgers: dict[str, Ledger] = field(default_factory=dict)
    final_statuses: dict[str, Any] = field(default_factory=dict)
    # The charger that each honest charger's exported proof convicts.
    final_proofs: dict[str, str] = field(default_factory=dict)
    final_statements: dict[int, Any] = field(default_factory=dict)
    # `phone balance`, by phone directory.
    final_balances: dict[str, Any] = field(default_factory=dict)
    final_payouts: list[Any] = field(default_factory=list)
    final_journal: list[dict[str, str]] = field(default_factory=list)
    final_stranded_credits: list[Any] = field(default_factory=list)
    final_fleet: Any = None


def parse_receipt(fields: Any) -> Receipt:
    return Receipt(*(fields[name] for name in Receipt._fields))


def read_ledger(path: Path) -> Ledger:
    ledger: Ledger = defaultdict(list)
    with path.open(newline="", encoding="utf-8-sig") as file:
        for cells in csv.DictReader(file):
            numbers = (int(cells[column] or 0) for column in ["driver_id", "debit_wh", "amount_wh"])
            row = Row(int(cells["sequence"]), cells["entry_hash"], cells["operation"], *numbers)
            ledger[cells["charger_id"]].append(row)
    return dict(ledger)


def digest_log(rows: Sequence[Row]) -> LogDigest:
    return LogDigest(len(rows), hashlib.sha256(repr([tuple(row) for row in rows]).encode()).hexdigest())
