"""Upgrades a cooperative under load: the office, then chargers and phones in a random order, then the ledger format.

With --by-phone, most chargers keep their package, and install the new executable as a release that the phones carry.
Every purchase must get its full amount, and every receipt must be final afterwards. The exit code is 1 otherwise.
"""

import argparse
import json
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import promise_checks as checks
from balance_checks import BALANCE_CHECKS
from carried_release import RELEASE_FILE, RELEASE_KEYS_FILE, UpdatingServer, create_signed_release
from deployment import ANY_PORT, TIMEOUT_S, Deployment
from history import CHARGERS, FORKED_CHARGER, OFFICE, OPEN_SESSION_CHARGER, History, Purchase
from load_run import DRIVER_COUNT, STEPS_PER_FAULT, LoadRun
from phone_client import Phone

USUAL_CHARGER_COUNT = 4
STOP_KWH = 10
PLAN = {"Upper": {"threshold": 4, "validators": CHARGERS, "innerQuorumSets": []}}
# Covers a purchase, and what the wallet moves to its planned stops.
MIN_CREDIT_WH = 60_000
# A charger refuses a driver with this many open sessions, and OPEN_SESSION_CHARGER closes none.
MAX_OPEN_SESSION_COUNT = 64
# Only ends a run in which the reports never reach the office.
MAX_ACTIVATION_ATTEMPT_COUNT = 50
# An installation needs both contacts and real time, so a wave fails only after both of these limits.
MAX_INSTALLATION_ATTEMPT_COUNT = 200
INSTALLATION_TIMEOUT_S = 600
# The charger with open sessions is never idle, so its trial would start only after a day.
CARRIED_CHARGERS = [name for name in CHARGERS if name != OPEN_SESSION_CHARGER]


class MixedDeployment(Deployment):
    """Each party runs the old executable until it is in `upgraded`."""

    def __init__(self, old_executable: str, new_executable: str, directory: Path, idle_charger_count: int) -> None:
        super().__init__(new_executable, directory)
        self.old_executable = old_executable
        self.idle_charger_count = idle_charger_count
        self.upgraded: set[str] = set()
        # The chargers whose old package has started a carried release.
        self.installed: set[str] = set()
        self.sale_counts: Counter[str] = Counter()

    def start_servers(self) -> None:
        super().start_servers()
        for name in [f"I{index}" for index in range(self.idle_charger_count)]:
            options = ["--valley=Idle", f"--output-directory={name}", f"--listen={ANY_PORT}", "--only-office"]
            self.require_command("office", "enroll-charger", name, *options)

    def select_executable(self, arguments: Sequence[str]) -> str:
        match = re.search(r"--(?:config|directory)=(\w+)", " ".join(arguments))
        return self.executable if (match[1] if match else OFFICE) in self.upgraded else self.old_executable

    def get_release(self, name: str) -> str:
        return "new" if name in self.upgraded | self.installed else "old"


class FundedPhone(Phone):
    """Buys only where it has credit and may open a session, so that no refusal is justified."""

    def __init__(self, deployment: MixedDeployment, name: str, seed: int) -> None:
        super().__init__(deployment, name, -1, seed)
        self.mixed_deployment = deployment
        self.credit_wh = dict.fromkeys(self.random.sample(CHARGERS, USUAL_CHARGER_COUNT), 0)
        self.unplanned_stops = [name for name in CHARGERS if name not in self.credit_wh]
        self.open_session_count = 0

    def plug_in(self, server: str, *options: str) -> tuple[Any, bool]:
        # Waits for the end of a restart. A restart can still interrupt the contact.
        with self.deployment.servers[server].directory_permits:
            pass
        return super().plug_in(server, *options)

    def buy_energy(self, server: str) -> Purchase:
        purchase, get_release = super().buy_energy(server), self.mixed_deployment.get_release
        if server == OPEN_SESSION_CHARGER:
            self.open_session_count += purchase.attempt_count
        with self.deployment.transcript_lock:
            self.mixed_deployment.sale_counts[f"{get_release(self.name)} phone at {get_release(server)} charger"] += 1
        return purchase

    def run_step(self, chargers: list[str]) -> None:
        charger, draw = self.random.choice(list(self.credit_wh)), self.random.random()
        may_open_session = charger != OPEN_SESSION_CHARGER or self.open_session_count < MAX_OPEN_SESSION_COUNT
        if self.credit_wh[charger] < MIN_CREDIT_WH:
            self.top_up(charger)
            top_up = next(item for item in reversed(self.history.top_ups) if item.driver == self.driver)
            assert top_up.answers, f"{top_up} has no answer"
            self.credit_wh[charger] += top_up.amount_wh
        elif draw < 0.75 and may_open_session:
            self.credit_wh[charger] -= self.buy_energy(charger).requested_wh
        elif draw < 0.95:
            self.plug_in(self.random.choice([*chargers, OFFICE, OFFICE, OFFICE]))
        elif draw < 0.97 and self.unplanned_stops:
            self.plan_stop(self.unplanned_stops.pop(), STOP_KWH)
        else:
            self.record_receipts()


class RollingUpgrade(LoadRun):
    def __init__(self, deployment: MixedDeployment, seed: int) -> None:
        super().__init__(deployment, seed, fault_round_count=0)
        self.mixed_deployment = deployment

    def create_phones(self) -> None:
        for index in range(DRIVER_COUNT):
            phone = FundedPhone(self.mixed_deployment, f"phone{index}", self.seed)
            phone.enroll_wallet()
            self.start_phone(phone, has_link_faults=False)
        self.clients.append(self.executor.submit(self.observe_servers))

    def inject_faults(self) -> None:
        self.wait_for_steps(4 * STEPS_PER_FAULT)
        self.upgrade_parties()
        self.activate_format()
        self.wait_for_steps(4 * STEPS_PER_FAULT)
        # The planner needs a week of sessions.
        plan = PLAN | ({"Idle": PLAN["Upper"]} if self.mixed_deployment.idle_charger_count else {})
        (self.deployment.directory / "plan.json").write_text(json.dumps(plan))
        print(self.deployment.require_command("office", "validators", "publish", "--slices=plan.json"), end="")
        self.wait_for_steps(8 * STEPS_PER_FAULT)

    def inject_late_faults(self) -> None:
        """The restarts are the only faults."""

    def upgrade_parties(self) -> None:
        parties = [*CHARGERS, *(phone.name for phone in self.phones)]
        self.random.shuffle(parties)
        print("Order:", OFFICE, *parties)
        for name in [OFFICE, *parties]:
            self.upgrade_party(name)
            self.wait_for_steps(2 * STEPS_PER_FAULT)

    def upgrade_party(self, name: str) -> None:
        self.deployment.record_fault("upgrade", name)
        if server := self.deployment.servers.get(name):
            with server.lock_directory():
                server.kill_process()
                self.mixed_deployment.upgraded.add(name)
                server.start_process()
        self.mixed_deployment.upgraded.add(name)

    def activate_format(self) -> None:
        idle_count = self.mixed_deployment.idle_charger_count
        for _ in range(MAX_ACTIVATION_ATTEMPT_COUNT):
            rows = self.deployment.run_office("fleet")["chargers"]
            if sum(row["is_blocking_activation"] for row in rows) == idle_count:
                break
            self.wait_for_steps(STEPS_PER_FAULT)
        options = ["--force"] if idle_count else []
        print(self.deployment.require_command("office", "activate-format", *options), end="")

    def record_final_state(self) -> None:
        """No charger forks here, so the checks cover all of them."""
        super().record_final_state()
        self.history.final_statuses[FORKED_CHARGER] = self.deployment.record_status(FORKED_CHARGER)
        self.history.final_ledgers[FORKED_CHARGER] = self.deployment.record_export(FORKED_CHARGER) or {}
        self.history.final_fleet = self.deployment.run_office("fleet")


class RestartingServer(UpdatingServer):
    def open_connection(self) -> socket.socket | None:
        """Wait for the end of a restart that the charger has begun by itself."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            try:
                return super().open_connection()
            except ConnectionRefusedError:
                assert time.monotonic() < deadline, f"{self.name} has not listened for timeout_s={TIMEOUT_S}"
                time.sleep(0.01)


class CarriedUpgrade(RollingUpgrade):
    """Half of the phones keep the old release until the format is active, so both releases carry the file."""

    def __init__(self, deployment: MixedDeployment, seed: int) -> None:
        super().__init__(deployment, seed)
        self.servers = [RestartingServer(deployment, name) for name in CARRIED_CHARGERS]
        # An executable with debug information exceeds the limits of a release.
        paths = [str(deployment.directory / name) for name in ["cowbridge-old", "cowbridge-new"]]
        for path, executable in zip(paths, [deployment.old_executable, deployment.executable], strict=True):
            subprocess.run(["strip", "-o", path, executable], check=True)
        deployment.old_executable, deployment.executable = paths
        self.version = subprocess.check_output([deployment.executable, "--version"], text=True).split()[-1]
        create_signed_release(deployment, deployment.executable, self.version, f"--base={deployment.old_executable}")

    def create_phones(self) -> None:
        for server in self.servers:
            self.deployment.servers[server.name].kill_process()
            self.deployment.servers[server.name] = server
            path = server.directory / "charger.toml"
            path.write_text(path.read_text().replace(ANY_PORT, server.listen_address))
            server.install_release_keys()
            server.shorten_trial()
            server.start_process()
        super().create_phones()

    def upgrade_parties(self) -> None:
        for name in [OFFICE, OPEN_SESSION_CHARGER, *(phone.name for phone in self.phones[::2])]:
            self.upgrade_party(name)
        self.deployment.require_command("office", "publish-release", RELEASE_FILE, f"--keys={RELEASE_KEYS_FILE}")
        while len(self.mixed_deployment.installed) < len(self.servers):
            self.wait_for_installation()
        print(f"Installed by phone: release {self.version} at", *sorted(self.mixed_deployment.installed))

    def wait_for_installation(self) -> None:
        """Return once one more charger has passed its trial."""
        installed = self.mixed_deployment.installed
        attempt_count, deadline = 0, time.monotonic() + INSTALLATION_TIMEOUT_S
        while attempt_count < MAX_INSTALLATION_ATTEMPT_COUNT or time.monotonic() < deadline:
            attempt_count += 1
            self.wait_for_steps(STEPS_PER_FAULT)
            statuses = {name: self.deployment.record_status(name) for name in CARRIED_CHARGERS if name not in installed}
            if names := [name for name, status in statuses.items() if self.runs_release(status)]:
                return installed.update(names)
        updates = {name: status and status["update"] for name, status in statuses.items()}
        raise AssertionError(f"no further charger installs version={self.version}: {updates}")

    def runs_release(self, status: Any) -> bool:
        return bool(status and status["is_running"] and status["software_version"] == self.version)

    def inject_late_faults(self) -> None:
        """Each old package must start the carried release again, on stores of the new format."""
        for server in self.servers:
            self.deployment.record_fault("kill", server.name)
            with server.lock_directory():
                server.kill_process()
                server.start_process()
            assert self.runs_release(status := self.deployment.record_status(server.name)), status
            self.wait_for_steps(STEPS_PER_FAULT)
        for phone in self.phones[1::2]:
            self.upgrade_party(phone.name)
        self.wait_for_steps(2 * STEPS_PER_FAULT)


def check_every_sale_succeeds(history: History) -> Iterator[str]:
    for purchase in history.purchases:
        if not purchase.receipt or purchase.receipt.paid_wh < purchase.requested_wh:
            yield f"not served in full: {purchase}"


def check_everything_is_final(history: History) -> Iterator[str]:
    for name, status in history.final_statuses.items():
        if status["convicted"] or status["final_entry_count"] != status["held_entry_count"]:
            yield f"{name} ends with {status}"


def check_format_is_active(history: History) -> Iterator[str]:
    for name, status in history.final_statuses.items():
        if status["active_format"] != history.final_fleet["active_format"]:
            yield f"{name} has not activated the office's format: {status}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_executable", type=Path)
    parser.add_argument("new_executable", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--by-phone", action="store_true", help="the new executable must have a later version")
    parser.add_argument("--idle-chargers", type=int, default=0, help="that never run; 27 make the contacts use digests")
    parser.add_argument("--output-directory", type=Path, help="a new directory with a short path, for disks and logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (options.output_directory or Path(temporary_directory, "run")).absolute()
        directory.mkdir()
        old_executable, new_executable = options.old_executable.resolve(), options.new_executable.resolve()
        deployment = MixedDeployment(str(old_executable), str(new_executable), directory, options.idle_chargers)
        (CarriedUpgrade if options.by_phone else RollingUpgrade)(deployment, options.seed).execute_phases()
    history = deployment.history
    upgrade_checks = [check_every_sale_succeeds, check_everything_is_final, check_format_is_active]
    all_checks = {*checks.CHECKS, *BALANCE_CHECKS, *upgrade_checks}
    violations = [item for check in all_checks - {checks.check_only_fork_is_convicted} for item in check(history)]
    operations = Counter(row.operation for rows in checks.get_reference_ledger(history).values() for row in rows)
    print(f"Sales: {dict(deployment.sale_counts)}")
    print(f"Repeated after a restart: {sum(purchase.attempt_count > 1 for purchase in history.purchases)}")
    print(f"Final operations: {dict(operations)}")
    print(f"Violations: {len(violations)}", *violations[:20], sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
