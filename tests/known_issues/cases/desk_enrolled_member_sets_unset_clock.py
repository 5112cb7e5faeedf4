"""A member whose first phone was enrolled by `enroll-driver` counts twice at an unset clock, and chooses the price.

Promise: a charger's time is that of its "last nine members, each counted once" (docs/reference/charger-status.md).

Steps: a driver is enrolled at the desk, is later linked to a member, and gets a further phone. The price of A has risen
from 0.20 to 1.00, 15 days ago. A restarts with a clock before the founding, and an honest member buys there. Both
phones of the first member then buy with clocks that are 18 days slow. In the control, `collect` enrols the first phone.

Expected: each member's 10 kWh cost 10.00. Actual: they cost 2.00.

Cause: crates/core/node/src/node/clock.rs identifies a member by the hash in the key record. The office signs no new key
record when it links a driver to a member, so only the further phone has that hash.
"""

from tampering_cooperative import DAY_S, OFFICE, require_condition, run_main


def set_tariff(cooperative, price_minor, *options):
    rates = [f"--price-minor-per-kwh={price_minor}", f"--payout-minor-per-kwh={price_minor // 2}"]
    cooperative.run_office("tariff", "set", "village", *rates, *options)


def write_request(cooperative, phone):
    cooperative.create_phone(phone)
    cooperative.plug_in(phone, OFFICE)
    cooperative.run_phone(phone, "top-up", "request", "--kwh=1", "--charger=A", "--output=request")


def import_payment(cooperative, reference):
    payments = f"reference,member_id,amount\n{reference},cheat,50.00\n"
    cooperative.run_office("import-payments", cooperative.write_file("payments.csv", payments))


def buy_energy(cooperative, phone, energy_kwh):
    result = cooperative.plug_in(phone, "A", f"--kwh={energy_kwh}", "--max-price-minor-per-kwh=100")
    require_condition(result.get("receipt"), f"charger=A sells nothing to phone={phone}: {result}")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    set_tariff(cooperative, 20)
    cooperative.run_office("tariff", "assign", "village", "A")
    set_tariff(cooperative, 100, f"--effective={cooperative.format_date(5)}")
    cooperative.top_up("honest", "A", 100)
    cooperative.run_office("import-members", cooperative.write_file("members.csv", "member_id,name\ncheat,cheat\n"))
    write_request(cooperative, "first")
    if not is_control:
        cooperative.run_office("enroll-driver", "request")
    import_payment(cooperative, "first")
    cooperative.collect_credit("first", "A", "--member=cheat")
    write_request(cooperative, "second")
    cooperative.run_office("phones", "add", "cheat", "second", "request", "--output=answer")
    cooperative.run_phone("second", "top-up", "apply", "answer")
    import_payment(cooperative, "second")
    cooperative.collect_credit("second", "A")
    cooperative.run_days(20, 10)

    cooperative.stop_server("A")
    cooperative.clock_errors_s |= {"A": -3_650 * DAY_S, "first": -18 * DAY_S, "second": -18 * DAY_S}
    cooperative.advance_clock(0)
    cooperative.start_server("A")
    for phone in ["honest", "first", "second"]:
        buy_energy(cooperative, phone, 0.1)
    for phone in ["first", "honest"]:
        buy_energy(cooperative, phone, 10)
    cooperative.run_days(4)
    sessions = [it for member in ["cheat", "honest"] for it in cooperative.get_statement(member)["sessions"]]
    print(f"alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    costs_minor = [it["cost_minor"] for it in sessions if it["spent_wh"] >= 1_000]
    return {"costs_minor": [1_000, 1_000]}, {"costs_minor": costs_minor}


run_main(run_case)
