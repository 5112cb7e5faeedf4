"""If the office's clock was once ahead, the lost office's earlier records override the restored office's decisions.

Steps, without a mirror:
1. The office signs one record while its clock is 90 days ahead. The clock is corrected. A week later it is backed up.
2. In the next days it reboots twice. It moves M1 and M2 to new phones and signs an allowance. A phone carries that to
   the chargers.
3. The office is lost, and restored a day later. Both new phones are reported stolen, so the treasurer blocks both
   members, and revokes the allowance (step 1 of office-recovery.md).
4. Phones visit. The treasurer repeats `block` for every driver that an alarm names, and runs `resume`.
`--control` has the right clock in step 1.

Expected: both phones are refused, and no allowance is in force. Actual: one stolen phone still buys energy, and the
allowance is in force. No alarm has named either.
"""

import re
from pathlib import Path

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

MEMBERS = ["M1", "M2"]


def reboot_office():
    """Deletes the epoch leases from the namespace's own /dev/shm, as a reboot does."""
    cooperative.stop_server("office")
    for path in [*Path("/dev/shm").glob("cowbridge-epoch-*"), *Path("/dev/shm").glob("cowbridge-index-*")]:
        path.unlink()


cooperative = Cooperative()
cooperative.create_office()
cooperative.start_all_servers()
for member in MEMBERS:
    cooperative.top_up(member, "alder")
cooperative.relay_updates(2)
reboot_office()
cooperative.clock_offset_s = 0 if IS_CONTROL else 90 * DAY_S
cooperative.run_office("withdraw-release")
cooperative.clock_offset_s = 0
reboot_office()
cooperative.advance_clock(7 * DAY_S)
cooperative.run_office("backup backup")

reboot_office()
cooperative.advance_clock(DAY_S)
cooperative.top_up("M3", "alder")
reboot_office()
cooperative.advance_clock(DAY_S)
cooperative.start_server("office")
for member in MEMBERS:
    phone = f"new-{member}"
    cooperative.write_request(phone, "alder")
    cooperative.run_office(f"replace-phone {member} {phone}.request --output {phone}.answer")
    cooperative.run_command(f"phone -d {phone} top-up apply {phone}.answer")
cooperative.run_office("allowance sign --kwh 500")
cooperative.relay_updates(2)
for member in MEMBERS:
    cooperative.buy_energy(f"new-{member}", "alder")

cooperative.lose_office()
reboot_office()
cooperative.advance_clock(DAY_S)
cooperative.restore_office("backup")
for member in MEMBERS:
    cooperative.run_office(f"block {member}")
cooperative.run_office("allowance revoke")
cooperative.run_office("import-payments payments.csv")
cooperative.start_server("office")
cooperative.relay_updates(4)
cooperative.run_office("run-duties")
for driver in set(re.findall(r"driver=(\d+)", cooperative.run_office("alarms", check=False).stdout)):
    cooperative.run_office(f"block '#{driver}'")
cooperative.run_office("resume")
cooperative.relay_updates(4)
print(cooperative.list_alarm_kinds())
allowance = cooperative.run_office("allowance show").stdout
print(allowance)
paying_phones = [it for it in MEMBERS if cooperative.plug_in(f"new-{it}", "alder", 1, check=False).returncode == 0]
report_result(
    {"paying_phones": [], "has_allowance": False}, {"paying_phones": paying_phones, "has_allowance": "500" in allowance}
)
