# A refund paid a forfeit that a later session had used

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A session arrived after `refund --forfeit`. It was a loss, and `refund` then paid the whole forfeit.

**Cause.** Only an unpaid refund was [lowered](session-after-refund.md).

**Fix.** The session lowers the forfeit too.

**Cost.** Open: the unpaid refund of a dispute is not lowered (`session_that_arrives_after_the_refund_of_a_dispute_lowers_it`, expected to fail). Its range of the member's payments would have to move with each later session and close; that was not attempted.

**Tests.** `session_that_arrives_after_a_forfeit_lowers_it`.
