# A start on a full disk deadlocked

**Found by** an independent test of storage, by a model.

**Symptom.** The process neither exited nor answered, even once there was space.

**Cause.** After a failed write the charger's mutex stays locked. The main thread locked it to report the free space, and so never received the fatal error.

**Fix.** The main thread only waits for that error. Another thread measures the free space.

**Test.** `test_charger_exits_if_a_write_fails_during_its_start` in `tests/power`.

**Cost.** One thread.
