# A corrected host change lost its time in a restore

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A misspelt payee was corrected with `takes_earnings`. After a restore both files were imported again, and the former host got 18.00 in place of 3.00.

**Cause.** Only the misspelt name had a record, and the correction overwrote that name in `former_hosts`.

**Fix.** Corrections are signed too, and `host_imports` keeps each name as it was imported. A change matches a record by either name, on both sides, so the right name alone is enough.
The row that a correction adds has the same payee on both sides. It moves with the next change, which it would otherwise hide.

**Test.** `corrected_host_change_keeps_its_time_after_a_restore`.

**Cost.** One record per correction, a field in the unreleased `ChangeHost`, and a table in the unreleased schema version 4.
