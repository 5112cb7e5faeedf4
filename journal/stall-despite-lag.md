# A lag in one valley hid a stall in another

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** A charger that lacked some entry at every daily check never followed the non-core members that its quorum needed.

**Cause.** A check did not count while any log lagged, although statements are verified valley by valley.

**Fix.** Only a lag in the valley of the missed entry excuses it.

**Test.** `charger_that_lags_at_every_daily_check_follows_the_non_core_members` in `wide_quorum_sets.rs`.

**Cost.** None.
