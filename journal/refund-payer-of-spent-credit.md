# A refund went to a third party's account

**Found by** an independent test of clients, by a model.

**Symptom.** A member's 50.00 from the desk were sent to an employer whose payment was spent.

**Cause.** The check ignored desk payments, and counted spent ones.

**Fix.** Credit is spent oldest first, so the bank payments after the last other payment must cover the refund. Otherwise it
waits for the member's account.

**Test.** `test_refund_goes_to_the_payer_only_if_it_paid_the_unspent_credit`.

**Cost.** None.
