# Pending, debit and foreign rows were credited

**Superseded** by [confirmed CSV formats](decisions/office/bank-confirmed-formats.md).

**Found by** an independent test of imports, by a model.

**Symptom.** `Soll/Haben=S`, `Umsatz vorgemerkt`, `Whrg.=EUR` and 14 more spellings were credited. So were the export of
another account, and a camt file of the account `SAVINGS`.

**Cause.** Both imports compared whole cells and titles with short lists of their own, and ignored columns without a title.

**Fix.** `row_markers.rs` serves both. A column whose title promises a direction, status or currency must confirm the credit,
so an unknown value is an error. Other columns are searched for known words, except those that people fill in. A longer list
of bad values alone was rejected, because it fails silently on the next bank.

**Test.** `test_refuses_a_credit_that_another_column_contradicts`, `test_refuses_the_export_of_another_account`.

**Cost.** An export with an unknown status needs `status_column`. CSV exports are read twice.
