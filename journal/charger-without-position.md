# A charger without a position blocked `export-cdrs` for good

**Found by** an independent test of plain use, by a model.

**Symptom.** `enroll-charger` dropped the position, and no command could add it.

**Cause.** It came only from the signed roster.

**Fix.** `import-chargers` sets it for a charger that has none. `enroll-charger` refuses one that it would drop.
A closed period's records never change; see [corrected positions](charger-position-ignored.md).

**Test.** `imported_position_is_corrected_until_a_period_is_closed`.

**Cost.** None.
