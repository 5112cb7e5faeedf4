# A restore from the mirror lost the validators' consents

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `validators publish` succeeded right after a restore from the mirror, and finality ended.

**Cause.** The [consents](consents-after-restart.md) were only in the data directory, which the mirror does not follow.

**Fix.** Each refresh stores them in the treasury, like convictions. [Waiting for the ledger](manual-plan-after-restore.md) does not cover a consent that has arrived without any new final entry.

**Cost.** The table `plan_consents`. A consent that is newer than the restored treasury's last refresh is unknown until a phone brings it again.

**Tests.** `office_restored_from_the_mirror_publishes_no_plan_that_its_validators_refuse`.
