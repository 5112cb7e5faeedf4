# After a replaced phone, a late deposit repays no late advance (open)

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** A review of the code, by a model.

**How it showed.** A member who had borrowed under a revoked key took an own advance of 30 kWh, and repaid it by a deposit. A retirement overtook both. The accepted advance was forgiven, so the cooperative bore it.

**Cause.** If the charger's final log lacks the valid key, the debt may be a thief's. `sum_late_debt_wh` then [limits late repayments](late-repayment-after-block.md) to the final debt, which excludes the late advance.

**Fix.** None: the bug is open. Not tried: add each accepted late advance that the valid key has authorized to the repayable amount.

**Tests.** `late_deposit_repays_an_own_late_advance_after_a_replaced_phone` in the office service's `forgiveness.rs`, which is expected to fail.
