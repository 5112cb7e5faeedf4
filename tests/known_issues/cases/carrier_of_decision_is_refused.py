"""The driver whose phone brings the decision to a charger is refused, and told that it is convicted or retired.

Steps: the treasurer abandons the log of A. A member buys a new top-up for A, drives there, and asks for energy.
`--control` lets another phone bring the decision first.

Expected: a receipt, in either log.
Actual: the refusal "the charger has been convicted of misbehaviour or retired". A second attempt succeeds.
"""

from outage_cooperative import OFFICE, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.run_office("abandon-log", "A")
    cooperative.top_up("member", "A", 50)
    if is_control:
        cooperative.exchange_updates(1, [OFFICE, "A"])
    purchase = cooperative.plug_in("member", "A", "--kwh=5")
    print(f"refusal={purchase.get('refusal')} error={purchase.get('error')}")
    return {"paid_wh": 5_000}, {"paid_wh": (purchase.get("receipt") or {}).get("paid_wh", 0)}


run_main(run_case)
