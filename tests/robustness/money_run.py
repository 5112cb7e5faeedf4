"""A run in which the treasurer changes tariffs, imports payments and closes periods during the load and the faults."""

import csv
import json
import random
import shutil
import sqlite3
from contextlib import closing
from datetime import date
from typing import Any

from deployment import Deployment
from history import CHARGERS, OFFICE, UNDAMAGED_CHARGER
from load_run import LoadRun
from money_checks import get_price
from money_history import (
    HOST_RATES_MINOR_PER_KWH,
    HOSTS,
    LIMITED_PHONE,
    MARGIN_MINOR_PER_KWH,
    MONTHLY_LIMIT_MINOR,
    SHARED_MEMBER,
    TARIFFS,
    VOUCHER_VALUE_MINOR,
    MoneyHistory,
)
from money_phone import MoneyPhone
from phone_client import Phone
from server_faults import OFFICE_BACKUP, PROCESS_FAULTS, inject_fault

MEMBERS = [SHARED_MEMBER, "M1", "M2", "M3"]
STEPS_PER_FAULT = 25
MIN_PRICE_COUNT = 4
# How often the load may be extended by `STEPS_PER_FAULT`. Only ends a run that never gets its coverage.
MAX_EXTENSION_COUNT = 200
# The office loses its whole directory, and is restored from a backup and the mirror.
OFFICE_LOSS = "restore_from_mirror"
MIRROR = "mirror"


def refresh_everywhere(phone: Phone) -> None:
    for name in CHARGERS:
        phone.plug_in(name, "--refresh")


class MoneyRun(LoadRun):
    history: MoneyHistory

    def __init__(self, deployment: Deployment, seed: int, fault_round_count: int) -> None:
        deployment.history = MoneyHistory()
        super().__init__(deployment, seed, fault_round_count)
        self.treasurer_random = random.Random(f"{seed} treasurer")
        self.start_date = date.today()
        faults = [(kind, OFFICE) for kind in ["kill", "kill", "kill", "pause", "old_data", "empty_data", OFFICE_LOSS]]
        for name in CHARGERS:
            disk_faults = [] if name == UNDAMAGED_CHARGER else [self.random.choice(["old_data", "empty_data"])]
            faults += [(kind, name) for kind in [*PROCESS_FAULTS, *disk_faults]]
        self.faults = [fault for _ in range(fault_round_count) for fault in self.random.sample(faults, len(faults))]

    def require_office(self, *arguments: str) -> Any:
        return json.loads(self.deployment.require_command("office", "--json", *arguments))

    def write_file(self, name: str, lines: list[str]) -> str:
        (self.deployment.directory / name).write_text("\n".join(lines) + "\n")
        return name

    def set_tariff(self, name: str) -> Any:
        price = self.treasurer_random.choice(TARIFFS[name][1])
        options = [f"--price-minor-per-kwh={price}", f"--payout-minor-per-kwh={price - MARGIN_MINOR_PER_KWH}"]
        return self.deployment.run_office("tariff", "set", name, *options, "--time-zone=UTC")

    def import_payments(self, members: list[str]) -> Any:
        """Each file repeats all earlier rows, so it also completes an import that got no answer."""
        payments = self.history.payments
        for member in members:
            payments[f"BANK-{len(payments)}"] = member, self.treasurer_random.randint(1_000, 3_000)
        rows = [f"{reference},{member},{amount / 100:.2f}" for reference, (member, amount) in payments.items()]
        path = self.write_file("payments.csv", ["reference,member_id,amount", *rows])
        return self.deployment.run_office("import-payments", path)

    def issue_vouchers(self, charger: str) -> None:
        options = ["--count=6", f"--value={VOUCHER_VALUE_MINOR / 100:.2f}", "--commission-percent=5"]
        self.require_office("vouchers", "issue", charger, "--seller=Shop", *options, f"--output={charger}.codes.csv")
        with (self.deployment.directory / f"{charger}.codes.csv").open(newline="", encoding="utf-8-sig") as file:
            self.history.vouchers |= {row["code"]: row for row in csv.DictReader(file)}

    def set_up_books(self) -> None:
        self.write_file("index.html", [])
        self.write_file(
            "office/app.toml", ['url = "http://localhost"', 'listen = "127.0.0.1:0"', 'app_directory = ".."']
        )
        self.deployment.servers[OFFICE].kill_process()
        self.deployment.servers[OFFICE].start_process()
        self.require_office("mirror", MIRROR)
        members = self.write_file("members.csv", ["member_id,name", *(f"{name},{name}" for name in MEMBERS)])
        self.require_office("import-members", members)
        hosts = self.write_file("hosts.csv", ["charger_id,payee", *map(",".join, HOSTS.items())])
        self.require_office("import-chargers", hosts)
        for name, (chargers, _) in TARIFFS.items():
            assert self.set_tariff(name)
            self.require_office("tariff", "assign", name, *chargers)
        for payee, rate in HOST_RATES_MINOR_PER_KWH.items():
            self.require_office("tariff", "set-host-rate", payee, f"--payout-minor-per-kwh={rate}")
        for charger in CHARGERS:
            self.issue_vouchers(charger)

    def create_wallet(self, name: str, member: str | None, *enrollment_arguments: str) -> MoneyPhone:
        phone = MoneyPhone(self.deployment, name, member, self.seed)
        phone.require_command("init", "office/roster")
        if member:
            assert phone.collect_payments(*enrollment_arguments), f"phone={name} is not enrolled"
            phone.require_command("reserve", "keep", "--kwh=30")
        return phone

    def create_phones(self) -> None:
        self.set_up_books()
        phones = [self.create_wallet(f"phone-{name}", name, "collect", "--member", name) for name in MEMBERS]
        for name, options in [(LIMITED_PHONE, [f"--monthly-limit={MONTHLY_LIMIT_MINOR / 100:.2f}"]), ("van2", [])]:
            phones.append(self.create_wallet(name, SHARED_MEMBER, "phones", "add", SHARED_MEMBER, name, *options))
        assert self.import_payments([*MEMBERS, *2 * [SHARED_MEMBER]])
        for phone in phones:
            phone.collect_payments()
        clone = MoneyPhone(self.deployment, f"{phones[1].name}-clone", phones[1].member, self.seed)
        clone.driver = json.loads(phones[1].require_command("balance", "--json"))["driver"]
        clone.restore_wallet(phones[1].back_up_wallet())
        for phone in [*phones, clone, *(self.create_wallet(f"guest{index}", None) for index in range(2))]:
            self.start_phone(phone)
        self.clients.append(self.executor.submit(self.run_treasurer))

    def close_period(self) -> Any:
        """The office may refuse, as while it lacks part of the ledger."""
        books = self.deployment.run_office("close-period")
        if books and (payouts := self.deployment.run_office("payouts", f"--period={books['period']}")) is not None:
            self.history.closed_payouts[books["period"]] = payouts
        return books

    def run_treasurer(self) -> None:
        while self.is_loading:
            step_count = self.step_count
            self.set_tariff(self.treasurer_random.choice(list(TARIFFS)))
            self.import_payments([self.treasurer_random.choice(MEMBERS)])
            self.close_period()
            with self.progress:
                while self.is_loading and self.step_count < step_count + STEPS_PER_FAULT:
                    self.progress.wait(0.1)

    def inject_faults(self) -> None:
        self.wait_for_steps(2 * STEPS_PER_FAULT)
        self.require_office("backup", OFFICE_BACKUP)
        self.write_file("passphrase.txt", [self.require_office("passphrase")["passphrase"]])
        for kind, name in self.faults:
            self.wait_for_steps(self.random.randint(1, 2 * STEPS_PER_FAULT))
            if kind == OFFICE_LOSS:
                self.replace_office()
            else:
                inject_fault(self.deployment.servers[name], kind, self.random)

    def replace_office(self) -> None:
        server = self.deployment.servers[OFFICE]
        self.deployment.record_fault(OFFICE_LOSS, OFFICE)
        server.kill_process()
        with server.lock_directory():
            shutil.rmtree(server.directory)
            self.require_office("restore", OFFICE_BACKUP, MIRROR, "--passphrase-file=passphrase.txt")
            server.start_process()
            self.require_office("confirm-payouts")

    def has_required_coverage(self) -> bool:
        """These events depend on the scheduler. Further load keeps each condition true."""
        history = self.history
        # A wallet and its clone can both get the confirmation of one redemption, so they count as one claimant.
        claims = {(code, phone.removesuffix("-clone")) for code, phone in history.voucher_claims.copy()}
        return (
            len({get_price(sale.receipt) for sale in history.sales}) >= MIN_PRICE_COUNT
            and len(claims) > len({code for code, _ in claims})
            and bool(history.redemptions)
            and any(answer["parts_wh"] for answer in history.reserve_answers)
            and bool(history.closed_payouts)
        )

    def inject_late_faults(self) -> None:
        """Inject none, but extend the load until `has_required_coverage`."""
        for _ in range(MAX_EXTENSION_COUNT):
            if not self.has_required_coverage():
                self.wait_for_steps(STEPS_PER_FAULT)

    def make_final_purchases(self) -> None:
        """Make none, but complete the last import, and have each phone ask every charger for its receipts."""
        assert self.import_payments([])
        self.run_on_phones(refresh_everywhere)

    def run_audit(self, *options: str) -> Any:
        result = self.deployment.run_command("audit", "--json", *options)
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def record_audits(self) -> None:
        for charger, host in HOSTS.items():
            if host not in self.history.audits:
                self.require_office("export-host-file", host, f"{host}.audit")
                self.history.audits[host] = self.run_audit(f"{host}.audit", f"--charger={charger}/charger.toml")
        self.require_office("export-audit-ledger", "ledger.audit")
        paths = [self.deployment.directory / name for name in ["office/treasury/treasury.sqlite", "copy.sqlite"]]
        with closing(sqlite3.connect(paths[0])) as source, closing(sqlite3.connect(paths[1])) as target:
            source.backup(target)
        options = ["--treasury=copy.sqlite", "--ledger=ledger.audit", "--roster=office/roster"]
        self.history.audits[None] = self.run_audit(*options, *(f"--compare={host}.audit" for host in {*HOSTS.values()}))

    def record_final_state(self) -> None:
        history = self.history
        history.month_count += date.today().month != self.start_date.month
        period_count = self.require_office("close-period")["period"]
        for period in range(1, period_count + 1):
            history.period_payouts[period] = self.require_office("payouts", f"--period={period}")
        for phone in self.phones:
            assert isinstance(phone, MoneyPhone)
            history.final_receipts += json.loads(phone.require_command("receipts", "--json"))
            balance = history.final_balances[phone.name] = json.loads(phone.require_command("balance", "--json"))
            owner = history.owners[phone.name] = phone.member or f"#{balance['driver']}"
            # A guest has no account before their first redemption.
            if statement := self.deployment.run_office("statement", owner):
                history.owner_statements[owner] = statement
        for batch in self.require_office("vouchers", "list"):
            history.final_vouchers += self.require_office("vouchers", "list", batch["batch"])
        history.final_sellers = self.require_office("vouchers", "sellers")
        history.final_payables = self.require_office("payables")
        self.deployment.record_reconciliation()
        self.record_audits()
