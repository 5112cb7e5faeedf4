# `tolerance_reduced` stayed on after a retirement

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** Six remaining chargers raised it for good, because seven had tolerated two Byzantine nodes.

**Cause.** The expected tolerance was the highest of all earlier sets.

**Fix.** It is at most what the unretired chargers allow. A tolerance of 0 still raises the alarm.

**Cost.** None.

**Tests.** `deliberate_retirement_leaves_no_permanent_alarm`.
