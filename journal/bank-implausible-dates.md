# A payment list could have any date

**Found by** an independent test of plain use, by a model.

**Symptom.** Payments of 1927 and 2072 were credited at the price of those dates.

**Cause.** Dates had no bounds.

**Fix.** A date over a year ahead or 20 years back is an error of its row.

**Test.** `test_refuses_a_payment_with_an_implausible_date`.

**Cost.** None.
