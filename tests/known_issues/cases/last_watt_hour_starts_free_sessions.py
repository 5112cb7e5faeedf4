"""Under a high tariff, a rest of 1 Wh of credit buys "0 kWh", starts the station, and is never used up.

Steps: a session leaves 1 Wh of credit at A, which then gets a tariff of 2.5 times the base price. The member plugs in
three times. Each time the station gets a remote start, and delivers 200 Wh before its stop. `--control` has a tariff of
1.5 times the base price.

Expected: at most one session starts. Actual: each purchase succeeds with a limit of 0 Wh, is billed 0, and returns the
1 Wh. The member is told that they have paid, instead of `NoEscrow`. A station without charging profiles delivers until
its first sample, each time; and by the code, eight such sessions take the connector out of sale
(crates/charger/stations/src/suspensions.rs).
"""

from outage_cooperative import require_condition, run_main
from station import Station, wait_until
from wallet_steps import get_address, set_tariff


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 1)
    station = Station(cooperative, "A")

    def run_session(energy_wh):
        if not cooperative.plug_in("member", "A", "--kwh=1", "--connector=1")["receipt"]:
            return False
        station.start_transaction()
        station.stop_transaction(energy_wh)

        def has_ended():
            cooperative.run_phone("member", "session", get_address(cooperative, "A"))
            return cooperative.list_receipts("member")[-1]["delivered_wh"] is not None

        return wait_until("the session has closed", has_ended)

    require_condition(run_session(999), "the first purchase is refused")
    require_condition(cooperative.get_wallet_balance("member")["total_wh"] == 1, "the rest is not 1 Wh")
    set_tariff(cooperative, "fast", 150 if is_control else 250)
    cooperative.run_office("tariff", "assign", "fast", "A")
    cooperative.exchange_updates(2)
    cooperative.plug_in("member", "A")
    session_count = sum(run_session(200) for _ in range(3))
    print(f"session_count={session_count} total_wh={cooperative.get_wallet_balance('member')['total_wh']}")
    return 1, max(session_count, 1)


run_main(run_case)
