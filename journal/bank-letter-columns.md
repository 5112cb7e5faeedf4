# A column of classes blocked a CSV import

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** An unmapped column with the letters A to D was taken for credits and debits, although the direction was mapped.

**Cause.** Any column with a `C` counted as one of directions.

**Fix.** None does if the mapping has a column for the direction or for debits, or if the column has [`A` and `B`](bank-stray-letter.md) too.

**Test.** `test_column_of_classes_is_no_direction`.

**Cost.** None.
