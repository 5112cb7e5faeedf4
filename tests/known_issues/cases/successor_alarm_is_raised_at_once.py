"""`retirement_delayed` comes with the decision instead of ten days later, and advises retiring a healthy charger.

Steps: the office signs no top-up for 12 days, as in a small cooperative, or one whose members all pay at the start of
the month. The treasurer abandons the log of A. `--control` books a top-up just before that.

Expected: no alarm on that day.
Actual: "The sales and the credit of an abandoned log wait ... If it is gone, retire it ... run `office abandon-log A`
once more". Both remedies are irreversible.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 100)
    for _ in range(6):
        cooperative.buy_energy("member", "A")
        cooperative.run_days(2)
    if is_control:
        cooperative.top_up("member", "B", 10)
    cooperative.run_office("abandon-log", "A")
    cooperative.run_office("run-duties")
    messages = [alarm["message"] for alarm in cooperative.list_alarms() if alarm["kind"] == "retirement_delayed"]
    print(f"messages={messages}")

    # The alarm must still come when it is due.
    cooperative.stop_server("A")
    cooperative.run_days(14)
    is_raised_later = "retirement_delayed" in [alarm["kind"] for alarm in cooperative.list_alarms()]
    return {"on_day_0": False, "on_day_14": True}, {"on_day_0": bool(messages), "on_day_14": is_raised_later}


run_main(run_case)
