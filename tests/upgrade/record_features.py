"""Archives a cooperative that has used what ledger format 4 adds. `scripts/record-release` runs this."""

import csv
import json
import os
import shutil
import time
from collections.abc import Callable
from typing import Any

from cooperative import ANY_PORT, CHARGERS, Cooperative
from recording import export_ledger, record_cooperative

PRUNING_CHARGER = "E"
ROUND_S = 12 * 3_600
# Chargers prune only what a backup has held for this long.
RETENTION_S = 35 * 86_400
MAX_ROUND_COUNT = 40
# More than a block.
SALE_COUNT = 70
REPORTS = [
    "office statement M1",
    "office phones list M1",
    "office tariff list",
    "office vouchers list",
    "office payouts --period=1",
    "phone -d van receipts",
    "phone -d guest receipts",
]


class Recorder:
    """Its processes read their clock offset from a file."""

    def __init__(self, cooperative: Cooperative) -> None:
        self.cooperative = cooperative
        self.offset_s = 0
        self.advance_clock(0)
        os.environ.update(
            LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1",
            FAKETIME_TIMESTAMP_FILE=str(cooperative.directory / "clock"),
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
        )

    def advance_clock(self, duration_s: int) -> None:
        self.offset_s += duration_s
        directory = self.cooperative.directory
        (directory / self.cooperative.write_file("clock.new", f"+{self.offset_s}\n")).replace(directory / "clock")

    def run_rounds(self, is_done: Callable[[], bool]) -> None:
        for _ in range(MAX_ROUND_COUNT):
            self.advance_clock(ROUND_S)
            for name in 4 * [*CHARGERS, PRUNING_CHARGER, "office"]:
                self.cooperative.plug_in("courier", name)
            self.cooperative.run_office("run-duties")
            if is_done():
                return
        raise AssertionError(f"the condition does not hold after round_count={MAX_ROUND_COUNT}")

    def sell_sessions(self, phone: str, charger: str, sale_count: int) -> None:
        for _ in range(sale_count):
            assert self.cooperative.plug_in(phone, charger, "--kwh=0.1", "--max-price-minor-per-kwh=60")["receipt"]

    def book_sessions(self, phone: str, charger: str, sale_count: int) -> None:
        expected_count = self.count_booked_sessions() + sale_count
        self.sell_sessions(phone, charger, sale_count)
        self.run_rounds(lambda: self.count_booked_sessions() >= expected_count)

    def count_booked_sessions(self) -> int:
        return len(self.cooperative.run_office("statement", "M1")["sessions"])

    def start_parties(self) -> None:
        cooperative, name = self.cooperative, PRUNING_CHARGER
        options = ["--valley=Lower", f"--output-directory={name}", f"--listen={ANY_PORT}"]
        cooperative.run_office("enroll-charger", name, *options)
        path = cooperative.directory / name / "charger.toml"
        path.write_text(f"disk_budget_bytes = 10000\n{path.read_text()}")
        cooperative.enable_app()
        cooperative.fund_phone()
        cooperative.create_phone("van", "C1")
        cooperative.answer_request("van", "phones", "add", "M1", "Van", "--monthly-limit=8.00")
        cooperative.import_payments("reference,member_id,amount\nBANK-2,M1,30.00\n")
        cooperative.answer_request("van", "collect")
        cooperative.run_office("tariff", "set", "fast", "--price-minor-per-kwh=60", "--payout-minor-per-kwh=45")
        cooperative.run_office("tariff", "assign", "fast", "C1")
        cooperative.start_all()
        cooperative.start_charger(name)
        self.run_rounds(lambda: True)

    def redeem_voucher(self) -> None:
        """The second voucher of `vouchers.csv` stays unused."""
        cooperative = self.cooperative
        cooperative.run_office(
            "vouchers", "issue", "C0", "--seller=Inn", "--count=2", "--value=10", "--output=vouchers.csv"
        )
        cooperative.run_command("phone", "-d", "guest", "init", "office/roster")
        cooperative.run_command("phone", "-d", "guest", "voucher", "add", list_voucher_links(cooperative)[0])
        self.sell_sessions("guest", "C0", 1)

    def prune_entries(self) -> None:
        def has_pruned() -> bool:
            # The charger prunes only when its archive has grown.
            self.sell_sessions("phone", "C0", 10)
            return count_pruned_entries(self.cooperative) > 0

        self.book_sessions("phone", "C0", SALE_COUNT)
        self.cooperative.run_office("backup", "old-backup")
        self.book_sessions("phone", "C0", SALE_COUNT)
        self.advance_clock(RETENTION_S)
        self.cooperative.run_office("backup", "later-backup")
        self.run_rounds(has_pruned)
        for name in ["old-backup", "later-backup"]:
            shutil.rmtree(self.cooperative.directory / name)

    def abandon_log(self) -> None:
        self.book_sessions("van", "C1", 1)
        self.cooperative.run_office("abandon-log", "C1")
        for _ in range(3):
            self.run_rounds(lambda: True)
        self.book_sessions("van", "C1", 1)

    def write_expected_outputs(self) -> None:
        cooperative = self.cooperative
        cooperative.run_office("close-period", "--allow-stale")
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
        cooperative.run_office("export-host-file", "=Dairy", "host.audit")
        cooperative.run_office("backup", "backup")
        cooperative.write_file("passphrase", cooperative.run_command("office", "passphrase"))
        cooperative.run_command("phone", "-d", "van", "backup", "wallet-backup")
        state = {
            "time": int(time.time()) + self.offset_s,
            "reports": {command: run_report(cooperative, command) for command in REPORTS},
            "ledger": export_ledger(cooperative, "C0"),
            "pruned_ledger": export_ledger(cooperative, PRUNING_CHARGER, "--allow-incomplete"),
            "pruned_entry_count": count_pruned_entries(cooperative),
        }
        cooperative.write_file("state.json", json.dumps(state))


def run_report(cooperative: Cooperative, command: str) -> Any:
    return json.loads(cooperative.run_command(*command.split(), "--json"))


def list_voucher_links(cooperative: Cooperative) -> list[str]:
    text = (cooperative.directory / "vouchers.csv").read_text(encoding="utf-8-sig")
    return [row["url"] for row in csv.DictReader(text.splitlines())]


def count_pruned_entries(cooperative: Cooperative) -> int:
    status = run_report(cooperative, f"charger status --config={PRUNING_CHARGER}/charger.toml")
    return sum(valley["pruned_entry_count"] for valley in status["valleys"])


def use_features(cooperative: Cooperative) -> None:
    recorder = Recorder(cooperative)
    recorder.start_parties()
    recorder.redeem_voucher()
    recorder.prune_entries()
    recorder.abandon_log()
    recorder.write_expected_outputs()


if __name__ == "__main__":
    record_cooperative(use_features)
