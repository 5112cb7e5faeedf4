# A plan of one validator stayed although more chargers ran

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** Two months after a replacement in a pilot of three, the plan was still 1 of 1, and one failure stopped all finality.
After the loss of two of four founders it stayed although four chargers ran.

**Cause.** Sets were compared by liars and valleys only, and 2 of 3 tolerates none of either. And logs that are blocked for good counted
as a switch in progress.

**Fix.** A set that tolerates a crash is better than one that does not. A log whose validators are destroyed or stopped delays no plan.
The plan of one validator is still published in between, and stands until three chargers are heard.

**Tests.** `only_validator_is_replaced_once_three_chargers_run`, `blocked_logs_do_not_delay_a_plan_with_more_tolerance`.
