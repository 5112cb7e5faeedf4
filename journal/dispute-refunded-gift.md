# A dispute paid cash for a gift or a reversed payment

**Found by** an independent test of the fixes, by a model.

**Symptom.** A member who had paid nothing got 20.00 for a dispute that was decided after the closure.

**Cause.** The refund of a dispute's uncollected make-good paid the session's cost, which includes gifts, and ignored
chargebacks.

**Fix.** As in the refund of an account, the energy that was spent last counts as unspent again. Gifts and overdrafts in it
lapse, and the rest first repays a chargeback, even one that is written off.

**Test.** `disputed_gift_is_never_refunded`, `dispute_of_a_leaver_first_repays_a_chargeback`.

**Cost.** One column.
