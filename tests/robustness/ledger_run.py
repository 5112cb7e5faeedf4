"""Months of a fake clock under load and faults: certificates, pruning, restores, and the loss of three validators."""

import json
import random
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from typing import Any

from deployment import ANY_PORT, Deployment, Server
from history import CHARGERS, OFFICE, Receipt, read_ledger
from phone_client import Phone
from server_faults import inject_fault

DAY_S = 86_400
ROUND_S = DAY_S // 2
MAX_ROUND_COUNT = 30
DRIVER_COUNT = 4
LOST_CHARGERS = CHARGERS[3:]
# Each has its own valley, validates nothing at first, and holds the valley of `CHARGERS` in this state.
REMOTE_STATES = {"E": "certified", "F": "followed", "G": "applied"}
FAULT_KINDS = ["kill", "pause", "old_data", "empty_data", "flip_bit", "truncate_file"]
# What happens to the office around its decision to abandon the logs.
OFFICE_FAULTS = [
    "kill",
    "restore_at_once",
    "restore_after_decision",
    "restore_after_reissue",
    "restore_after_make_good",
]
# What has happened to `LOST_CHARGERS`.
LOSSES = ["destroyed", "reported_destroyed", "silent", "none"]


def top_up_everywhere(phone: Phone) -> None:
    """The remote chargers get their credit only by transfers."""
    for name in CHARGERS:
        phone.top_up(name)


class LedgerRun:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment, self.history, self.seed = deployment, deployment.history, seed
        self.random = random.Random(seed)
        self.office_fault = OFFICE_FAULTS[seed % len(OFFICE_FAULTS)]
        self.loss = LOSSES[seed % len(LOSSES)]
        self.executor = ThreadPoolExecutor(DRIVER_COUNT + 1)
        self.chargers = [*CHARGERS, *REMOTE_STATES]
        self.phones: list[Phone] = []
        self.clock_offset_s = 0
        # Every hash that an export has reported as final, by log and sequence number.
        self.final_hashes: dict[tuple[str, int], set[str]] = defaultdict(set)
        self.receipts: set[Receipt] = set()
        self.advance_clock(0)

    def advance_clock(self, duration_s: int) -> None:
        self.clock_offset_s += duration_s
        path = self.deployment.directory / "clock.new"
        path.write_text(f"+{self.clock_offset_s}\n")
        path.rename(path.with_suffix(""))

    def require_office(self, *arguments: str) -> Any:
        return json.loads(self.deployment.require_command("office", "--json", *arguments))

    def start_cooperative(self) -> None:
        deployment = self.deployment
        deployment.start_servers()
        self.require_office("validators", "automatic", "off")
        for name, state in REMOTE_STATES.items():
            options = [f"--valley=Valley{name}", f"--output-directory={name}", f"--listen={ANY_PORT}"]
            self.require_office("enroll-charger", name, *options)
            server = deployment.servers[name] = Server(deployment, name)
            path = server.directory / "charger.toml"
            path.write_text(f'disk_budget_bytes = 10000\nvalley_states = {{ Upper = "{state}" }}\n{path.read_text()}')
        for name in self.chargers:
            server = deployment.servers[name]
            server.kill_process()
            server.set_session_duration(0)
            server.start_process()
        for index in range(DRIVER_COUNT):
            phone = Phone(deployment, f"phone{index}", 0, self.seed)
            phone.enroll_wallet()
            self.phones.append(phone)
        list(self.executor.map(top_up_everywhere, self.phones))

    def delete_cached_entries(self, phone: Phone) -> None:
        """The history is so short that a phone would otherwise carry all of it."""
        for path in (self.deployment.directory / phone.name).glob("relay-segments*"):
            path.unlink()

    def drive_route(self, phone: Phone, purchase_count: int) -> None:
        for name in phone.random.sample([*self.chargers, OFFICE], len(self.chargers) + 1):
            if name == "E" and phone.random.random() < 0.8:
                self.delete_cached_entries(phone)
            if name == OFFICE or purchase_count == 0:
                phone.plug_in(name)
                continue
            for _ in range(purchase_count if name == CHARGERS[0] else 1):
                energy_wh = phone.random.randint(100, 900)
                phone.plug_in(name, f"--kwh={energy_wh / 1_000}")
        if purchase_count:
            arrival = date.fromtimestamp(time.time() + self.clock_offset_s + 12 * DAY_S)
            options = [phone.random.choice(self.chargers), f"--kwh={phone.random.randint(5, 60)}", f"--date={arrival}"]
            self.deployment.run_command("phone", f"--directory={phone.name}", "plan", *options)
        phone.record_receipts()
        self.receipts.update(self.history.receipt_statuses[phone.name])

    def run_round(self, purchase_count: int = 0, fault_targets: Sequence[str] = ()) -> None:
        """Every phone visits every server, while one of `fault_targets` fails."""
        self.advance_clock(ROUND_S)
        for phone in self.phones:
            phone.has_link_faults = bool(fault_targets)
        routes = [self.executor.submit(self.drive_route, phone, purchase_count) for phone in self.phones]
        if fault_targets:
            name = self.random.choice(fault_targets)
            time.sleep(self.random.uniform(0, 0.2))
            inject_fault(self.deployment.servers[name], self.random.choice(FAULT_KINDS), self.random)
        for route in routes:
            route.result()
        self.deployment.run_office("run-duties")
        self.record_final_hashes(self.random.choice(self.chargers))

    def run_rounds_until(self, description: str, is_done: Callable[[], Any], purchase_count: int = 0) -> None:
        for _ in range(MAX_ROUND_COUNT):
            if is_done():
                return
            self.run_round(purchase_count)
        raise AssertionError(f"max_round_count={MAX_ROUND_COUNT} has passed before {description}")

    def record_final_hashes(self, name: str) -> bool:
        """Return whether the export has succeeded. A charger refuses it while it recovers from a disk fault."""
        options = [f"--config={name}/charger.toml", "export", "--ledger=ledger.csv", "--allow-incomplete"]
        if self.deployment.run_command("charger", *options).returncode != 0:
            return False
        for rows in read_ledger(self.deployment.directory / "ledger.csv").values():
            for row in rows:
                # A log is renamed when it is abandoned, so the hash of its first entry identifies it.
                if rows[0].sequence == 0:
                    self.final_hashes[rows[0].entry_hash, row.sequence].add(row.entry_hash)
        return True

    def wait_for_export(self, name: str) -> None:
        self.run_rounds_until(f"{name} exports its ledger", lambda: self.record_final_hashes(name))

    def wait_for_status(self, name: str) -> Any:
        self.run_rounds_until(f"{name} reports its status", lambda: self.deployment.record_status(name))
        return self.history.statuses[-1]

    def count_pruned_entries(self, name: str) -> int:
        return sum(valley["pruned_entry_count"] for valley in self.wait_for_status(name)["valleys"])

    def is_selling(self) -> bool:
        return all(self.wait_for_status(name)["is_selling"] for name in self.chargers)

    def has_remote_receipts(self) -> bool:
        return set(REMOTE_STATES) <= {receipt.charger for receipt in self.receipts}

    def list_sessions(self) -> list[Any]:
        statements = [self.require_office("statement", f"#{phone.driver}") for phone in self.phones]
        return [session for statement in statements for session in statement["sessions"]]

    def list_unbooked_receipts(self) -> list[Receipt]:
        booked = {
            (session["charger"].partition("#")[0], session["sequence"], session["driver"], session["paid_wh"])
            for session in self.list_sessions()
        }
        return [
            receipt
            for receipt in self.receipts
            if (receipt.charger.partition("#")[0], receipt.sequence, receipt.driver, receipt.paid_wh) not in booked
        ]

    def run_faulty_rounds(self, round_count: int) -> None:
        """`CHARGERS[0]` keeps its data, so that every entry that it has signed survives."""
        for _ in range(round_count):
            self.run_round(5, [*self.chargers[1:], OFFICE])

    def restore_office(self, backup: str) -> None:
        server = self.deployment.servers[OFFICE]
        self.deployment.record_fault("restore", OFFICE)
        server.kill_process()
        (self.deployment.directory / "passphrase").write_text(self.deployment.require_command("office", "passphrase"))
        shutil.rmtree(server.directory)
        self.require_office("restore", backup, "--passphrase-file=passphrase")
        server.start_process()

    def resume_office(self, *options: str) -> None:
        self.run_round()
        self.run_round()
        self.run_rounds_until("the office resumes", lambda: self.deployment.run_office("resume", *options) is not None)
        self.require_office("confirm-decisions", "blocks", "retirements", "prices", "parties", "payments")
        self.require_office("release-payments", "--all")

    def prune_and_recover(self) -> None:
        self.run_faulty_rounds(5)
        self.run_rounds_until("the first sales are booked", lambda: not self.list_unbooked_receipts())
        self.require_office("backup", "oldest-permitted")
        self.run_faulty_rounds(2)
        self.advance_clock(35 * DAY_S)
        self.require_office("backup", "newest")
        self.run_rounds_until("E, F and G have pruned", lambda: all(map(self.count_pruned_entries, REMOTE_STATES)), 2)
        for name in REMOTE_STATES:
            inject_fault(self.deployment.servers[name], "empty_data", self.random)
        self.restore_office("oldest-permitted")
        for phone in self.phones:
            self.delete_cached_entries(phone)
        self.run_faulty_rounds(2)
        self.run_rounds_until("every charger sells again", self.is_selling, 1)
        self.run_rounds_until("the restored office has every sale", lambda: not self.list_unbooked_receipts())
        self.resume_office()
        self.run_rounds_until("E, F and G have each issued a receipt", self.has_remote_receipts, 1)

    def decide_abandonment(self) -> None:
        """Repeat the treasurer's commands until they have succeeded."""
        commands = [["abandon-log", name] for name in ["C0", "C1", "E"]]
        if self.loss == "silent":
            commands = [["abandon-log", name] for name in [*CHARGERS, *REMOTE_STATES]]
        elif self.loss != "none":
            commands = [*(["retire", name, "--destroyed"] for name in LOST_CHARGERS), ["abandon-log", "--blocked"]]
        for arguments in commands:
            if self.office_fault == "kill":
                attempt = self.executor.submit(self.deployment.run_office, *arguments)
                time.sleep(self.random.uniform(0, 0.1))
                inject_fault(self.deployment.servers[OFFICE], "kill", self.random)
                attempt.result()

            def try_command(arguments: list[str] = arguments) -> bool:
                result = self.deployment.run_command("office", "--json", *arguments)
                if result.returncode == 0:
                    return not json.loads(result.stdout).get("waiting_chargers")
                return any(text in result.stderr for text in ["no log is blocked", "already"])

            self.run_rounds_until(f"the office accepts {arguments}", try_command)

    def restore_around_decision(self, moment: str) -> None:
        if self.office_fault == moment:
            self.restore_office("before-decision")
            self.resume_office(*["--write-off-unmatched"] * (moment == "restore_after_make_good"))
            self.decide_abandonment()

    def return_credit_in_doubt(self) -> None:
        """`accept-all` fails if no late sale waits."""
        for arguments in [["late-sales", "accept-all"], ["make-good-all", "--reason=Flood"], ["deliver-payments"]]:
            self.deployment.run_office(*arguments)

    def abandon_logs(self) -> None:
        self.run_faulty_rounds(2)
        self.run_rounds_until("every charger sells", self.is_selling, 1)
        self.run_round(1)
        if self.loss != "none":
            for name in LOST_CHARGERS:
                self.deployment.servers[name].kill_process()
                self.chargers.remove(name)
        self.run_round(2)
        if self.loss == "silent":
            self.advance_clock(20 * DAY_S)
            self.run_round(1)
        self.require_office("backup", "before-decision")
        self.decide_abandonment()
        self.restore_around_decision("restore_at_once")
        # One phone takes the decision to one charger.
        for name in [OFFICE, self.random.choice(self.chargers)]:
            self.phones[0].plug_in(name)
        self.restore_around_decision("restore_after_decision")
        if self.loss in ["reported_destroyed", "silent"]:
            for name in LOST_CHARGERS:
                self.deployment.servers[name].start_process()
                self.chargers.append(name)
            # Another one lets the old validators vote until it hears of the decision.
            for name in 2 * self.random.sample(self.chargers, len(self.chargers)):
                self.phones[1].plug_in(name, "--kwh=0.5")
        self.run_faulty_rounds(4)
        self.restore_around_decision("restore_after_reissue")
        self.run_rounds_until("no credit waits", lambda: not self.has_waiting_credit())
        self.run_round()
        self.run_round()
        self.return_credit_in_doubt()
        self.run_round()
        self.restore_around_decision("restore_after_make_good")

    def has_waiting_credit(self) -> bool:
        return any(row["waiting_wh"] for row in self.require_office("stranded"))

    def spend_balance(self, phone: Phone) -> int:
        """Return the credit that the phone has shown before."""
        balance = json.loads(phone.require_command("balance", "--json"))
        for name in self.chargers:
            phone.plug_in(name, "--kwh=200")
        phone.record_receipts()
        self.receipts.update(self.history.receipt_statuses[phone.name])
        return int(balance["total_wh"])

    def spend_all_credit(self) -> None:
        def is_spent() -> bool:
            self.return_credit_in_doubt()
            shown_wh = sum(self.executor.map(self.spend_balance, self.phones))
            balances = [self.require_office("statement", f"#{phone.driver}")["balance"] for phone in self.phones]
            booked_wh = sum(balance["escrow_wh"] + balance["in_transit_wh"] for balance in balances)
            return shown_wh == booked_wh == 0 and not self.list_unbooked_receipts()

        for phone in self.phones:
            phone.has_link_faults = False
        self.run_rounds_until("all credit is spent and booked", is_spent)
