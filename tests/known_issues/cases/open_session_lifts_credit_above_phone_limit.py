"""A limited phone collects its limit every month without using any, and holds a multiple of it.

Steps: the phone `van` has a monthly limit of 50.00, and 50 kWh at the quiet charger `pass`. In each of three months its
driver pays for all their credit there, takes 0.1 kWh, and leaves. The charger writes the close only for its next
visitor, so the payment becomes final alone. The phone collects its share, and then returns to `pass`.
With `--control` the phone plugs in once more before it leaves, so that the close travels with the payment.

Expected: the phone's credit is at most 50.00. Actual: 99.90, 149.80 and 199.70, all of which it can spend in one month.
"""

from station import Station, wait_until
from tampering_cooperative import OFFICE, require_condition, run_main

VALIDATORS = ["A", "B", "C", "D"]
LIMIT_MINOR = 5_000


def get_credit_minor(cooperative):
    phones = cooperative.run_office("phones", "list", "bakery")["phones"]
    return next(phone["credit_minor"] for phone in phones if phone["name"] == "van")


def collect_share(cooperative):
    cooperative.run_phone("van", "top-up", "request", "--kwh=1", "--charger=pass", "--output=request")
    if "error" not in cooperative.run_office("collect", "request", "--output=answer", check=False):
        cooperative.run_phone("van", "top-up", "apply", "answer")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": VALIDATORS})
    cooperative.install_charger("pass", "--valley=north")
    station = Station(cooperative, "pass")
    cooperative.top_up("bakery", "A", 10)
    cooperative.create_phone("van")
    cooperative.plug_in("van", OFFICE)
    cooperative.run_phone("van", "top-up", "request", "--kwh=1", "--charger=pass", "--output=request")
    cooperative.run_office("phones", "add", "bakery", "van", "request", "--output=answer", "--monthly-limit=50.00")
    cooperative.run_phone("van", "top-up", "apply", "answer")
    cooperative.run_office("phones", "set", "bakery/First phone", "--monthly-limit=0")
    payments = cooperative.write_file("payments.csv", "reference,member_id,amount\nSHARED,bakery,1000.00\n")
    cooperative.run_office("import-payments", payments)
    collect_share(cooperative)
    require_condition(get_credit_minor(cooperative) == LIMIT_MINOR, "the phone has not got its first share")

    credits_minor = []
    for _ in range(3):
        cooperative.advance_clock(31)
        station.report_status("Available")
        result = cooperative.plug_in("van", "pass", "--kwh=400", "--connector=1")
        require_condition(result.get("receipt"), f"the sale has failed: {result}")
        station.start_transaction()
        station.stop_transaction(100)

        def is_closed(result=result):
            cooperative.plug_in("van", "pass")
            return cooperative.get_charger_status("pass")["last_entry"] > result["receipt"]["sequence"]

        if is_control:
            wait_until("the close is written", is_closed)
        cooperative.exchange_updates(4, [*VALIDATORS, OFFICE], phone="van")
        collect_share(cooperative)
        wait_until("the close is written", is_closed)
        cooperative.exchange_updates(4, phone="van")
        credits_minor.append(get_credit_minor(cooperative))
    print(f"credits_minor={credits_minor}")
    return {"excess_minor": 0}, {"excess_minor": max(0, max(credits_minor) - LIMIT_MINOR)}


run_main(run_case)
