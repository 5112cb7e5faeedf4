"""Browsers leave their connections open. The member API must serve new ones all the same."""

from http.client import HTTPConnection

import pytest
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

CHALLENGE_BYTE_COUNT = 40


@pytest.mark.parametrize("address_count", [1, 250])
def test_idle_connections_give_way(cooperative: Cooperative, address_count: int) -> None:
    cooperative.enable_app()
    # This leaves 256 connections.
    cooperative.wrap_executable("ulimit -n 1024")
    cooperative.start_office()
    address = cooperative.wait_for_event("office", "serving the app")["address"]
    connections = []
    for index in range(500):
        connections.append(HTTPConnection(address, source_address=(f"127.1.0.{1 + index % address_count}", 0)))
        connections[-1].request("GET", "/api/v1/challenge")
        assert len(connections[-1].getresponse().read()) == CHALLENGE_BYTE_COUNT
