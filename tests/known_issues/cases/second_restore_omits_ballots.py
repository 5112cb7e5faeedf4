"""A second restore takes the newer ledger and treasury, but keeps the ballots of the first one.

Steps: a backup, then a sale that is booked and mirrored. The office is lost, and restored on a new machine from the
backup. The mirror's disk is then attached, and the treasurer restores again from both. The control restores once.

Expected: the same office as after one restore from both: the duties run, and `reconcile` passes.
Actual: they fail with "the data directory lacks final entries of 1 logs; restore a newer backup", although it has them,
and no further restore helps. Reports, closes, retirements and plans wait until phones have proved every log final
again.
"""

from operator_cooperative import IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office("mirror mirror")
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
cooperative.run_office("backup backup")
cooperative.advance_clock(3600)
cooperative.buy_energy("M1", "alder")
cooperative.relay_until_booked("M1", 1)
cooperative.run_office("run-duties")
cooperative.stop_all_servers()
cooperative.lose_office()

if not IS_CONTROL:
    cooperative.restore_office("backup")
cooperative.restore_office("backup mirror")
duties = cooperative.run_office("run-duties", check=False)
print(duties.output)
is_reconciled = cooperative.run_office("reconcile", check=False).returncode == 0
report_result({"reconciles": True}, {"reconciles": duties.returncode == 0 and is_reconciled})
