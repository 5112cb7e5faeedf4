"""A wallet never learns of a transfer that it has requested from a distant valley, and shows spending it as a debt.

Steps, without any fault and without a rescue allowance, in a roster of 2,606 chargers. `home` and `work` hold `north`
as certified:
1. `anna` has 5 kWh at `home`, and 40 kWh left at `inn`, in `north`. She removes `inn` from her usual chargers, and her
   wallet hands a request to `home`. `inn` executes it, and a certificate lists the transfer.
2. She buys 30 kWh at `home`, which then holds 15 kWh of hers.
3. She reads her balance at `home` and at `work` on each of six days.
With `--control` both chargers follow `north`.

Expected: "15 kWh at home". Actual: "40 kWh at inn" and "Owed: 25 kWh at home, which the office repays from the next
top-up or from other credit". At her next purchase the wallet orders the 40 kWh from `inn` again. It stays so until she
goes online or to `north`.
"""

from large_roster import run_days, start_large_cooperative
from pruning_cooperative import Cooperative, require_condition, run_script


def check_balance(cooperative: Cooperative, is_control: bool):
    start_large_cooperative(cooperative, "followed" if is_control else "certified")
    cooperative.create_driver("anna", "inn", 40)
    cooperative.top_up_phone("anna", "home", 5)
    run_days(cooperative, 1)
    for usual_chargers in ["inn,home", "home"]:
        cooperative.require_command("phone", "-d", "anna", "usual-chargers", usual_chargers)
    require_condition(cooperative.require_plug_in("anna", "home")["transfers"], "the wallet has ordered nothing")
    run_days(cooperative, 8)
    paid_wh = cooperative.require_plug_in("anna", "home", "--kwh=30")["receipt"]["paid_wh"]
    require_condition(paid_wh == 30_000, f"the transfer has not arrived: {paid_wh=}")
    for _ in range(6):
        run_days(cooperative, 1)
        for name in ["home", "work"]:
            cooperative.require_plug_in("anna", name, "--refresh")
    print(cooperative.require_command("phone", "-d", "anna", "balance"), end="")
    balance = cooperative.require_json("phone", "-d", "anna", "balance")
    expected = {"available": [{"amount_wh": 15_000, "charger": "home"}], "debts": [], "in_transit": []}
    return expected, {key: balance[key] for key in expected}


run_script(check_balance)
