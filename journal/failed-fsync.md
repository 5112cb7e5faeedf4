# A restart trusted the page cache after a failed fsync

**Found by** an independent test of power cuts, by a model.

**Symptom.** With one failed fsync, a restart and a later power loss, a charger reused a sequence number and was convicted, never sold again, lost its ledger key, or lost every journal frame behind a hole. The failure is a model of Linux, not seen on a device.

**Cause.** Linux marks the pages clean and keeps them readable. `FileDisk::open` synced each file again, which wrote nothing.

**Fix.** `FileDisk::open` syncs each file and drops it from the page cache with `POSIX_FADV_DONTNEED`, so a reader sees what a reboot would show. A file of up to 512 bytes, such as a pointer, is compared before and after, and written again if it differs, so no register goes back. This covers chargers, the office's node and phones. Rewriting every file was rejected on paper: the archive has gigabytes, and a full disk must still open.

A failed fsync now blocks only that file, until it is emptied or replaced. It had blocked the whole directory, so a release piece stopped the sales. A directory that is empty when it is opened has its ancestors synced, because its creator may have been killed before that.

**Test.** `tests/power/test_power_loss.py`: the tests of a failed sync at a charger, in a release file, at a phone and in a backup. They fail with release 0.3.0.

**Cost.** Each start reads its files from the medium. Apple's systems have no such eviction, and are unchanged.
