# A cloned disk wrote to the original's mirror

**Found by** an independent test of the mirror's fixes, by a model.

**How it showed.** A trial `make-good` in a block-level copy of the office's disk went into the mirror, and the real office adopted it.

**Cause.** The mirror's owner was identified by the inode and the creation time of `secure/`, which a clone keeps.

**Fix.** If the owner's stored path still leads to a directory with that identity, and that is not this one, this one is a copy. If it does not, the office has moved or the original is
unmounted. The copy then takes the mirror over and stores its path, so the original refuses those commits when it is back. Storing the device number was rejected: it can change at a reboot.

**Tests.** `cloned_disk_neither_writes_nor_stops_the_mirror` and `office_takes_no_changes_from_a_clone_that_ran_while_it_was_unmounted` in `snapshots.rs`. A symbolic link to `secure/` stands in for the clone, so that they need no root.

**Cost.** None in format. A clone that is mounted at the original's path is the same as a rollback, and continues from the mirror.
