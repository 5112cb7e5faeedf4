"""A key that is both a member's and a guest's comes to mean the guest, and the member's payments are then granted to
the guest.

Steps: a wallet is backed up after `phone init`, and then enrolled for a member. The backup is restored on a second
phone, which redeems a voucher at B, and so becomes a guest with the same key. The log of B is abandoned, so the guest
gets a replacement grant. The member then buys 30 kWh at the desk, and transfers 40.00. `--control` gives the guest a
key of their own.

Expected: the member has 120 kWh, the guest 20 kWh, and the books balance. Actual: both payments are granted to the
guest's account, which has 90 kWh. The member's wallet refuses every answer of the office. The transfer stays
"uncollected" although it is granted, and `reconcile` fails with an unmatched grant. Nothing reports the desk payment.
"""

from outage_cooperative import run_main
from wallet_steps import enable_app, get_address, issue_vouchers


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    enable_app(cooperative)
    url = issue_vouchers(cooperative, "B", 1, 20)[0]["url"]
    cooperative.run_office("import-members", cooperative.write_file("members.csv", "member_id,name\nmember,Member\n"))
    cooperative.run_phone("member", "init", "office/roster")
    cooperative.run_phone("member", "backup", "wallet.backup")

    def import_payment(reference, amount):
        cooperative.run_office(
            "import-payments",
            cooperative.write_file("payments.csv", f"reference,member_id,amount\n{reference},member,{amount}\n"),
        )

    import_payment("R1", "50.00")
    cooperative.collect_credit("member", "A", "--member=member")
    cooperative.run_phone("guest", *(["init", "office/roster"] if is_control else ["restore", "wallet.backup"]))
    cooperative.run_phone("guest", "voucher", "redeem", get_address(cooperative, "B"), url, check=False)
    cooperative.exchange_updates(4)
    cooperative.run_office("abandon-log", "B")
    cooperative.run_days(6)
    cooperative.run_phone("member", "top-up", "request", "--kwh=30", "--charger=A", "--output=request")
    cooperative.run_office("top-up", "request", "--kwh=30", "--reference=D1", "--output=answer", check=False)
    is_answer_applied = cooperative.run_phone("member", "top-up", "apply", "answer", check=False).returncode == 0
    import_payment("R2", "40.00")
    cooperative.run_days(4)
    actual = {
        "is_answer_applied": is_answer_applied,
        "member_granted_wh": cooperative.get_statement("member")["balance"]["granted_wh"],
        "reconcile_exit_code": cooperative.run_command("office", "reconcile", check=False).returncode,
    }
    return {"is_answer_applied": True, "member_granted_wh": 120_000, "reconcile_exit_code": 0}, actual


run_main(run_case)
