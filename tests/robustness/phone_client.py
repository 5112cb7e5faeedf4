"""A driver's use of one phone."""

import json
import random
import signal
import socket
import sys
import time
from datetime import date, timedelta
from typing import Any

from deployment import Deployment
from history import CHARGERS, OFFICE, DamagedOpen, Purchase, TopUp, parse_receipt
from link_proxy import proxy_contact
from storage_faults import damage_register, damage_register_temporarily, is_register_intact, tear_spare_slot

MAX_ATTEMPT_COUNT = 3
STORAGE_FAULT_PROBABILITY = 0.1


class Phone:
    def __init__(self, deployment: Deployment, name: str, driver: int, seed: int) -> None:
        self.deployment = deployment
        self.history = deployment.history
        self.name = name
        self.driver = driver
        self.random = random.Random(f"{seed} {name}")
        self.has_link_faults = False
        self.has_storage_faults = False
        self.restores_backups = False
        self.backups: list[str] = []
        self.pending_top_up: TopUp | None = None
        self.file_count = 0

    def require_command(self, *arguments: str) -> str:
        return self.deployment.require_command("phone", f"--directory={self.name}", *arguments)

    def create_file_name(self) -> str:
        self.file_count += 1
        return f"{self.name.split('.')[0]}.{self.file_count}"

    def enroll_wallet(self) -> None:
        self.require_command("init", "office/roster")
        request = self.create_file_name()
        self.require_command("top-up", "request", "--kwh=1", f"--output={request}")
        self.driver = self.deployment.run_office("enroll-driver", request)["driver"]

    def back_up_wallet(self) -> str:
        self.backups.append(self.create_file_name())
        self.require_command("backup", self.backups[-1])
        return self.backups[-1]

    def restore_wallet(self, backup: str) -> None:
        self.history.copied_drivers.add(self.driver)
        self.require_command("restore", backup)

    def roll_back_wallet(self) -> None:
        """Continue in a new directory from any earlier backup, without the receipts and the relay cache."""
        self.back_up_wallet()
        self.record_receipts()
        self.name = self.create_file_name()
        self.restore_wallet(self.random.choice(self.backups))
        self.deployment.record_fault("restore_wallet", self.name)

    def top_up(self, charger: str | None = None) -> None:
        """Start a top-up, or repeat the one that got no answer. Half of the answered ones are repeated too."""
        if self.pending_top_up is None:
            top_up = TopUp(self.driver, self.create_file_name(), 1_000 * self.random.randint(20, 90))
            options = [f"--kwh={top_up.amount_wh // 1_000}", f"--output={top_up.reference}"]
            result = self.deployment.run_command(
                "phone",
                f"--directory={self.name}",
                "top-up",
                "request",
                *options,
                *[f"--charger={charger}"] * bool(charger),
            )
            if result.returncode != 0:
                return
            self.history.top_ups.append(top_up)
            self.pending_top_up = top_up
        top_up = self.pending_top_up
        reference, answer_file = top_up.reference, f"{top_up.reference}.answer"
        for _ in range(self.random.randint(1, 2)):
            options = [f"--kwh={top_up.amount_wh // 1_000}", f"--reference={reference}", f"--output={answer_file}"]
            if answer := self.deployment.run_office("top-up", reference, *options):
                top_up.answers.append(answer["is_repeated"])
                self.require_command("top-up", "apply", answer_file)
                self.pending_top_up = None

    def plan_stop(self, charger: str, energy_kwh: int) -> None:
        """Exit code 1 is a regular answer: the credit cannot arrive in time."""
        options = [f"--kwh={energy_kwh}", f"--date={date.today() + timedelta(days=12)}"]
        self.deployment.run_command("phone", f"--directory={self.name}", "plan", charger, *options)

    def plug_in(self, server: str, *options: str) -> tuple[Any, bool]:
        """Return the JSON output, if any, and whether the phone was killed."""
        fault = self.random.choices([None, "cut_link", "kill_phone"], [8, 1, 1])[0] if self.has_link_faults else None
        # A sale takes the first kilobyte or so.
        byte_limit = self.random.randint(1, self.random.choice([1_000, 4_000])) if fault else sys.maxsize
        kill_delay_s = self.random.choice([0, 0.001, 0.004])
        with socket.create_server(("127.0.0.1", 0)) as listener:
            arguments = [f"--directory={self.name}", "plug-in", f"127.0.0.1:{listener.getsockname()[1]}", "--json"]
            process = self.deployment.start_command("phone", *arguments, *options)

            def interrupt_contact() -> None:
                self.deployment.record_fault(str(fault), self.name)
                if fault == "kill_phone":
                    time.sleep(kill_delay_s)
                    process.kill()

            proxy_contact(listener, process, self.deployment.servers[server], byte_limit, interrupt_contact)
        result = self.deployment.finish_command(process)
        if result.returncode == -signal.SIGKILL:
            return None, True
        if not result.stdout:
            self.history.failures.append(f"{self.name} cannot plug in at {server}: {result.stderr}")
        return json.loads(result.stdout or "null"), False

    def buy_energy(self, server: str) -> Purchase:
        """Retry while there is neither a receipt nor a refusal, as the command's message advises."""
        charger = server.removesuffix("-copy")
        purchase = Purchase(self.name, self.driver, charger, self.random.randint(500, 9_000))
        self.history.purchases.append(purchase)
        while purchase.attempt_count < MAX_ATTEMPT_COUNT and not purchase.receipt and not purchase.refusal:
            report, is_killed = self.plug_in(server, f"--kwh={purchase.requested_wh / 1_000}")
            purchase.attempt_count += 1
            purchase.kill_count += is_killed
            if report and report["receipt"]:
                purchase.receipt = parse_receipt(report["receipt"])
            elif report and report["refusal"]:
                purchase.refusal = report["refusal"]["cause"]
        return purchase

    def record_receipts(self) -> None:
        previous = self.history.receipt_statuses.get(self.name, {})
        current = {}
        for fields in json.loads(self.require_command("receipts", "--json")):
            receipt = parse_receipt(fields)
            statuses = previous.get(receipt, [])
            current[receipt] = statuses if statuses[-1:] == [fields["status"]] else [*statuses, fields["status"]]
        self.history.vanished_receipts += previous.keys() - current.keys()
        self.history.receipt_statuses[self.name] = current

    def read_wallet(self) -> bytes:
        """Return the wallet's value as the product reads it. Neither `backup` nor `receipts` writes the wallet."""
        path = self.deployment.directory / f"{self.name}.wallet"
        path.unlink(missing_ok=True)
        self.require_command("backup", path.name)
        return path.read_bytes()

    def inject_storage_fault(self) -> None:
        """A damaged wallet must never roll back. A torn write and a damaged relay cache must not stop the phone."""
        wallet, relay = (self.deployment.directory / self.name / name for name in ["wallet", "relay"])
        fault = self.random.choice(["damage_pointer", "damage_current_slot"])
        newest_value = self.read_wallet()
        with damage_register_temporarily(wallet, fault, self.random):
            result = self.deployment.run_command("phone", f"--directory={self.name}", "receipts")
            is_recovered = fault == "damage_pointer" and result.returncode == 0 and self.read_wallet() == newest_value
        attempt = DamagedOpen(self.name, wallet.name, result.returncode, result.stderr, is_recovered)
        self.history.damaged_opens.append(attempt)
        tear_spare_slot(wallet, self.random)
        self.deployment.record_fault("damage_wallet", self.name)
        if is_register_intact(relay):
            damage_register(relay, fault, self.random)
            self.deployment.record_fault("damage_relay", self.name)

    def run_step(self, chargers: list[str]) -> None:
        """Do one random thing. `chargers` are the servers that can be visited, apart from the office."""
        if self.has_storage_faults and self.random.random() < STORAGE_FAULT_PROBABILITY:
            self.inject_storage_fault()
        draw = self.random.random()
        if draw < 0.68:
            self.buy_energy(self.random.choice(chargers))
        elif draw < 0.82:
            self.plug_in(self.random.choice([*chargers, OFFICE, OFFICE, OFFICE]))
        elif draw < 0.89:
            self.top_up(self.random.choice([None, self.random.choice(CHARGERS)]))
        elif draw < 0.95:
            self.plan_stop(self.random.choice(CHARGERS), self.random.randint(10, 80))
        elif draw < 0.98 or not self.restores_backups:
            self.record_receipts()
        else:
            self.roll_back_wallet()
