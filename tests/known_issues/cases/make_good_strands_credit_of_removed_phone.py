"""`make-good-all` gives credit to a removed phone, which then never closes, so its money never returns to the member.

Steps: a member has three phones. `van-2` holds 50 kWh at C, and is removed because the van is sold. C and D are
destroyed. The treasurer abandons the blocked logs, and runs `make-good-all`, as docs/guides/blocked-logs.md says. 80
days pass.
`--control` removes the phone 40 days earlier, so that it is closed before the flood.

Expected: `van-2` is closed, and the other phones and the shared balance have all of the member's 195.00.
Actual: `van-2` is still "removed", with a make-good of 50.00 that no key can collect. The member has 145.00 to use, and
no alarm says so. Without `make-good-all` the phone does close, and its 50.00 return.
"""

from outage_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("bakery", "C", 100)
    cooperative.buy_energy("bakery", "C", 5)
    for phone in ["van-2", "van-3"]:
        cooperative.run_phone(phone, "init", "office/roster")
        cooperative.run_phone(phone, "top-up", "request", "--kwh=1", "--charger=C", "--output=request")
        cooperative.run_office("phones", "add", "bakery", phone, "request", "--output=answer")
        cooperative.run_phone(phone, "top-up", "apply", "answer")
    cooperative.run_office(
        "import-payments", cooperative.write_file("shared.csv", "reference,member_id,amount\nS,bakery,100.00\n")
    )
    for phone in ["van-2", "van-3"]:
        require_condition(cooperative.collect_credit(phone, "C")["amount_wh"] == 50_000, f"phone={phone} has no share")
    cooperative.exchange_updates(3)
    cooperative.run_office("phones", "remove", "bakery/van-2")
    cooperative.run_days(40 if is_control else 4, step_days=2)

    for name in "CD":
        cooperative.destroy_charger(name)
    cooperative.run_office("abandon-log", "--blocked")
    cooperative.run_days(4)
    cooperative.run_office("make-good-all", "--reason=Flood")
    cooperative.run_days(80, step_days=4)

    account = cooperative.run_office("phones", "list", "bakery")
    print(f"account={account} alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    usable_minor = account["balance_minor"] + sum(
        it["credit_minor"] for it in account["phones"] if it["state"] == "active"
    )
    [state] = [it["state"] for it in account["phones"] if it["name"] == "van-2"]
    return {"state": "closed", "usable_minor": 19_500}, {"state": state, "usable_minor": usable_minor}


run_main(run_case)
