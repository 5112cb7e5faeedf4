"""`block MEMBER` after a restore succeeds, but omits the phones that were added since the backup.

Steps, without a mirror:
1. After the backup, M1 gets a second phone, which buys energy. Both phones are stolen, and the clerk runs `block M1`.
2. The office is lost before a phone has taken the block. It is restored, and the treasurer runs `block M1` at once.
3. Phones bring the records back. The treasurer follows the guide to its end.
`--control` takes the backup after the second phone has been added.

Expected: both phones are refused, or an alarm names M1. Actual: the second phone pays, and nothing reports it.
"""

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
cooperative.write_request("van", "alder")
if not IS_CONTROL:
    cooperative.run_office("backup backup")
cooperative.run_office("phones add M1 Van van.request --output van.answer")
cooperative.run_command("phone -d van top-up apply van.answer")
cooperative.import_payment("P2", "M1", 40, cooperative.format_date())
cooperative.write_request("van", "alder")
cooperative.run_office("collect van.request --output van.answer")
cooperative.run_command("phone -d van top-up apply van.answer")
if IS_CONTROL:
    cooperative.run_office("backup backup")
cooperative.buy_energy("van", "alder")
cooperative.relay_until_booked("M1", 1)
cooperative.run_office("block M1")

cooperative.lose_office()
cooperative.advance_clock(DAY_S)
cooperative.restore_office("backup")
print(cooperative.run_office("block M1").output)
cooperative.run_office("import-payments payments.csv")
cooperative.start_server("office")
cooperative.relay_until_booked("M1", 1)
cooperative.run_office("run-duties")
is_reported = any(text in cooperative.run_office("alarms", check=False).stdout for text in ["M1", "driver="])
for command in [
    "resume",
    "confirm-decisions blocks retirements prices parties payments",
    "release-payments --all --ignore-missing-records",
    "confirm-payouts",
]:
    cooperative.run_office(command)
cooperative.relay_updates()
paying_phones = [it for it in ["M1", "van"] if cooperative.plug_in(it, "alder", 1, check=False).returncode == 0]
report_result({"paying_phones": []}, {"paying_phones": paying_phones}, not paying_phones or is_reported)
