"""Unauthenticated requests whose body stalls are never evicted: they lock all members out, and each holds about 170 kB.

Steps: the office has a hard limit of 4,608 open files, and so admits 2,048 connections. From 32 loopback addresses, a
client without any key opens 64 connections each, sends a `POST account` but for the last byte, and then sends nothing.
A member at another address asks for a challenge for 40 s. In the control, the client sends the last byte too.

Expected: the member is served. Actual: every connection of the member is closed unanswered, for the 180 s of
`CONNECTION_TIMEOUT`, and the office has grown by about 350 MB. The default limit of 65,536 connections needs 1,024
addresses, which is one IPv6 /54. By extrapolation the office then holds 11 GB, where a full-size one needs 0.8 GB.
"""

import http.client
import resource
import socket
import time
from contextlib import suppress
from pathlib import Path

from wallet_cooperative import IS_CONTROL, Cooperative, report_result, require_setup

FILE_COUNT, ADDRESS_COUNT, BODY_BYTES = 4_608, 32, 128 * 1_024

resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT, FILE_COUNT))
cooperative = Cooperative(["home"], has_app=True)


def read_memory_mb():
    status = Path(f"/proc/{cooperative.processes['office'].pid}/status").read_text()
    return int(status.split("VmRSS:")[1].split()[0]) // 1_024


def is_member_served(timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        connection = http.client.HTTPConnection(cooperative.get_address("app"), timeout=5)
        with suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/api/v1/challenge", headers={"Connection": "close"})
            if connection.getresponse().status == 200:
                return True
        time.sleep(0.5)
    return False


require_setup(is_member_served(600), "the member server does not answer")
initial_mb, sockets = read_memory_mb(), []
request = f"POST /api/v1/account HTTP/1.1\r\nHost: office\r\nContent-Length: {BODY_BYTES}\r\n\r\n".encode()
for index in range(64 * ADDRESS_COUNT):
    address = ("127.0.0.1", cooperative.ports["app"])
    sockets.append(socket.create_connection(address, 600, (f"127.1.{index % ADDRESS_COUNT}.1", 0)))
    with suppress(OSError):
        sockets[-1].sendall(request + bytes(BODY_BYTES - (not IS_CONTROL)))
is_served = is_member_served(40)
report_result(is_served, "is_served=True", f"is_served={is_served} memory_growth_mb={read_memory_mb() - initial_mb}")
