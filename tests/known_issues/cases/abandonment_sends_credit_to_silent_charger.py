"""Abandoning the log of a long silent charger ends its outage for good, so top-ups go to a dead machine again.

Steps: E is switched off for 48 days while its valley sells, so the office announces that it is silent. Its log is
abandoned with a successor, as `abandon-log --blocked` does for every unreported charger. 48 days later a member's
wallet asks for a top-up at E. `--control` abandons no log.

Expected: E is still listed by `outage list`, and the office redirects the top-up.
Actual: "No charger has an outage", and the 30 kWh are placed at E.
"""

from outage_cooperative import require_condition, run_main


def run_sales(cooperative, day_count):
    for _ in range(day_count // 4):
        cooperative.buy_energy("first", "A")
        cooperative.buy_energy("second", "C")
        cooperative.run_days(4, step_days=4)


def list_unavailable_chargers(cooperative):
    return [row["charger"] for row in cooperative.run_office("outage", "list")]


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCDE")})
    for member, charger in [("first", "A"), ("second", "C"), ("third", "E")]:
        cooperative.top_up(member, charger, 100)
        cooperative.buy_energy(member, charger)
    cooperative.exchange_updates(3)
    cooperative.stop_server("E")
    run_sales(cooperative, 48)
    require_condition("E" in list_unavailable_chargers(cooperative), "E is not silent")
    if not is_control:
        cooperative.run_office("abandon-log", "E")
    run_sales(cooperative, 48)

    cooperative.top_up("first", "E", 30)
    placed_wh = sum(
        it["amount_wh"] for it in cooperative.get_wallet_balance("first")["available"] if it["charger"] == "E"
    )
    return {"is_listed": True, "placed_wh": 0}, {
        "is_listed": "E" in list_unavailable_chargers(cooperative),
        "placed_wh": placed_wh,
    }


run_main(run_case)
