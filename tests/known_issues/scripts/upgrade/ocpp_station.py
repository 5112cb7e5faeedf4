"""An OCPP 1.6J station with one connector, which reconnects by itself."""

import base64
import json
import queue
import threading
import time
import uuid
from datetime import UTC, datetime

from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

PASSWORD = "0123456789abcdef0123"


def format_ocpp_section(port):
    return (
        f'\n[ocpp]\nlisten = "127.0.0.1:{port}"\n\n[[ocpp.stations]]\nid = "north"\npassword = "{PASSWORD}"\n'
        "connectors = [{ number = 1, ocpp_id = 1, maximum_power_w = 3600000 }]\n"
    )


class Station:
    def __init__(self, port, reconnect_delay_s):
        self.port, self.reconnect_delay_s = port, reconnect_delay_s
        self.connection, self.status, self.register_wh = None, "Available", 1000
        self.responses, self.start_tags = queue.Queue(), queue.Queue()
        threading.Thread(target=self.keep_connected, daemon=True).start()

    def keep_connected(self):
        headers = {"Authorization": "Basic " + base64.b64encode(f"north:{PASSWORD}".encode()).decode()}
        for _ in range(1000):
            try:
                with connect(
                    f"ws://127.0.0.1:{self.port}/north",
                    subprotocols=["ocpp1.6"],
                    additional_headers=headers,
                    proxy=None,
                ) as connection:
                    connection.send(json.dumps([2, "initial", "StatusNotification", self.build_status(self.status)]))
                    self.connection = connection
                    for text in connection:
                        self.handle_message(json.loads(text))
            except (OSError, WebSocketException):
                pass
            self.connection = None
            time.sleep(self.reconnect_delay_s)

    def handle_message(self, message):
        if message[0] == 2:
            self.connection.send(json.dumps([3, message[1], {"status": "Accepted"}]))
            if message[2] == "RemoteStartTransaction":
                self.start_tags.put(message[3]["idTag"])
        elif message[1] != "initial":
            self.responses.put(message[2])

    def send_call(self, action, payload):
        self.connection.send(json.dumps([2, str(uuid.uuid4()), action, payload]))
        return self.responses.get(timeout=10)

    def build_status(self, status):
        return {"connectorId": 1, "errorCode": "NoError", "status": status}

    def set_status(self, status):
        """An offline station reports `status` when it reconnects."""
        self.status = status
        try:
            self.send_call("StatusNotification", self.build_status(status))
        except (AttributeError, WebSocketException, queue.Empty):
            pass

    def start_transaction(self):
        payload = {
            "connectorId": 1,
            "idTag": self.start_tags.get(timeout=20),
            "meterStart": self.register_wh,
            "timestamp": datetime.now(UTC).isoformat(),
        }
        self.transaction_id = self.send_call("StartTransaction", payload)["transactionId"]
        self.set_status("Charging")

    def stop_transaction(self, energy_wh):
        self.register_wh += energy_wh
        self.send_call(
            "StopTransaction",
            {
                "transactionId": self.transaction_id,
                "meterStop": self.register_wh,
                "reason": "Local",
                "timestamp": datetime.now(UTC).isoformat(),
            },
        )
