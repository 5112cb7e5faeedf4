# Payments skipped as sums, and footers refused

**Found by** an independent test of imports, by a model.

**Symptom.** Rows with an unreadable date and `Umsatz gebucht` were skipped as sums. Exports with a disclaimer or detail rows
were refused.

**Cause.** An invalid date counted as a missing one, and any cell could mark a sum. A row without an amount still needed a
date.

**Fix.** A sum has an empty date or a label in its place, and no other text than short labels. A row with neither date nor
amount is skipped with a warning. Appending such a row's text to the booking above was rejected: one reference among a
batch's details would take the whole total.

**Test.** `test_payment_with_an_invalid_date_is_no_sum`, `test_skips_footers_and_detail_rows`.

**Cost.** A payment whose reference is only in a detail row waits for a clerk.
