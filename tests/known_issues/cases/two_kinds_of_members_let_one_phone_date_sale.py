"""One slow phone chooses the date and price at an unset clock, although three honest members have just visited.

Promise: "no single phone moves it beyond what an honest clock shows" (crates/core/node/src/node/clock.rs).

Steps: two members were enrolled by `enroll-driver` (founding members are of that kind too), and two by `collect`. The
price of A rose from 0.20 to 1.00, 15 days ago. After 20 days off, A restarts with a clock before the founding.
Three honest members buy there. The fourth then buys with a clock that is 18 days slow, and an honest one buys again.
In the control, `collect` enrols all four.

Expected: each 10 kWh cost 10.00. The bug billed 2.00.
"""

from tampering_cooperative import DAY_S, OFFICE, require_condition, run_main


def set_tariff(cooperative, price_minor, *options):
    rates = [f"--price-minor-per-kwh={price_minor}", f"--payout-minor-per-kwh={price_minor // 2}"]
    cooperative.run_office("tariff", "set", "village", *rates, *options)


def enroll_at_desk(cooperative, member):
    cooperative.run_office(
        "import-members", cooperative.write_file("members.csv", f"member_id,name\n{member},{member}\n")
    )
    cooperative.create_phone(member)
    cooperative.plug_in(member, OFFICE)
    cooperative.run_phone(member, "top-up", "request", "--kwh=1", "--charger=A", "--output=request")
    cooperative.run_office("enroll-driver", "request")
    payments = f"reference,member_id,amount\n{member},{member},50.00\n"
    cooperative.run_office("import-payments", cooperative.write_file("payments.csv", payments))
    cooperative.collect_credit(member, "A", f"--member={member}")


def buy_energy(cooperative, phone, energy_kwh):
    result = cooperative.plug_in(phone, "A", f"--kwh={energy_kwh}", "--max-price-minor-per-kwh=100")
    require_condition(result.get("receipt"), f"charger=A sells nothing to phone={phone}: {result}")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    set_tariff(cooperative, 20)
    cooperative.run_office("tariff", "assign", "village", "A")
    set_tariff(cooperative, 100, f"--effective={cooperative.format_date(5)}")
    for member in ["desk1", "desk2"]:
        cooperative.top_up(member, "A", 50) if is_control else enroll_at_desk(cooperative, member)
    for member in ["honest", "slow"]:
        cooperative.top_up(member, "A", 50)
    cooperative.exchange_updates(2)
    cooperative.stop_server("A")
    cooperative.run_days(20, 10)
    cooperative.clock_errors_s |= {"A": -3_650 * DAY_S, "slow": -18 * DAY_S}
    cooperative.advance_clock(0)
    cooperative.start_server("A")
    for phone in ["desk1", "honest", "slow", "desk2"]:
        buy_energy(cooperative, phone, 0.1)
    for phone in ["slow", "honest"]:
        buy_energy(cooperative, phone, 10)
    cooperative.run_days(4)
    sessions = [it for member in ["slow", "honest"] for it in cooperative.get_statement(member)["sessions"]]
    print(f"alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    return {"costs_minor": [1_000, 1_000]}, {
        "costs_minor": [it["cost_minor"] for it in sessions if it["spent_wh"] >= 1_000]
    }


run_main(run_case)
