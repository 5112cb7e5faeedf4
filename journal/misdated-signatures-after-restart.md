# Restarts under a wrong clock hid dead validators

**Found by** an independent test of the fixes, by a model.

**Symptom.** An office whose clock was 100 days ahead, and which restarted every second day, showed full slack with two dead validators.

**Cause.** A charger with misdated signatures counts as running once they have kept arriving for four days. That wait was in memory, so no charger counted, and none could be silent beside them.

**Fix.** The wait is stored.

**Test.** `office_with_a_wrong_clock_replaces_silent_validators_despite_daily_restarts` in `automatic_plans.rs`.

**Cost.** None.
