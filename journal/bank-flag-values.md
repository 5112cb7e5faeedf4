# Rows with other marks for unpaid were credited

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** `import-payments` credited `paid=0.00`, `paid=-`, an empty `bezahlt am`, `payé=non`, and `cancelled` with a date.

**Cause.** Flags were compared only with lists of words.

**Fix.** Any zero or cross is false, and a dash is empty. A date or an amount is true in a column such as `cancelled` or `refunded`. A title's `on` or `am` is ignored.

**Cost.** A column whose title is unknown still marks no row by being empty.

**Tests.** `test_refuses_a_row_that_lacks_the_confirmation_of_the_others`.
