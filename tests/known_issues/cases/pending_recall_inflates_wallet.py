"""A recall that an abandoned log has not finalized stays in the wallet as a reserve that does not exist.

Steps: a member has 100 kWh at A. Two of the four validators are destroyed. The treasurer declares an outage of A, so
the office recalls that credit, and A writes the recall, which cannot become final. The member reads their balance at A.
The treasurer abandons the blocked logs, and runs `make-good-all`. The member then visits every charger for 20 days, and
the office delivers the make-good. `--control` leaves out the member's visit before the decision.

Expected: the wallet's total is the office's, 95 kWh.
Actual: it is 190 kWh: the make-good, and 95 kWh "at the office". Only a signed answer of the office corrects that.
"""

from outage_cooperative import OFFICE, require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 5)
    cooperative.exchange_updates(4)
    for name in "CD":
        cooperative.destroy_charger(name)
    dates = [f"--from={cooperative.format_date(1)}", f"--to={cooperative.format_date(12)}"]
    cooperative.run_office("outage", "declare", "A", *dates)
    cooperative.run_days(2, step_days=1)
    if not is_control:
        for name in "AB":
            cooperative.plug_in("member", name, "--refresh")
        require_condition(cooperative.get_wallet_balance("member")["reserve_wh"] == 95_000, "A has written no recall")

    cooperative.run_office("abandon-log", "--blocked")
    cooperative.run_days(4)
    summary = cooperative.run_office("make-good-all", "--reason=Flood")
    print(f"summary={summary}")
    for _ in range(5):
        cooperative.run_days(4)
        cooperative.plug_in("member", OFFICE)
        for name in "AB":
            cooperative.plug_in("member", name, "--refresh")
    wallet, closing = cooperative.get_wallet_balance("member"), cooperative.get_statement("member")["closing"]
    print(f"wallet={wallet}")
    require_condition(closing["credit_wh"] == 95_000, f"closing={closing}")
    return {"wallet_total_wh": closing["credit_wh"]}, {"wallet_total_wh": wallet["total_wh"]}


run_main(run_case)
