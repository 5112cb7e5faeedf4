# One letter hid a column of credits and debits

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A fee with `F` in an unmapped column of `C` and `D` made the import credit unsigned debits.

**Cause.** The fix for [columns of classes](bank-letter-columns.md) took any other letter for a class.

**Fix.** Only a column with both `A` and `B` has classes.

**Cost.** A file with only some of the classes is refused unless its mapping has a column for the direction or for debits.

**Tests.** `test_one_other_letter_does_not_hide_unsigned_debits`.
