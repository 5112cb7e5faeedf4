# After a restore, one field of the validator policy reset the other

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `validators automatic on` reset a lost valley tolerance of 2 to 1. `publish --slices` signed no policy, and a lost record turned automatic plans on again.

**Cause.** One record held both fields, so a command copied the other from incomplete records. Only `automatic` signed a redundant policy.

**Fix.** A `ChangeValidatorPolicy` record has only the fields that the command sets. Both commands sign it even if it looks redundant, while records may be lost.

**Cost.** A new sealed record kind, which only the office reads.

**Tests.** `automatic_plans_that_are_turned_on_during_the_hold_keep_the_lost_valley_tolerance`, `manual_plan_after_an_early_resume_overrides_lost_automatic_plans`.
