# A restored or upgraded office planned with dead chargers

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** After a restore from the mirror, or the upgrade from 0.2.0, the office published 5 of 7 with three chargers that had been
dead for weeks. No later sale became final. A late phone with their last entries did the same.

**Cause.** The monitor dated every signature by its arrival, and without a row "has ever signed" meant "running".

**Fix.** An office that starts over four days after its last contact gives every unknown charger an overdue row. An absent charger returns
only with a signature that is dated near its arrival. Under a wrong clock, it returns once signatures have kept arriving for four days with
a delay that does not fall. The delay falls in a download of history, and a late phone comes once.

**Test.** `restored_or_upgraded_office_does_not_plan_with_dead_chargers` and `late_phone_does_not_revive_dead_chargers` in
`crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** A charger with a wrong clock waits four days before it is a candidate again. The monitor's file keeps its format.

**What failed.** Marking the chargers as overdue at the start is not enough: a restored ledger receives their old entries afterwards.
Trusting only dates would exclude a charger with a wrong clock for good.
