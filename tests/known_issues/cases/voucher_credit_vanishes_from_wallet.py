"""A redeemed voucher's credit disappears from the wallet if the next stops are over four days later, and does not come
back.

Steps: a guest has 19 kWh at c1, and redeems a voucher of 20 kWh at the quiet charger c0. Five days later, before any
other phone has left c0, they read their balance at c1 and c2. Then all updates spread for 12 days, in which the guest
buys at c1 three times.
Expected: the wallet shows the 20 kWh at c0 throughout, as the office's statement does.
Actual: they are missing from the first of those contacts to the end, although the redemption is final everywhere. Only
a purchase or a refresh at c0, which the wallet no longer lists, brings them back. --control waits three days.
"""

from fault_cluster import DAY_S, require_success
from fault_scenario import run_scenario


def execute_steps(scenario, is_control):
    scenario.start_cooperative()
    scenario.serve_app()
    scenario.create_phone("guest")
    for charger in ["c1", "c0"]:
        voucher = scenario.issue_vouchers(charger)[0]
        scenario.carry_updates()
        require_success(
            scenario.run_phone(
                "guest", "voucher", "redeem", f"127.0.0.1:{scenario.servers[charger].port}", voucher["url"]
            )
        )
        if charger == "c1":
            scenario.require_purchase("guest", "c1", 1)
    scenario.advance_clock((3 if is_control else 5) * DAY_S)
    for charger in ["c1", "c2"]:
        require_success(scenario.plug_in("guest", charger, "--refresh"))
    totals_wh = [scenario.get_balance("guest")["total_wh"]]
    for _ in range(3):
        scenario.carry_updates(4, DAY_S)
        scenario.require_purchase("guest", "c1", 1)
    scenario.carry_updates()
    balance = scenario.get_balance("guest")
    totals_wh.append(balance["total_wh"])
    office_wh = scenario.require_office("statement", f"#{balance['driver']}")["closing"]["credit_wh"]
    return (
        totals_wh == [39_000, 36_000],
        "totals_wh=[39000, 36000] on days 5 and 18",
        f"totals_wh={totals_wh}, office_wh={office_wh}, available={balance['available']}",
    )


run_scenario(execute_steps)
