"""One anonymous WebRTC connection stalls the gateway for all apps, also after its visitor has left.

Promises: C12; docs/app.md#interfaces ("messages, window and limits are the same" as on TCP); docs/promises.md (garbage
costs "that contact", and held connections only a delay "while the attacker is in range").

Steps: a visitor with one address makes one connection, sends a one-byte fragment on each of 50,000 SCTP streams (1 MB),
then 80 datagrams of FORWARD TSN chunks (160 kB), and leaves. A driver then connects as the app does, with its timeout
of 6 s, and repeats that until a payment succeeds. With --control the visitor uses 100 streams.

Result: the gateway's thread is busy and answers nobody, while `charger status` and the watchdog see a healthy charger.
The one connection also takes about 1 kB of memory per stream, outside any window, and an address may hold 16.

Cause: `Peer::new` (crates/charger/webrtc/src/peer.rs) accepts all 65,535 streams, although a contact needs one and the
app uses 100. Data on other streams than the current channel is not an error. Each poll, and each FORWARD TSN chunk, then
visits every stream, on the single thread that serves all peers (`Gateway::run` in gateway.rs).
"""

from helpers import *
from webrtc_client import Connection, encode_chunk, pay_through_gateway

STREAM_COUNT = 100 if IS_CONTROL else 50_000

create_office()
create_wallet("phone", "M1")
start_server("bridge")
port = PORTS["bridge"]
if (result := pay_through_gateway("phone", port, find_free_port())) != "paid":
    fail_setup(f"the payment without a visitor failed: {result}")
initial_memory_mb, visitor = read_memory_mb("bridge"), Connection(port, "127.0.0.2")


def wait_for_heartbeat():
    """Returns whether the gateway has handled all earlier datagrams, and still keeps the connection."""
    visitor.send_chunks(encode_chunk(4, 0, struct.pack(">HH", 1, 8) + b"ping"))
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if visitor.find_chunk(5) is not None:
            return True
    return False


visitor.send_chunks(visitor.encode_channel_open(0))
for index, first_stream in enumerate(range(2, STREAM_COUNT, 90)):
    visitor.send_chunks(
        *[visitor.encode_data(stream, 53, b"x", flags=2) for stream in range(first_stream, first_stream + 90)]
    )
    if index % 20 == 0 and not wait_for_heartbeat():
        break
wait_for_heartbeat()
print(f"memory of the charger: {initial_memory_mb} MB before, {read_memory_mb('bridge')} MB with one connection")
for tsn in range(visitor.next_tsn, visitor.next_tsn + 80 * 240, 240):
    visitor.send_chunks(*[encode_chunk(192, 0, struct.pack(">I", tsn + offset)) for offset in range(240)])
visitor.socket.close()

start, failure_count = time.monotonic(), 0
while failure_count < 10 and pay_through_gateway("phone", port, find_free_port()) != "paid":
    failure_count += 1
print(f"waited {time.monotonic() - start:.0f} s after the visitor had left")
report_result(dict(failed_payment_count=0), dict(failed_payment_count=failure_count))
