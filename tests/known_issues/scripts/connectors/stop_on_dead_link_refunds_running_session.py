"""If the link dies silently after the remote start, a stop refunds the whole payment while the car charges on.

Promise S9 ("loses its link in a session: the session stays open"). S3 refunds only a stop before the start.

Steps: a driver pays for 1.5 kWh, and the station accepts the remote start. Its cable then fails: a proxy stops
forwarding, without closing the connection. The car is plugged in and charges. The phone still shows "waiting for the
car", so the driver presses Stop. The link returns after 20 s, and the station sends its queue. With --control the charger
sees the connection close at once.

Cause: `expire_sessions` (crates/charger/stations/src/central_system.rs:244) closes the session at 0 Wh as soon as a
link from before the remote start exists, without any round trip. A dead link is noticed only after 60 s.
"""

import select

from station_helpers import *

site = Site()
listener, is_forwarding = socket.create_server(("127.0.0.1", find_free_port())), threading.Event()
charger_port, site.station_port = site.station_port, listener.getsockname()[1]


def forward_bytes(client):
    with client, socket.create_connection(("127.0.0.1", charger_port)) as server:
        while True:
            for source in select.select([client, server], [], [])[0]:
                is_forwarding.wait()
                if not (data := source.recv(65536)):
                    return
                (server if source is client else client).sendall(data)


def accept_connections():
    while True:
        threading.Thread(target=forward_bytes, args=[listener.accept()[0]], daemon=True).start()


is_forwarding.set()
threading.Thread(target=accept_connections, daemon=True).start()
station = Station(site, car_power_w=MAXIMUM_POWER_W * 9 // 10)
site.send_payment(1_500)
require_condition(lambda: station.remote_start, "the remote start")
time.sleep(0.5)
station.set_link(False) if IS_CONTROL else is_forwarding.clear()
station.plug_in()
time.sleep(3)
site.request_stop()
time.sleep(17)
is_forwarding.set()
station.set_link(True)
require_condition(lambda: not station.transaction and not station.queue, "the end of the transaction")
billed_wh, delivered_wh = site.wait_for_close(), station.get_delivered_wh()
report_result(
    billed_wh is not None and billed_wh >= min(delivered_wh, 1_500) - 5,
    f"billed_wh={min(delivered_wh, 1_500)}",
    f"billed_wh={billed_wh} delivered_wh={delivered_wh} {site.describe_losses()}",
)
