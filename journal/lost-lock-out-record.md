# A restore turned a wallet's lock-out into a clerk's decision

**Found by** an independent test of the fixes to debts, by a model.

**How it showed.** A member borrowed 90 kWh and locked out other phones. The office was restored, and the wallet brought its key record back. The office forgave 60 kWh.

**Cause.** A separate record said that the wallet had asked for the key, and a wallet carries only the key record.

**Fix.** The key record's annex says it. The separate record remains for a clerk's confirmation. Treating a key whose predecessor is missing as a lock-out was rejected: it would also change clerks' decisions.

**Test.** `lock_out_that_only_the_wallet_brings_back_after_a_restore_forgives_nothing`. **Cost.** One byte per lock-out, in place of a record.
