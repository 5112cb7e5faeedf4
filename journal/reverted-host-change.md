# A new host change took the time of a reverted one

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Found by** a model's review of `lost-host-change.md`.

**How it showed.** A lost office had changed Dairy to Inn and back, so the restored one needed no import. A new change to Inn then got all 18.00 that had been earned since the first.

**Cause.** The first lost change to that payee always matched.

**Fix.** If the lost changes end with the former host, they match only once the change back is imported too. Each refresh matches again, so a record that comes late can undo a match.

**Test.** `lost_host_change_that_was_reverted_is_repeated_only_with_its_reversal`.

**Cost.** Two new changes, there and back, within 7 days of the restore cannot be told from a repetition of the lost pair.
