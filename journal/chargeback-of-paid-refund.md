# The next payment does not repay the chargeback of a paid refund

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After `refund-payment`, its transfer and `charge-back`, the member's statement shows no debt, and their next payment buys energy in full.

**Cause.** The debt is a negative payable, which only a later transfer to that member repays.

**Fix.** None yet. The negative payable cancels the refund if the bank rejects its transfer (`test_reversal_cancels_a_repayment`). A chargeback debt would have to be converted back then, and when the reversal is undone. That was not attempted.

**Cost.** The debt stays in `payables`.

**Tests.** `test_next_payment_repays_the_chargeback_of_a_paid_refund`, expected to fail.
