# A long backlog of a destroyed charger never became final

**Found by** an independent test of the core, by a model.

**Symptom.** The last driver delivered 141 pending sales to a valley without their validators. None became final.

**Cause.** The [earlier fix](authorizations-of-pending-receipts.md) sent only the last 128 authorizations, and validators check entries in order.

**Fix.** A phone sends all that it holds, from the length that the charger knows as accepted up to its receipt.

**Test.** `long_backlog_of_a_destroyed_charger_survives_the_restart_of_its_only_holder` in `regional.rs`.

**Cost.** About 29 bytes per pending entry and contact, only for a log that has nearly stopped growing.
