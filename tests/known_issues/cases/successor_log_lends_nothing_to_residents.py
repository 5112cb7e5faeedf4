"""While a charger's credit awaits its reissue, its rescue allowance lends nothing against that credit.

Steps: every charger has an allowance of 200 kWh. A resident has all 95 kWh at A. The log of A is abandoned, and the
decision reaches A. Before the reissue, the resident asks A for 5 kWh. `--control` places that credit at B instead.

Expected: an advance of 5 kWh.
Actual: "the driver has no credit at this charger". Such a driver can charge nowhere for the days that the reissue
takes.
"""

from outage_cooperative import OFFICE, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.run_office("allowance", "sign", "--kwh=200")
    home = "B" if is_control else "A"
    cooperative.top_up("resident", home, 100)
    cooperative.buy_energy("resident", home, 5)
    cooperative.exchange_updates(4)
    cooperative.run_office("abandon-log", "A")
    cooperative.exchange_updates(1, [OFFICE, "A"])
    cooperative.collect_credit("resident", home)
    cooperative.plug_in("resident", "A")
    purchase = cooperative.plug_in("resident", "A", "--kwh=5")
    print(f"refusal={purchase.get('refusal')} receipt={purchase.get('receipt')}")
    return {"paid_wh": 5_000}, {"paid_wh": (purchase.get("receipt") or {}).get("paid_wh", 0)}


run_main(run_case)
