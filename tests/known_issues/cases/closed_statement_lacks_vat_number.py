"""A statement that release 0.5.0 has closed without the VAT number of a renamed host is never replaced or corrected.

Steps, on 0.5.0: a host with a VAT number sells 100 kWh. The treasurer corrects the name with `takes_earnings`, and
closes period 1. After the upgrade they confirm the renaming with `is_renamed`, and close period 2. With `--control` the
row that corrects the name repeats the number.

Expected: the host's statements with that number show 2.25 of VAT in all.
Actual: they show none, and the journal never claims that input VAT.
"""

import json
import os

from money_cooperative import DAY_S, OFFICE, run_main

VAT_NUMBER = "CHE-123.456.789"


def run_case(cooperative, is_control):
    def import_host(row):
        text = f"charger_id,payee,vat_number,takes_earnings,is_renamed\n{row}\n"
        cooperative.run_office("import-chargers", cooperative.write_file("hosts.csv", text))

    new_executable, cooperative.executable = cooperative.executable, os.environ["COWBRIDGE_0_5_0"]
    cooperative.found_cooperative()
    import_host(f"mill,Mountan Inn,{VAT_NUMBER},,")
    cooperative.fund_member("M1", "40.00", "mill")
    cooperative.buy_energy("M1", "mill", 100)
    cooperative.finalize_sessions("M1", 1)
    import_host(f"mill,Mountain Inn,{VAT_NUMBER * is_control},yes,")
    cooperative.run_office("close-period")
    cooperative.stop_server(OFFICE)
    cooperative.executables[OFFICE] = new_executable
    cooperative.start_server(OFFICE)
    cooperative.advance_clock(DAY_S)
    cooperative.exchange_updates(1)
    import_host("mill,Mountain Inn,,,yes")
    cooperative.run_office("close-period")
    vat_minor = 0
    for period in [1, 2]:
        path = cooperative.directory / f"statements-{period}.jsonl"
        cooperative.run_office("export-statements", path.name, f"--period={period}")
        statements = map(json.loads, path.read_text().splitlines())
        vat_minor += sum(it["total"]["vat_minor"] for it in statements if it.get("vat_number") == VAT_NUMBER)
    return {"vat_minor": 225}, {"vat_minor": vat_minor}


run_main(run_case)
