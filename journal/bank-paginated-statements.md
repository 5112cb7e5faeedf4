# Statements in pages were not checked

**Found by** an independent test of bank files, by a model.

**Symptom.** A missing day passed `reconcile` if the pages had `ITBD` balances.

**Cause.** Both balances were dropped unless one page had `OPBD` and `CLBD`.

**Fix.** A camt.053 page's interim balances count, and a missing balance follows from the other. A camt.052 is unchanged,
because it need not list all entries since its opening balance.

**Test.** `test_missing_day_between_paginated_statements_fails`.

**Cost.** None.
