"""A new name loses the own rate and VAT number of a host who gets back one of their two chargers.

Promise: TA6, and docs/reference/hosts.md: a new name is the same host only if it takes the earnings of all of their
chargers, and a return to the former name reverts a renaming.

Steps: Inn has `mill` and `pass`, a rate of 0.36 and a VAT number, and sells 100 kWh at `pass`. An import gives both to
Dairy with `takes_earnings`. Only `pass` was meant, so the next one gives `mill` back. With `--control` only `pass` is
imported.

Expected: Dairy gets the base payout of 30.00, without a VAT number.
"""

import json

from money_cooperative import run_main


def run_case(cooperative, is_control):
    def import_hosts(rows):
        path = cooperative.write_file("hosts.csv", f"charger_id,payee,takes_earnings,vat_number\n{rows}\n")
        cooperative.run_office("import-chargers", path)
        cooperative.advance_clock(600)

    cooperative.found_cooperative()
    cooperative.run_office("activate-format", "--force", check=False)
    import_hosts("mill,Inn,,CHE-123.456.789\npass,Inn,,")
    cooperative.run_office("tariff", "set-host-rate", "Inn", "--payout-minor-per-kwh=36")
    cooperative.advance_clock(3_600)
    cooperative.fund_member("M1", "40.00", "pass")
    cooperative.buy_energy("M1", "pass", 100)
    cooperative.finalize_sessions("M1", 1)
    cooperative.advance_clock(3_600)
    if is_control:
        import_hosts("pass,Dairy,yes,")
    else:
        import_hosts("mill,Dairy,yes,\npass,Dairy,yes,")
        import_hosts("mill,Inn,yes,")
    cooperative.run_office("close-period")
    cooperative.run_office("export-statements", "statements.jsonl", "--period=1")
    statements = map(json.loads, (cooperative.directory / "statements.jsonl").read_text().splitlines())
    vat_number = next(it for it in statements if it.get("payee") == "Dairy").get("vat_number")
    payout = next(it for it in cooperative.run_office("payouts", "--period=1") if it["payee"] == "Dairy")
    print(f"alarms={[alarm['kind'] for alarm in cooperative.run_office('alarms', check=False)['alarms']]}")
    actual = {"payable_minor": payout["payable_minor"], "vat_number": vat_number}
    return {"payable_minor": 3_000, "vat_number": None}, actual


run_main(run_case)
