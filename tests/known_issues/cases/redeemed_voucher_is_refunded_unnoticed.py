"""A buyer gets a voucher's energy and its cash refund, although the office holds the redemption, and nothing reports
it.

Steps: a guest redeems a sold voucher of 50.00, charges 50 kWh, and goes online, so the office holds both entries. They
are not final yet. The guest returns the voucher. The treasurer runs `vouchers block` and `vouchers refund`, and the
entries become final. With `--control` they are final before the guest returns the voucher.

Expected: the refund is refused, as in the control, or else `reconcile` fails until the treasurer has decided.
Actual: both commands show no redeemer, and the refund is booked. Once the entries are final, 50.00 go to `losses`
without a decision. `vouchers list` says `redeemed`, with 0 in doubt; there is no alarm, `reconcile` passes, and the
period closes. Finality takes about two days, so any buyer can repeat it.
"""

from tampering_cooperative import OFFICE, require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    batch, [link] = cooperative.issue_vouchers("A", 1, "50.00")
    cooperative.run_office("vouchers", "sell", batch)
    cooperative.exchange_updates(2)
    cooperative.create_phone("guest")
    require_condition(cooperative.redeem_voucher("guest", "A", link).returncode == 0, "the redemption has failed")
    cooperative.buy_energy("guest", "A", 50)
    cooperative.plug_in("guest", OFFICE)
    require_condition(
        cooperative.run_office("run-duties") and cooperative.count_pending_entries(), "the office lacks the entries"
    )
    if is_control:
        cooperative.exchange_updates(4)

    cooperative.run_office("vouchers", "block", batch, "--numbers=1", check=False)
    cooperative.run_office("vouchers", "refund", batch, "--numbers=1", check=False)
    cooperative.run_days(4)
    [voucher] = cooperative.run_office("vouchers", "list", batch)
    require_condition(voucher["redeemer"], f"the redemption of voucher={voucher} is not booked")
    exit_code = cooperative.run_command("office", "reconcile", check=False).returncode
    print(f"voucher={voucher} reconcile_exit_code={exit_code} alarms={cooperative.list_alarms()}")
    return {"is_loss_unreported": False}, {"is_loss_unreported": voucher["is_refunded"] and exit_code == 0}


run_main(run_case)
