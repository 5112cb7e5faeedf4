from collections.abc import Iterator
from pathlib import Path

import pytest
from central_process import PASSWORD, CentralProcess
from station import Station, Version
from tooling import build_executable


@pytest.fixture(scope="session")
def central_executable() -> str:
    return build_executable("-p", "cowbridge-stations", "--example", "file_ledger")


@pytest.fixture
def central(central_executable: str, tmp_path: Path) -> Iterator[CentralProcess]:
    process = CentralProcess(central_executable, tmp_path)
    process.start()
    yield process
    process.kill()
    process.port_reservation.close()


@pytest.fixture(params=["1.6", "2.0.1"])
def version(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def station(central: CentralProcess, version: Version) -> Iterator[Station]:
    """A booted station. The test fails if any frame from the central system violates its schema."""
    client = Station(central.get_url(), version, PASSWORD, connector_count=2)
    client.connect()
    assert client.send_boot()["status"] == "Accepted"
    yield client
    client.close()
