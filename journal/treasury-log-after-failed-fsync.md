# Commits behind a hole in the treasury's log

**Found by** an independent test of power cuts, by a model.

**Symptom.** After one failed fsync of the write-ahead log and a restart, a power loss took back later, confirmed commands. After an ignored fsync of `treasury/`, a deleted log returned and unbalanced the books.

**Cause.** SQLite recovers the log from the page cache and appends behind it. It also ignores the result of a directory's fsync.

**Fix.** Before a connection's first write it takes the write lock, writes the log over itself, and syncs it and its directory. A checkpoint would wait for readers, and an eviction would contradict the index of a reader that is already open.

**Test.** `test_office_keeps_commands_after_a_failed_sync_of_its_log` and `test_office_does_not_ignore_a_failed_sync_of_its_treasury_directory` in `tests/power`.

**Cost.** Two fsyncs and one copy of the log, usually empty, per writing process.
