# After a theft, no late deposit repaid an advance

**Who found it.** A review of the code, by a model.

**How it showed.** A member who had once borrowed under a revoked key repaid an own advance just before a retirement. The advance was forgiven although the late sale after the deposit was accepted.

**Cause.** Late repayments were ignored for the whole account, to protect the limit on a thief's advances.

**Fix.** They are ignored only at a charger that has such an advance, or whose final log lacks the valid key.

**Cost.** Open: a log without an accepted sale repays nothing (`late_deposit_without_a_sale_repays_an_advance`, expected to fail). No clerk has vouched for it, and its key may be stolen. The cooperative bears the advance, as for any retired charger.

**Tests.** `late_deposit_repays_an_own_advance_after_a_theft`.
