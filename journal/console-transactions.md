# Transactions were missing on a member's page, and not filtered

**Found by** an independent test of the console, by a model.

**Symptom.** A doubtful payment with the member's reference was not listed, and the filter changed nothing.

**Cause.** The page ignored the referenced members. The list read `q`, and its form sent `filter`.

**Fix.** Both are read.

**Test.** `test_filters_transactions_and_shows_a_doubtful_one_to_its_member`.

**Cost.** None.
