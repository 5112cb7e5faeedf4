# A late deposit repaid no advance without a late sale

**Who found it.** The fix for [late repayments](late-advances-and-repayments.md), as its limit.

**How it showed.** A member repaid an advance just before its charger was retired. The top-up was replaced in full, and the advance forgiven.

**Cause.** Late repayments counted only in a log with an accepted sale, because a retired charger's key may be stolen.

**Fix.** They always count. A stolen key gains nothing by one: it can only repay a final or accepted debt, from a grant that the office has signed or a final transfer.

**Cost.** If the credit has been replaced already, the member owes the advance as surplus credit, without a decision of the treasurer.

**Tests.** `late_deposit_without_a_sale_repays_an_advance` and `late_deposit_leaves_the_member_as_much_as_a_final_one`.
