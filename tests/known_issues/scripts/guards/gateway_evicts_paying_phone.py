"""Connections that only reconnect keep every app from paying at a charger.

Promise: C12 (idle or reconnecting connections cannot evict a paying phone; docs/charger-cost.md#admission: "Connections
that reopen as fast as they are closed delay a driver by about 2 s per 256 of them").

Steps: a visitor with four addresses on the charger's open Wi-Fi starts 1,000 WebRTC connections a second and abandons
each after its first datagram (a STUN binding request of 100 bytes, so 100 kB/s in all). A driver connects to the
gateway as the app does (STUN, DTLS, SCTP; 30 ms per round trip; the app's timeout of 6 s) and pays, three times.
With --control the visitor sends the same datagrams for a fixed set of connections.

Result: no payment gets a connection.

Cause: `RouteTable::insert` (crates/charger/webrtc/src/gateway.rs) holds 64 peers, and a new one evicts the oldest
peer in the phase `Handshake` at once. A phone stays in that phase for five or six round trips, until its channel is
open. There is no grace period as in the charger's own opening pool, and that pool (256) is larger than the gateway's
table, so the charger never evicts first as the comment on MAX_PEER_COUNT assumes.
"""

import threading

from helpers import *
from webrtc_client import encode_binding_request, pay_through_gateway

RATE_PER_S, ADDRESS_COUNT, PAYMENT_COUNT = 1_000, 4, 3

create_office()
create_wallet("phone", "M1")
start_server("bridge")
port = PORTS["bridge"]
if (result := pay_through_gateway("phone", port, find_free_port(), round_trip_s=0.03)) != "paid":
    fail_setup(f"the payment without a visitor failed: {result}")


def send_binding_requests():
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(ADDRESS_COUNT)]
    for index, visitor in enumerate(sockets):
        visitor.bind((f"127.0.0.{10 + index}", 0))
    start = time.monotonic()
    for index in range(60 * RATE_PER_S):
        time.sleep(max(0, start + index / RATE_PER_S - time.monotonic()))
        request = encode_binding_request(f"{index % ADDRESS_COUNT if IS_CONTROL else index:08}")
        sockets[index % ADDRESS_COUNT].sendto(request, ("127.0.0.1", port))


threading.Thread(target=send_binding_requests, daemon=True).start()
time.sleep(0.5)
results = [pay_through_gateway("phone", port, find_free_port(), round_trip_s=0.03) for _ in range(PAYMENT_COUNT)]
report_result(["paid"] * PAYMENT_COUNT, results)
