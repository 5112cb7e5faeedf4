# A repeated host change took the time of one that was undone

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Who found it.** An independent test of restores, by a model.

**How it showed.** A charger was given to its buyer too early, which was undone with `takes_earnings`. After a restore, the real change got that earlier time, and the buyer 18.00 in place of 3.00.

**Cause.** The first lost record with the new payee matched, although it had been corrected to the former host.

**Fix.** Such a record matches no change.

**Cost.** None.

**Test.** `repeated_host_change_takes_no_time_from_one_that_was_undone`.

Two cases have no fix, and an expected failure in `host_changes.rs`. The time of a change that no phone has carried was only on the lost disk. Two new changes, there and back, are the same imports as the repetition of a lost pair.
