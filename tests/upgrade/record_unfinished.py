"""Stops a cooperative in the middle of everything, and archives its files. `scripts/record-release` runs this."""

import json
import shutil
import time
from dataclasses import asdict
from datetime import date, timedelta

from cooperative import ANY_PORT, STATION_PASSWORD, Cooperative
from recording import record_cooperative
from station import Station, Transaction


def top_up(cooperative: Cooperative, phone: str, charger: str, amount_kwh: int) -> None:
    cooperative.create_phone(phone)
    options = [f"--kwh={amount_kwh}", f"--charger={charger}", f"--output={phone}.request"]
    cooperative.run_command("phone", "-d", phone, "top-up", "request", *options)
    cooperative.run_office("enroll-driver", f"{phone}.request")
    cooperative.answer_request(phone, "top-up", f"--kwh={amount_kwh}", f"--reference={phone}")


def convict_charger(cooperative: Cooperative) -> None:
    """Enrol C4 and fork its log. The office has not heard of the proof."""
    cooperative.run_office("enroll-charger", "C4", "--valley=Upper", "--output-directory=C4", f"--listen={ANY_PORT}")
    shutil.copytree(
        cooperative.directory / "C4", cooperative.directory / "twin", ignore=shutil.ignore_patterns("binding")
    )
    top_up(cooperative, "stranded", "C4", 50)
    shutil.copytree(cooperative.directory / "stranded", cooperative.directory / "clone")
    for phone, name, amount_kwh in [("stranded", "C4", 10), ("clone", "twin", 20)]:
        cooperative.start_charger(name)
        cooperative.plug_in(phone, name, f"--kwh={amount_kwh}")
        cooperative.stop_process(name)
    for phone in 2 * ["stranded", "clone"]:
        cooperative.plug_in(phone, "C1")
    cooperative.run_command("proof", "export", "C4", "--config=C1/charger.toml", "--output=proof")


def leave_advance_unpaid(cooperative: Cooperative) -> None:
    """The repayment order is in the log of C1, and has not reached C2."""
    assert cooperative.plug_in("debtor", "C1", "--kwh=8")["receipt"]["advanced_wh"] == 8_000


def leave_transfer_in_transit(cooperative: Cooperative) -> None:
    arrival = date.today() + timedelta(days=10)
    cooperative.run_command("phone", "-d", "traveller", "plan", "C1", "--kwh=20", f"--date={arrival}")
    for name in ["C3", "C1"]:
        cooperative.plug_in("traveller", name)


def write_snapshot(cooperative: Cooperative) -> int:
    """Sell until C1 has a snapshot, which then holds the proof, the debt and the transfer. Return the sale count."""
    sale_count = 0
    while not (cooperative.directory / "C1/data/snapshot").exists():
        cooperative.plug_in("regular", "C1", "--kwh=1")
        sale_count += 1
    return sale_count


def leave_session_open(cooperative: Cooperative) -> Transaction:
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", "1.6", STATION_PASSWORD)
    station.connect()
    station.send_boot()
    cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")
    transaction = station.send_start(station.wait_for_remote_start())
    station.send_status(1, "Charging")
    station.send_reading(transaction, transaction.start_wh + 20)
    return transaction


def run_until_upgrade(cooperative: Cooperative) -> None:
    cooperative.run_office("allowance", "sign", "--kwh=30")
    cooperative.fund_phone()
    for phone, charger, amount_kwh in [("debtor", "C2", 40), ("traveller", "C3", 20), ("regular", "C1", 3_000)]:
        top_up(cooperative, phone, charger, amount_kwh)
    cooperative.start_all(has_station=True)
    cooperative.spread_updates()
    cooperative.stop_process("office")
    convict_charger(cooperative)
    leave_advance_unpaid(cooperative)
    leave_transfer_in_transit(cooperative)
    sale_count = write_snapshot(cooperative)
    assert sale_count > 0
    state = {"sale_count": sale_count, "transaction": asdict(leave_session_open(cooperative)), "time": int(time.time())}
    cooperative.write_file("state.json", json.dumps(state))


if __name__ == "__main__":
    record_cooperative(run_until_upgrade)
