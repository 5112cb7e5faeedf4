# Revocations were lost around a restore

**Who found it.** Independent tests of restores and of the operator's tools, by models.

**How it showed.** `block` and `allowance revoke` signed nothing, and a returning record then let a stolen phone pay and chargers lend. A withdrawn replacement retired its charger. A returned block kept the waiting time of an earlier one.

**Cause.** The office compared a revocation with the records that it knew, and a returned record did not update the rows that depend on it.

**Fix.** An office that has ever been on hold signs every revocation, and every `validators automatic`. A returned withdrawal cancels the notice that the backup had. A new key record restarts the waiting time.

**Cost.** After a restore, repeating a block costs a record, and restarts the 30 days before a closure.

**Tests.** `block_during_the_hold_overrides_a_lost_replacement_of_the_phone`, `revocation_during_the_hold_overrides_a_lost_allowance`, `returned_withdrawal_of_a_replacement_cancels_the_retirement`, `returned_block_starts_the_waiting_time_of_a_closure_again`, `automatic_plans_that_are_turned_off_during_the_hold_stay_off`.
