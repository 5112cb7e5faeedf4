# A charger that "cannot retire" was retired

**Found by** an independent test of the console, by a model.

**Symptom.** The page said so after a validator's switch entry, and the office then retired it for good.

**Cause.** The page counted all later entries, and the duty only those that may move credit.

**Fix.** Each refresh stores the duty's own test, which the page shows.

**Test.** `only_a_later_sale_blocks_a_retirement`.

**Cost.** One column.
