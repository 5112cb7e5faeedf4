"""`takes_earnings` leaves the automatic correction for a closed period with the host of its sales.

Promise: docs/reference/hosts.md: the correction `HOST-RATE-N` is due to the host whose closed sales earned too little.

Steps, on 0.5.0: a host with a rate of 0.36 and two chargers sells 100 kWh at each. The name is corrected in two
imports, and period 1 pays 60.00. `mill` changes hands at the close. The office is upgraded, and books 6.00 for each
charger. The treasurer then enters the new host of `mill` with `takes_earnings`, since period 2 is all theirs. With
`--control` that import precedes the upgrade.

Expected: Mountain Inn gets 72.00 in all, and the new host, who has sold nothing, gets nothing.
"""

import os
from collections import Counter

from money_cooperative import DAY_S, OFFICE, run_main


def run_case(cooperative, is_control):
    def import_hosts(rows):
        path = cooperative.write_file("hosts.csv", f"charger_id,payee,takes_earnings\n{rows}\n")
        cooperative.run_office("import-chargers", path)
        cooperative.advance_clock(600)

    new_executable, cooperative.executable = cooperative.executable, os.environ["COWBRIDGE_0_5_0"]
    cooperative.found_cooperative()
    import_hosts("mill,Mountan Inn,\npass,Mountan Inn,")
    cooperative.run_office("tariff", "set-host-rate", "Mountan Inn", "--payout-minor-per-kwh=36")
    cooperative.advance_clock(3_600)
    for charger in ["mill", "pass"]:
        cooperative.fund_member("M1", "40.00", charger)
        cooperative.buy_energy("M1", charger, 100)
    cooperative.finalize_sessions("M1", 2)
    cooperative.advance_clock(3_600)
    for charger in ["mill", "pass"]:
        import_hosts(f"{charger},Mountain Inn,yes")
    cooperative.run_office("close-period")
    cooperative.advance_clock(DAY_S)
    if is_control:
        import_hosts("mill,Dairy,yes")
    cooperative.stop_server(OFFICE)
    cooperative.executables[OFFICE] = new_executable
    cooperative.start_server(OFFICE)
    cooperative.exchange_updates(1)
    if not is_control:
        import_hosts("mill,Dairy,yes")
    cooperative.run_office("close-period")
    totals_minor = Counter()
    for period in [1, 2]:
        for payout in cooperative.run_office("payouts", f"--period={period}"):
            totals_minor[payout["payee"]] += payout["payable_minor"]
    print(f"alarms={[alarm['kind'] for alarm in cooperative.run_office('alarms', check=False)['alarms']]}")
    return {"Mountain Inn": 7_200}, dict(+totals_minor)


run_main(run_case)
