# A later hold hid a repeated host change

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A change was entered again after a rollback that the office had not noticed yet, or before a second restore. It counted from that import.

**Cause.** Only changes after `restore_time` were matched, and each hold resets that time.

**Fix.** A record is lost if `host_imports` has no row for it, so any change of the open period can match one. The limit of 7 days is decided at the import and stored with it.

**Tests.** `host_change_that_is_repeated_before_a_rollback_is_detected_keeps_its_time` and `repeated_host_change_keeps_its_time_after_a_second_restore`.
`second_restore_does_not_backdate_a_change_from_long_after_the_first` guards the limit, and passed before.

**Cost.** After a restore, each refresh runs one indexed query per charger with a change in the open period.
