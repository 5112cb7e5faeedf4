# A corrected position was reported as unchanged

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `import-chargers` accepted a row with another position, and kept the stored one.

**Cause.** A position is fixed, because closed periods' records show it, and the import did not compare it.

**Fix.** A position that differs by more than rounding is an error that names the stored one.

**Test.** `position_is_imported_only_for_a_charger_without_one`.

**Cost.** None.
