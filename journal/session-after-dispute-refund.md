# The refund of a dispute ignored later sessions

**Superseded** by [a member's position](decisions/office/member-position.md), which fixes this.

**Who found it.** The fix for [forfeits](session-after-forfeit.md), as its limit.

**How it showed.** A closed account's dispute was refunded as the credit that was spent last. Then another session arrived. Depending on the order of gifts and payments, the member got 4.00 too much or too little.

**Cause.** The refund was valued once.

**Fix.** Each refresh values such refunds again, and books the difference. It lowers only what is unpaid. A session that has used credit whose refund was paid counts as an overdraft, so no payment is refunded twice.

**Cost.** A refund that `refund-payment` has booked before the account was closed keeps its value, as does one of an earlier release. An open account goes on charging, so valuing its refund again would count sessions that followed it (`session_that_arrives_after_the_refund_of_an_open_accounts_dispute_lowers_it`, expected to fail).

**Tests.** `session_that_arrives_after_the_refund_of_a_dispute_lowers_it`, `unpaid_refund_of_a_dispute_follows_later_sessions_and_closes` and `paid_refund_of_a_dispute_is_neither_reclaimed_nor_repeated`.
