"""`office mirror` and `office backup` write into a backup, so the plaintext treasury lands beside the encrypted one.

Steps: `office backup stick`, then `office mirror stick/mirror` and `office backup stick/next`. The control names
directories beside the backup.

Expected: both are refused, like any other output inside a backup, and the backup is unchanged.
Actual: both succeed, and the backup's directory holds the members' names in plaintext. Deleting that backup in the
usual rotation also deletes the newer backup and the mirror.
"""

from pathlib import Path

from operator_cooperative import IS_CONTROL, Cooperative, report_result, require_condition

cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office("backup stick")
files = set(Path("stick").rglob("*"))
parent = "." if IS_CONTROL else "stick"
exit_codes = [
    cooperative.run_office(f"{command} {parent}/{name}", check=False).returncode
    for command, name in [("mirror", "mirror"), ("backup", "next")]
]
require_condition(not IS_CONTROL or exit_codes == [0, 0], f"exit_codes={exit_codes}")
new_files = [path for path in set(Path("stick").rglob("*")) - files if path.is_file()]
has_plaintext = any(b"Member M1" in path.read_bytes() for path in new_files)
report_result(
    {"new_file_count": 0, "has_plaintext": False}, {"new_file_count": len(new_files), "has_plaintext": has_plaintext}
)
