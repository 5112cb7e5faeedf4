# An unlisted payment method in a column `paid` refuses a valid file

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** The author of a fix to CSV imports, a model.

**How it showed.** A file with `x` and `PostFinance` in its column `Paid` was refused. With `TWINT` it was accepted. Nothing is credited wrongly.

**Cause.** Beside a true value such as `x` or `ja`, `has_unbooked_flag` treats each unlisted word as [a mark for unpaid](bank-flag-values.md), such as `gemahnt`.

**Fix.** None: the bug is open. Not tried: let the clerk name further values that confirm a payment. Accepting every unknown word would credit unpaid rows.

**Tests.** `accepts_an_unlisted_payment_method_in_a_paid_column` in the bank's `csv_mapping.rs`, which is expected to fail.
