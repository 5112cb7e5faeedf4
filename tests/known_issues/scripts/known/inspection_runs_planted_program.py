"""Read-only `charger` commands execute any program in `builds/` of the data directory that they inspect.

Promises U9 and X6: a charger installs only a release that two of three release keys have signed. docs/promises.md admits
the case, and advises to delete `builds` first.

Steps: a stopped charger's directory is copied for inspection. Its `data/builds` has a shell script that only writes a
marker file, and a description with that script's hash. The technician runs `charger status`, `charger export` and
`proof export` on the copy. In the control the description has another hash.

Cause: `Build::find_newest` (crates/charger/charger-service/src/updater/slots.rs) checks the executable only against the
unsigned description beside it, and `build_launch_command` (launcher.rs:75) does so for every command, not only `run`.
"""

from blake3_hash import hash_blake3
from scenarios import *

cooperative = Cooperative(["home"])
cooperative.stop_server("home")
shutil.copytree("home", "suspect", ignore=shutil.ignore_patterns("*.sock"))
marker, builds = Path("marker").resolve(), Path("suspect/data/builds")
builds.mkdir(exist_ok=True)
program = f'#!/bin/sh\necho "uid=$(id -u) arguments=$*" >> {shlex.quote(str(marker))}\n'.encode()
(builds / "a").write_bytes(program)
(builds / "a").chmod(0o700)
digest = hash_blake3(program + b"#" * IS_CONTROL).hex()
description = dict(
    version=[99, 0, 0], blake3=digest, next_keys=None, has_passed=True, age_hours=0, attempt_count=1, failures=[]
)
(builds / "a.json").write_text(json.dumps(description))

for command in ["charger status", "charger export --ledger ledger.csv", "proof export home --output proof"]:
    cooperative.run_command(f"{command} --config suspect/charger.toml", check=False)
executions = marker.read_text().splitlines() if marker.exists() else []
report_result(not executions, "the unsigned program is never executed", f"executions={executions}")
