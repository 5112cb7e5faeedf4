"""`cowbridge check` reports reversed finality on a run without faults whose drain is short.

Promise T1: `check` fails on a violated promise. A short drain must fail the two liveness checks (docs/scenarios.md), but no
charger has reversed anything.

Steps: generate a scenario with two drain days, and run `sim` and `check`. The control has 12 drain days.

Cause: `ledger.csv` is the first charger's ledger (crates/testing/testbed/src/sim.rs:385), and `finality_never_reversed` takes
an entry that is final elsewhere, and not yet there, for a reversed one.
"""

from cooperative import *

with tempfile.TemporaryDirectory() as directory:
    for command in [
        f"scenario generate --seed 2 --drain-days {12 if IS_CONTROL else 2} --output-directory scenario",
        "sim scenario --threads 1 --output-directory run",
        "check scenario run --json",
    ]:
        result = subprocess.run([BINARY, *command.split()], cwd=directory, capture_output=True, text=True)
require_setup(result.stdout, f"check printed {result.stderr!r}")
check = next(check for check in json.loads(result.stdout)["checks"] if check["name"] == "finality_never_reversed")
report_result(
    check["status"] != "failed",
    "finality_never_reversed does not fail",
    f"status={check['status']} {check['examples'][:1]}",
)
