"""`restore-status` reports a finished restore while a late record has put the office on hold again.

Steps: after the backup the office blocks an account, and only one phone takes that record. The office is restored
without a mirror, and the treasurer finishes the recovery. Then that phone returns.
Expected: while the alarm `office_held` stands, `restore-status` names the hold or `office resume`.
Actual: its text and JSON are the same as before the record came back, so no step is left. Replacement grants,
retirements, reserves and closes wait meanwhile. --control lets the phone return before `resume`.
"""

from fault_scenario import run_scenario


def read_status_text(scenario):
    return scenario.finish_command(scenario.start_command(["office", "restore-status"]), "office")["text"].strip()


def execute_steps(scenario, is_control):
    scenario.start_cooperative()
    scenario.enroll_member("M0", charger="c0")
    scenario.enroll_member("M1")
    scenario.require_purchase("M0", "c0", 1)
    scenario.carry_updates()
    scenario.require_office("backup", "backup")
    scenario.require_office("block", "M1")
    scenario.plug_in("M0", "office")
    scenario.restore_office("backup")
    if is_control:
        scenario.plug_in("M0", "office")
    scenario.carry_updates(8)
    scenario.finish_restore()
    finished_text = read_status_text(scenario)
    scenario.plug_in("M0", "office")
    scenario.carry_updates(2)
    is_held, text = any(alarm["kind"] == "office_held" for alarm in scenario.list_alarms()), read_status_text(scenario)
    return (
        not is_held or text != finished_text and "resume" in text,
        "no hold, or a status that names `office resume`",
        f"is_held={is_held}, status={text!r}",
    )


run_scenario(execute_steps)
