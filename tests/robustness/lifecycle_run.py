"""A run in which one charger is stolen, another is replaced, and its successor installs a release that phones carry."""

import json
import random
import time
from collections.abc import Callable
from typing import Any

from carried_release import (
    RELEASE_FILE,
    RELEASE_KEYS_FILE,
    RELEASE_VERSION,
    REQUEST_DIRECTORY,
    InstalledServer,
    create_release,
)
from deployment import TIMEOUT_S, Deployment
from history import HONEST_CHARGERS, OFFICE, RETIRED_CHARGER, STOLEN_CHARGER, SUCCESSOR_CHARGER
from load_run import STEPS_PER_FAULT, LoadRun
from phone_client import Phone
from server_faults import inject_fault

REPORT_THEFT = "report_theft"
REPLACE_CHARGER = "replace_charger"
INTERRUPTED_ATTEMPT_COUNT = 3
# A run of one round has fewer drivers than `LoadRun`, and only this share of its charger faults.
SHORT_RUN_DRIVER_COUNT = 5
SHORT_RUN_FAULT_SHARE = 0.2
INSTALLATION_FAULTS = ["kill", "old_data", "flip_bit", "truncate_file"]


class LifecycleRun(LoadRun):
    def __init__(self, deployment: Deployment, seed: int, fault_round_count: int) -> None:
        super().__init__(deployment, seed, fault_round_count)
        if fault_round_count == 1:
            self.driver_count = SHORT_RUN_DRIVER_COUNT
            self.faults = [
                fault for fault in self.faults if fault[1] == OFFICE or self.random.random() < SHORT_RUN_FAULT_SHARE
            ]
        for event in [(REPORT_THEFT, STOLEN_CHARGER), (REPLACE_CHARGER, RETIRED_CHARGER)]:
            self.faults.insert(self.random.randrange(len(self.faults) // 2), event)
        self.successor = InstalledServer(deployment, SUCCESSOR_CHARGER)
        # What the treasurer enters again after a restore of the office.
        self.retirements: list[list[str]] = []

    def execute_phases(self) -> None:
        with self.successor.port_reservation:
            super().execute_phases()

    def create_phones(self) -> None:
        create_release(self.deployment)
        # Otherwise the successor replaces the forked validator, and waits for the others to install the release.
        self.deployment.require_command("office", "validators", "automatic", "off")
        for name in [RETIRED_CHARGER, STOLEN_CHARGER]:
            self.deployment.add_charger(name)
            self.reachable_chargers.append(name)
        # It is no part of the load, so it still has credit at both chargers when they stop.
        self.resident = self.create_phone("resident")
        for name in [RETIRED_CHARGER, STOLEN_CHARGER]:
            self.resident.top_up(name)
            assert self.resident.buy_energy(name).receipt, f"{name} sells nothing"
        self.phones.append(self.resident)
        self.drain_updates()
        super().create_phones()
        self.clients.append(self.executor.submit(self.observe_key_switches))

    def observe_key_switches(self) -> None:
        indices = self.history.key_switch_indices
        while self.is_loading and len(indices) < len(HONEST_CHARGERS):
            time.sleep(0.2)
            status = (self.deployment.run_office("fleet") or {}).get("ledger_key")
            if status and STOLEN_CHARGER in status["excluded_chargers"]:
                for name in set(HONEST_CHARGERS) - set(status["waiting_chargers"]):
                    indices.setdefault(name, len(self.history.purchases))

    def inject_planned_fault(self, kind: str, name: str) -> None:
        if kind == REPORT_THEFT:
            self.report_theft()
        elif kind == REPLACE_CHARGER:
            self.replace_charger()
        else:
            super().inject_planned_fault(kind, name)
            if (kind, name) == ("restore_history", OFFICE):
                for arguments in self.retirements:
                    self.retry_office_command(*arguments)

    def wait_until(self, description: str, get_result: Callable[[], Any]) -> Any:
        deadline = time.monotonic() + TIMEOUT_S
        while not (result := get_result()):
            assert time.monotonic() < deadline, f"timeout_s={TIMEOUT_S} has passed before {description}"
            self.wait_for_steps(STEPS_PER_FAULT // 2)
        return result

    def retry_office_command(self, *arguments: str) -> Any:
        """The office rightly refuses until phones bring back what it has lost, or the acknowledgements of an index."""
        refusals = ["or sync with a charger"]
        if arguments[0] == "replace-charger":
            refusals.append("the enrolment is not accepted yet")

        def try_command() -> str:
            result = self.deployment.run_command("office", "--json", *arguments)
            assert result.returncode == 0 or any(text in result.stderr for text in refusals), result.stderr
            return result.stdout

        return json.loads(self.wait_until(f"the office accepts {arguments}", try_command))

    def interrupt_office_command(self, *arguments: str) -> list[Any]:
        """Kill the office during the first attempts. Return the output of every attempt that has succeeded."""
        generator, outputs = random.Random(self.random.random()), []
        start_time = time.monotonic()
        self.deployment.run_office(*arguments, "--dry-run")
        dry_run_duration_s = time.monotonic() - start_time
        for _ in range(INTERRUPTED_ATTEMPT_COUNT):
            attempt = self.executor.submit(self.deployment.run_office, *arguments)
            time.sleep(generator.uniform(0, 1.5 * dry_run_duration_s))
            inject_fault(self.deployment.servers[OFFICE], "kill", generator)
            outputs.append(attempt.result())
        return [*filter(None, outputs), self.retry_office_command(*arguments)]

    def report_theft(self) -> None:
        """The thief keeps the charger running, and phones keep visiting it."""
        self.deployment.record_fault(REPORT_THEFT, STOLEN_CHARGER)
        self.retirements.append(["retire", STOLEN_CHARGER, "--stolen", "--grace-days=0"])
        self.interrupt_office_command(*self.retirements[-1])

    def replace_charger(self) -> None:
        self.deployment.record_fault(REPLACE_CHARGER, RETIRED_CHARGER)
        self.deployment.servers[RETIRED_CHARGER].kill_process()
        options = [f"--request={self.successor.create_request_code()}", f"--output-directory={REQUEST_DIRECTORY}"]
        self.history.replacements = self.interrupt_office_command(
            "replace-charger", RETIRED_CHARGER, "--grace-days=0", *options
        )
        self.retirements.append(["retire", RETIRED_CHARGER, "--destroyed", "--grace-days=0"])
        self.successor.install_answer()
        self.deployment.servers[SUCCESSOR_CHARGER] = self.successor
        self.successor.start_process()
        self.reachable_chargers[self.reachable_chargers.index(RETIRED_CHARGER)] = SUCCESSOR_CHARGER

    def inject_late_faults(self) -> None:
        """The successor fails before its trial, and after a sale during it. Then it loses the installed build."""
        self.retry_office_command("publish-release", RELEASE_FILE, f"--keys={RELEASE_KEYS_FILE}")
        *early_faults, trial_fault = self.random.sample(INSTALLATION_FAULTS, len(INSTALLATION_FAULTS))
        for kind in early_faults:
            self.wait_for_steps(self.random.randint(1, 2 * STEPS_PER_FAULT))
            inject_fault(self.successor, kind, self.random)
        self.wait_until("a sale during the trial", lambda: self.is_on_trial() and self.buy_at_successor())
        self.successor.shorten_trial()
        for kind in [trial_fault, "empty_data"]:
            inject_fault(self.successor, kind, self.random)
            self.wait_until(f"version={RELEASE_VERSION} runs", lambda: self.buy_at_successor() and self.runs_release())

    def is_on_trial(self) -> bool:
        status = self.deployment.record_status(SUCCESSOR_CHARGER)
        return bool(status and status["update"] and status["update"]["state"].startswith("on trial"))

    def runs_release(self) -> bool:
        status = self.deployment.record_status(SUCCESSOR_CHARGER)
        return bool(status and status["is_running"] and status["software_version"] == RELEASE_VERSION)

    def buy_at_successor(self) -> bool:
        purchase = self.resident.buy_energy(SUCCESSOR_CHARGER)
        if purchase.refusal in ("NoEscrow", "CreditInTransit"):
            self.resident.top_up(SUCCESSOR_CHARGER)
        return purchase.receipt is not None

    def buy_everywhere(self, phone: Phone) -> None:
        super().buy_everywhere(phone)
        if "clone" not in phone.name:
            phone.top_up(SUCCESSOR_CHARGER)
            self.history.final_purchases.append(phone.buy_energy(SUCCESSOR_CHARGER))

    def record_final_state(self) -> None:
        super().record_final_state()
        deployment, history = self.deployment, self.history
        history.final_ledgers[SUCCESSOR_CHARGER] = deployment.record_export(SUCCESSOR_CHARGER) or {}
        history.final_statuses[SUCCESSOR_CHARGER] = deployment.record_status(SUCCESSOR_CHARGER)
        deployment.record_export(STOLEN_CHARGER)
        deployment.record_status(STOLEN_CHARGER)
        history.final_fleet = deployment.run_office("fleet")
