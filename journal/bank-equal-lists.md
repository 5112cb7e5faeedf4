# Two equal lists of standing orders counted once

**Found by** the fix for [standing orders](bank-standing-orders.md), as its limit.

**Symptom.** January's and February's lists, with neither `transaction_id` nor `date`, were imported within 5 days. The second
was unchanged, and its payments were dropped.

**Cause.** A repetition was recognized by its rows alone.

**Fix.** A list repeats only the same file: one with its path, and with its modification time or with corrected or added
rows. The rows of any other go to a clerk. Once a file has grown, it is cumulative, and equal copies of it are repetitions.

One case remains. A list that overwrites the last one within 5 days and has a further row equals a file to which that row was
added, in its path, its time and its bytes. Raising doubt there was rejected: each import of a cumulative list would give
all of its earlier rows to a clerk.

**Test.** `test_equal_undated_lists_of_two_months_that_are_imported_together_both_count`, `test_only_the_same_file_repeats_an_undated_list`
and `test_cumulative_list_raises_no_doubt`. The remaining case is an expected failure beside them.

**Cost.** A second download or upload of such a list leaves its rows for a clerk to merge. Nothing is credited.
