# An advance was forgiven after a dispute had returned it

**Who found it.** The fix for [the opposite order](dispute-of-forgiven-session.md), as its limit.

**How it showed.** A clerk gave back two sessions of a thief, and then replaced the phone. That forgave one of them again. The retirement of a creditor did the same.

**Cause.** Forgiveness is computed from records and entries, which hold no disputes.

**Fix.** Each refresh computes the part of the granted disputes that would now be refused, and books it as surplus credit. The signed grants and write-offs stand, so wallets and chargers see no change.

**Cost.** A table in schema version 4. The member keeps the energy and owes its value. That includes disputes that an earlier release has granted.

**Tests.** `decision_forgives_no_session_that_a_dispute_has_returned`, `member_owes_only_what_a_dispute_and_a_decision_have_both_returned` and `retirement_forgives_no_advance_that_a_dispute_has_returned`.
