# A forgiven advance was collected later

**Found by** an independent test of the wallet, by a model.

**Symptom.** 20 kWh were forgiven. After another phone, or a higher driver limit, the office recalled them.

**Cause.** Forgiveness was derived from only the last revoked key of each loan, and from the newest limit.

**Fix.** A loan keeps all its key periods, and the limit is the one in force at the clerk's record. A signed write-off stands as long as its debt does, also one of an earlier release.

**Test.** `forgiven_advance_survives_another_phone_and_a_higher_limit` in `forgiveness.rs` of the office service.

**Cost.** If a close at another charger lowers the thief's total after the write-off is signed, the member pays less than one limit.
