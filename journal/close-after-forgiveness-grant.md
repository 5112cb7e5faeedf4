# A late close left a forgiveness grant in place

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** Two sessions of a thief closed with no energy, after the wait of 10 days. The member had 30 kWh more than they had bought, and could have it refunded.

**Cause.** A close lowered only write-offs. A signed grant cannot be lowered.

**Fix.** What closes return beyond the write-offs is withdrawn from `losses` and booked as surplus credit, which the member owes. The debt falls again if more of the thief's advances arrive.

**Cost.** The table `excess_forgiveness`.

**Tests.** `member_owes_the_forgiveness_grant_that_later_closes_make_unnecessary` and `thiefs_advance_that_arrives_later_cancels_the_debt_for_a_forgiveness_grant`.
