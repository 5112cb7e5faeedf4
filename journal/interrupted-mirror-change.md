# An interrupted change of the mirror left an unused one that passed as current

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** After one failed fsync in `mirror --stop`, or a kill of `mirror NEW`, a mirror that the office did not use was restored without a hold.

**Cause.** The stop removed its [mark](mirror-stop-mark.md) after any error, even one after the location had been replaced. A new mirror had its manifest before the office stored its location.

**Fix.** The mark is removed only if the location still names that mirror. A new mirror has a `pending-manifest`, with which it restores as a backup, until its location is durable. The next use of the mirror completes an interrupted rename.

**Cost.** One more rename and fsync for each new mirror.

**Tests.** `mirror_stays_marked_after_a_failure_that_has_replaced_the_location`, `mirror_whose_location_was_never_stored_restores_as_a_backup`, `office_that_is_killed_after_storing_the_location_activates_its_mirror`.
