"""One account at the limit of 2.1 GWh per charger keeps the office from replacing any later driver's stranded credit.

Steps:
1. A first driver has 2,147,000 kWh at the charger `a`, and 2,000 kWh at `e`. A second one has 50 kWh at `e`, and 5 at
   `a`.
2. `e` is destroyed and retired. Phones exchange updates for 50 days.
With --control the first driver has 2,000,000 kWh at `a`.

Expected: the second driver's 50 kWh are replaced.
Actual: they wait for good. The duty fails each time with "the driver's total at one charger would exceed 2.1 GWh", and
neither that message nor its alarm names the driver. The same failure skips the reissue of vouchers and the seals that
follow.
"""

from limit_cooperative import require_condition, run_main

CHARGERS = ["a", "b", "c", "d", "e"]


def run_case(cooperative, is_control):
    cooperative.use_fake_clock()
    cooperative.found_cooperative({"north": CHARGERS})
    cooperative.run_office("mirror", "mirror")
    for name in CHARGERS:
        cooperative.install_charger(name)
    cooperative.top_up("first", "a", 2_000_000 if is_control else 2_147_000)
    cooperative.top_up("first", "e", 2_000)
    cooperative.top_up("second", "e", 50)
    cooperative.top_up("second", "a", 5)
    cooperative.buy_energy("second", "a", 0.5)
    cooperative.exchange_updates(5)
    cooperative.stop_server("e")
    cooperative.run_office("retire", "e", "--destroyed")
    for _ in range(5):
        cooperative.advance_clock(10)
        cooperative.buy_energy("second", "a", 0.5)
        cooperative.exchange_updates(4)
    statement = cooperative.run_office("statement", "#1")
    require_condition("error" not in statement, f"statement={statement}")
    for server in ["a", "b", "c"]:
        cooperative.plug_in("second", server, "--refresh")
    balance = cooperative.get_balance("second")
    usable_wh = sum(
        credit["amount_wh"] for credit in balance["available"] + balance["in_transit"] if credit["charger"] != "e"
    )
    print(f"run-duties: {cooperative.run_office('run-duties', check=False)}")
    return "the second driver can use 52000 Wh", f"the second driver can use {usable_wh} Wh"


run_main(run_case)
