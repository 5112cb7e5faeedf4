"""A retirement that the treasurer enters again after a restore retires only the abandoned log, and strands the credit.

Steps, without a mirror:
1. After the backup, the log of `fir` is abandoned. M1's credit returns to its successor log. Then `fir` is destroyed.
2. The office is lost and restored. The treasurer runs `retire fir --destroyed` at once, and follows the guide to its
   end.
3. 100 days pass with phones.
`--control` runs that command only after phones have brought the records back.

Expected: `fir` is retired, and M1 can spend the credit at another charger. Actual: the notice is on the abandoned log.
Its successor stays in service with the credit of M1. `stranded` lists nothing, and no alarm names it; `fleet` calls it
silent.
"""

from operator_cooperative import CHARGERS, DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.enroll_charger("fir", "--valley north")
cooperative.start_all_servers()
cooperative.start_server("fir")
cooperative.relay_updates(2)
cooperative.top_up("M1", "fir")
cooperative.top_up("M2", "alder")
cooperative.buy_energy("M1", "fir")
cooperative.relay_until_booked("M1", 1)
cooperative.run_office("backup backup")
cooperative.run_office("abandon-log fir")
for _ in range(5):
    cooperative.relay_updates(2)
    cooperative.run_office("run-duties")
cooperative.plug_in("M1", "office")
cooperative.buy_energy("M1", "fir")
cooperative.relay_until_booked("M1", 2)
cooperative.stop_server("fir")
cooperative.run_office("retire fir --destroyed")

cooperative.lose_office()
cooperative.advance_clock(DAY_S)
cooperative.restore_office("backup")
if not IS_CONTROL:
    cooperative.run_office("retire fir --destroyed")
cooperative.start_server("office")
cooperative.relay_until_booked("M1", 2)
if IS_CONTROL:
    cooperative.run_office("retire fir --destroyed")
for command in [
    "resume",
    "confirm-decisions blocks retirements prices parties payments",
    "release-payments --all",
    "confirm-payouts",
]:
    cooperative.run_office(command)
for _ in range(34):
    cooperative.advance_clock(3 * DAY_S)
    cooperative.buy_energy("M2", "alder")
    cooperative.relay_updates(2)
    cooperative.run_office("run-duties")
cooperative.plug_in("M1", "office")
print(cooperative.run_command("phone -d M1 balance").stdout, cooperative.run_office("stranded").stdout)
print(cooperative.list_alarm_kinds(), cooperative.run_office("fleet").stdout)
can_buy = any(cooperative.plug_in("M1", name, 1, check=False).returncode == 0 for name in CHARGERS)
report_result({"can_buy": True}, {"can_buy": can_buy})
