# A convicted or idle valley ended the pruning of later records

**Found by** an independent test of the upgrade from 0.5.0, by a model. Release 0.5.0 has it too.

**How it showed.** A valley's only charger was convicted and switched off, but not retired. A validator of that valley then held 23, 36, 49 and 62 records after four intervals of snapshots, and no alarm said why.

**Cause.** A charger prunes no record beyond the snapshot of any valley that it applies, and only a checkpoint with new entries names a new snapshot. Only retired and empty valleys were exempt.

**Fix.** A valley with neither an entry nor a snapshot in ten weeks sets no limit, whatever the reason (`is_idle_valley`). Its next entry makes the charger fetch the records again, as after an empty valley's first one. The charger still keeps its own records, and those that the valley's last snapshot lists. Another valley's snapshot must list the drivers' keys, so a charger that applies only idle valleys prunes as before.

**Tests.** `idle_valley_does_not_end_the_pruning_of_later_records_and_resumes_with_its_live_ones` in the harness's `pruned_records.rs`, and `convicted_valley_ends_pruning_of_records.py` in `tests/known_issues/cases`.

**Cost.** Only where those records have been pruned: once the valley sells again, a sale under a pruned grant is final only after phones have brought that from the office or an unpruned charger, and the other records since its snapshot follow. A valley whose chargers all date their entries over ten weeks wrong, and that has had no snapshot for as long, counts as idle until one clock is corrected.

**Options rejected.** Exempting convicted logs: that misses a closed or broken charger. An alarm that advises the retirement: a seasonal valley must stay. Keeping the round from the last snapshot step: the first contact after a start precedes that step, and fetched all pruned records again.
