# Lists in two directories counted as one file

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** `payments.csv` was imported from within `january/` and `february/`. The second standing order was dropped as unchanged.

**Cause.** The path as typed identified the file.

**Fix.** The canonical path does.

**Cost.** None.

**Tests.** `test_lists_with_one_name_in_two_directories_are_different_files`.
