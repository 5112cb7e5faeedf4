"""A store that release 0.4.0 has written goes through every valley state."""

import os
import re
from pathlib import Path

from cooperative import CHARGERS, Cooperative
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

FOLLOWER = "F"


def test_store_of_release_0_4_0_keeps_its_ledger_in_every_valley_state(
    cowbridge_executable: str, tmp_path: Path
) -> None:
    if "COWBRIDGE_0_4_0" not in os.environ:
        report_missing_tool("an executable of release 0.4.0 in COWBRIDGE_0_4_0")
    cooperative = Cooperative(os.environ["COWBRIDGE_0_4_0"], tmp_path)
    config_path = tmp_path / FOLLOWER / "charger.toml"

    def restart_charger(name: str) -> None:
        cooperative.stop_process(name)
        cooperative.start_process(name, "charger", "run", f"--config={name}/charger.toml")
        cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]

    def carry_updates() -> None:
        for name in 5 * [*CHARGERS, FOLLOWER, "office"]:
            cooperative.plug_in("courier", name)

    def sell_sessions(session_count: int) -> None:
        for _ in range(session_count):
            assert cooperative.plug_in("phone", "C0", "--kwh=0.1")["receipt"]
        carry_updates()

    def export_ledger(name: str, *options: str) -> str:
        cooperative.run_command("charger", f"--config={name}/charger.toml", "export", "--ledger=ledger.csv", *options)
        return (tmp_path / "ledger.csv").read_text()

    try:
        cooperative.run_office(
            "enroll-charger", FOLLOWER, "--valley=remote", f"--output-directory={FOLLOWER}", "--listen=127.0.0.1:0"
        )
        cooperative.fund_phone()
        cooperative.start_all()
        cooperative.start_charger(FOLLOWER)
        carry_updates()
        sell_sessions(70)
        old_ledger = export_ledger(FOLLOWER)
        assert old_ledger.count(",payment,") == 70

        cooperative.executable = cowbridge_executable
        cooperative.stop_process("office")
        cooperative.start_office()
        for name in [*CHARGERS, FOLLOWER]:
            restart_charger(name)
        assert export_ledger(FOLLOWER) == old_ledger
        carry_updates()
        cooperative.run_office("activate-format", "--force")
        carry_updates()

        config = config_path.read_text()
        for state in ["followed", "certified", "followed", "applied"]:
            held_rows = set(export_ledger(FOLLOWER, "--allow-incomplete").splitlines())
            config_path.write_text(f'valley_states = {{ Upper = "{state}" }}\n{config}')
            restart_charger(FOLLOWER)
            sell_sessions(2)
            status = cooperative.run_command("charger", f"--config={config_path}", "status")
            assert re.search(f"{state}: .*Upper", status), status
            if state == "certified":
                assert held_rows <= set(export_ledger(FOLLOWER, "--allow-incomplete").splitlines())
            else:
                assert export_ledger(FOLLOWER) == export_ledger("C0")
        assert export_ledger(FOLLOWER).count(",payment,") == 78
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
