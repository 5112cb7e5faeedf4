# A failed command took effect without saying so

**Who found it.** An independent test of restores, by a model.

**How it showed.** On a full disk, a failed desk top-up gave its credit, and a failed `bank pay` later appeared in the books with no file.

**Cause.** A signature cannot be taken back, and the mirror commits before the office's own database.

**Fix.** No command begins with less than 1 MiB free on either disk. If one still fails after a signature or after the mirror's commit, its error says what takes effect, and what to do. Discarding signed records was not tried: a large batch is on disk before the transaction ends, and the rest would need the office to be reopened under running contacts.

**Cost.** Two `statvfs` calls for each command.

**Tests.** `top_up_that_fails_after_its_signature_says_so_and_can_be_repeated`, `failed_commit_after_that_of_the_mirror_says_that_it_takes_effect`, `disk_with_less_than_min_free_bytes_is_refused`.

**A later design, not built.** The treasury could commit before the guard, and a failure could end the process with the records still in memory. A full mirror disk would then stop the server, a kill between
the two commits would cost the lease, and a `COMMIT` that reports an error may still have taken effect, so the error would have to say the same.

**A top-up is now all or nothing.** After the first fix, a top-up that failed after its signature left a grant without a payment until it was repeated. The office now commits an intent, with the reference and the time, before it signs.
The intent alone has no effect. The transaction that stores a grant whose command has not committed also books the cash, if the intent matches. Committing the payment first was rejected: every later refusal would have left it in the books.
A failed fsync of the guard or the journal now gets the same disclosure as one of the database. No design can make "failed" mean "no effect": the last fsync can report an error after its data is durable, and undoing it needs another write to that disk.
It costs one more commit for each desk top-up, and the table `top_up_intent`. The tests are `top_up_whose_mirror_commit_fails_leaves_no_grant_without_a_payment` and `refused_top_up_books_no_cash_for_a_later_grant_with_its_reference`.
A sweep failed, and then killed, a top-up at each of its fsyncs: 35 with a mirror, 25 without. Each run left both the grant and the payment or neither, each error with an effect said so, and each repetition credited once.
