# A payment by hand after a rejection

**Found by** an independent test of bank files, by a model.

**Symptom.** After a rejection and `mark-paid`, the one debit also executed the rejected transfer, and the host's next payout
was 100 instead of 1,000.

**Cause.** A debit that quotes no order was matched by amount and account, even to a transfer whose payables were settled.

**Fix.** Such a debit waits for a clerk, as does one with a foreign end-to-end ID. One with the reference of `mark-paid` is
outgoing. Conversely, no file is written while an unmatched debit may have executed a rejected transfer that is still
payable. If the bank executes it only after the second payment, the office cannot prevent that, and books the payee's debt.

**Test.** `test_payment_by_hand_does_not_execute_the_rejected_transfer` and the two after it.

**Cost.** A few more decisions.
