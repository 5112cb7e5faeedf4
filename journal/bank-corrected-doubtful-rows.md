# A corrected member of a doubtful row was ignored

**Found by** an independent test of imports, by a model.

**Symptom.** The corrected list was "unchanged", and the merge credited the old member.

**Cause.** The member was compared only for a credited transaction.

**Fix.** The correction replaces the member of a doubtful row. Another member than that of a refunded, reversed or doubtful
bank transaction is an error.

**Test.** `test_corrected_member_of_a_doubtful_row_is_credited`.

**Cost.** None.
