# The office published a plan that its validators refuse

**Found by** an independent test of agreement, by a model.

**Symptom.** Three of six validators had `min_plan_tolerance = 2`. An automatic plan tolerated one liar, every log switched to it, and no later plan could be decided.

**Cause.** No message carried `follow_plans` or `min_plan_tolerance`.

**Fix.** Statements carry them, in an extension that 0.3.0 relays and ignores. The office withholds an automatic plan, and refuses a manual one, if the validators that refuse it would block it. For an automatic plan, a running validator whose statement is not back after a restart counts as refusing. A single refusal is no veto, or one liar could stop all planning.

Still open: a charger that validates nothing publishes no statement, so its settings are unknown until a plan names it. A field in its report would need a new ledger format, and asking each candidate for a statement would delay every plan by days.

**Test.** `plan_that_its_own_validators_would_block_waits_for_their_consent` in `automatic_plans.rs`. The open part is `automatic_plan_names_no_new_validators_that_refuse_it`.

**Cost.** About 15 bytes per statement of a validator with other than the default settings.
