# A destroyed validator that was alone in its valley was never retired

**Found by** an independent test of the core, by a model.

**Symptom.** Its credit still waited after 180 days.

**Cause.** Silence counted only if another charger of its valley was heard, since a closed road could otherwise explain it.

**Fix.** For a charger that is reported destroyed or stolen, a week of silence is enough.

**Test.** `destroyed_validator_that_is_alone_in_its_valley_delays_its_retirement_for_a_week_only` in `needed_validators.rs`.

**Cost.** None.
