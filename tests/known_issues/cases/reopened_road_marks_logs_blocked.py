"""On the day on which a declared road opens, the logs that waited for it count as blocked, and `--blocked` abandons
them.

Steps: the seven validators stand on both sides of a pass, whose season of 30 days is declared. Both sides sell and
wait, and no alarm is raised. The pass opens on the declared date, and the first phone from behind it reaches the
office. No charger has failed. `--control` lets that phone first go back and forth until everything is final.

Expected: no `log_blocked`, and nothing to abandon; the sales become final with the next trips.
Actual: `log_blocked` says that the validators "do not vote. Repair, install or upgrade those", and `abandon-log
--blocked` takes the log of a running charger, which cannot be undone. On real traffic that state lasts for days.
"""

from outage_cooperative import OFFICE, require_condition, run_main

NEAR, FAR = list("ABCD"), list("EFG")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"lower": NEAR, "upper": FAR})
    season = f"{cooperative.format_date(4)},{cooperative.format_date(34)}"
    cooperative.run_office(
        "roads", "import", cooperative.write_file("roads.csv", f"road,valley,closes,opens\nPass,upper,{season}\n")
    )
    cooperative.top_up("near", "A", 100)
    cooperative.top_up("far", "E", 100)
    cooperative.run_days(4, step_days=1)
    for _ in range(30):
        cooperative.buy_energy("near", "A")
        cooperative.buy_energy("far", "E")
        cooperative.exchange_updates(1, [*NEAR, OFFICE])
        cooperative.exchange_updates(1, FAR, phone="far")
        cooperative.advance_clock(1)
    require_condition(cooperative.list_alarms() == [], f"alarms during the closure: {cooperative.list_alarms()}")

    cooperative.exchange_updates(1, [*FAR, OFFICE], phone="far")
    if is_control:
        cooperative.exchange_updates(4, phone="far")
    messages = [alarm["message"] for alarm in cooperative.list_alarms() if alarm["kind"] == "log_blocked"]
    preview = cooperative.run_office("abandon-log", "--blocked", "--dry-run", check=False)
    print(f"log_blocked={messages}")
    cooperative.exchange_updates(6, phone="far")
    require_condition(cooperative.count_pending_entries() == 0, "the logs are blocked indeed")
    actual = {"alarm_count": len(messages), "abandoned": [log["charger"] for log in preview.get("logs", [])]}
    return {"alarm_count": 0, "abandoned": []}, actual


run_main(run_case)
