"""After a transfer from a distant valley, a wallet ignores its destination's row, and shows later credit twice.

Steps, without any fault, in a roster of 2,606 chargers. `home` and `work` hold `north` as certified:
1. `anna` has 40 kWh at `inn`, in `north`, and 20 kWh at `home`. She makes `work` her usual charger, and her wallet
   hands a request for `inn` to `home`.
2. At `inn` she sees that the credit has arrived at `work`. She makes `home` her usual charger, and her wallet hands
   over a request for `work`.
3. That transfer becomes final. She buys 1 kWh at `home` on each of six days.
With `--control` both chargers follow `north`.

Expected: after each purchase, the wallet shows what she has bought less what she has spent. Actual: for two days it
shows 117 kWh instead of 58, with the second transfer both at `home` and in transit. Four days after her visit at `inn`
the total is right again, and the wallet shows a false debt instead.
"""

from large_roster import run_days, start_large_cooperative
from pruning_cooperative import Cooperative, require_condition, run_script

MAX_WAITING_DAYS = 8


def hand_over_orders(
    cooperative: Cooperative, usual_charger: str, charger: str, expected_route: tuple[str, str]
) -> None:
    cooperative.require_command("phone", "-d", "anna", "usual-chargers", usual_charger)
    routes = [(it["source"], it["destination"]) for it in cooperative.require_plug_in("anna", charger)["transfers"]]
    require_condition(expected_route in routes, f"the wallet has ordered {routes} instead of {expected_route}")


def check_balance(cooperative: Cooperative, is_control: bool):
    start_large_cooperative(cooperative, "followed" if is_control else "certified")
    cooperative.create_driver("anna", "inn", 40)
    cooperative.top_up_phone("anna", "home", 20)
    run_days(cooperative, 1)
    cooperative.buy_energy("anna", "home", kwh=1)
    cooperative.require_command("phone", "-d", "anna", "usual-chargers", "inn,home")
    hand_over_orders(cooperative, "work", "home", ("inn", "work"))
    for _ in range(MAX_WAITING_DAYS):
        run_days(cooperative, 1)
        if any(
            row["operation"] == "transfer_out"
            for row in cooperative.export_ledger("mill")
            if row["charger_id"] == "inn"
        ):
            break
    cooperative.require_plug_in("anna", "inn", "--refresh")
    hand_over_orders(cooperative, "home", "inn", ("work", "home"))
    run_days(cooperative, 2)
    true_wh, errors_wh = 59_000, []
    for _ in range(6):
        true_wh -= cooperative.require_plug_in("anna", "home", "--kwh=1")["receipt"]["paid_wh"]
        balance = cooperative.require_json("phone", "-d", "anna", "balance")
        errors_wh.append(balance["total_wh"] - true_wh)
        run_days(cooperative, 1)
    print("last balance:", balance)
    return {"errors_wh": [0] * 6}, {"errors_wh": errors_wh}


run_script(check_balance)
