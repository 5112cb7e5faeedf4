"""A make-good for a guest who has no final session never reaches the guest.

Steps: a guest redeems a voucher at `inn`, and has not charged yet. The treasurer gives the guest 5 kWh with
`make-good`. Then three days pass with daily updates, and the treasurer also runs `deliver-payments`. With `--control`
the guest has charged 1 kWh first.

Expected: the 5 kWh are granted at `inn`.
Actual: every delivery fails with "nothing shows where they charge; their phone must collect the payment". A guest's
wallet cannot write a request, and `refund-payment` takes no gift.
"""

from money_cooperative import DAY_S, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative()
    options = ["--seller=Inn", "--count=1", "--value=20.00", "--output=codes.csv"]
    batch = cooperative.run_office("vouchers", "issue", "inn", *options)["batch"]
    cooperative.create_phone("guest")
    url = cooperative.read_csv("codes.csv")[0]["url"]
    cooperative.run_phone("guest", "voucher", "redeem", f"127.0.0.1:{cooperative.ports['inn']}", url)

    def find_guest():
        return cooperative.run_office("vouchers", "list", batch)[0]["redeemer"]

    cooperative.exchange_until(find_guest, "the redemption is booked")
    guest = find_guest()
    if is_control:
        cooperative.buy_energy("guest", "inn", 1)
        cooperative.finalize_sessions(guest, 1)
    cooperative.run_office("make-good", guest, "--kwh=5", "--reference=G1", "--reason=The station was out of order")
    for _ in range(3):
        cooperative.advance_clock(DAY_S)
        cooperative.exchange_updates(2)
    cooperative.run_office("deliver-payments", check=False)
    cooperative.exchange_updates(2)
    return {"granted_wh": 55_000}, {"granted_wh": cooperative.run_office("statement", guest)["balance"]["granted_wh"]}


if __name__ == "__main__":
    run_main(run_case)
