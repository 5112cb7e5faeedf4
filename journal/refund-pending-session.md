# A refund ignored a pending session

**Found by** an independent test of the console, by a model.

**Symptom.** The member's page said 8.00, and 20.00 were paid.

**Cause.** The page showed the projection, and the refund used the final balance.

**Fix.** A refund or forfeit is refused while the office holds a pending payment or close, or an undecided late sale. The
page runs the refund and rolls it back.

**Test.** `refund_waits_for_a_pending_session`.

**Cost.** The refund waits for finality.
