# `check` failed a charger that every visit had still advanced

**Who found it.** A run of `full` with windows of 250 kB on real processes, seed 166.

**How it showed.** `equal_ledgers` failed at two chargers. One had 11 visits, whose 2.75 MB cannot hold 511,521 entries of 5.9 B. The last visits of both had brought thousands of entries.

**Cause.** A charger that differs fails once its last two rows of `progress.csv` are equal. A cluster adds a row at the end of the run, and `sim` does not. If the last visit was the first of its day, that row repeated the previous one, although no phone had come between them.

**Fix.** An unchanged row counts only if the charger has had a contact since the previous one. Both chargers are then *inconclusive*, which is no pass.

**Test.** The second case of `charger_that_lacks_entries_after_a_short_drain_is_inconclusive_and_named`. `charger_that_lacks_entries_fails_once_nothing_changes_whatever_the_counters` is unchanged, and still expects a failure.

**Cost.** None.
