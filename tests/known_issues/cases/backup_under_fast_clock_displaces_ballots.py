"""A backup that was taken under a fast clock gives a restore its old ballots, instead of the current mirror's.

Steps: the office's clock is a day ahead during a backup, and is then corrected. A sale is booked and mirrored. The
office is lost, and restored from the backup and the mirror. The control has a right clock.

Expected: the duties run, and `reconcile` passes, as after a restore from the mirror alone.
Actual: the restore takes the mirror's ledger and treasury, but the backup's ballots. The duties fail with "the data
directory lacks final entries", and reports, closes, retirements and plans wait until phones have proved every log final
again. A backup in the same second as the mirror's last update has the same effect.
"""

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

clock_error_s = 0 if IS_CONTROL else DAY_S
cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office("mirror mirror")
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
cooperative.stop_server("office")
cooperative.clock_offset_s += clock_error_s
cooperative.run_office("backup backup")
cooperative.clock_offset_s -= clock_error_s
cooperative.advance_clock(3600)
cooperative.start_server("office")
cooperative.buy_energy("M1", "alder")
cooperative.relay_until_booked("M1", 1)
cooperative.run_office("run-duties")
cooperative.stop_all_servers()
cooperative.lose_office()

cooperative.restore_office("backup mirror")
duties = cooperative.run_office("run-duties", check=False)
print(duties.output)
is_reconciled = cooperative.run_office("reconcile", check=False).returncode == 0
report_result({"reconciles": True}, {"reconciles": duties.returncode == 0 and is_reconciled})
