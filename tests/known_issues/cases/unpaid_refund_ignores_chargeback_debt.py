"""A payment file refunds a member who owes the cooperative twice as much.

Steps: M1 pays 100.00 and collects it. A second payment of 50.00 is cancelled with `refund-payment`, and is payable.
Before any payment file is written, the bank charges the first payment back. Then the treasurer runs `bank pay`. With
`--control` there is no chargeback, so the 50.00 are due and nothing is owed.

Expected: the debt cancels the unpaid refund. Nothing is transferred, and M1 owes 50.00.
Actual: the payment file transfers 50.00 to M1, who keeps 250 kWh of unpaid credit and owes 100.00. `payables` names no
problem.
"""

from money_cooperative import require_condition, run_main

COOPERATIVE_IBAN = "CH9300762011623852957"
MEMBER_IBAN = "CH5604835012345678009"


def run_case(cooperative, is_control):
    cooperative.found_cooperative()
    cooperative.run_office("set-organization", "--name=Cooperative", "--address=Main Street 1")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN, "--town=Upper", "--country=CH")
    cooperative.run_office("bank", "set-account", MEMBER_IBAN, "--member=M1", "--town=Upper", "--country=CH")
    collected_reference = cooperative.fund_member("M1", "100.00", "mill")
    cooperative.run_office("refund-payment", cooperative.import_payment("M1", "50.00"))
    if not is_control:
        cooperative.run_office("charge-back", collected_reference)
    cooperative.run_office("bank", "pay", "payments.xml", check=False)

    books = cooperative.run_office("reconcile", check=False)
    require_condition(books["is_balanced"], f"the books are not balanced: {books}")
    cooperative.run_office("export-journal", "journal.csv")
    transfers = [row for row in cooperative.read_csv("journal.csv") if row["credit"] == "payments_in_transit"]
    actual = {
        "transferred_minor": sum(round(100 * float(row["amount"])) for row in transfers),
        "debt_minor": cooperative.run_office("statement", "M1")["closing"]["debt_minor"],
    }
    expected = (
        {"transferred_minor": 5_000, "debt_minor": 0} if is_control else {"transferred_minor": 0, "debt_minor": 5_000}
    )
    return expected, actual


if __name__ == "__main__":
    run_main(run_case)
