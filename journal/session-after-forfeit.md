# A refund paid a forfeit that a later session had used

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A session arrived after `refund --forfeit`. It was a loss, and `refund` then paid the whole forfeit.

**Cause.** Only an unpaid refund was [lowered](session-after-refund.md).

**Fix.** The session lowers the forfeit too.

**Cost.** None. The refund of a dispute [follows such a session too](session-after-dispute-refund.md).

**Tests.** `session_that_arrives_after_a_forfeit_lowers_it`.
