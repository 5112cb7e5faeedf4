"""Adds a charger with a simulated OCPP station to `Cooperative`."""

import subprocess
import time

from cooperative import find_free_port, require_condition


def install_metered_charger(cooperative, name):
    cooperative.install_charger(name, start=False)
    path = cooperative.directory / name / "charger.toml"
    connectors = ", ".join(f"{{ number = {n}, ocpp_id = {n}, maximum_power_w = 900000 }}" for n in (1, 2))
    # The quoted key keeps `set_charger_option` from removing this `listen` line.
    path.write_text(
        path.read_text().replace('meter = "full"', "").replace("session_duration_s = 0\n", "")
        + f'\n[ocpp]\n"listen" = "127.0.0.1:{find_free_port()}"\nsample_interval_s = 1\nstop_latency_s = 0\n'
        + f'stations = [{{ id = "station", password = "correct-horse-1234", connectors = [{connectors}] }}]\n'
    )
    cooperative.start_server(name)
    time.sleep(0.3)
    cooperative.station_processes = getattr(cooperative, "station_processes", [])
    cooperative.station_processes.append(
        subprocess.Popen(
            [cooperative.executable, "charger", f"--config={name}/charger.toml", "simulate-stations"],
            cwd=cooperative.directory,
            env=cooperative.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    # A simulated station exits when its charger does.
    wait_until(
        lambda: get_station_status(cooperative, name)["stations"][0]["connectors"][1]["is_available"], "the station"
    )


def get_station_status(cooperative, name):
    return cooperative.get_charger_status(name)["stations"]


def wait_until(predicate, description, timeout_s=20):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require_condition(time.monotonic() < deadline, f"timeout_s={timeout_s} waiting for {description}")
        time.sleep(0.2)


def start_session(cooperative, phone, charger, energy_kwh, connector=1):
    result = cooperative.plug_in(phone, charger, f"--kwh={energy_kwh}", f"--connector={connector}")
    require_condition(result.get("receipt"), f"charger={charger} sells nothing to phone={phone}: {result}")


def stop_session(cooperative, phone, charger, delay_s=3):
    time.sleep(delay_s)
    cooperative.run_phone(phone, "session", f"127.0.0.1:{cooperative.ports[charger]}", "--stop")
    wait_until(
        lambda: all(session["is_closed"] for session in get_station_status(cooperative, charger)["sessions"]),
        "the stop",
    )
