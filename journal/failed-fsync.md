# A restart trusted the page cache after a failed fsync

**Found by** an independent test of power cuts, by a model.

**Symptom.** With one failed fsync, a restart and a later power loss, a charger reused a sequence number and was convicted, never sold again, lost its ledger key, or lost every journal frame behind a hole. The failure is a model of Linux, not seen on a device.

**Cause.** Linux marks the pages clean and keeps them readable. `FileDisk::open` synced each file again, which wrote nothing.

**Fix.** `FileDisk` syncs after at most 1 MiB of appends, so only a file's last 1 MiB can be unwritten. `FileDisk::open` syncs each file, compares that tail with a read under `O_DIRECT`, and writes the differing blocks again. This covers chargers, the office's node and phones. Rewriting every file was rejected on paper: the archive has gigabytes, a full disk must still open, and a power loss could tear blocks that were durable.

The first fix only dropped the files from the page cache. But `POSIX_FADV_DONTNEED` is advice, and pages that stayed were trusted again. It also synced through a new descriptor, which misses a failed writeback once Linux has evicted the inode. The descriptor of an append now stays open until its sync.

A failed fsync now blocks only that file, until it is emptied or replaced. It had blocked the whole directory, so a release piece stopped the sales. A directory that is empty when it is opened has its ancestors synced, because its creator may have been killed before that.

**Test.** `tests/power/test_power_loss.py`: the tests of a failed sync at a charger, in a release file, at a phone and in a backup. They fail with release 0.3.0, and those of a failed writeback and an ignored eviction with 0.4.0.

**Cost.** Each start reads its files from the medium. Apple's systems have no `O_DIRECT`, and are unchanged.
