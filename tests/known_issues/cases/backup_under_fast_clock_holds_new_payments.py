"""After a restore from a backup that was taken under a fast clock, every new payment waits, and no command ends that.

Steps: the office's clock is a year ahead during its last backup. The office is restored on a machine with a right
clock, and the treasurer completes every step of the guide, including `confirm-restore-date`. A week later a payment
with that day's booking date is imported and collected. The control has a right clock throughout.

Expected: the payment is credited.
Actual: `confirm-restore-date` refuses every date, because it must lie between the backup and today. The new payment is
held as "from before the restore", and so is each later one for a year, unless the treasurer releases it by hand.
Waiting is the documented default while the clock is before the backup, but here the clock is right, and no word of the
treasurer says so.
"""

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

clock_error_s = 0 if IS_CONTROL else 365 * DAY_S
cooperative = Cooperative()
cooperative.create_office()
cooperative.enroll_charger("alder")
cooperative.top_up("M1", "alder")
cooperative.advance_clock(clock_error_s)
cooperative.run_office("run-duties")
cooperative.run_office("backup backup")
cooperative.lose_office()
cooperative.advance_clock(DAY_S - clock_error_s)

cooperative.restore_office("backup")
print(cooperative.run_office(f"confirm-restore-date {cooperative.format_date()}", check=False).output.splitlines()[0])
for command in [
    "resume",
    "confirm-decisions blocks retirements prices parties payments",
    "release-payments --all",
    "confirm-payouts",
]:
    cooperative.run_office(command)
cooperative.advance_clock(7 * DAY_S)
collection = cooperative.top_up("M1", "alder")
report_result(
    {"credited_count": 1, "held_count": 0},
    {"credited_count": collection["payment_count"], "held_count": collection["held_payment_count"]},
)
