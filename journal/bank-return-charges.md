# A returned payout was paid again without the bank's charges

**Found by** an independent test of clients, by a model.

**Symptom.** A payout of 900.00 came back as 885.00. The next file paid 885.00, and nothing named the rest.

**Cause.** `return` made the credit's amount payable.

**Fix.** It makes the transfer's amount payable, and books the difference as a loss. The credit's note names it. A difference that
the bank has not itemized counts as charges only if it is less than the credit.

**Test.** `test_cooperative_bears_the_charges_of_a_returned_transfer`.

**Cost.** The cooperative pays the charges.
