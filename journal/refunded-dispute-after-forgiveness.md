# A member owed a disputed advance although the dispute gave them nothing

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A dispute was granted, and its advance then forgiven. The refund of the make-good paid 0.00 and left the surplus debt, so the member got 12.00 of 20.00 back. A thief's advances did the same.

**Cause.** A regression of [forgiveness after a dispute](forgiveness-after-dispute.md). Only an overdraft made a refunded make-good lapse, and only a lapse cancels that surplus.

**Fix.** What is both disputed and forgiven lapses like an overdraft. A surplus that falls refunds no debt that was written off.

**Cost.** A lapse before the account is closed is final, even if the forgiveness falls later.

**Tests.** `refund_of_a_disputed_and_forgiven_advance_leaves_no_debt`, `refund_of_a_thiefs_disputed_and_forgiven_advances_leaves_no_debt` and `refund_of_a_dispute_returns_no_surplus_that_was_written_off`.
