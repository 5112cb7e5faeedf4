"""`charger export --bundle` writes into an office's backup, and replaces its files.

Steps: the office is backed up. A charger exports its bundle to backup/manifest. `--control` uses `--ledger` instead.

Expected: a refusal, and an unchanged backup. Actual: exit code 0, and the backup no longer restores.
"""

from pathlib import Path

from operator_cooperative import IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.enroll_charger("alder")
cooperative.run_office("backup backup")
manifest = Path("backup/manifest").read_bytes()
option = "--ledger" if IS_CONTROL else "--bundle"
cooperative.run_command(f"charger export --config alder/charger.toml {option} backup/manifest", check=False)
report_result({"is_changed": False}, {"is_changed": Path("backup/manifest").read_bytes() != manifest})
