# Two equal lists of standing orders counted once

**Found by** the fix for [standing orders](bank-standing-orders.md), as its limit.

**Symptom.** January's and February's lists, with neither `transaction_id` nor `date`, were imported within 5 days. The second
was unchanged, and its payments were dropped.

**Cause.** A repetition was recognized by its rows alone.

**Fix.** A list repeats only the same file: one with its path, its modification time and its rows. The rows of any other go to a
clerk. An exception for files that had grown [dropped payments too](bank-overwritten-list.md).

**Test.** `test_equal_undated_lists_of_two_months_that_are_imported_together_both_count` and `test_only_the_same_file_repeats_an_undated_list`.

**Cost.** A second download or upload of such a list leaves its rows for a clerk to merge. Nothing is credited.
