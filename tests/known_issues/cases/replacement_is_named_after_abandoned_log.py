"""The replacement of a charger whose log was once abandoned is named `NAME#INDEX-2`, for good.

Steps: the log of `mill` is abandoned, and its successor log runs. The machine dies later, and the treasurer runs
`replace-charger mill`. `--control` abandons no log.

Expected: `mill-2`. Actual: `mill#0-2`, which labels, wallets and statements then show.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": ["mill", "bridge", "school", "inn", "dairy"]})
    if not is_control:
        cooperative.run_office("abandon-log", "mill")
    cooperative.run_days(4)
    cooperative.stop_server("mill")
    cooperative.run_office("replace-charger", "mill", "--output-directory=successor")
    return "mill-2", cooperative.get_charger_status("successor")["charger"]


run_main(run_case)
