# A log that waits for its first plan counted against healthy validators

**Who found it.** An independent test of recent fixes, by a model. Both are regressions of `successor-under-reported-validators.md`.

**How it showed.** Two of four founders had orderly notices and kept running, so a new charger's log waited for a plan.

- With automatic plans off, its sales made all four founders silent. The office retired two that the set needed, and finality stopped.
- While the other two founders were behind a closed road, the office handed the valley to the new charger alone.

**Cause.** The lags counted entries that nobody can back. And the rule for lost sets, which skips those for closed roads, took every
retiring validator for lost.

**Fix.** A waiting log has no entry to back, and the stall alarm names its missing plan instead of validators. A validator with an
orderly notice is lost only once its retirement would no longer wait. A waiting log shows that its valley is reachable only if no other
charger is to remain there, and never for validators before 0.4.0, which sign nothing while idle.

**Cost.** If validators with orderly notices are switched off early, a new log waits up to a week for its plan. If they ran 0.3.0 and no
other charger is heard, it waits for `office retire --destroyed` or `office validators publish`.

**Tests.** `entries_of_a_waiting_log_make_no_validator_silent`, `waiting_log_brings_no_plan_while_the_remaining_validators_are_cut_off`,
`waiting_log_replaces_unheard_retiring_validators_only_if_no_other_charger_remains`.
