# The desk could take money out of the books

**Found by** an independent test of the console, by a model.

**Symptom.** "Duplicate" removed an unmatched payment that repeated nothing, and assigning a debit charged a member's payment
back.

**Cause.** The role depended only on the command's name.

**Fix.** Both commands check the stored transaction, within their database transaction, and need the treasurer for those
effects. A merge of several IDs skips one that an earlier merge has settled, which it would otherwise have removed.

**Test.** `test_desk_takes_no_money_out_of_the_books`.

**Cost.** None.
