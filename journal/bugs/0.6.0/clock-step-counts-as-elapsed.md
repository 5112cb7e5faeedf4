# A forward step of the clock was stored as elapsed time

**Found by** an independent test of [an earlier fix](unset-clock-trusts-one-source.md), by a model. No release had it.

**How it showed.** A running charger's clock stepped 60 days ahead. A phone with a right clock visited it. After a power cut had reset the clock, the charger billed a price that was due in 30 days, and the host's payout was withheld.

**Cause.** Any difference of up to 90 days between two readings was added to the confirmed time. The clock then counted twice, as itself and as that time, and outvoted the visitor.

**Fix.** The service reads the clock every ten minutes, so a difference of over an hour may be a step. It stands until the next visitor. If that one's clock is nearer to the time without it, it is reverted, and the members' offsets, which refer to the clock before the step, are discarded. Time that the service has observed is never reverted.

**Tests.** `forward_step_that_a_visitor_contradicts_is_not_stored` and `slow_visitor_does_not_revert_the_time_that_the_timer_has_observed` in the harness; `clock_step_misdates_sales_after_power_cut.py` on real processes.

**Cost.** None.

**Rejected.** A monotonic clock. It stands still while a machine is suspended, and the readings already show a step. Distrusting every such difference at once: a step is as likely to be a correction as a fault.

**Open.** The possible step is only in memory, and the timer stores the time with it. So a restart before the next visit keeps it: `forward_step_is_reverted_after_a_restart` is the expected failure. Untried: storing the step in a file of its own.
