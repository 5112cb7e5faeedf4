"""Runs an office, chargers and phones as separate processes under a shifted clock, and records every command.

Environment: COWBRIDGE is the executable. PORT_RANGE (default 20000-32000) bounds the loopback ports.
"""

import csv
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

OFFICE = "office"
DAY_S = 86_400
COMMAND_TIMEOUT_S = 90
CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
    "TZ": "UTC",
}


class SetupError(Exception):
    """A command that the scenario depends on has failed."""


class Server:
    """`charger run` or `office serve`, across restarts."""

    def __init__(self, cluster, name, valley=None):
        self.cluster, self.name, self.valley = cluster, name, valley
        self.directory = cluster.directory / name
        self.port = cluster.allocate_port()
        self.console_port = cluster.allocate_port() if name == OFFICE else None
        self.process = None
        self.skew_s = 0
        self.has_private_shared_memory = False
        self.clock_path = cluster.directory / f"{name}.clock"
        self.write_clock()

    def write_clock(self):
        temporary_path = self.clock_path.with_suffix(".clock-new")
        temporary_path.write_text(f"{self.cluster.offset_s + self.skew_s:+}\n")
        temporary_path.replace(self.clock_path)

    def is_running(self):
        process = self.process
        return process is not None and process.poll() is None

    def start_process(self):
        """Return True once the process listens, and False if it exits first."""
        arguments = ["charger", f"--config={self.name}/charger.toml", "run"]
        if self.name == OFFICE:
            arguments = ["office", "serve", f"--listen=127.0.0.1:{self.port}"]
            arguments.append(f"--console-listen=127.0.0.1:{self.console_port}")
        environment = {**CLOCK_ENVIRONMENT, "FAKETIME_TIMESTAMP_FILE": str(self.clock_path), "FAKETIME_NO_CACHE": "1"}
        environment |= {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2", "RUST_BACKTRACE": "1"}
        command = [self.cluster.executable, *arguments, "--json"]
        if self.has_private_shared_memory:
            # The office keeps its epoch lease in /dev/shm, so an empty one is what it finds after a reboot.
            preload = f"LD_PRELOAD={environment.pop('LD_PRELOAD')}"
            script = 'mount -t tmpfs tmpfs /dev/shm && exec env "$@"'
            command = [shutil.which("unshare"), "--mount", "sh", "-c", script, "sh", preload, *command]
            environment["PATH"] = os.environ["PATH"]
        log_path = self.cluster.directory / f"{self.name}.log"
        with log_path.open("ab") as log:
            log_offset = log.tell()
            process = subprocess.Popen(
                command,
                cwd=self.cluster.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
            )
        self.process = process
        deadline = time.monotonic() + COMMAND_TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(0.01)
            exit_code = process.poll()
            with log_path.open("rb") as log:
                log.seek(log_offset)
                output = log.read().decode(errors="replace")
            if exit_code is not None:
                self.process = None
                self.cluster.record("start_failed", server=self.name, exit_code=exit_code, output=output[-1500:])
                return False
            if '"address"' in output:
                return True
        self.cluster.record("start_failed", server=self.name, exit_code=None, output="start timeout")
        return False

    def kill_process(self):
        process, self.process = self.process, None
        if process is not None:
            if process.poll() is None:
                process.kill()
            if (exit_code := process.wait()) != -signal.SIGKILL:
                output = (self.cluster.directory / f"{self.name}.log").read_text(errors="replace")[-800:]
                self.cluster.record("unexpected_exit", server=self.name, exit_code=exit_code, output=output)

    def set_session_duration(self, duration_s):
        path = self.directory / "charger.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith("session_duration_s")]
        path.write_text("\n".join([f"session_duration_s = {duration_s}", *lines]) + "\n")

    def clear_data(self):
        for path in (self.directory / "data").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()


class Cluster:
    def __init__(self, directory):
        self.executable = os.path.abspath(os.environ["COWBRIDGE"])
        self.directory = Path(directory)
        self.offset_s = 0
        self.servers = {}
        self.mount_points = []
        first_port, last_port = map(int, os.environ.get("PORT_RANGE", "20000-32000").split("-"))
        self.free_ports = random.SystemRandom().sample(range(first_port, last_port + 1), last_port - first_port + 1)
        self.lock = threading.RLock()
        self.thread_state = threading.local()
        self.file_count = 0
        self.event_count = 0
        self.record_file = (self.directory / "record.jsonl").open("a", buffering=1)

    def allocate_port(self):
        with self.lock:
            while self.free_ports:
                port = self.free_ports.pop()
                with suppress(OSError), socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
                    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    stream.bind(("127.0.0.1", port))
                    datagram.bind(("127.0.0.1", port))
                    return port
        raise SetupError("PORT_RANGE has no free port")

    def create_file_name(self, prefix):
        with self.lock:
            self.file_count += 1
            (self.directory / "files").mkdir(exist_ok=True)
            return f"files/{prefix}{self.file_count}"

    def record(self, kind, **fields):
        with self.lock:
            self.event_count += 1
            event = {"index": self.event_count, "day": round(self.offset_s / DAY_S, 3), "kind": kind, **fields}
            self.record_file.write(json.dumps(event) + "\n")
        return event

    def advance_clock(self, duration_s):
        self.offset_s += duration_s
        for server in self.servers.values():
            server.write_clock()

    def start_command(self, arguments, skew_s=0, max_file_bytes=None):
        """With `max_file_bytes`, every write beyond that offset of a file fails, as on a full disk."""
        environment = {**CLOCK_ENVIRONMENT, "FAKETIME": f"{self.offset_s + skew_s:+}"}
        environment |= {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2"}
        prefix = []
        if max_file_bytes is not None:
            prefix = [shutil.which("env"), "--ignore-signal=XFSZ", shutil.which("prlimit"), f"--fsize={max_file_bytes}"]
        process = subprocess.Popen(
            [*prefix, self.executable, *arguments],
            cwd=self.directory,
            env=environment,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        process.args = [self.executable, *arguments]
        return process

    def finish_command(self, process, kind, **fields):
        """Record the command with its answer, and return that event."""
        try:
            stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = process.communicate()
            stderr += " COMMAND_TIMEOUT"
        try:
            output = json.loads(stdout)
        except ValueError:
            output, fields["text"] = None, stdout[:600]
        return self.record(
            kind, command=process.args[1:], exit_code=process.returncode, output=output, stderr=stderr[-900:], **fields
        )

    def run_office(self, *arguments, **fields):
        skew_s = self.servers[OFFICE].skew_s if OFFICE in self.servers else 0
        process = self.start_command(["office", "--json", *map(str, arguments)], skew_s)
        return self.finish_command(process, "office", action=arguments[0], **fields)

    def run_charger(self, name, *arguments, **fields):
        command = ["charger", f"--config={name}/charger.toml", *arguments]
        process = self.start_command(command, self.servers[name].skew_s)
        return self.finish_command(process, "charger", charger=name, action=arguments[0], **fields)

    def run_phone(self, phone, *arguments, skew_s=0, **fields):
        process = self.start_command(["phone", f"--directory=phones/{phone}", *map(str, arguments)], skew_s)
        return self.finish_command(process, "phone", phone=phone, action=arguments[0], **fields)

    def plug_in(self, phone, server, *options, skew_s=0, byte_limit=None, interruption="cut_link", **fields):
        """With `byte_limit`, a proxy applies `interruption` after that many bytes in both directions."""
        port = self.servers[server].port
        while byte_limit is not None and not hasattr(self.thread_state, "listener"):
            # A child that another thread has just forked can still hold the probing socket.
            with suppress(OSError):
                self.thread_state.listener = socket.create_server(("127.0.0.1", self.allocate_port()))
        listener = self.thread_state.listener if byte_limit is not None else None
        while listener and select.select([listener], [], [], 0)[0]:
            listener.accept()[0].close()
        address = f"127.0.0.1:{listener.getsockname()[1] if listener else port}"
        fields |= {"start_index": self.event_count}
        arguments = ["phone", f"--directory=phones/{phone}", "plug-in", address, "--json", *options]
        process = self.start_command(arguments, skew_s, fields.get("max_file_bytes"))
        if listener and proxy_contact(listener, process, port, byte_limit, interruption):
            fields["interruption"] = interruption
        return self.finish_command(process, "plug_in", phone=phone, server=server, **fields)

    def found_cooperative(self, valleys, installed_names=None, price_minor=43, payout_minor=31):
        """`valleys` maps each valley to its chargers' names."""
        rows = [
            f"{name},{valley},{46 + valley_index / 10:.3f},{8 + index / 100:.3f}\n"
            for valley_index, (valley, names) in enumerate(valleys.items())
            for index, name in enumerate(names)
        ]
        (self.directory / "phones").mkdir()
        (self.directory / "chargers.csv").write_text("charger_id,valley,latitude,longitude\n" + "".join(rows))
        require_success(self.finish_command(self.start_command(["office", "init", "chargers.csv"]), "setup"))
        self.servers[OFFICE] = Server(self, OFFICE)
        rates = [f"--price-minor-per-kwh={price_minor}", f"--payout-minor-per-kwh={payout_minor}"]
        require_success(self.run_office("set-price", "--currency=CHF", *rates))
        for valley, names in valleys.items():
            for name in names:
                if (installed_names is None or name in installed_names) and not self.install_charger(name, valley):
                    raise SetupError(f"charger={name} cannot be installed")
        if not self.servers[OFFICE].start_process():
            raise SetupError("the office does not start")

    def install_charger(self, name, valley, command=None, session_duration_s=0):
        server = Server(self, name, valley)
        options = [f"--output-directory={name}", f"--listen=127.0.0.1:{server.port}"]
        if self.run_office(*(command or ["enroll-charger", name]), *options, installed=name)["exit_code"] != 0:
            shutil.rmtree(server.directory, ignore_errors=True)
            return False
        server.set_session_duration(session_duration_s)
        self.servers = {**self.servers, name: server}
        return server.start_process()

    def export_ledger(self, name, *options):
        """Return the rows by log, or None if the export is refused."""
        path = self.create_file_name("ledger")
        if self.run_charger(name, "export", f"--ledger={path}", "--json", *options)["exit_code"] != 0:
            return None
        ledger = {}
        with (self.directory / path).open(newline="", encoding="utf-8-sig") as file:
            for row in csv.DictReader(file):
                driver = int(row["driver_id"]) if row["driver_id"] else None
                cells = [int(row["sequence"]), row["entry_hash"], row["operation"], driver]
                ledger.setdefault(row["charger_id"], []).append(
                    [*cells, int(row["debit_wh"]), int(row["amount_wh"] or 0)]
                )
        (self.directory / path).unlink()
        return ledger

    def stop_servers(self):
        for server in self.servers.values():
            server.kill_process()
        for path in self.mount_points:
            subprocess.run(["umount", str(path)], check=False)
        for path in self.directory.glob("*.log"):
            lines = path.read_text(errors="replace").splitlines()
            for index, line in enumerate(lines):
                if "panicked" in line:
                    self.record("panic", server=path.stem, lines=lines[index : index + 12])


def require_success(event):
    if event["exit_code"] != 0:
        raise SetupError(f"{event['command']} exited with exit_code={event['exit_code']}: {event['stderr']}")
    return event["output"]


def proxy_contact(listener, process, port, byte_limit, interruption):
    """Return True if the contact reached `byte_limit`."""
    while not select.select([listener], [], [], 0.02)[0]:
        if process.poll() is not None:
            return False
    with (
        listener.accept()[0] as downstream,
        suppress(OSError),
        socket.create_connection(("127.0.0.1", port)) as upstream,
    ):
        ends = [downstream, upstream]
        for end in ends:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while readable := select.select(ends, [], [], 40)[0]:
            if not (data := readable[0].recv(min(byte_limit, 65_536))):
                return False
            ends[1 - ends.index(readable[0])].sendall(data)
            byte_limit -= len(data)
            if byte_limit == 0 and interruption == "stall_link":
                time.sleep(random.uniform(0.05, 0.5))
                byte_limit = random.choice([random.randint(1, 3_000), 2**40])
            elif byte_limit == 0:
                if interruption == "kill_phone":
                    time.sleep(random.choice([0, 0.001, 0.004]))
                    process.kill()
                return True
    return False
