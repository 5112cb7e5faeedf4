# A restored office refused the payment of a member who had left

**Who found it.** An independent test of restores, by a model.

**How it showed.** The closure came back before the import, which refused the whole list. `resume` needed a write-off, and the bank account was 40.00 short.

**Cause.** No payment was booked for a closed account.

**Fix.** A closed account takes payments while it has an unmatched grant.

**Cost.** A new payment that is imported at the same time stays uncollected, and needs `refund-payment`.

**Test.** `closed_account_takes_only_the_payment_of_its_returned_grant`.
