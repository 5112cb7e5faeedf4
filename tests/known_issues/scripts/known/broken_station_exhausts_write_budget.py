"""A station that delivers nothing uses up the write budget, and after its repair the charger refuses its drivers.

Promises S3 and S10: a session without energy returns its whole payment, and the connector sells again. docs/promises.md
admits an exhausted budget only for colluding drivers.

Steps: a site's OCPP 1.6 stations start each session and stop it at once with 0 Wh, as after a ground fault. DRIVER_COUNT
honest drivers (default 24) with 100 kWh each there ask for 50 kWh in turn, until each is refused or has tried 150 times. The
stations are repaired, the charger restarts, 30 days pass, and each driver tries again. In the control each tries once before
the repair. One station gives the same result; several only make the script faster.

Cause: an empty session costs its payment and its share of a channel, and earns nothing
(crates/core/ledger/src/transition.rs:27-59). Below half of the budget `admit_write`
(crates/charger/charger/src/write_limit.rs:43) refuses every driver with a deficit, and only a sale or a deposit lowers that.
"""

import base64
import collections
import itertools
from concurrent.futures import ThreadPoolExecutor

from scenarios import *
from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

DRIVER_COUNT = int(os.environ.get("DRIVER_COUNT", 24))
GROUP_SIZE = 24
STATION_COUNT = 8
PASSWORD = "correct-horse-1234"


class BrokenStation:
    """One connector. It ends each transaction at once, with `delivered_wh` more on its register."""

    def __init__(self, port, number):
        self.port, self.number, self.delivered_wh, self.register_wh = port, number, 0, 1_000_000
        self.message_ids, self.tags, self.is_idle = itertools.count(), collections.deque(), threading.Event()
        threading.Thread(target=self.run_connection, daemon=True).start()

    def receive_frame(self, timeout_s):
        frame = json.loads(self.connection.recv(timeout_s))
        if frame[0] == 2:
            self.connection.send(json.dumps([3, frame[1], {"status": "Accepted"}]))
            if frame[2] == "RemoteStartTransaction":
                self.tags.append(frame[3]["idTag"])
        return frame

    def send_call(self, action, **payload):
        message_id = f"m{next(self.message_ids)}"
        if action != "BootNotification":
            payload["timestamp"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        self.connection.send(json.dumps([2, message_id, action, payload]))
        while (frame := self.receive_frame(10))[1] != message_id:
            pass
        return frame[2]

    def run_connection(self):
        headers = {"Authorization": "Basic " + base64.b64encode(f"s{self.number}:{PASSWORD}".encode()).decode()}
        for _ in range(1_000):
            with (
                suppress(OSError, WebSocketException),
                connect(
                    f"ws://127.0.0.1:{self.port}/s{self.number}",
                    subprotocols=["ocpp1.6"],
                    additional_headers=headers,
                    proxy=None,
                ) as self.connection,
            ):
                self.send_call("BootNotification", chargePointVendor="Example", chargePointModel="Script")
                while True:
                    self.send_call("StatusNotification", connectorId=1, errorCode="NoError", status="Available")
                    self.is_idle.set()
                    while not self.tags:
                        self.receive_frame(None)
                    answer = self.send_call(
                        "StartTransaction", connectorId=1, idTag=self.tags.popleft(), meterStart=self.register_wh
                    )
                    self.register_wh += self.delivered_wh
                    self.send_call(
                        "StopTransaction",
                        transactionId=answer["transactionId"],
                        meterStop=self.register_wh,
                        reason="Other",
                    )
            time.sleep(0.1)


def try_purchase(station, phone):
    """Returns the cause of the refusal, or None after a session."""
    require_setup(station.is_idle.wait(15), f"station={station.number} is not idle after timeout_s=15")
    station.is_idle.clear()
    outcome = cooperative.plug_in(phone, "home", 50, f"--connector {station.number}")
    if outcome["receipt"]:
        return None
    station.is_idle.set()
    return outcome["refusal"]["cause"] if outcome["refusal"] else str(outcome["error"])


def try_purchases(phones):
    """Returns the result of `try_purchase` for each of `phones`."""

    def serve_phones(station):
        return {phone: try_purchase(station, phone) for phone in phones[station.number - 1 :: STATION_COUNT]}

    with ThreadPoolExecutor(STATION_COUNT) as executor:
        return dict(collections.ChainMap(*executor.map(serve_phones, stations)))


cooperative = Cooperative(["home"], has_fake_clock=True, member_count=DRIVER_COUNT + 1)
cooperative.stop_server("home")
station_port, config, numbers = find_free_port(), Path("home/charger.toml"), range(1, STATION_COUNT + 1)
config.write_text(
    config.read_text().replace('meter = "full"', "").replace("session_duration_s = 1\n", "")
    + f'\n[ocpp]\nlisten = "127.0.0.1:{station_port}"\n'
    + "".join(
        f'[[ocpp.stations]]\nid = "s{number}"\npassword = "{PASSWORD}"\n'
        f"connectors = [{{ number = {number}, ocpp_id = 1, maximum_power_w = 22000 }}]\n"
        for number in numbers
    )
)
cooperative.start_server("home")
stations = [BrokenStation(station_port, number) for number in numbers]
phones = [f"phone{number}" for number in range(1, DRIVER_COUNT + 1)]
for number, phone in enumerate(phones, 1):
    cooperative.enroll_member(phone, f"M{number}")
    cooperative.top_up(phone, 100, "home")

session_count = 0
for first_index in range(0, DRIVER_COUNT, GROUP_SIZE):
    remaining_phones = phones[first_index : first_index + GROUP_SIZE]
    for _ in range(1 if IS_CONTROL else 150):
        remaining_phones = [phone for phone, refusal in try_purchases(remaining_phones).items() if refusal is None]
        session_count += len(remaining_phones)

for station in stations:
    station.is_idle.wait(15)
    station.is_idle.clear()
    station.delivered_wh = 80
cooperative.stop_server("home")
cooperative.advance_clock(30 * DAY_S)
cooperative.start_server("home")
cooperative.relay_updates()
refusals = collections.Counter(filter(None, try_purchases(phones).values()))
status, alarms = get_status(cooperative, "home"), cooperative.run_json("office alarms", check=False)["alarms"]
print(
    f"is_selling={status['is_selling']} reason={status['not_selling_reason']} alarms={[alarm['kind'] for alarm in alarms]}"
)
cooperative.top_up("phone1", 10, "home")
print("refusal after a new top-up:", try_purchase(stations[0], "phone1"))
cooperative.enroll_member("newcomer", f"M{DRIVER_COUNT + 1}")
cooperative.top_up("newcomer", 100, "home")
print("refusal of a new member:", try_purchase(stations[1], "newcomer"))
report_result(
    not refusals,
    f"all {DRIVER_COUNT} drivers can buy after the repair",
    f"refusals={dict(refusals)} after {session_count} empty sessions",
)
