# A start of the server made an old treasury the newest

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `restore` kept a rehearsal's treasury that was 60 days old, or a snapshot's, instead of the mirror or a newer backup, once `office serve` had run on it.

**Cause.** [Two histories](mirror-history.md) were ordered by their restore counts and their last change, and a server commits without any command.

**Fix.** The audit log shows which copy has commands that the other lacks. If only one has, it wins. If both have, one wins only by a restore after the other's last change, and not by a hold that it has begun itself.
Leaving the refresh time out of the last change was rejected: any command on the spare machine would have had the same effect.

**Cost.** `restore` refuses in more cases. A rehearsal that is resumed after the real office's last change [can look like its successor](rehearsal-wins-restore.md).

**Tests.** `treasury_of_a_rehearsal_does_not_supersede_the_office_that_went_on`, `snapshot_on_which_the_server_has_started_does_not_supersede_a_newer_backup`, `mirror_replaces_a_restored_backup_on_which_only_the_server_has_run`.
