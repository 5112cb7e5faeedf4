"""`plug-in --max-price-minor-per-kwh` pays any base price, unless the wallet holds a tariff's record.

Steps: at a base price of 1.00, a member buys with a limit of 0.10. `--control` first signs a tariff that no charger
has.

Expected: nothing is paid. Actual: 3 kWh are paid at 1.00, with exit code 0 and no warning.
"""

from outage_cooperative import run_main
from wallet_steps import set_tariff


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    if is_control:
        set_tariff(cooperative, "unused", 150)
    cooperative.top_up("member", "A", 100)
    cooperative.plug_in("member", "A", "--kwh=3", "--max-price-minor-per-kwh=10")
    paid_wh = [receipt["paid_wh"] for receipt in cooperative.list_receipts("member")]
    cooperative.buy_energy("member", "A", 1)
    return [], paid_wh


run_main(run_case)
