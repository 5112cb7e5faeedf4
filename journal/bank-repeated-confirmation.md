# A repeated `bank confirm` executed a rejected transfer

**Found by** an independent test of bank files, by a model.

**Symptom.** With one transfer executed and one rejected, `bank confirm FILE` booked the rejected one as executed, so its
payee was never paid.

**Cause.** The command undid rejections whenever no transfer was `written`.

**Fix.** It undoes them only if the whole order is rejected.

**Test.** `test_repeated_confirmation_of_a_file_leaves_its_rejected_transfer`.

**Cost.** None.
