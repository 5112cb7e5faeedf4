# A directory stayed locked after it was closed

**Found by** a run of CI.

**Symptom.** A unit test of the installer failed 1 of 60 runs with "it is in use by another process".

**Cause.** Another thread was spawning a process. Until that executes its program, it shares the lock of every open directory.

**Fix.** `FileDisk` unlocks its directory when it is dropped.

**Test.** `file_disk_can_be_reopened_while_another_thread_spawns_processes` in `storage.rs`. With 200 spawns it passed without the fix; with 2,000 it failed four of four times.

**Cost.** None.
