# Compensated credit in doubt was replaced, or offered again

**Found by** an independent test of lying chargers and of the console, by a model.

**Symptom.** The doubt ended when another validator's statement arrived, and the credit was replaced too. When the doubt
shrank, the console offered the rest again.

**Cause.** Replacements knew nothing of make-goods, and the console recognized one by the amount in its reference.

**Fix.** Compensations are stored per driver and charger. That much credit stays in doubt, and the console offers only the
remainder.

**Test.** `compensated_credit_is_not_replaced_when_the_doubt_ends`.

**Cost.** `stranded` has another column.
