"""An office that was rebooted without a mirror can never abandon a blocked log, because it awaits the lost validators.

Steps: seven chargers validate, five of seven. A flood cuts D, E, F and G off for good, and a power cut reboots the
office, which has no mirror. Only F is seen destroyed, and "silence never justifies retirement". A, B and C run, and
phones reach the office daily. The treasurer repeats `abandon-log --blocked` every other day for 60 days. Automatic
plans are off, so that the choice of new validators plays no part; with them the result is the same.
`--control` reports all four as destroyed.

Expected: the command plans A, B and C, and closes the lost plan. Those three accept the index, and the sales of A are
booked.
Actual: it does plan and close on day 10. But each call exits with 1, and says "Repeat the command once phones have been
to the validators and back". No sale is booked. Only `--only-office`, or retiring the silent chargers, ends that.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCDEFG")})
    cooperative.top_up("resident", "A", 100)
    cooperative.buy_energy("resident", "A", 5)
    cooperative.exchange_updates(4)
    cooperative.run_office("validators", "automatic", "off")
    for name in "DEFG":
        cooperative.stop_server(name)
    cooperative.reboot_office()
    for name in "DEFG" if is_control else "F":
        cooperative.run_office("retire", name, "--destroyed")
    cooperative.buy_energy("resident", "A", 7)

    spent_wh, has_decided = 0, False
    while cooperative.get_day() < 60 and spent_wh < 12_000:
        cooperative.run_days(2, step_days=1)
        if not has_decided:
            decision = cooperative.run_office("abandon-log", "--blocked", check=False)
            has_decided = (
                "A" in [log["charger"] for log in decision.get("logs", [])] and "A" not in decision["waiting_chargers"]
            )
        spent_wh = cooperative.get_statement("resident")["balance"]["spent_wh"]
    print(
        f"day={cooperative.get_day()} waiting_chargers={decision.get('waiting_chargers')} "
        f"validators={cooperative.list_validators()}"
    )
    return {"booked_wh": 12_000}, {"booked_wh": spent_wh}


run_main(run_case)
