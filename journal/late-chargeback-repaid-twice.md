# A lost chargeback that is repeated after 7 days is repaid twice

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** A review of the code, by a model.

**How it showed.** In the lost office, a payment of 60.00 had repaid a chargeback of 40.00. Its smaller grant returned after `resume`, and the chargeback was repeated 8 days after the restore. The member owed 40.00 again. If the grant returns during the hold, `resume` is refused and asks for the chargeback.

**Cause.** `expire_mismatched_payments` treats a reversal after the hold, and more than 7 days after the restore, as new. That keeps a [difference in price](price-difference-repays-debt.md) from repaying it.

**Fix.** None: the bug is open. Not tried: list the mismatched payment for the treasurer, who decides whether it has repaid the chargeback.

**Tests.** `lost_chargeback_that_is_repeated_long_after_the_restore_is_repaid_once` in the office service's `lost_repayments.rs`, which is expected to fail.
