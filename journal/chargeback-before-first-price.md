# A chargeback before the first price unbalanced the books

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After a desk top-up, `charge-back` and the first `set-price`, `reconcile` failed, no period closed, and the member owed nothing.

**Cause.** The first price skipped every reversed payment, although a collected one has left its credit with the member.

**Fix.** It books such a payment, its grant and its chargeback. The migration to schema version 4 does the same for each charged-back desk payment whose grant has no value in the journal.

**Cost.** After the upgrade, the member owes that payment. A payment whose value rounds to 0 is not repaired.

**Tests.** `first_price_values_an_earlier_chargeback` and `migration_books_only_the_chargeback_that_preceded_the_first_price`.
