"""Under a required reserve, a top-up gives a planned stop only part of its credit, although it is three times as large.

Steps: the cooperative requires a reserve of 25%, and lends only at A. A member plans 40 kWh at C for tomorrow, which
fails with that advice, and buys 120 kWh at the desk. `--control` requires no reserve.

Expected: C sells 40 kWh. Actual: it sells 35.7 kWh, while 57 kWh have gone to chargers without a stop. The outlook
becomes `at_office`, so the driver needs a further exchange with the office.
"""

from outage_cooperative import require_condition, run_main
from wallet_steps import list_plans


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.run_office(
        "allowance", "sign", "--kwh=300", "--charger=A", f"--reserve-percent={0 if is_control else 25}"
    )
    cooperative.top_up("member", "A", 4)
    cooperative.run_phone("member", "usual-chargers", "A")
    cooperative.exchange_updates(2)
    cooperative.buy_energy("member", "A", 1)
    plan = cooperative.run_phone("member", "plan", "C", "--kwh=40", f"--date={cooperative.format_date(1)}", check=False)
    require_condition("a top-up funds the stop at once" in plan.stderr, f"output={plan.stdout}{plan.stderr}")
    print(cooperative.run_phone("member", "top-up", "request", "--kwh=120", "--output=request").stdout)
    cooperative.run_office("top-up", "request", "--kwh=120", "--reference=D1", "--output=answer")
    print(cooperative.run_phone("member", "top-up", "apply", "answer").stdout)
    print(f"outlook={list_plans(cooperative, 'member')[0]['outlook']}")
    cooperative.advance_clock(1)
    return 40_000, cooperative.buy_energy("member", "C", 40)["paid_wh"]


run_main(run_case)
