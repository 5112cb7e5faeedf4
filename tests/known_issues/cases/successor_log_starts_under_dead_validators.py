"""After one reported destruction, dead validators never count as silent, and `abandon-log` gives them the successor
logs.

Steps: seven chargers validate, five of seven. A flood destroys D, E, F and G. Only F is reported, on the same day. The
office at once publishes an automatic plan of the other six, to which no log can switch. A, B and C go on selling, and
phones reach the office daily. Each day the treasurer runs `abandon-log --blocked`, until it has abandoned the log of A.
`--control` turns automatic plans off, so that the report publishes no plan.

Expected: D, E and G are silent after a week. The decision plans running validators, and eight days later A has sold the
reissued credit in a final entry.
Actual: `validators status` lists no silent validator, and `--blocked` finds no log for two weeks. Then `log_blocked`
says "their validators run". The decision plans no validators, and starts the successor log under the six, of which
three have signed nothing for 15 days. The charger, which sold until then, refuses its drivers' credit until a second
decision.
"""

from outage_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCDEFG")})
    cooperative.top_up("resident", "A", 100)
    cooperative.buy_energy("resident", "A", 5)
    cooperative.exchange_updates(4)
    if is_control:
        cooperative.run_office("validators", "automatic", "off")
    for name in "DEG":
        cooperative.stop_server(name)
    cooperative.destroy_charger("F")

    decision = {}
    while "A" not in [log["charger"] for log in decision.get("logs", [])]:
        require_condition(cooperative.get_day() < 30, f"`abandon-log --blocked` never takes the log of A: {decision}")
        cooperative.buy_energy("resident", "A")
        cooperative.run_days(1, step_days=1)
        silent, alarms = cooperative.list_validators()[0]["silent"], cooperative.list_alarms()
        decision = cooperative.run_office("abandon-log", "--blocked", check=False)
    messages = [alarm["message"] for alarm in alarms if alarm["kind"] == "log_blocked"]
    print(f"day={cooperative.get_day()} silent={silent} new_plans={decision['plans']} log_blocked={messages}")

    cooperative.run_days(6, step_days=1)
    purchase = cooperative.plug_in("resident", "A", "--kwh=1")
    cooperative.run_days(2, step_days=1, round_count=3)
    print(f"refusal={purchase['refusal']} finality={cooperative.run_office('alarms', check=False)['valleys']}")
    sessions = cooperative.get_statement("resident")["sessions"]
    actual = {
        "sells_reissued_credit": bool(purchase["receipt"]),
        "sale_is_final": "A" in [it["charger"] for it in sessions],
    }
    return {"sells_reissued_credit": True, "sale_is_final": True}, actual


run_main(run_case)
