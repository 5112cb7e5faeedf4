# A delivered sale lost its authorization

**Who found it.** An independent test of the core, by a model.

**How it showed.** A driver bought at a charger that was then destroyed, and on the same day visited four chargers of a valley without validators of that log. After 30 days every charger held the entry,
and none had finalized it. It also happened with the default sets, on 90 chargers.

**Cause.** Such chargers request no authorizations for 72 h, so the phone stripped its own entry, and kept the only copy.

**Fix.** A phone sends the authorizations around a pending receipt unasked, also for entries that the charger already holds without them. Once the log is overdue, the existing rule carries them to the validators.
It stops when the log has grown by 128 entries, which shows that its charger was there to give them to others.

**Limits.** Authorizations for entries that a charger already held are not journaled, so a restart within those 72 h loses that copy. The 72 h themselves restart with the charger.

**Cost.** Outside the validators' valleys, up to 256 entries with authorizations, about 7 kB (computed), per log with a pending receipt and contact. Not measured at full size.

**Test.** `sale_of_a_destroyed_charger_becomes_final_through_a_valley_without_its_validators`.
