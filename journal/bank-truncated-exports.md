# A truncated export credited a part of an amount

**Found by** an independent test of imports, by a model.

**Symptom.** A download that ended in `;15` credited 15, and the complete one 150 more.

**Cause.** Only rows with too many fields were refused.

**Fix.** A last row without a line break is an error if it has fewer fields, or in a bank's export fewer decimal places, than
every other. A cut in the last column of a file without such a pattern equals a complete file, and only balances show it.

**Test.** `test_refuses_a_download_that_ends_within_an_amount`.

**Cost.** A typed file may need a final line break.
