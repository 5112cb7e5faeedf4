"""`cluster` and `sim` panic at the end of a run with `--enroll-day`, and write neither a complete record nor a report.

Promise: docs/cluster.md#events-at-the-office (the option adds an enrolment "to any scenario").

Steps: a generated scenario without faults is replayed with `--enroll-day`. A wallet moves credit to the new charger of its valley.
`--control` leaves the option out.

Cause: testing/testbed/src/update_observer.rs:32 records the transfer's destination, which is not in the scenario, and
core/scenario/src/lib.rs:154 indexes the scenario's names with it when `updates.csv` is written.
"""

import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

DAY_S = 86_400
CHARGERS = ["mill", "school", "inn", "ford", "alp"]
DRIVERS = [f"D{index}" for index in range(8)]


def write_table(path, header, rows):
    path.write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]) + "\n")


def write_scenario(directory):
    generator = random.Random(1)
    sales = [
        (generator.randrange(1, 12 * DAY_S), driver, generator.choice(CHARGERS), 2000, 2000)
        for driver in DRIVERS
        for _ in range(60)
    ]
    drain = [
        (day * DAY_S + 60 * index, "D0", name, 0, 0) for day in range(12, 24) for index, name in enumerate(CHARGERS)
    ]
    write_table(directory / "chargers.csv", "charger_id,valley", [(name, "north") for name in CHARGERS])
    write_table(
        directory / "contacts.csv", "time,driver_id,charger_id,requested_wh,delivered_wh", sorted(sales + drain)
    )
    write_table(directory / "topups.csv", "time,driver_id,amount_wh", [(0, driver, 200_000) for driver in DRIVERS])
    write_table(
        directory / "history.csv",
        "time,driver_id,charger_id,delivered_wh",
        [(-DAY_S, driver, "alp", 2000) for driver in DRIVERS],
    )


with tempfile.TemporaryDirectory() as name:
    (scenario := Path(name) / "scenario").mkdir()
    write_scenario(scenario)
    options = [] if "--control" in sys.argv else ["--enroll-day=0.1"]
    arguments = [
        os.environ["COWBRIDGE"],
        "cluster",
        scenario,
        "--max-overlap=0",
        f"--output-directory={name}/run",
        *options,
    ]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=110)
    print("\n".join(result.stderr.strip().splitlines()[:5]))
    print(f"expected: exit_code=0; actual: exit_code={result.returncode}")
    sys.exit(0 if result.returncode == 0 else 1 if "panicked" in result.stderr else 2)
