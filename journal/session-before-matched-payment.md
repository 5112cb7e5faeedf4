# A session that precedes its payment's import costs the current price (open)

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore and a change of the price, a grant and its session came back before the payment was imported again. The session cost 6.00 for credit that was bought for 4.00. The difference went to `losses`; the member's credit and refund were right.

**Cause.** An unmatched grant has the price of the day on which it returns, and a booked session keeps its cost and VAT. Sessions do not record which lots they have used, so the match cannot value them again.

**Test.** `session_that_is_booked_before_its_payment_is_matched_costs_the_purchase_price`, expected to fail.
