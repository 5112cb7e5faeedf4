# A restarted office published a plan that its validators refuse

**Found by** an independent test of the fixes, by a model.

**Symptom.** `validators publish` succeeded right after a restart, and finality ended.

**Cause.** The [consents](refused-plans.md) were read from statements, which a restart drops.

**Fix.** The office stores the latest one of each validator.

**Test.** `plan_that_its_own_validators_would_block_waits_for_their_consent` in `automatic_plans.rs`.

**Cost.** One more small register at the office.
