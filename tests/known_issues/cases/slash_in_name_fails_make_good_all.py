"""`make-good-all` fails for everybody if the name of one stopped charger continues that of another with a slash.

Steps: the chargers `Lenz` and `Lenz/West` are destroyed, and their logs are abandoned. A member has 50 kWh at
`Lenz/West`.
`--control` names it `Lenz-West`.

Expected: 50 kWh are compensated.
Actual: 'amount_wh=50000 exceeds the uncompensated_wh=0 in doubt at charger="Lenz"', and nothing is recorded.
"""

from outage_cooperative import COURIER, OFFICE, run_main


def run_case(cooperative, is_control):
    names = ["mill", "inn", "Lenz", "Lenz-West" if is_control else "Lenz/West"]
    roster = cooperative.write_file(
        "chargers.csv", "charger_id,valley\n" + "".join(f"{name},north\n" for name in names)
    )
    cooperative.run_office("init", roster)
    cooperative.run_office("set-price", "--currency=CHF", "--price-minor-per-kwh=100", "--payout-minor-per-kwh=50")
    cooperative.start_server(OFFICE)
    cooperative.run_phone(COURIER, "init", "office/roster")
    for index, name in enumerate(names):
        cooperative.run_office("enroll-charger", name, f"--output-directory=machine-{index}")
        cooperative.start_server(f"machine-{index}")
    cooperative.top_up("member", names[3], 50)
    cooperative.exchange_updates(2)
    cooperative.run_office("activate-format", "--force", check=False)
    for index in [2, 3]:
        cooperative.stop_server(f"machine-{index}")
        cooperative.run_office("retire", names[index], "--destroyed")
    cooperative.run_office("abandon-log", "--blocked")
    summary = cooperative.run_office("make-good-all", "--reason=Flood", check=False)
    print(f"summary={summary}")
    compensated_wh = {row["charger"]: row["compensated_wh"] for row in cooperative.run_office("stranded")}
    return {names[3]: 50_000}, compensated_wh


run_main(run_case)
