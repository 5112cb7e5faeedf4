# A plan was funded by credit that a debt had used up

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** A funded stop was refused with `CreditExhausted`.

**Cause.** The allocation ignored negative positions.

**Fix.** With debts, the stops together get at most the balance.

**Cost.** None.

**Tests.** `credit_that_a_debt_has_used_up_funds_no_stop`.
