"""A TCP proxy for one plug-in, which can end it at a chosen byte."""

import select
import socket
import subprocess
from collections.abc import Callable
from contextlib import suppress

from deployment import TIMEOUT_S, Server


def accept_phone(listener: socket.socket, phone: subprocess.Popen[str]) -> socket.socket | None:
    while phone.poll() is None:
        if select.select([listener], [], [], 0.1)[0]:
            return listener.accept()[0]
    return None


def forward_bytes(ends: list[socket.socket], byte_limit: int, interrupt: Callable[[], None]) -> None:
    """Forward both ways until one end closes. After `byte_limit` bytes in all, call `interrupt` and return."""
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while readable := select.select(ends, [], [], TIMEOUT_S)[0]:
        if not (data := readable[0].recv(min(byte_limit, 65_536))):
            return
        ends[1 - ends.index(readable[0])].sendall(data)
        byte_limit -= len(data)
        if byte_limit == 0:
            return interrupt()


def proxy_contact(
    listener: socket.socket,
    phone: subprocess.Popen[str],
    server: Server,
    byte_limit: int,
    interrupt: Callable[[], None],
) -> None:
    if downstream := accept_phone(listener, phone):
        with downstream, suppress(ConnectionError):
            if upstream := server.open_connection():
                with upstream:
                    forward_bytes([downstream, upstream], byte_limit, interrupt)
