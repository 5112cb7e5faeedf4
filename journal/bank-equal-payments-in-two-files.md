# Two equal payments in two notifications

**Found by** a model's review, as a documented limit.

**Symptom.** Two camt.054 that each number their entry 1 credited 50 of 100. With another amount under that number, the
second file could never be imported.

**Cause.** An equal reference and date counted as proof, although the reference only counted the entries of its file.

**Fix.** A reference proves nothing if it is a number no larger than the file's count of entries, or if two statements with
different IDs share only that entry. Days or balances must then show the overlap, or a clerk decides. A changed amount is
doubtful under such a number, and after an undo. Asking about every overlap of one entry was rejected: it would affect each
daily CSV download.

**Test.** `test_clerk_decides_about_equal_payments_of_two_notifications`,
`test_renumbered_entry_with_another_amount_blocks_no_file`.

**Cost.** A decision for a single entry that the bank sends again under a new ID. Reports store the statement's ID.
