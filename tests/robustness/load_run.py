"""One run: phones load the cooperative while its servers fail, and then all updates are drained.

The seed fixes each phone's choices and the order of the faults. The scheduler decides how they interleave.
"""

import contextlib
import csv
import itertools
import json
import os
import random
import shutil
import sqlite3
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from deployment import Deployment, Server
from history import (
    CHARGERS,
    FORKED_CHARGER,
    HONEST_CHARGERS,
    OFFICE,
    OPEN_SESSION_CHARGER,
    UNDAMAGED_CHARGER,
    History,
    Ledger,
)
from phone_client import Phone
from server_faults import (
    AWAIT_ARCHIVES,
    OFFICE_BACKUP,
    PROCESS_FAULTS,
    copy_directory,
    inject_fault,
    plan_archive_round,
    plan_general_round,
)
from storage_faults import (
    INDEX_FAULTS,
    inject_index_fault,
    inject_register_fault,
    interrupt_archiving,
    list_index_pages,
    plan_register_faults,
)

DRIVER_COUNT = 10
CLONED_DRIVER_COUNT = 2
RESTORING_DRIVER_COUNT = 2
STEPS_PER_FAULT = 40
# How often the load may advance by `STEPS_PER_FAULT` before a server has recovered from its disk faults.
MAX_RECOVERY_ATTEMPT_COUNT = 20
# Only ends a drain that never settles. Two phones with one key can have 6 stops each, try twice to fund each of them,
# and need two rounds for each attempt.
MAX_DRAIN_ROUND_COUNT = 60
FORKED_COPY = f"{FORKED_CHARGER}-copy"


class LoadRun:
    def __init__(self, deployment: Deployment, seed: int, fault_round_count: int) -> None:
        self.deployment = deployment
        self.history = deployment.history
        self.seed = seed
        self.random = random.Random(seed)
        planners = [plan_general_round, plan_archive_round]
        self.faults = [fault for index in range(fault_round_count) for fault in planners[index % 2](self.random)]
        self.driver_count = DRIVER_COUNT
        self.phones: list[Phone] = []
        self.reachable_chargers = list(CHARGERS)
        self.executor = ThreadPoolExecutor(32)
        self.clients: list[Future[None]] = []
        self.step_count = 0
        self.progress = threading.Condition()
        self.is_loading = True

    @classmethod
    def record_history(cls, executable: str) -> History:
        seed, round_count = (int(os.environ.get(f"ROBUSTNESS_{name}", "1")) for name in ["SEED", "ROUNDS"])
        # The paths of `tmp_path` can be too long for a Unix socket.
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = Path(os.environ.get("ROBUSTNESS_DIRECTORY", temporary_directory), cls.__name__).absolute()
            directory.mkdir(parents=True)
            # With a copy, a build during a long run does not change the program under test.
            deployment = Deployment(str(shutil.copy(executable, temporary_directory)), directory)
            cls(deployment, seed, round_count).execute_phases()
        return deployment.history

    def execute_phases(self) -> None:
        try:
            self.deployment.start_servers()
            self.create_phones()
            self.inject_faults()
            self.inject_late_faults()
            self.stop_load()
            self.close_open_sessions()
            self.drain_updates()
            self.make_final_purchases()
            self.history.final_ledgers = self.drain_updates()
            self.record_final_state()
        finally:
            self.is_loading = False
            self.executor.shutdown()
            self.deployment.stop_servers()

    def create_phone(self, name: str) -> Phone:
        phone = Phone(self.deployment, name, -1, self.seed)
        phone.enroll_wallet()
        return phone

    def clone_phone(self, original: Phone) -> Phone:
        clone = Phone(self.deployment, f"{original.name}-clone", original.driver, self.seed)
        clone.restore_wallet(original.back_up_wallet())
        self.deployment.record_fault("clone_wallet", clone.name)
        return clone

    def create_phones(self) -> None:
        phones = [self.create_phone(f"phone{index}") for index in range(self.driver_count)]
        for phone in phones:
            phone.top_up()
        for phone in phones[-RESTORING_DRIVER_COUNT:]:
            phone.restores_backups = True
        for phone in [*phones, *map(self.clone_phone, phones[:CLONED_DRIVER_COUNT])]:
            self.start_phone(phone)
        self.clients.append(self.executor.submit(self.observe_servers))

    def start_phone(self, phone: Phone, has_link_faults: bool = True) -> None:
        def run_steps() -> None:
            while self.is_loading:
                phone.run_step(self.reachable_chargers)
                with self.progress:
                    self.step_count += 1
                    self.progress.notify()

        phone.has_link_faults = has_link_faults
        self.phones.append(phone)
        self.clients.append(self.executor.submit(run_steps))

    def observe_servers(self) -> None:
        while self.is_loading:
            for name in HONEST_CHARGERS:
                self.deployment.record_status(name)
                self.deployment.record_export(name)
            self.deployment.record_reconciliation()

    def wait_for_steps(self, step_count: int) -> None:
        """Faults follow the load instead of the clock, so a slow machine runs the same test."""
        with self.progress:
            target_count = self.step_count + step_count
            while self.step_count < target_count:
                self.progress.wait(1)
                for client in self.clients:
                    if client.done():
                        client.result()

    def inject_faults(self) -> None:
        original = self.create_phone("fork")
        original.top_up(FORKED_CHARGER)
        self.wait_for_steps(2 * STEPS_PER_FAULT)
        self.deployment.require_command("office", "backup", OFFICE_BACKUP)
        fork_index = self.random.randrange(len(self.faults) // 4, 3 * len(self.faults) // 4)
        # Revealed at once, the branches compete for votes. Revealed late, the first is already final.
        reveal_index = fork_index + self.random.choice([0, 0, 1, 5])
        for index, (kind, name) in enumerate(self.faults):
            self.wait_for_steps(self.random.randint(1, 2 * STEPS_PER_FAULT))
            if index == fork_index:
                clone = self.fork_charger(original)
            if index == reveal_index:
                self.reachable_chargers.append(FORKED_COPY)
                self.start_phone(clone)
            self.inject_planned_fault(kind, name)

    def inject_planned_fault(self, kind: str, name: str) -> None:
        if kind == AWAIT_ARCHIVES:
            self.wait_for_archives()
        else:
            inject_fault(self.deployment.servers[name], kind, self.random)

    def wait_for_archives(self) -> None:
        self.deployment.record_fault(AWAIT_ARCHIVES, "all")
        servers = [self.deployment.servers[name] for name in [*HONEST_CHARGERS, OFFICE]]
        # The number of these faults depends on the scheduler, so they must not advance the run's generator.
        generator = random.Random(self.random.random())
        while not all((server.directory / "data/snapshot").exists() for server in servers):
            self.wait_for_steps(4 * STEPS_PER_FAULT)
            inject_fault(generator.choice(servers), generator.choice(PROCESS_FAULTS), generator)
        # An old copy from before the compaction would take the archive away again.
        for server in servers:
            shutil.rmtree(server.directory / "data.old")

    def inject_late_faults(self) -> None:
        self.inject_register_faults()
        if (AWAIT_ARCHIVES, OFFICE) in self.faults:
            self.inject_index_faults()

    def inject_register_faults(self) -> None:
        for phone in self.phones:
            phone.has_storage_faults = True
        for fault, name in plan_register_faults(self.random):
            self.wait_for_steps(self.random.randint(1, STEPS_PER_FAULT))
            inject_register_fault(self.deployment.servers[name], fault, self.random)

    def inject_index_faults(self) -> None:
        """A log needs 4,096 final entries for its first index page, so most damaged pages are those of the records."""
        servers = [self.deployment.servers[name] for name in [*HONEST_CHARGERS, OFFICE]]
        for fault, server in itertools.product(INDEX_FAULTS, servers):
            interrupt_archiving(servers)
            if server.name != UNDAMAGED_CHARGER:
                while not list_index_pages(server):
                    self.wait_for_steps(STEPS_PER_FAULT)
                inject_index_fault(server, fault, self.random)

    def fork_charger(self, original: Phone) -> Phone:
        """Run a copy of both directories, and spend the same credit at both. Return the phone that visited the copy."""
        server, copy = self.deployment.servers[FORKED_CHARGER], Server(self.deployment, FORKED_COPY)
        is_selling = any(self.wait_for_sale(original) for _ in range(MAX_RECOVERY_ATTEMPT_COUNT))
        assert is_selling, f"{FORKED_CHARGER} does not recover from its disk faults"
        self.deployment.record_fault("fork", FORKED_CHARGER)
        server.kill_process()
        copy_directory(server.directory, copy.directory)
        (copy.directory / "secure/binding").unlink(missing_ok=True)
        self.deployment.servers[FORKED_COPY] = copy
        clone = self.clone_phone(original)
        for phone, branch, destination in [(clone, copy, "C3"), (original, server, "C4")]:
            branch.start_process()
            phone.plan_stop(destination, 10)
            assert phone.buy_energy(branch.name).receipt, f"{branch.name} sells nothing after the fork"
        self.start_phone(original)
        return clone

    def wait_for_sale(self, phone: Phone) -> bool:
        self.wait_for_steps(STEPS_PER_FAULT)
        return phone.buy_energy(FORKED_CHARGER).receipt is not None

    def stop_load(self) -> None:
        self.is_loading = False
        for client in self.clients:
            client.result()
        for phone in self.phones:
            phone.has_link_faults = False

    def close_open_sessions(self) -> None:
        """A long run reaches the limit of 1,024 open sessions, at which a charger rightly stops selling."""
        server = self.deployment.servers[OPEN_SESSION_CHARGER]
        server.kill_process()
        server.set_session_duration(0)
        server.start_process()

    def run_on_phones(self, action: Callable[[Phone], None]) -> None:
        list(self.executor.map(action, self.phones))

    def visit_servers(self, phone: Phone) -> None:
        for name in phone.random.sample(list(self.deployment.servers), len(self.deployment.servers)):
            phone.plug_in(name)
        if phone.pending_top_up:
            phone.top_up()

    def drain_updates(self) -> dict[str, Ledger]:
        """Return the honest chargers' ledgers, once two rounds of all phones have added and finalized nothing."""
        rounds: list[tuple[dict[str, Ledger], list[int]]] = []
        for _ in range(MAX_DRAIN_ROUND_COUNT):
            self.run_on_phones(self.visit_servers)
            exports = {name: self.deployment.record_export(name) for name in HONEST_CHARGERS}
            ledgers = {name: ledger for name, ledger in exports.items() if ledger is not None}
            held_counts = [self.deployment.record_status(name)["held_entry_count"] for name in HONEST_CHARGERS]
            rounds = [*rounds[-2:], (ledgers, held_counts)]
            if rounds == 3 * rounds[-1:] and len(ledgers) == len(exports):
                break
        else:
            self.history.failures.append(f"the ledgers have not settled after round_count={MAX_DRAIN_ROUND_COUNT}")
        return ledgers

    def make_final_purchases(self) -> None:
        self.run_on_phones(self.buy_everywhere)

    def buy_everywhere(self, phone: Phone) -> None:
        """A clone could spend the fresh credit first, so only one phone per driver does this."""
        if "clone" not in phone.name:
            for name in HONEST_CHARGERS:
                phone.top_up(name)
                self.history.final_purchases.append(phone.buy_energy(name))

    def read_late_repayments(self) -> list[tuple[str, int, int, int]]:
        """No command exports these entries, so read their postings from the office's index of the ledger."""
        sql = """SELECT name, sequence, driver, -change_wh FROM late_debt_changes JOIN chargers USING (charger)
                 WHERE payment_sequence IS NULL ORDER BY charger, sequence, position"""
        path = self.deployment.directory / OFFICE / "treasury/treasury.sqlite"
        with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
            return database.execute(sql).fetchall()

    def record_final_state(self) -> None:
        deployment, history = self.deployment, self.history
        self.run_on_phones(Phone.record_receipts)
        history.final_phones = [phone.name for phone in self.phones]
        for name in HONEST_CHARGERS:
            history.final_statuses[name] = deployment.record_status(name)
            options = [f"--config={name}/charger.toml", f"--output={name}.proof"]
            deployment.run_command("proof", "export", FORKED_CHARGER, *options)
            result = deployment.run_command("proof", "verify", f"{name}.proof", f"--roster={OFFICE}/roster", "--json")
            if result.returncode == 0:
                history.final_proofs[name] = json.loads(result.stdout)["charger"]
        deployment.run_office("run-duties")
        deployment.record_reconciliation()
        history.final_late_sales = deployment.run_office("late-sales")
        # The books are compared with the final ledger, so the treasurer rejects what a retirement has overtaken.
        for name in {sale["charger"] for sale in history.final_late_sales if sale["state"] == "open"}:
            deployment.require_command("office", "late-sales", "reject", name)
        deployment.record_reconciliation()
        history.final_late_repayments = self.read_late_repayments()
        history.final_stranded_credits = deployment.run_office("stranded")
        for driver in {phone.driver for phone in self.phones}:
            history.final_statements[driver] = deployment.run_office("statement", f"#{driver}")
        for phone in self.phones:
            history.final_balances[phone.name] = json.loads(phone.require_command("balance", "--json"))
        history.final_payouts = deployment.run_office("payouts")
        deployment.require_command("office", "export-journal", "journal.csv")
        with (deployment.directory / "journal.csv").open(newline="", encoding="utf-8-sig") as file:
            history.final_journal = list(csv.DictReader(file))
