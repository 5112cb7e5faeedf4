# A list that overwrote the last one lost its repeated rows

**Who found it.** The fix for [equal lists](bank-equal-lists.md), as its limit.

**How it showed.** February's list, with neither `transaction_id` nor `date`, overwrote January's within 5 days and had one more row. Its standing orders counted as unchanged, and were never credited.

**Cause.** A file with all references of its last import counted as an edit. An edit and the next list are equal in path, time and bytes.

**Fix.** Only an unmodified file is a repetition. A row that recurs in any other goes to a clerk.

**Cost.** If such a list grows or is corrected, a clerk merges its earlier rows, as was already so after 5 days. A column `transaction_id` or `date` avoids that. `test_cumulative_list_raises_no_doubt` had the same input as the lost payment and the opposite expectation, so its list now has IDs.

**Tests.** `test_next_list_that_overwrites_the_last_one_and_has_a_further_row_counts` and `test_clerk_decides_about_the_repeated_rows_of_an_overwritten_list`.
