# A restored office published a plan that its validators refuse

**Found by** an independent test of the fixes, by a model.

**Symptom.** `validators publish` succeeded right after a restore from the mirror, and finality ended.

**Cause.** The mirror does not hold the [consents](consents-after-restart.md). Automatic plans waited for the ledger to catch up, and manual ones did not.

**Fix.** Both wait. The statements that make the ledger final again carry the consents.

**Test.** `manual_plan_waits_for_the_ledger_after_a_restore_from_the_mirror` in `lost_decisions.rs`.

**Cost.** A manual plan needs some phones' visits after such a restore.
