"""After a restore without a mirror, a charger that `replace-charger` has installed since the backup has no host.

Steps: back up; replace c0 by c0-2, which sells 10 kWh; restore; enter the retirement of c0 again; let phones bring the
records back, the succession included; finish the recovery; close the period.
Expected: the payout of c0-2 is payable to the host of c0. Actual: it has no payee, and no alarm or caveat says so.
--control takes the backup after the replacement.
"""

from fault_cluster import SetupError
from fault_scenario import run_scenario


def execute_steps(scenario, is_control):
    scenario.start_cooperative()
    scenario.enroll_member("M0", charger="c1")
    scenario.require_purchase("M0", "c1", 1)
    scenario.carry_updates()
    scenario.require_office("backup", "before-replacement")
    scenario.servers["c0"].kill_process()
    if not scenario.install_charger("c0-2", "v0", ["replace-charger", "c0"]):
        raise SetupError("charger=c0-2 cannot be installed")
    scenario.require_office("backup", "after-replacement")
    scenario.carry_updates()
    scenario.plug_in("M0", "office")
    scenario.plug_in("M0", "c0-2")
    scenario.top_up("M0", 50, "c0-2", "D1")
    scenario.require_purchase("M0", "c0-2", 10)
    scenario.carry_updates()
    scenario.restore_office("after-replacement" if is_control else "before-replacement")
    scenario.run_office("retire", "c0", "--destroyed")
    scenario.carry_updates(8)
    scenario.top_up("M0", 50, "c0-2", "D1")
    scenario.finish_restore()
    scenario.carry_updates()
    scenario.require_office("close-period")
    payees = [row["payee"] for row in scenario.require_office("payables") if row["charger"] == "c0-2"]
    return payees == ["Host c0"], "payees=['Host c0']", f"payees={payees}, alarms={scenario.list_alarms()}"


run_scenario(execute_steps)
