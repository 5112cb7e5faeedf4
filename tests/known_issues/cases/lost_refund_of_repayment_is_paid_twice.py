"""After a restore, a refund that `lost-transfer` has booked is paid a second time, and the member gets a debt.

Steps: M1 owes 10.00 after a chargeback, and payment B of 10.00 repays that. The office takes a backup. B is refunded by
a payment file, so M1 owes 10.00 again. Payment C of 30.00 repays that, and buys credit. The office is lost, and
restored by the steps of docs/guides/office-recovery.md: import C (4), `lost-transfer` (5), phones, `resume` (6), repeat
the refund (7), confirm and release (8). The control follows the same steps, but the lost office has written no payment
file.

Expected: M1 is refunded 10.00 in all, and owes nothing, as in the lost office.
Actual: the next payment file refunds B again, so M1 gets 20.00, and owes 10.00. The next payment of M1 buys 10.00 less
credit. `reconcile` passes, and no alarm is raised.
"""

from operator_cooperative import IS_CONTROL, Cooperative, format_iban, report_result, wait_until

cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office(f"bank set-account {format_iban(61)} --member M1 --town Town")
cooperative.start_all_servers()
date = cooperative.format_date()
cooperative.import_payment("A", "M1", 10, date)
cooperative.collect_credit("M1", "alder")
cooperative.run_office("charge-back A")
cooperative.import_payment("B", "M1", 10, date)
cooperative.run_office("backup backup")

cooperative.run_office("refund-payment B")
file_id = None if IS_CONTROL else cooperative.read_json("office bank pay lost.xml")["file_id"]
cooperative.import_payment("C", "M1", 30, date)
cooperative.collect_credit("M1", "alder")
cooperative.relay_updates(3)
expected_position = cooperative.read_json("office statement M1")["closing"]
cooperative.lose_office()

cooperative.restore_office("backup")
cooperative.start_server("office")
cooperative.import_payment("C", "M1", 30, date)
if file_id:
    cooperative.run_office(f"lost-transfer {file_id} --member M1 --amount-minor 1000")
wait_until(lambda: cooperative.relay_updates(1) or not cooperative.read_json("office held-payments"))
for command in [
    "resume",
    "refund-payment B",
    "confirm-decisions blocks retirements prices parties payments",
    "release-payments --all",
    "confirm-payouts",
    "run-duties",
]:
    cooperative.run_office(command)

payable_minor = sum(row["amount_minor"] for row in cooperative.read_json("office payables") if row["member_id"] == "M1")
print("bank pay:", cooperative.run_office("bank pay next.xml", check=False).output)
print("reconcile: exit_code =", cooperative.run_office("reconcile", check=False).returncode)
position = cooperative.read_json("office statement M1")["closing"]
report_result(
    {"refunded_minor": 1000, "debt_minor": 0, "credit_minor": expected_position["credit_minor"]},
    {
        "refunded_minor": payable_minor + (1000 if file_id else 0),
        "debt_minor": position["debt_minor"],
        "credit_minor": position["credit_minor"],
    },
)
