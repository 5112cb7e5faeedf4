"""A declared outage moves a guest's credit to another charger, from where it can never return.

Steps: a guest redeems a voucher of 50 kWh at `inn`, and charges 10 kWh. The treasurer declares an outage of eleven days
at `inn`. Three days after its end the guest returns, and asks for 5 kWh. With `--control` no outage is declared.

Expected: `inn` sells 5 kWh from the guest's 40 kWh.
Actual: the office has recalled the 40 kWh and granted them to a charger that the guest has never visited. The wallet
shows "40 kWh at inn" until the guest is refused there. A guest's wallet sends no transfer orders and a charger takes
none from it, so the credit stays away for good.
"""

import datetime

from money_cooperative import DAY_S, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative()
    cooperative.fund_member("M1", "40.00", "inn")
    cooperative.run_office(
        "vouchers", "issue", "inn", "--seller=Inn", "--count=1", "--value=20.00", "--output=codes.csv"
    )
    cooperative.create_phone("guest")
    cooperative.run_phone("guest", "voucher", "add", cooperative.read_csv("codes.csv")[0]["url"])
    cooperative.buy_energy("guest", "inn", 10)
    cooperative.exchange_updates(4)
    if not is_control:
        start, end = [datetime.date.fromtimestamp(cooperative.get_time() + days * DAY_S) for days in [10, 20]]
        cooperative.run_office("outage", "declare", "inn", f"--from={start}", f"--to={end}")
    for day in range(1, 25):
        cooperative.advance_clock(DAY_S)
        if not 10 <= day <= 21:
            cooperative.plug_in("M1", "inn", "--kwh=1")
        cooperative.exchange_updates(2)
    result = cooperative.plug_in("guest", "inn", "--kwh=5")
    actual = {"paid_wh": (result.get("receipt") or {}).get("paid_wh"), "refusal": result.get("refusal")}
    return {"paid_wh": 5_000, "refusal": None}, actual


if __name__ == "__main__":
    run_main(run_case)
