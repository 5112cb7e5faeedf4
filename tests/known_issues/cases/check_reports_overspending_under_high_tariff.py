"""`sim` and `check` report a violation of promise 4 in a run without faults, if a tariff is three times the base price.

Steps: generate a scenario of 8 chargers, give each the price 300% in `tariffs.csv`, and run `sim` and `check`. The
control uses 200%.

Expected: no check fails. No driver is debited more than the receipt says.
Actual: "FAILED Promise 4: No driver spends more than the signed cap", with "brings delivered_wh to 20901 on a receipt
for paid_wh=20900". Both commands exit with 1.
"""

import csv

from calendar_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    del cooperative.environment["LD_PRELOAD"]
    cooperative.run_command("scenario", "generate", "--chargers=8", "--output-directory=scenario")
    with (cooperative.directory / "scenario/chargers.csv").open(encoding="utf-8-sig") as file:
        names = [row["charger_id"] for row in csv.DictReader(file)]
    percent = 200 if is_control else 300
    rows = "".join(f'0,{name},"{percent}","{percent}"\n' for name in names)
    cooperative.write_file("scenario/tariffs.csv", "time,charger_id,price_percent,night_price_percent\n" + rows)
    replay = cooperative.run_command("sim", "scenario", "--output-directory=run", check=False)
    require_condition(
        (cooperative.directory / "run/ledger.csv").exists(), f"sim has written no record: {replay.stderr}"
    )
    check = cooperative.run_command("check", "scenario", "run", check=False)
    lines = [line.strip() for line in check.stdout.splitlines() if "FAILED" in line or "paid_wh" in line]
    print(*lines, sep="\n")
    is_exercised = any(line.startswith("passed") and "Promise 4" in line for line in check.stdout.splitlines())
    return "exit_code=0 is_promise_4_passed=True", f"exit_code={check.returncode} is_promise_4_passed={is_exercised}"


run_main(run_case)
