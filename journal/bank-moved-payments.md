# A moved payment was credited again

**Found by** an independent test of imports, by a model.

**Symptom.** A clerk moved a payment from M1 to M2, and a list that named M2 credited it again. So did a list with the
remainder of a split payment.

**Cause.** Identities compared only the member that the payer had quoted, and only the reported amount. The index by member
also hid an equal bank reference.

**Fix.** Reports are loaded with the member who has the transaction, and a split transaction with its remainder. Equal
references are always compared. The result is doubtful.

**Test.** `test_list_does_not_repeat_a_payment_that_a_clerk_has_moved` and the two after it.

**Cost.** One join for each nearby report.
