# A filtered export fails the bank's balance

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Found by** a review of the manual, by a model.

**Symptom.** An export of only the credits, with running balances, blocks the close although the books may be right.

**Cause.** The balances include the omitted debits.

**No fix is possible.** An omitted fee of 50.00 and an omitted reversal of 50.00 give the same file. With the reversal a member
has credit without money, and the check must fail. So it must fail for the fee. The treasurer imports the whole export, or
decides with `bank accept-difference`.

**Test.** `test_export_of_only_the_credits_cannot_hide_a_reversal`, and for the fee the expected failure
`test_export_of_only_the_credits_agrees_with_its_balances`.

**Cost.** None.
