# A return was refused if a number followed its ID

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank return` refused a credit from another account, less charges, whose message had a date after the ID.

**Cause.** The digits might have continued a wrapped ID, so the account or the amount had to agree.

**Fix.** The message suffices if it fits only one transfer, and neither account nor amount points to another.

**Test.** `test_return_from_another_account_may_have_a_number_after_its_id`.

**Cost.** In a file with 11 transfers or more, `-1 12.01.2027` fits two, and is still refused.
