"""The central system as a child process, on the file-backed ledger of the `file_ledger` example."""

import json
import socket
import subprocess
import time
from pathlib import Path

from station import Payload, Station, Transaction, wait_until

PASSWORD = "correct-horse-1234"

# Connectors 11 and 12 deliver 1,000 Wh per second, so the remote stop is due 1,000 Wh before the payment is used up.
CONFIG = """
listen = "{address}"
sample_interval_s = 1
stop_latency_s = 0
report_timeout_s = {report_timeout_s}

[[stations]]
id = "north"
password = "{password}"
connectors = [
    {{ number = 11, ocpp_id = 1, maximum_power_w = 3600000 }},
    {{ number = 12, ocpp_id = 2, maximum_power_w = 3600000, maximum_current_a = 52 }},
]
"""


class CentralProcess:
    def __init__(self, executable: str, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        # This socket never listens. It keeps other programs from getting the port between two starts.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.port_reservation.getsockname()[1]}"
        self.process: subprocess.Popen[str]

    def start(self, report_timeout_s: int = 180) -> None:
        """Start the process, always on the same port."""
        config = CONFIG.format(address=self.address, password=PASSWORD, report_timeout_s=report_timeout_s)
        (self.directory / "ocpp.toml").write_text(config)
        with (self.directory / "log").open("a") as log:
            command = [self.executable, str(self.directory)]
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        assert self.process.stdout
        with self.process.stdout as output:
            assert output.readline().strip() == self.address, f"the process does not listen: {self.read_log()}"

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart(self, station: Station, report_timeout_s: int = 180) -> None:
        """Send SIGKILL, start again, and reconnect `station` without a boot notification."""
        self.kill()
        self.start(report_timeout_s)
        station.connect()

    def advance_clocks(self, station: Station, duration_s: int) -> None:
        """Advance the clocks of the process and of `station`."""
        station.clock_offset_s += duration_s
        path = self.directory / "clock_offset_s.new"
        path.write_text(str(station.clock_offset_s))
        path.replace(self.directory / "clock_offset_s")

    def read_peak_memory_bytes(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) * 1024

    def read_log(self) -> str:
        return (self.directory / "log").read_text()

    def get_url(self, station_id: str = "north") -> str:
        return f"ws://{self.address}/ocpp/{station_id}"

    def add_payment(self, sequence: int = 1, connector: int = 11, paid_wh: int = 5000) -> None:
        payment = {"sequence": sequence, "connector": connector, "paid_wh": paid_wh, "start_time": int(time.time())}
        (self.directory / "payments" / f"{sequence}.json").write_text(json.dumps(payment))

    def start_session(self, station: Station, sequence: int = 1, start_wh: int = 1000) -> Transaction:
        """Sell 5,000 Wh on connector 11 and start the transaction."""
        self.add_payment(sequence)
        transaction = station.send_start(station.wait_for_remote_start(start_wh))
        assert transaction.status == "Accepted"
        return transaction

    def find_close(self, sequence: int = 1) -> Payload | None:
        path = self.directory / "closes" / f"{sequence}.json"
        return json.loads(path.read_text()) if path.exists() else None

    def wait_for_billed_wh(self, sequence: int = 1) -> int:
        return int(wait_until(lambda: self.find_close(sequence))["delivered_wh"])

    def get_status(self) -> Payload:
        return dict(json.loads((self.directory / "status.json").read_text()))

    def list_flags(self, sequence: int = 1) -> list[str]:
        sessions = self.get_status()["sessions"]
        return [flag for session in sessions if session["sequence"] == sequence for flag in session["flags"]]

    def wait_for_connector(self, state: str, is_available: bool) -> None:
        expected = {"number": 11, "state": state, "is_available": is_available}
        wait_until(lambda: expected in self.get_status()["stations"][0]["connectors"])

    def wait_for_losses(self, station: Station) -> tuple[int, int, int]:
        """Return excess Wh, unattributed Wh and unattributed transactions, as of the last message of `station`."""
        # The status file lags. A visible state change on the second connector shows that it has caught up.
        for state in ("Unavailable", "Faulted"):
            station.send_status(2, state)
            self._wait_for_second_connector(state.lower())
        status = self.get_status()
        return status["excess_wh"], status["unattributed_wh"], status["unattributed_transaction_count"]

    def _wait_for_second_connector(self, state: str) -> None:
        wait_until(lambda: self.get_status()["stations"][0]["connectors"][1]["state"] == state)
