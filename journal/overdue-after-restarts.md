# Restarts kept authorizations from the validators

**Found by** an independent test of the core, by a model.

**Symptom.** A sale never became final if the only charger between its valley and its validators restarted every second day.

**Cause.** Authorizations cross such a charger once an entry has waited for three days. The ages were in memory, and each start set them to 0.

**Fix.** `overdue-checkpoint` holds the pending lengths of the last four daily checks. Storing the arrival times of gossip was rejected: they are ten times as large, and the order of downloads assumes that they have no gap.

**Test.** `log_falls_overdue_at_a_relay_that_restarts_every_second_day` in `regional.rs`. A first version restarted the relay between any two visits, and still failed: a relay keeps statements only in memory, so none crossed it.

**Cost.** One write a day, of at most 40 kB for 1,800 chargers.
