# A late host with a VAT number unbalanced the books

**Found by** an independent test of restores, by a model.

**Symptom.** After such a host was imported for a closed period, `owed_to_hosts` differed from its subledger, and no period
closed again.

**Cause.** The accrual took the open period's change of `host_costs` for what it had booked so far. The late statement's
input VAT is credited to that account.

**Fix.** The accrual leaves input VAT out. It books a difference, so the next refresh also repairs books that are unbalanced
already.

**Test.** `late_host_with_a_vat_number_leaves_the_books_balanced`.

**Cost.** One partial index.
