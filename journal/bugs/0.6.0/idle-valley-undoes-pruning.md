# An idle valley undid the pruning of records after the activation

**Found by** an independent test of the fix for [a new valley's records](records-of-a-new-valley.md), by a model. No release had it.

**How it showed.** One valley ran but sold nothing. After `activate-format`, a validator that had held 7 records fetched all 72, and pruned none in 135 days. Under 0.5.0 it held 12.

**Cause.** Validators fetched and kept every record until the valley had a complete snapshot. Only a checkpoint with new entries names a new snapshot, so an idle valley never got one.

**Fix.** Validators need those records only while the valley has an entry of the last five weeks (`expects_complete_snapshot` in `valley_snapshots/coverage.rs`). Otherwise they prune up to the snapshot that it has, as before the activation, and keep what that lists. The next entry makes them fetch the records again. The builder still fails on a missing record, and a charger still keeps its own, so no snapshot loses a live one.

**Test.** `validators_prune_the_records_of_an_idle_valley_and_fetch_them_when_it_sells_again` in the harness's `pruned_records.rs`.

**Cost.** One pass over a validated valley's logs per idle step of the snapshot job. A valley that sells less often than every five weeks can cause a fetch per sale, until a complete snapshot is certified. One whose chargers all date their entries over five weeks early counts as idle, and gets its first complete snapshot only after that is corrected. The records after its snapshot are [another bug](idle-valley-ends-pruning.md).

**Options rejected.** The round of the valley's certificate as the sign of activity: certificates are only in memory. A checkpoint that replaces only the snapshot: that changes the rank of certificates, on which old and new validators must agree.
