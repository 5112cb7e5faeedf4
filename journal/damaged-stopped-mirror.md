# A stopped mirror with a flipped bit was restored

**Who found it.** An independent test of this round's fixes, by a model.

**How it showed.** A payment of 100 kWh became one of 231 kWh. Release 0.3.0 refused the same damage.

**Cause.** The [stop mark](mirror-stop-mark.md) stored no hash. `restore` also skipped the hash that 0.3.0 had stored if a rollback journal existed, and every mirror has one.

**Fix.** Once the mirror is marked and unlinked, the stop hashes its database and stores the hash in the name of an empty file, which fits on a full disk. `restore` checks that hash, or else the manifest's last one. It excuses a mismatch with the manifest's only if both the journal's modification time and the database's last change show a commit after the manifest was written.

**Cost.** A stop reads the database twice. If it is killed after the unlink, or cannot create the file, the database has only SQLite's structural check. A mirror that 0.3.0 has hashed and kept in use is refused, as by 0.3.0, if it was copied without its modification times.

**Tests.** `restore_refuses_a_stopped_mirror_with_a_flipped_bit`, `restore_refuses_a_mirror_stopped_by_0_3_0_with_a_flipped_bit`, `restore_accepts_a_mirror_that_0_3_0_has_hashed_and_kept_in_use`.
