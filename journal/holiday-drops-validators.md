# A period without traffic made healthy validators silent

**Found by** an independent test of plain use, by a model.

**How it showed.** After ten days in which nobody drove, the office dropped the validators that had not been visited by the first morning,
for 28 days.

**Cause.** A lag counted all time since its start.

**Fix.** Lags stand still from four days after the last new signature of any charger. Contacts without news do not count as traffic.

**Test.** `time_without_traffic_makes_no_validator_silent` in `crates/testing/harness/tests/harness/liveness.rs`. Three older tests jumped
eight days at once and expected silence, which is this bug. They now take two steps of four days.

**Cost.** In a cooperative with hardly any sales, a dead validator is noticed later.
