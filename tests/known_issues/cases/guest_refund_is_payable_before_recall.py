"""`payables` lists a closed guest's refund as ready while a charger can still sell that credit.

Steps: a guest redeems a voucher of 20.00 at `inn`. The treasurer runs `block`, `close-account` and `refund`, and no
phone visits `inn`. The script reads `payables`, and the guest then charges all 50 kWh. With `--control` the account is
a member's.

Expected: the refund has `unrecalled_wh`, as a member's has.
Actual: it has no problem. A guest can have no bank account in the books, so the treasurer pays by hand on the word of
this list, and the guest has both the money and the energy.
"""

from money_cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative()
    if is_control:
        phone = account = "M1"
        cooperative.fund_member("M1", "20.00", "inn")
    else:
        phone, options = "guest", ["--seller=Inn", "--count=1", "--value=20.00", "--output=codes.csv"]
        batch = cooperative.run_office("vouchers", "issue", "inn", *options)["batch"]
        cooperative.create_phone(phone)
        url = cooperative.read_csv("codes.csv")[0]["url"]
        cooperative.run_phone(phone, "voucher", "redeem", f"127.0.0.1:{cooperative.ports['inn']}", url)

        def find_guest():
            return cooperative.run_office("vouchers", "list", batch)[0]["redeemer"]

        cooperative.exchange_until(find_guest, "the redemption is booked")
        account = find_guest()
    cooperative.exchange_updates(2)
    cooperative.run_office("block", account)
    cooperative.run_office("close-account", account, "--waiting-days=0")
    cooperative.run_office("refund", account)
    cooperative.run_office("run-duties")
    [payable] = cooperative.run_office("payables")
    receipt = cooperative.buy_energy(phone, "inn", 50)
    require_condition(
        (payable["amount_minor"], receipt["paid_wh"]) == (2_000, 50_000), f"payable={payable} receipt={receipt}"
    )
    return {"unrecalled_wh": 50_000}, {"unrecalled_wh": payable.get("unrecalled_wh")}


if __name__ == "__main__":
    run_main(run_case)
