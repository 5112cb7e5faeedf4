"""A transfer to a valley that the reporting charger holds as certified vanishes from the wallet, which then repeats it.

Steps, without any fault. `home` and `work` hold `south` as certified, as every charger of a large ledger does with
distant valleys, and an overloaded one does at any size:
1. `anna` has 50 kWh at `inn`, and 5 kWh each at `home` and `work`. She plans a stop of 30 kWh at `alp`, in `south`. At
   `home` her wallet hands over a request for `inn`. Another phone carries it there, and `inn` executes it.
2. Another driver moves credit from `inn` to `mill`.
3. Both transfers become final everywhere. `anna` plugs in at `home` and at `work` on three days.
With `--control` both chargers follow `south`.

Expected: a balance of 60 kWh throughout, and 30 kWh moved to `alp`. Actual: the credit that has left `inn` is shown
nowhere. The wallet takes the stop for unfunded, and orders that credit a second time, which then vanishes likewise once
`inn` executes another transfer. The credit is at `alp`, but the driver is left without it at home.
"""

import datetime
import time

from pruning_cooperative import DAY_S, OFFICE, Cooperative, run_script
from pruning_rounds import run_round

NORTH = ["inn", "mill", "ford", "school"]
EAST = ["home", "work"]


def plan_stop(cooperative: Cooperative, phone: str, charger: str) -> None:
    date = datetime.date.fromtimestamp(time.time() + cooperative.clock_offset_s + 13 * DAY_S)
    cooperative.require_command("phone", "-d", phone, "plan", charger, "--kwh=30", f"--date={date}")


def check_balance(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": NORTH})
    cooperative.enroll_charger("alp", "--valley=south")
    for name in EAST:
        cooperative.enroll_charger(name, "--valley=east")
        cooperative.set_configuration(
            name, "valley_states", f'{{ south = "{"followed" if is_control else "certified"}" }}'
        )
    cooperative.start_server(*NORTH, "alp", *EAST, OFFICE)
    cooperative.create_phone("courier")
    run_round(cooperative, "courier")
    for phone in ["anna", "ben"]:
        cooperative.create_driver(phone, "inn", 50)
    for name in EAST:
        cooperative.top_up_phone("anna", name, 5)
    run_round(cooperative, "courier")
    cooperative.require_command("phone", "-d", "anna", "usual-chargers", "home,work,inn")
    plan_stop(cooperative, "anna", "alp")
    cooperative.require_plug_in("anna", "home")
    run_round(cooperative, "courier")
    plan_stop(cooperative, "ben", "mill")
    cooperative.require_plug_in("ben", "inn")
    totals_wh = []
    for _ in range(3):
        for _ in range(2):
            run_round(cooperative, "courier")
        for name in EAST:
            cooperative.require_plug_in("anna", name)
            totals_wh.append(cooperative.require_json("phone", "-d", "anna", "balance")["total_wh"])
    for _ in range(2):
        run_round(cooperative, "courier")
    cooperative.require_command("phone", "-d", "anna", "backup", "anna.backup")
    cooperative.require_command("phone", "-d", "copy", "restore", "anna.backup")
    moved_wh = cooperative.require_plug_in("copy", "alp", "--kwh=60")["receipt"]["paid_wh"]
    return {"min_total_wh": 60_000, "moved_wh": 30_000}, {"min_total_wh": min(totals_wh), "moved_wh": moved_wh}


run_script(check_balance)
