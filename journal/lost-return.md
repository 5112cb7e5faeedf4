# A lost return of a payment kept the office on hold

**Who found it.** An independent test of restores, by a model.

**How it showed.** `resume` demanded a payee for the debit, and the payer was neither host nor member.

**Cause.** Every debit of a lost file counted, also one that a clerk had linked to its credit.

**Fix.** The amount of a linked credit counts as explained, and the error names `bank link`.

**Cost.** None.

**Tests.** `debit_of_a_lost_return_is_explained_by_its_credit`.
