# A bare total failed the bank's balance

**Found by** a model's review, as a documented limit.

**Symptom.** A CSV export listed two credits, and the statement only their total. The total went to suspense, so the
balance failed and no period could be closed until a clerk had merged it.

**Cause.** Reports were compared only with others of the same amount.

**Fix.** After each import, a day's unmatched totals become doubtful if the credits that only other sources list add up to
them. If that guess is wrong, the balance fails as before. Searching for subsets was rejected: with few distinct amounts,
nearly every total has one.

A filtered CSV export that is the only source still fails. Ignoring its balances was considered and rejected: the omitted
rows may be reversals, and then the failure is right. The treasurer imports the whole export, or accepts the difference.

**Test.** `test_bare_total_of_entries_that_another_file_lists_is_not_booked`, and the expected failure
`test_export_of_only_the_credits_agrees_with_its_balances`.

**Cost.** One query for each day with an unmatched total.
