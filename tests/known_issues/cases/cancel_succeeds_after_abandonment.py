"""`retire --cancel` reports success for a charger that an abandonment has retired for good, and withdraws its
replacement.

Steps: C and D are reported destroyed, C is replaced by C-2, and the blocked logs are abandoned, which retires C and D
at once. C then turns out to be intact. The treasurer runs `retire C --cancel`, and C is switched on again.
`--control` cancels before any abandonment.

Expected: the command succeeds only if C then sells; otherwise it fails and changes nothing.
Actual: it prints "Cancelled the retirement of C" and exits with 0. C refuses every session as retired, and the
succession by C-2 is withdrawn.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "C", 100)
    cooperative.buy_energy("member", "C", 5)
    cooperative.exchange_updates(4)
    for name in "CD":
        cooperative.destroy_charger(name)
    cooperative.replace_charger("C", "C-2")
    if not is_control:
        cooperative.run_office("abandon-log", "--blocked")
    cooperative.run_days(2)

    cancellation = cooperative.run_command("office", "retire", "C", "--cancel", check=False)
    print(f"exit_code={cancellation.returncode} output={(cancellation.stdout + cancellation.stderr).strip()!r}")
    cooperative.start_server("C")
    cooperative.run_days(4)
    status = cooperative.get_charger_status("C")
    print(f"not_selling_reason={status['not_selling_reason']!r}")
    return {"is_cancelled": status["is_selling"]}, {"is_cancelled": cancellation.returncode == 0}


run_main(run_case)
