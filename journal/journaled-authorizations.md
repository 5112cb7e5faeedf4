# A restart dropped delivered authorizations

**Found by** an independent test of the core, by a model.

**Symptom.** A charger held an entry without its authorization, got that from the payer's phone, and restarted. The origin was destroyed, and the sale never became final.

**Cause.** Authorizations for entries that were already held were not journaled.

**Fix.** They are, whether or not their segment also extends the log. Release 0.3.0 skips those frames' segments.

**Test.** `long_backlog_of_a_destroyed_charger_survives_the_restart_of_its_only_holder` in `regional.rs`.

**Cost.** Such an entry is written twice.
