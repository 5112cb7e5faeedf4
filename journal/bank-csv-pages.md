# `--csv` saved only 50 rows

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank transactions`, `bank unmatched` and `bank files` saved one page, with no sign of it in the file.

**Cause.** The printed table was also the saved one.

**Fix.** The file gets all pages.

**Test.** `test_saved_table_has_all_pages`.

**Cost.** One query for each 50 rows.
