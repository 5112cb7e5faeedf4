# Bugs: storage

## Writes that were not durable

### A restart trusted the page cache after a failed fsync

**Found by** an independent test of power cuts, by a model.

**Symptom.** With one failed fsync, a restart and a later power loss, a charger reused a sequence number and was convicted, never sold again, lost its ledger key, or lost every journal frame behind a hole. The failure is a model of Linux, not seen on a device.

**Cause.** Linux marks the pages clean and keeps them readable. `FileDisk::open` synced each file again, which wrote nothing.

**Fix.** `FileDisk` syncs after at most 1 MiB of appends, so only a file's last 1 MiB can be unwritten. `FileDisk::open` syncs each file, compares that tail with a read under `O_DIRECT`, and writes the differing blocks again. This covers chargers, the office's node and phones. Rewriting every file was rejected on paper: the archive has gigabytes, a full disk must still open, and a power loss could tear blocks that were durable.

The first fix only dropped the files from the page cache. But `POSIX_FADV_DONTNEED` is advice, and pages that stayed were trusted again. It also synced through a new descriptor, which misses a failed writeback once Linux has evicted the inode. The descriptor of an append now stays open until its sync.

A failed fsync now blocks only that file, until it is emptied or replaced. It had blocked the whole directory, so a release piece stopped the sales. A directory that is empty when it is opened has its ancestors synced, because its creator may have been killed before that.

**Test.** `tests/power/test_power_loss.py`: the tests of a failed sync at a charger, in a release file, at a phone and in a backup. They fail with release 0.3.0, and those of a failed writeback and an ignored eviction with 0.4.0.

**Cost.** Each start reads its files from the medium. Apple's systems have no `O_DIRECT`, and are unchanged.

### Commits behind a hole in the treasury's log

**Found by** an independent test of power cuts, by a model.

**Symptom.** After one failed fsync of the write-ahead log and a restart, a power loss took back later, confirmed commands. After an ignored fsync of `treasury/`, a deleted log returned and unbalanced the books.

**Cause.** SQLite recovers the log from the page cache and appends behind it. It also ignores the result of a directory's fsync.

**Fix.** Before a connection's first write it takes the write lock, writes the log over itself, and syncs it and its directory. A checkpoint would wait for readers, and an eviction would contradict the index of a reader that is already open.

**Test.** `test_office_keeps_commands_after_a_failed_sync_of_its_log` and `test_office_does_not_ignore_a_failed_sync_of_its_treasury_directory` in `tests/power`.

**Cost.** Two fsyncs and one copy of the log, usually empty, per writing process.

### Files that a command reported and did not sync

**Found by** an independent test of power cuts, by a model.

**Symptom.** A power loss after `office init` left an empty `slices.json`, and no command opened the office. One after `invite-all` lost the file of valid codes. `charger install` did not sync permissions or enabled units, nor anything when it was repeated.

**Cause.** `fs::write` without a sync, and syncs without the directory.

**Fix.** Each of them syncs the file and its directory.

**Test.** `test_new_office_survives_a_power_loss` and `test_invitation_file_survives_a_power_loss` in `tests/power`. The model has no permissions, so those syncs have no test.

**Cost.** None.

## Damage and its repair

### Damage unblocked a phone

**Found by** an independent check of recorded histories, by a model.

**Symptom.** A charger that had refused a blocked phone sold to it after a flipped bit in its journal.

**Cause.** The guard kept only records that the own log cites, and no entry cites a block.

**Fix.** The secure register `revocations` has the number of each driver's latest revocation. While the data directory lacks it, that driver gets `Recovering`, and all others can buy. Refusing everyone would stop the charger for good if every copy of one record were lost. The first start fills the register from the data directory.

**Test.** `lost_data_directory_does_not_unblock_a_phone` and `revocation_from_before_the_upgrade_is_guarded` in `repairs.rs`.

**Cost.** One write of up to about 36 kB per contact that brings a revocation. Beyond 4,096 drivers the oldest were dropped, until the register got [pages](#the-guard-dropped-old-revocations). Release 0.3.0 ignores the file.

### One damaged frame held the only copy of a sale

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** After 700 sales that no phone had passed on, one flipped bit in the journal lost a sale, and no later one became final.

**Cause.** The guard holds the last 8 kB of pending entries. Older ones were only in the journal, until the next snapshot made a second copy.

**Fix.** A pending block that leaves the guard is journaled a second time.

**Test.** `pending_sales_survive_damage_to_any_part_of_the_journal` in `repairs.rs`.

**Cost.** The journal has the own entries twice while more than 8 kB of them are pending.

### A repair deleted intact sales

**Found by** independent tests of storage and of power cuts, by models.

**Symptom.** One flipped bit in an archived own block, or in any journal frame, deleted hundreds of pending sales that only this charger held. Reading the code showed the same for the snapshot. An unreadable sector kept the charger from starting.

**Cause.** A repair dropped the whole log, a replay ended at the first invalid frame, and `EIO` did not count as damage.

**Fix.**

- Entries behind a gap stay as *detached segments*, and each snapshot writes the own and the pending ones to its new journal before it replaces the old files.
- Pending own entries beyond the guard's 8 kB go there too, so a damaged snapshot loses none. Its frames after a damaged one are loaded.
- The replay searches for later frames. A peer can put a valid frame inside an entry or a record, and a torn write would expose it, so only what has a valid signature counts after damage.
- `EIO` on a read is damage, in frames and in registers.

After a damaged block the archived part of its log, which is final or claimed, is still fetched again: a summary cannot request one block. An own entry is still lost if its only frame is damaged, the guard has moved on, and no phone has it.

**Test.** `crates/testing/harness/tests/harness/repairs.rs`, and `test_charger_starts_with_an_unreadable_sector` in `tests/power`.

**Cost.** The pending own entries are written once more per snapshot, if they exceed 8 kB. A start after damage verifies the rest of the journal. No format has changed.

### The guard dropped old revocations

**Found by** a reproduction of the admitted limits, by a model.

**Symptom.** After more than 4,096 revocations, a charger that lost its data directory sold to the oldest blocked phones.

**Cause.** The register was capped to keep its writes small.

**Fix.** A full register moves to a numbered file, and none is dropped.

**Test.** `revocations_beyond_one_page_survive_a_lost_data_directory` in `repairs.rs`.

**Cost.** About 9 bytes per revocation in the secure directory.

### A torn pointer ended a charger

**Found by** a review of the known limits, by a model.

**Symptom.** With half of a register's pointer old and half new, the charger never started again, although both slots were intact.

**Cause.** Nothing said which slot is the newer.

**Fix.** A slot has a trailer with its generation and the checksum of its value. If the pointer is invalid and **both** trailers are valid, the higher generation counts, and the pointer is replaced at the next open. With one damaged slot it is still an error, so a guard never goes back.

**Test.** `torn_pointer_is_replaced_by_the_new_one` and `damage_never_rolls_a_register_back` in `crates/core/storage/tests/storage.rs`.

**Cost.** 20 bytes and one small read per write. Release 0.3.0 reads only the value. A register is covered after its second write by this release, and not above 1 MB.

## Locks and full disks

### A failed command took effect without saying so

**Who found it.** An independent test of restores, by a model.

**How it showed.** On a full disk, a failed desk top-up gave its credit, and a failed `bank pay` later appeared in the books with no file.

**Cause.** A signature cannot be taken back, and the mirror commits before the office's own database.

**Fix.** No command begins with less than 1 MiB free on either disk. If one still fails after a signature or after the mirror's commit, its error says what takes effect, and what to do. Discarding signed records was not tried: a large batch is on disk before the transaction ends, and the rest would need the office to be reopened under running contacts.

**Cost.** Two `statvfs` calls for each command.

**Tests.** `top_up_that_fails_after_its_signature_says_so_and_can_be_repeated`, `failed_commit_after_that_of_the_mirror_says_that_it_takes_effect`, `disk_with_less_than_min_free_bytes_is_refused`.

**A later design, not built.** The treasury could commit before the guard, and a failure could end the process with the records still in memory. A full mirror disk would then stop the server, a kill between
the two commits would cost the lease, and a `COMMIT` that reports an error may still have taken effect, so the error would have to say the same.

**A top-up is now all or nothing.** After the first fix, a top-up that failed after its signature left a grant without a payment until it was repeated. The office now commits an intent, with the reference and the time, before it signs.
The intent alone has no effect. The transaction that stores a grant whose command has not committed also books the cash, if the intent matches. Committing the payment first was rejected: every later refusal would have left it in the books.
A failed fsync of the guard or the journal now gets the same disclosure as one of the database. No design can make "failed" mean "no effect": the last fsync can report an error after its data is durable, and undoing it needs another write to that disk.
It costs one more commit for each desk top-up, and the table `top_up_intent`. The tests are `top_up_whose_mirror_commit_fails_leaves_no_grant_without_a_payment` and `refused_top_up_books_no_cash_for_a_later_grant_with_its_reference`.
A sweep failed, and then killed, a top-up at each of its fsyncs: 35 with a mirror, 25 without. Each run left both the grant and the payment or neither, each error with an effect said so, and each repetition credited once.

### A directory stayed locked after it was closed

**Found by** a run of CI.

**Symptom.** A unit test of the installer failed 1 of 60 runs with "it is in use by another process".

**Cause.** Another thread was spawning a process. Until that executes its program, it shares the lock of every open directory.

**Fix.** `FileDisk` unlocks its directory when it is dropped.

**Test.** `file_disk_can_be_reopened_while_another_thread_spawns_processes` in `storage.rs`. With 200 spawns it passed without the fix; with 2,000 it failed four of four times.

**Cost.** None.

### A start on a full disk deadlocked

**Found by** an independent test of storage, by a model.

**Symptom.** The process neither exited nor answered, even once there was space.

**Cause.** After a failed write the charger's mutex stays locked. The main thread locked it to report the free space, and so never received the fatal error.

**Fix.** The main thread only waits for that error. Another thread measures the free space.

**Test.** `test_charger_exits_if_a_write_fails_during_its_start` in `tests/power`.

**Cost.** One thread.
