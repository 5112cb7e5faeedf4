# A lost refund was paid twice

**Who found it.** An independent test of restores, by a model.

**How it showed.** The treasurer booked the lost transfer and repeated the refund. The next payment file paid it again.

**Cause.** Payables were netted for each account. The refund had the payer's account, and the lost transfer none.

**Fix.** A member's negative total cancels an equal refund, or else all of that member's refunds. A rest that could belong to several accounts waits for the treasurer to choose one.

**Cost.** None.

**Tests.** `lost_refunds_to_the_accounts_of_payers_are_not_paid_again`.
