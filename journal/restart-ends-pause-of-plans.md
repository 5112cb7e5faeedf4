# A restart ended the pause of automatic plans

**Found by** an independent test of agreement and its life cycle, by a model.

**How it showed.** Three of four owners had their own sets. Right after a restart the office published a plan, and the valley stalled.

**Cause.** The share of such owners was taken over the statements in memory. After a start there are none, and `3 * 0 <= 0` holds. A signer
with two scopes also counted twice.

**Fix.** Each signer counts once, and a running validator without a statement counts as one that does not follow.

**Test.** `restart_does_not_end_the_pause_of_automatic_plans` in `crates/testing/harness/tests/harness/liveness.rs`.

**Cost.** After a restart, a plan waits until phones have brought the statements of two thirds of the running validators.

**What failed.** Requiring the statements of a quorum is too weak: four followers and one of three owners would pass in a set of 5 of 7.
