# A convicted or idle valley ends the pruning of later records

**Found by** an independent test of the upgrade from 0.5.0, by a model. Release 0.5.0 has it too. It is fixed for a convicted valley, and open for an idle one.

**How it showed.** A valley's only charger was convicted and switched off, but not retired. A validator of that valley then held 23, 36, 49 and 62 records after four intervals of snapshots, and no alarm said why.

**Cause.** A charger prunes no record beyond the snapshot of any valley that it applies, and only a checkpoint with new entries names a new snapshot. Only retired and empty valleys were exempt.

**Fix.** A convicted log counts like a retired one (`is_active_valley`). A new log in that valley makes its validators fetch the records again.

**Failed attempt.** Exempting every valley without an entry or a snapshot for ten weeks. A second independent test showed that a seasonal charger then redeemed a blocked voucher: its validators had pruned the block, and no snapshot listed it. Keeping such records would not help, because a charger relays no sparse record. An idle valley needs a new snapshot without new entries, which changes the rank of certificates.

**Tests.** `convicted_valley_ends_pruning_of_records.py` and `idle_valley_misses_pruned_block.py` in `tests/known_issues/cases`. `idle_valley_does_not_end_the_pruning_of_later_records` in the harness's `pruned_records.rs` is an expected failure.

**Cost.** A successor of a convicted log gets the records that its neighbours have pruned only from the office.
