# A leaver lost a dispute that they had won

**Found by** an independent test of the console, by a model.

**Symptom.** The page promised 20.00, and 16.00 were refunded. Uncollected, the credit blocked the closure, and could only be
voided.

**Cause.** A dispute's make-good was a gift.

**Fix.** It is valued at the session's cost and counts in the refund. An uncollected one can be refunded, and a closed
account is refunded at once.

**Test.** `leaver_is_refunded_a_dispute_whenever_it_is_decided`.

**Cost.** None.
