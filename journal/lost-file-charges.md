# The charges of a lost payment file blocked `resume`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a debit of 102.00 for a lost transfer of 100.00, the treasurer had to deduct 2.00 from a payee.

**Cause.** Itemized charges were subtracted only from a linked debit, and others could not be entered.

**Fix.** Itemized charges never count. `lost-transfer --charges` enters others. Taking `bank dismiss` for that was rejected: a
treasurer who dismisses the debit too early would pay its payees twice.

**Test.** `test_charges_of_a_lost_file_are_deducted_from_no_payee`.

**Cost.** A table in schema version 4.
