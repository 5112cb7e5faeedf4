# Files with only paid rows were refused

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** Lists with `note=Rückzahlung Schuld`, `paid=TWINT`, `payout=1` or a partly filled `reconciled` were refused. So were exports with a search filter's IBAN in the title, or a debit's reference in scientific notation.

**Cause.** A regression: the checks for [unconfirmed rows](bank-unconfirmed-rows.md), [accounts](bank-account-in-title-rows.md) and [references](bank-rounded-references.md) also read cells that say nothing about a credit.

**Fix.** A word for a refund counts only as a whole cell or in a column such as `type`. A date, an amount or a payment method confirms. Bookkeeping flags and another subject's `ok` demand no confirmation. The counterparty of every row is not the exported account.

**Cost.** Beside `x` or `ja`, an unknown word in `paid` is still refused, because it may mean unpaid.

**Tests.** `test_imports_a_list_whose_other_column_marks_no_row`, `test_iban_of_a_search_filter_is_not_the_exported_account` and `test_debit_may_have_a_reference_in_scientific_notation`.
