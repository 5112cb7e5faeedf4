"""One voucher is redeemed twice in the final ledger, at two successors of its charger, and nothing tells the treasurer.

Steps: the charger `inn` has a sold voucher of 50.00. It runs twice, and is then switched off. The treasurer runs
`replace-charger inn`, and phones bring the proof of the fork, so the office makes the voucher valid at `inn-2`. A guest
redeems it there, and that becomes final. The treasurer then runs `retire inn --cancel`, which succeeds, and replaces
`inn` again, by `inn-3`. A second guest types the same code there.
With `--control` the treasurer replaces `inn-2` by `inn-3` instead, without a cancellation.

Expected: the final ledger has one redemption. A refusal of the cancellation or of the second replacement also passes.
Actual: it has two, and 100 kWh are granted for one voucher of 50 kWh. 50.00 go to `losses`; `reconcile` passes, no
alarm is raised, and `vouchers list` shows one redemption. Every voucher of the site works at both chargers, also an
open one.
"""

from urllib.parse import parse_qs

from tampering_cooperative import require_condition, run_main


def type_code(cooperative, phone, charger, link):
    cooperative.create_phone(phone)
    cooperative.plug_in(phone, charger)
    return cooperative.redeem_voucher(phone, charger, parse_qs(link.partition("?")[2])["code"][0])


def count_final_redemptions(cooperative):
    return sum(row["operation"] == "redeem_voucher" for row in cooperative.export_ledger("A"))


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCDE")})
    cooperative.install_charger("inn", "--valley=north")
    for phone in ["first", "second"]:
        cooperative.top_up(phone, "inn", 10)
    batch, [link] = cooperative.issue_vouchers("inn", 1, "50.00")
    cooperative.run_office("vouchers", "sell", batch)
    cooperative.exchange_updates(3)
    cooperative.clone_charger("inn", "inn-copy")
    for phone, charger in [("first", "inn"), ("second", "inn-copy")]:
        cooperative.buy_energy(phone, charger)
        cooperative.stop_server(charger)
    cooperative.replace_charger("inn", "inn-2")
    for phone in ["first", "second"]:
        cooperative.plug_in(phone, "A")
    cooperative.run_days(6)
    type_code(cooperative, "guest-1", "inn-2", link)
    cooperative.run_days(6)
    require_condition(count_final_redemptions(cooperative) == 1, "the first redemption is not final")

    if not is_control:
        cooperative.run_office("retire", "inn", "--cancel", check=False)
    options = ["--name=inn-3", "--output-directory=inn-3", "--grace-days=0"]
    if "error" not in cooperative.run_office(
        "replace-charger", "inn-2" if is_control else "inn", *options, check=False
    ):
        cooperative.start_server("inn-3")
        cooperative.run_days(8)
        result = type_code(cooperative, "guest-2", "inn-3", link)
        print(result.stdout, result.stderr)
        cooperative.run_days(4)
    is_balanced = cooperative.run_office("reconcile", check=False)["is_balanced"]
    print(f"is_balanced={is_balanced} alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    return {"redemption_count": 1}, {"redemption_count": count_final_redemptions(cooperative)}


run_main(run_case)
