# An automatic plan named chargers that could not read the ledger

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** After `activate-format --force`, three chargers on 0.2.0 sold, and the office planned 5 of 7 with them. All finality
stopped.

**Cause.** The choice of candidates ignored the chargers' reports.

**Fix.** A charger that reports an older format than the active one is no candidate and no slack. One that has written entries without any
report, as 0.1.0 does, is no candidate.

**Test.** `charger_that_cannot_read_the_active_format_is_no_candidate` in `crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** None.

**What failed.** The first rule for missing reports also excluded idle current chargers, whose only entry selects a ledger key.
