# Refunds of disputes exceeded what the member had paid

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A member with a gift was refunded 20.00, or 30.00, for a payment of 15.00. A chargeback left the unpaid refund of a dispute payable. A forgiven advance could be disputed and paid in cash.

**Cause.** The refund took its value from the session and its gift flag from other credit, and the account's refund counted the same payment again. A chargeback looked only at the account's refund. A dispute ignored forgiveness.

**Fix.** A dispute's refund removes a range from the member's payments and gifts, and pays what that range cost. Every later refund uses the rest. A chargeback also cancels unpaid refunds of disputes and surplus credit. A dispute cannot return the part of a session that is a forgiven debt at its charger. `refund-payment` refuses for an active member with an overdraft, who would lose the make-good and still owe the overdraft.

**Cost.** One field of the stored credit. Granting a dispute needs the whole final ledger.

**Tests.** `disputes_refund_exactly_what_was_paid`, `chargeback_cancels_the_unpaid_refund_of_a_dispute`, `dispute_returns_no_advance_that_is_forgiven` and `dispute_of_an_unpaid_advance_is_not_refunded`.
