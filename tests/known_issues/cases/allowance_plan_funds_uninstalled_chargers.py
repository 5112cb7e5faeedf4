"""During the rollout, `allowance plan` gives most of the signed total to chargers whose keys are still at the office.

Steps, by docs/guides/rollout.md and allowance.md: the roster lists all 1,800 planned chargers, and a pilot valley of 7
is installed. Its members charge for ten days. The treasurer runs `allowance plan --days 10 --sign`. A member with
credit at another charger then asks for 40 kWh. The control's roster lists only the pilot valley.

Expected: the pilot's chargers get the total, and lend the 40 kWh.
Actual: 77% of the caps are at the 1,793 chargers that do not exist yet. A pilot charger lends 23.5 kWh, where the
control's cap is 108 kWh. `--served-percent 99` asks the treasurer to accept a possible loss of 1,167 kWh instead of 249
kWh.
"""

from calendar_cooperative import OFFICE, require_condition, run_main

PILOT = [f"pilot-{index}" for index in range(7)]
REQUEST_KWH = 40


def run_case(cooperative, is_control):
    planned = {f"valley-{v}": [f"planned-{v}-{index}" for index in range(28 + (v < 1))] for v in range(64)}
    cooperative.found_cooperative({"pilot": PILOT, **({} if is_control else planned)})
    for name in PILOT:
        cooperative.install_charger(name)
    for name in PILOT:
        cooperative.top_up(f"phone-{name}", name, 300)
    for _ in range(10):
        cooperative.advance_clock(1)
        for name in PILOT:
            cooperative.buy_energy(f"phone-{name}", name, 10)
        cooperative.exchange_updates(1)
    for _ in range(4):
        cooperative.advance_clock(0.05)
        cooperative.exchange_updates(1)

    print(cooperative.run_command("office", "allowance", "plan", "--served-percent=99", check=False).stdout, end="")
    print(cooperative.run_command("office", "allowance", "plan", "--days=10", "--sign").stdout, end="")
    for _ in range(5):
        cooperative.advance_clock(1.1)
        cooperative.exchange_updates(2)
    rows = cooperative.run_office("allowance", "show")
    rows = rows["chargers"] if isinstance(rows, dict) else rows
    total_wh, pilot_wh = (
        sum(row["cap_wh"] for row in rows if names is None or row["charger"] in names) for names in [None, PILOT]
    )
    require_condition(total_wh > 0, "the plan has signed no cap")
    cooperative.plug_in("phone-pilot-0", OFFICE)
    receipt = cooperative.plug_in("phone-pilot-0", "pilot-1", f"--kwh={REQUEST_KWH}").get("receipt") or {}
    print(f"total_wh={total_wh} pilot_wh={pilot_wh} advanced_wh={receipt.get('advanced_wh', 0)}")

    def describe_result(share, amount_wh):
        return f"the pilot has {share} of the caps, and lends amount_wh={amount_wh}"

    share = "at least 80%" if pilot_wh >= 0.8 * total_wh else f"{pilot_wh / total_wh:.0%}"
    return describe_result("at least 80%", 1000 * REQUEST_KWH), describe_result(share, receipt.get("advanced_wh", 0))


run_main(run_case)
