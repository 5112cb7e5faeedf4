# Credit in doubt was given back and refunded again

**Found by** an independent test of the console, by a model.

**Symptom.** A member used 50 of 50 kWh, and was refunded 7.90.

**Cause.** A make-good was a gift with no link to the credit in doubt, which stayed refundable.

**Fix.** A make-good is first set against the member's credit in doubt. The refund is what would be left of the member's
payments without the doubt and its compensation. Marking the lots instead would have refunded today's price, and missed
compensations of earlier releases. The migration finds those that the console gave.

**Test.** `compensated_credit_in_doubt_is_refunded_only_if_the_compensation_is_unspent`.

**Cost.** One table. A gift to a member with credit in doubt compensates that first; the command says so.
