"""After `make-good-all`, the wallet lists the compensated credit for good as awaiting its replacement.

Steps: a member has 95 kWh at C, which is destroyed. The blocked logs are abandoned, and `make-good-all` returns the 95
kWh. The member collects them with a signed answer, and visits every charger for 64 days. `--control` destroys only C,
so that its credit is replaced automatically.

Expected: 95 kWh available, and nothing stranded.
Actual: 95 kWh available, and "Stranded: 95 kWh at C, which is out of service; the office replaces it". The office never
will. While it waits, the wallet identifies its driver at every charger (docs/reference/wallet.md), so that is for good
too.
"""

from outage_cooperative import OFFICE, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "C", 100)
    cooperative.buy_energy("member", "C", 5)
    cooperative.exchange_updates(4)
    cooperative.destroy_charger("C")
    if not is_control:
        cooperative.destroy_charger("D")
        cooperative.run_office("abandon-log", "--blocked")
        cooperative.run_days(4)
        cooperative.run_office("make-good-all", "--reason=Flood")
    for _ in range(16):
        cooperative.collect_credit("member", "A")
        cooperative.run_days(4, step_days=4)
        cooperative.plug_in("member", OFFICE)
        for name in "AB":
            cooperative.plug_in("member", name, "--refresh")
    print(cooperative.run_phone("member", "balance").stdout)
    balance = cooperative.get_wallet_balance("member")
    actual = {"total_wh": balance["total_wh"], "stranded_wh": sum(it["amount_wh"] for it in balance["stranded"])}
    return {"total_wh": 95_000, "stranded_wh": 0}, actual


run_main(run_case)
