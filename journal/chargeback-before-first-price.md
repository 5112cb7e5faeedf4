# A chargeback before the first price unbalanced the books

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After a desk top-up, `charge-back` and the first `set-price`, `reconcile` failed, no period closed, and the member owed nothing.

**Cause.** The first price skipped every reversed payment, although a collected one has left its credit with the member.

**Fix.** It books such a payment, its grant and its chargeback.

**Cost.** Books whose first price an earlier release has set in that order are not repaired.

**Tests.** `first_price_values_an_earlier_chargeback`.
