# A session that arrived after the refund was a loss

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** A review of the code, by a model.

**How it showed.** The refund stayed payable in full. If a close then returned energy of an overdraft that was written off, that was refunded too.

**Cause.** A closed account's overdraft was always a loss, and credit that came back was always refundable.

**Fix.** The overdraft lowers the unpaid refund by what the member paid for that energy. Credit that comes back repays the loss first.

**Cost.** A paid refund stays a loss. The office cannot tell a charger behind a closed road from one without sales, so no waiting time excludes such a session, and it cannot take money from a member who has left.

**Tests.** `session_that_arrives_after_the_refund_lowers_it_until_it_is_paid` and `close_refunds_no_advance_that_was_written_off`.
