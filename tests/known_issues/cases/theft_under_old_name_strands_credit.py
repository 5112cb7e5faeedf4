"""`retire NAME#INDEX --stolen` excludes the charger for good but never retires it, so its credit is never replaced.

Steps: the log of A is abandoned, and the member's 95 kWh are reissued. A is stolen. The treasurer reports it under the
name that its receipts and payouts show, `A#0`. If that is refused, they report `A`. 60 days pass. `--control` reports
`A` at once.

Expected: the 95 kWh are replaced at another charger.
Actual: the command succeeds, and the key changes. The credit stays at the stolen charger, and no alarm is raised.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCDE")})
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 5)
    cooperative.exchange_updates(4)
    cooperative.run_office("abandon-log", "A")
    cooperative.run_days(6)
    cooperative.stop_server("A")
    if is_control or "error" in cooperative.run_office("retire", "A#0", "--stolen", check=False):
        cooperative.run_office("retire", "A", "--stolen")
    cooperative.run_days(60, step_days=4)
    grants = cooperative.get_statement("member")["grants"]
    print(f"alarms={cooperative.list_alarms()}")
    return {"replaced_wh": 95_000}, {"replaced_wh": sum(it["amount_wh"] for it in grants if it["stranded_at"] == "A")}


run_main(run_case)
