# Old validators were retired before the new ones had learned their last decisions

**Who found it.** An independent test of the core, by a model.

**How it showed.** Four founders were replaced, and each ran until its retirement. After a restart of the office, no entry became final.

**Cause.** A log stopped needing a plan once its switch was final at the office. The new validators learn that from the old ones'
statements, which no node stores.

**Fix.** Every open plan is needed until a quorum of the newest one has accepted the switches.

**Cost.** Such a retirement waits for one more trip, and after a restart of the office for the new validators' statements.

**Tests.** `retirement_waits_until_the_new_validators_have_accepted_the_switches`.
