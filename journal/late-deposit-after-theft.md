# After a theft, no late deposit repaid an advance

**Who found it.** A review of the code, by a model.

**How it showed.** A member who had once borrowed under a revoked key repaid an own advance just before a retirement. The advance was forgiven although the late sale after the deposit was accepted.

**Cause.** Late repayments were ignored for the whole account, to protect the limit on a thief's advances.

**Fix.** They are ignored only at a charger that has such an advance, or whose final log lacks the valid key.

**Cost.** At such a charger a late deposit repays [only the member's share](late-repayment-after-block.md).

**Tests.** `late_deposit_repays_an_own_advance_after_a_theft`.
