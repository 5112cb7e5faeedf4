# One negative amount hid unsigned debits

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of the fixes, by a model.

**Symptom.** A row with `S` in an unmapped column was credited, because another row had a minus sign.

**Cause.** Any negative amount was taken as proof that all debits have a sign.

**Fix.** In a column that has a credit code such as `H`, a debit code always contradicts a credit.

**Test.** `test_negative_amount_does_not_hide_unsigned_debits`.

**Cost.** One more pass over an export. A file with a negative amount and no credit code is still not checked.
