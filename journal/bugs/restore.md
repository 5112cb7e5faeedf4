# Bugs: restores of the office

## Copies that passed for the original

### A backup that was copied back in place started

**Found by** an independent test of upgrades, by a model.

**Symptom.** `cp -a` of a running charger, a sale, and `cp -a` back: the charger started on the old guard, signed twice and was convicted.

**Cause.** `binding` changed only at a start, and copying over a file keeps its inode.

**Fix.** A running charger renames an empty file after each write of a register. The name identifies the binding and the file itself, so a restore creates a file that its name does not identify. Replacing `binding` at each write would add two commits of the file system to a sale, and `ctime` also changes with `chown`.

**Test.** `backup_from_the_current_run_does_not_start_if_it_is_copied_back_in_place` in `crates/cli/tests/processes/installation.rs`.

**Cost.** One rename per write. It is not synced: a restore after a power loss goes unnoticed if all writes since the backup were in the last seconds before it. Release 0.3.0 ignores the file.

### A restored backup started on a file system without creation times

**Found by** an independent test of installations, by a model, as a lead.

**Symptom.** On ext4 with 128-byte inodes, a charger started after its secure directory was deleted and replaced by a backup from the same run. It would have signed a second history. Backups from the four runs before, and copies over the existing files, were refused.

**Cause.** Only inode numbers identified `binding` and the counter file, and the copies got the freed numbers.

**Fix.** On such a file system, `binding` is created while 256 temporary files hold the lowest free numbers. A restore then gets those. That makes a match improbable, not impossible. The generation of the inode would be exact, but needs an `ioctl` and so unsafe code. The change time was rejected because `chown` alters it.

**Test.** `restored_file_does_not_get_the_inode_of_the_deleted_binding`. The whole case needs a loop device, and was run by hand.

**Cost.** 256 temporary files per start, only on such a file system.

### A cloned disk wrote to the original's mirror

**Found by** an independent test of the mirror's fixes, by a model.

**How it showed.** A trial `make-good` in a block-level copy of the office's disk went into the mirror, and the real office adopted it.

**Cause.** The mirror's owner was identified by the inode and the creation time of `secure/`, which a clone keeps.

**Fix.** If the owner's stored path still leads to a directory with that identity, and that is not this one, this one is a copy. If it does not, the office has moved or the original is
unmounted. The copy then takes the mirror over and stores its path, so the original refuses those commits when it is back. Storing the device number was rejected: it can change at a reboot.

**Tests.** `cloned_disk_neither_writes_nor_stops_the_mirror` and `office_takes_no_changes_from_a_clone_that_ran_while_it_was_unmounted` in `snapshots.rs`. A symbolic link to `secure/` stands in for the clone, so that they need no root.

**Cost.** None in format. A clone that is mounted at the original's path is the same as a rollback, and continues from the mirror.

### One command on a former machine revived its lease

**Who found it.** An independent test of the [fix for former machines](#a-restore-on-a-former-machine-awaited-no-grants), by a model.

**How it showed.** After `run-duties` in the abandoned directory, a restore on that machine credited a payment again.

**Cause.** Every transaction stored the time of the last activity, whatever the downtime before it.

**Fix.** After more than an hour's downtime, only a process that has had a contact with a phone stores it.

**Cost.** An office that has run only commands since such a downtime holds old payments after a restore, as on a new machine. A phone that brings none of the other machine's records ends the downtime too.

**Test.** `command_in_an_abandoned_directory_does_not_end_the_downtime`.

### A rehearsal of the upgrade on a copy changed the real books

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** A payment that was voided in a `cp -r` of an office of 0.3.0 was void in the real office, which 0.3.0 could no longer open. `mirror --stop` in the copy made the real mirror unrestorable.

**Cause.** A mirror of 0.3.0 has no [owner file](#a-copy-of-the-office-changed-the-books-of-the-original), so any directory that named it could take it.

**Fix.** A directory takes such a mirror only if its database file is older than the mirror's manifest, or is older than the mirror's last commit and has that commit. A copy is made either after that commit, or lacks it.
`restore` writes the owner file, because its database is always newer. Refusing every mirror of 0.3.0 was rejected: each upgraded office would stop until its treasurer acts.

**Cost.** An office of 0.3.0 that was moved by `cp` after its last commit, or whose file system has no creation times, needs one `restore` with its mirror.

**A second fix.** Nothing in such a mirror names its office, so a block-level copy still takes it, and so does a trial `restore` that names it. Schema version 4 therefore renames the column by which 0.3.0 finds a newer mirror.
The original then refuses that mirror, before and after its upgrade, and needs `office mirror` with an empty directory.

**Tests.** `copy_of_an_office_of_0_3_0_neither_writes_nor_stops_the_mirror`, `earlier_release_cannot_read_the_commit_count_of_a_migrated_mirror`; `restored_office_keeps_a_mirror_of_0_3_0_before_and_after_its_upgrade` guards the opposite case.

### `rsync` restored a secure directory that started

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** On ext4 without creation times, `rsync -a --delete` of a backup from the current run was not noticed. With a lost data directory, the charger was convicted.

**Cause.** Only `binding` [skipped the free inode numbers](#a-restored-backup-started-on-a-file-system-without-creation-times). `rsync` keeps that file, and the backup's counter file got the number of the deleted one.

**Fix.** The counter file skips them too.

**Cost.** 256 more temporary files per start on such a file system.

**Tests.** `restored_file_does_not_get_the_inode_of_the_deleted_counter_file`. The whole case needs a loop device, and was run by hand.

### A copy of the office changed the books of the original

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A void and a close in a trial restore, or in a copied directory, became the real office's at its next command. `mirror --stop` in a copy made the original's mirror unrestorable.

**Cause.** Both directories named one mirror, and the office took any newer commits from it.

**Fix.** The mirror names its owner by path, inode and creation time. While that directory exists, a copy refuses changes until its own `mirror --stop`, and a restore gets no mirror. Otherwise the mirror is taken over, as after a move.
An office takes newer commits only from an owner that it is, or is a copy of. Detaching a copy silently was rejected: after a move by `cp`, the office would run without a mirror for good, and the stale one would be restored.

**Cost.** A copy of an office needs `mirror --stop`. A new file, `mirror-owner`.

**Tests.** `trial_restore_leaves_the_mirror_to_its_office`, `office_takes_no_changes_from_a_restore_on_another_machine`, `copy_of_the_office_neither_writes_nor_stops_the_mirror`, `mirror_repairs_an_office_that_is_replaced_by_its_earlier_copy`.

### A reverted clock step revived the lease

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The office delivered a payment while its clock was stepped, the step was reverted, and the office was restored on the same machine. It credited the payment again.

**Cause.** A regression of ["A snapshot with memory reused record numbers"](restore.md#a-snapshot-with-memory-reused-record-numbers): the lease file failed its check only while the step lasted. Afterwards it claimed that its epoch was the last.

**Fix.** The first use that sees the step deletes the file. Truncating it would not do: a later confirmation would make it readable again.

**Tests.** `restore_after_a_reverted_clock_step_awaits_the_lost_grants` and `reverted_clock_step_does_not_revive_the_lease_of_a_snapshot`.

**Cost.** None beyond that of a reboot.

### A snapshot with memory reused record numbers

**Found by** a model's review of record epochs. **It is narrowed, and one case stays open.**

**How it showed.** The lease is in shared memory, so a resumed snapshot of a virtual machine has a valid one, and signs a second record under a used number.

| What lies outside the snapshot | Outcome |
| --- | --- |
| The mirror | Built. A new process already caught up from it. A resumed server did not: its connection trusted its exclusive lock and its page cache, and wrote over the newer mirror. It now reattaches if the file's modification time is not that of its own last commit. |
| True time | Built. The lease stores the kernel's boot time, which is the wall clock less the uptime. A guest agent or NTP steps the clock of a resumed machine, which ends the lease as a reboot does. |
| Randomness, as an epoch per batch | Rejected. Each epoch is a run in every summary for good, and a summary holds 4,096. The office signs that many batches in days. |
| An epoch per process | Rejected. It would pass the test, which restarts the service, and not help a resumed server. |
| Chargers keep two records per number | Rejected in [`record-epochs.md`](../decisions/office/record-epochs.md): every summary and citation would need a tag. |

**What stays open.** Without a mirror outside the snapshot, the office reuses numbers until its clock is stepped or a phone brings a later record. Until then its state and its inputs are those of a machine that was never
rolled back, so it must either use a fresh random number for every batch, or choose the number that the lost run chose.

**Tests.** In `snapshots.rs`: `running_office_that_is_rolled_back_with_its_memory_catches_up_from_its_mirror`, and `snapshot_with_memory_reuses_no_record_number_once_its_clock_is_corrected`, which edits the stored boot time. Neither ran on a real hypervisor.
`snapshot_that_includes_memory_reuses_no_record_number` is expected to fail.

**Cost.** Each use of the lease reads `/proc/stat`, about 75 µs on 32 cores. An office without a mirror treats any step of more than 2 s as a reboot.

## Stale or damaged mirrors

### `confirm-move` accepted a RAM disk

**Found by** an independent test of installations, by a model.

**Symptom.** The technician had erased the original, and the next reboot destroyed the charger's key.

**Cause.** The command refused only the file systems that a trial refuses.

**Fix.** It refuses what `charger install` refuses for a service, except in a trial under `/tmp`: the data directory and the configuration are on the same file system, and it is not the configuration of the service. A first fix looked only at the data directory, and so accepted a move of both directories to one RAM disk.

**Test.** `move_to_a_ram_disk_cannot_be_confirmed`.

**Cost.** None.

### A stopped mirror with a flipped bit was restored

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A payment of 100 kWh became one of 231 kWh. Release 0.3.0 refused the same damage.

**Cause.** The [stop mark](#stopping-a-mirror-broke-it-or-left-it-looking-current) stored no hash. `restore` also skipped the hash that 0.3.0 had stored if a rollback journal existed, and every mirror has one.

**Fix.** Once the mirror is marked and unlinked, the stop hashes its database and stores the hash in the name of an empty file, which fits on a full disk. `restore` checks that hash, or else the manifest's last one. It excuses a mismatch with the manifest's only if both the journal's modification time and the database's last change show a commit after the manifest was written.

**Cost.** A stop reads the database twice. If it is killed after the unlink, or cannot create the file, the database has only SQLite's structural check. A mirror that 0.3.0 has hashed and kept in use is refused, as by 0.3.0, if it was copied without its modification times.

**Tests.** `restore_refuses_a_stopped_mirror_with_a_flipped_bit`, `restore_refuses_a_mirror_stopped_by_0_3_0_with_a_flipped_bit`, `restore_accepts_a_mirror_that_0_3_0_has_hashed_and_kept_in_use`.

### An interrupted change of the mirror left an unused one that passed as current

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** After one failed fsync in `mirror --stop`, or a kill of `mirror NEW`, a mirror that the office did not use was restored without a hold.

**Cause.** The stop removed its [mark](#stopping-a-mirror-broke-it-or-left-it-looking-current) after any error, even one after the location had been replaced. A new mirror had its manifest before the office stored its location.

**Fix.** The mark is removed only if the location still names that mirror. A new mirror has a `pending-manifest`, with which it restores as a backup, until its location is durable. The next use of the mirror completes an interrupted rename.

**Cost.** One more rename and fsync for each new mirror.

**Tests.** `mirror_stays_marked_after_a_failure_that_has_replaced_the_location`, `mirror_whose_location_was_never_stored_restores_as_a_backup`, `office_that_is_killed_after_storing_the_location_activates_its_mirror`.

### An abandoned mirror replaced a newer treasury

**Who found it.** An independent test of restores, by a model.

**How it showed.** A mirror that an earlier restore had left out reappeared at the mirror's path, and overwrote the treasury without a message. `restore` also preferred it to a later backup and to the intact treasury.

**Cause.** Copies were ordered by their commit counts, which mean nothing across two histories.

**Fix.** The commits of each connection form a branch with a random ID, in the table `branches`. A copy replaces another automatically only if it has that copy's last branch at its commit count. Migrations no longer count as commits.
Between two histories, `restore` takes the one with at least as many restores and at least as late a change, and otherwise refuses. The count of restores alone was rejected: a trial restore would beat the office that went on. The clock alone can be wrong. [A later fix](#a-start-of-the-server-made-an-old-treasury-the-newest) compares their commands first.
Commits from before schema version 4 have no branch, and are told apart by `restore_time` only.

**Cost.** One row for each process that writes, and one more statement in each commit. Schema version 4.

**Tests.** `abandoned_mirror_does_not_overwrite_the_treasury`, `restore_prefers_no_abandoned_mirror_to_the_treasury_or_a_later_backup`, `restore_refuses_to_choose_between_a_trial_and_the_office_that_went_on`.

### Stopping a mirror broke it, or left it looking current

**Who found it.** An independent test of restores, by a model.

**How it showed.** A new mirror at the old path, and one whose stop had failed, were "damaged". One that was stopped on a full disk was restored as complete.

**Cause.** A stop put the hash of the database into the manifest. That needs space, and the next commit invalidates it. Its failure went to the server's log.

**Fix.** A stop renames the manifest, and renames it back if the location cannot be stored. The office refuses a mirror with that mark. The old mirror is looked for before the new one is written, and one that cannot be marked is reported. `restore` accepts a mirror that 0.3.0 has broken in this way. [A later fix](#a-stopped-mirror-with-a-flipped-bit-was-restored) brought the hash back.

**Cost.** After a kill in the middle of a stop, the command has to be repeated.

**Tests.** `mirror_at_the_path_of_a_lost_one_is_restorable`, `stop_needs_no_free_space_in_the_mirror`, `mirror_is_marked_while_it_is_unlinked_and_not_after_a_failure`.

### A mirror that was moved went stale

**Who found it.** An independent test of restores, by a model.

**How it showed.** The mirror was copied to a new disk under the same path. The server wrote on to the old file, and a restore lost a confirmed payment.

**Cause.** The office checked only that the path exists.

**Fix.** It compares device and inode, and attaches the file at the path again, which brings it up to date.

**Cost.** None.

**Tests.** `mirror_that_is_moved_under_a_running_office_stays_current`.

### A moved office left its mirror current without a warning

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** An office of 0.3.0 was moved by `cp`, upgraded, and given a new mirror. The old one later restored without a hold.

**Cause.** The files' times made the office a copy, which leaves a mirror to its original and reports nothing.

**Fix.** It still must not mark that mirror, but reports it like an unreachable one.

**Cost.** A real copy gets the warning too. A mirror of 0.3.0 names no owner, so nothing tells the two apart.

**Tests.** `moved_office_of_0_3_0_reports_the_mirror_that_it_leaves_unmarked`.

### A rehearsal's treasury won against the mirror

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** On the machine of a rehearsal, `restore` kept its treasury of 20 days ago, without a hold. A credited payment was uncollected again.

**Cause.** The rehearsal's own `resume` counted as a command, and outweighed all that the real server and the phones had done since.

**Fix.** A restored treasury supersedes none that has changed since that restore. The office's own also needs a command other than `resume` and `confirm-payouts`. A rehearsal with further commands has the files of a real takeover, so a backup or mirror from after its restore must be named too.

**Cost.** `restore` refuses in more cases, and says how to choose. `restore` names the source that it leaves out.

**Tests.** `rehearsal_does_not_supersede_an_office_whose_server_went_on`, `resumed_rehearsal_does_not_supersede_an_idle_office` and `rehearsal_with_an_import_does_not_supersede_an_idle_office`.

### A restore dropped newer files and kept damaged ones

**Who found it.** Independent tests of restores and of the operator's tools, by models.

**How it showed.** `restore` replaced an intact, newer ledger, and so lost a block and 351 grants. It kept a damaged guard, `genesis` or `office.toml`. It refused a whole mirror for one flipped bit in `roster`. The restored office lacked the app's certificate, and did not start.

**Cause.** The ledger came from the newest manifest, other files only if absent, and each source was valid or not as a whole.

**Fix.** Each part is chosen by itself. The ledgers are opened, the one with the most entries wins, and it gets the records that only the office's own has. A guard or settings file that does not load is replaced. The certificate and its key are in the encrypted key file.

**Cost.** A restore opens every ledger and reads the whole of its own. Release 0.3.0 cannot read the new key file.

**Tests.** `restored_files.rs`; `damaged_file_of_a_mirror_leaves_its_treasury_restorable`.

### A stale mirror paid a host twice

**Who found it.** An independent test of the known bugs, by a model.

**How it showed.** A mirror was stopped while unplugged. After a restore from it, the host's payout went into a second payment file.

**Cause.** Such a mirror equals a current one bit for bit, so no check of the mirror can tell.

**Fix.** Every restore from a mirror holds payment files until `confirm-payouts`, and prints the time of the last change. A later backup, or an office directory that has stopped the mirror, causes the full hold. Changes that only the lost office had stay lost, as after any restore without a mirror.

**Cost.** One more command after a restore from the mirror, and one copy of the database to it.

**Tests.** `restore_from_a_mirror_that_was_stopped_while_unreachable_holds_payment_files`, `office_that_has_stopped_its_unreachable_mirror_restores_it_as_a_backup`.

### A start of the server made an old treasury the newest

**Who found it.** An independent test of backups, restores and upgrades, by a model.

**How it showed.** `restore` kept a rehearsal's treasury that was 60 days old, or a snapshot's, instead of the mirror or a newer backup, once `office serve` had run on it.

**Cause.** [Two histories](#an-abandoned-mirror-replaced-a-newer-treasury) were ordered by their restore counts and their last change, and a server commits without any command.

**Fix.** The audit log shows which copy has commands that the other lacks. If only one has, it wins. If both have, one wins only by a restore after the other's last change, and not by a hold that it has begun itself.
Leaving the refresh time out of the last change was rejected: any command on the spare machine would have had the same effect.

**Cost.** `restore` refuses in more cases. A rehearsal that is resumed after the real office's last change [can look like its successor](#a-rehearsals-treasury-won-against-the-mirror).

**Tests.** `treasury_of_a_rehearsal_does_not_supersede_the_office_that_went_on`, `snapshot_on_which_the_server_has_started_does_not_supersede_a_newer_backup`, `mirror_replaces_a_restored_backup_on_which_only_the_server_has_run`.

## Holds that ended too early or never

### Payments after an early `resume`

**Found by** a model's review of restores.

| How it showed | Cause | Fix | Test in `lost_grants.rs` |
| --- | --- | --- | --- |
| On a new machine, a payment that the bank had booked on the day of the restore was credited twice | It counted as too young for the automatic delivery, but `deliver-payments` does not wait | It waits for its grant like the older ones | `early_resume_on_a_new_machine_credits_no_payment_of_that_day_twice` |
| Of two payments with one bank reference, a returned grant moved the other member's, and its own was then credited again | The end of the hold was taken to mean that all bank files were imported | For 7 days after the restore a grant moves no dated payment, and never one with another energy. The treasurer uses `match-grant` | `returned_grant_takes_no_other_members_payment_after_an_early_resume` |
| On a new machine, an undated payment of the backup's last day was credited twice | The same as in the first row | Every undated payment waits for its grant | `early_resume_credits_no_undated_payment_of_the_last_day_twice` |

**Cost.** On a new machine, one more day's payments wait up to 7 days, or for `release-payments`. A lost `bank assign` whose grant returns after `resume` is an unmatched grant until it is repeated.

#### What stays open

Each has an expected failure in `known_issues_restores.rs`.

| Case | Why |
| --- | --- |
| A grant returns after more than 7 days | A late grant and one that never left the lost office look the same. Any rule that ever credits the payment without a clerk can credit it twice, and waiting for good would leave every old payment to a clerk. The member owes the second grant, so the books are right. |
| A block that no phone has carried, without a mirror; changes after the stop of an unreachable mirror | The only copy was on the lost disk, so no restore can have it. Preventing the loss means refusing to work without a second disk. |

### A public founding record put the office on hold for good

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** A visitor sent back a record from the roster file, directly or through a charger. The office then lacked 4 billion records, and `office resume` never ended.

**Cause.** Founding records have numbers near 2^32, and valid signatures. Only the installation filtered them, so a node held one that arrived, and the office took every lower number for signed.

**Fix.** `Replica::insert_record`, through which every record passes, refuses them. A snapshot, the office's guard and the treasury drop those that 0.3.0 has stored. The hold that they caused ends with `office resume`.

**Cost.** None.

**Test.** `founding_records_from_a_visitor_put_no_office_on_hold`.

### One linked credit explained a whole lost payment file

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A lost file had paid a host 1000.00 and returned 250.00, in one debit. After `bank link`, `resume` and `confirm-payouts` passed, and the host was paid again.

**Cause.** The [fix for lost returns](#a-lost-return-of-a-payment-kept-the-office-on-hold) left out the whole of a linked debit.

**Fix.** A link explains the credit's amount and the charges that the bank reports. Unreported charges count only for a debit that quotes one transfer, and only below the credit's amount. The debit of a lost file can be linked to several credits, because a second return in it would otherwise have no explanation.

**Cost.** One indexed query for each chargeback.

**Tests.** `linked_credit_explains_only_its_amount_of_a_collective_debit`, `linked_debit_of_one_lost_transfer_may_include_charges`, `collective_debit_of_a_lost_file_is_linked_to_each_returned_credit`.

### The charges of a lost payment file blocked `resume`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a debit of 102.00 for a lost transfer of 100.00, the treasurer had to deduct 2.00 from a payee.

**Cause.** Itemized charges were subtracted only from a linked debit, and others could not be entered.

**Fix.** Itemized charges never count. `lost-transfer --charges` enters others. Taking `bank dismiss` for that was rejected: a
treasurer who dismisses the debit too early would pay its payees twice.

**Test.** `test_charges_of_a_lost_file_are_deducted_from_no_payee`.

**Cost.** A table in schema version 4.

### A lost return of a payment kept the office on hold

**Who found it.** An independent test of restores, by a model.

**How it showed.** `resume` demanded a payee for the debit, and the payer was neither host nor member.

**Cause.** Every debit of a lost file counted, also one that a clerk had linked to its credit.

**Fix.** The amount of a linked credit counts as explained, and the error names `bank link`.

**Cost.** None.

**Tests.** `debit_of_a_lost_return_is_explained_by_its_credit`.

### A wrong clock at a restore credited payments twice, or held them for a year

**Who found it.** An independent test of restores, by a model.

**How it showed.** With a clock behind, old payments counted as new. With one ahead, every new payment waited until that date.

**Cause.** The time of the restore was the clock of the first command, and was never corrected.

**Fix.** A time before the backup's last change shows no payment to be new, and is replaced by the first later one. `resume` lowers a time that is in the future. No other command does, because a clock that falls behind for a moment would then release old payments. A clock that is behind, but after the backup, cannot be seen.

**Cost.** A column of schema version 4.

**Tests.** `clock_from_before_the_backup_shows_no_payment_to_be_new`, `resume_corrects_a_restore_time_in_the_future`.

### A restore on a former machine awaited no grants

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** An independent test of restores, by a model.

**How it showed.** The office had run on a second machine for ten days. Restored on the first, which had not rebooted, it credited a payment again.

**Cause.** The lease showed that no record was missing, but it knows only its own machine.

**Fix.** The lease also stores when the office last ran there, and counts only for an hour after that.

**Cost.** One write to shared memory per transaction. A later restore holds old payments as one on a new machine does. An office that is restored elsewhere, credits a payment, is lost and comes back within that hour is not noticed (`restore_on_a_former_machine_within_an_hour_credits_no_payment_twice`, expected to fail). Nothing on the first machine differs from a plain restore, so only a hold of 7 days after every restore would prevent it.

**Test.** `restore_on_a_former_machine_awaits_the_grants_of_the_other_machine`.

### A second restore on one machine awaited no grants

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Found by** a model that looked for the cause of [a revived lease](restore.md#a-reverted-clock-step-revived-the-lease) elsewhere.

**How it showed.** A restored office delivered a payment of its backup, and was restored from that backup again without a reboot. `resume` released the payment for a second grant.

**Cause.** `knows_last_record` asked the lease where the backup's epoch ends. The first restore had signed in a later epoch, of which that file says nothing.

**Fix.** The lease also stores the last epoch that has begun on the machine.

**Test.** `second_restore_on_one_machine_awaits_the_grants_of_the_first`.

**Cost.** One more file in shared memory. After a trial restore that has signed something, a restore on that machine holds old payments as one on a new machine does.

## Returned grants matched to the wrong payment

### A blocked member's lost desk top-up could not be entered again

**Found by** a random test of restores, by a model.

**How it showed.** After a restore, the grant and the block came back. `top-up` refused the revoked key, so the cash was written off as a make-good.

**Cause.** The command looked up only current keys, although a repetition signs nothing.

**Fix.** A revoked key can repeat a top-up that its driver has been credited under that reference. The answer holds nothing about the account. The treasurer needs the old request file or the member's next phone.

**Test.** `lost_desk_top_up_of_a_blocked_member_can_be_entered_again`. **Cost.** None.

### A returned grant took a payment that the lost office had corrected

**Who found it.** An independent test of restores, by a model.

**How it showed.** The backup had a payment as 40.00, which was then voided, entered as 400.00 and collected. The returned grant took the 40.00, and the correction was refused.

**Cause.** Only a dated payment of another energy waited for `resume`.

**Fix.** An undated one waits too, whoever has it. A payment in the backup has a fixed energy, so a grant with another never takes it by itself.

**Cost.** After a lost price, an undated payment is matched only at `resume`.

**Tests.** `grant_of_a_corrected_payment_waits_for_the_correction` and `grant_of_another_member_and_amount_waits_for_the_correction`.

### A payment with the reference of an owed grant was never credited

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore the treasurer took a payment from a member, who owed its returned grant. Its payer could never collect it, and nothing listed it.

**Cause.** A reference counted as taken only if a payment had its grant, and an owed grant had none. The payment looked credited.

**Fix.** A grant that its member owes also takes its reference, so the payment's own grant gets the fallback reference.

**Cost.** None.

**Test.** `reference_of_an_owed_grant_can_be_credited_to_another_member`.

### A repeated desk top-up was credited twice, or at another price

**Who found it.** An independent test of restores, by a model.

**How it showed.** After a restore, the first of four top-ups was signed again. Another was booked at 60.00 although the member had paid 40.00.

**Cause.** A phone sends only its newest grants, and a reference without a grant counted as new. The lost payment was priced at the time of the repetition.

**Fix.** During the hold, a top-up waits while the member has at least as much credit whose record is missing. A lost payment takes the signing time of its grant.

**Cost.** A really new top-up of such a member waits too, until the record is back or `resume`.

**Tests.** `repeated_desk_top_up_waits_for_a_grant_that_the_phone_no_longer_sends`, `repeated_desk_top_up_has_the_price_of_its_grant`.

### A restored office refused the payment of a member who had left

**Who found it.** An independent test of restores, by a model.

**How it showed.** The closure came back before the import, which refused the whole list. `resume` needed a write-off, and the bank account was 40.00 short.

**Cause.** No payment was booked for a closed account.

**Fix.** A closed account takes payments while it has an unmatched grant.

**Cost.** A new payment that is imported at the same time stays uncollected, and needs `refund-payment`.

**Test.** `closed_account_takes_only_the_payment_of_its_returned_grant`.

### A returned grant reverted a clerk's assignment

**Who found it.** Two independent tests of restores, by models.

**How it showed.** M0 had collected a credit that a clerk then gave to M1. The treasurer repeated that after a restore, M0's grant came back, and `resume` moved the payment to M0. M1 lost it, or M1's own grant was written off. After 7 days, a grant also took another member's payment of equal amount and bank reference.

**Cause.** A grant moved any uncollected payment with its reference. M1's grant had the reference `ID~2`, which the restored office had not used.

**Fix.** A grant is matched to its own member's payment first, also under another `~` number. It moves none that a clerk has assigned or corrected since the restore, and after `resume` no dated one that the backup lacks. If the payment was taken from the grant's member, they owe the grant. Otherwise it is held, with its reason, until the treasurer assigns or releases it.

**Cost.** A lost `bank assign` whose grant returns after `resume` has to be repeated.

**Tests.** `lost_assignments.rs`. `lost_histories.rs` repeats random imports, chargebacks and moves after a restore, and found that a void payment needs the `~` numbers too.

### A returned grant changed closed statements

**Who found it.** An independent test of restores, by a model.

**How it showed.** A payment left one member's numbered statement and appeared in another's.

**Cause.** The payment's row was updated in place.

**Fix.** A row of a closed period is voided and replaced in the open one, as `bank assign` does.

**Cost.** None.

**Tests.** `returned_grant_of_a_moved_payment_changes_no_closed_statement`.

## Debts and refunds that were repeated

### A restored office returned a forgiven advance in a dispute

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After a restore from the mirror, and before the ledger had caught up, a dispute gave back 20 kWh that a retirement had forgiven.

**Cause.** The session came from the treasury, and its forgiveness from the older ledger.

**Fix.** A decision that gives credit refreshes the books first, which fails while the ledger is behind.

**Cost.** Such a decision waits for the ledger, as a refund does.

**Tests.** `restored_office_with_an_old_ledger_returns_no_forgiven_advance`.

### A lost chargeback that is repeated after 7 days is repaid twice

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** A review of the code, by a model.

**How it showed.** In the lost office, a payment of 60.00 had repaid a chargeback of 40.00. Its smaller grant returned after `resume`, and the chargeback was repeated 8 days after the restore. The member owed 40.00 again. If the grant returns during the hold, `resume` is refused and asks for the chargeback.

**Cause.** `expire_mismatched_payments` treats a reversal after the hold, and more than 7 days after the restore, as new. That keeps a [difference in price](#after-a-restore-a-difference-in-price-repaid-a-later-chargeback) from repaying it.

**Fix.** None: the bug is open. Not tried: list the mismatched payment for the treasurer, who decides whether it has repaid the chargeback.

**Tests.** `lost_chargeback_that_is_repeated_long_after_the_restore_is_repaid_once` in the office service's `lost_repayments.rs`, which is expected to fail.

### A lost refund was paid twice

**Who found it.** An independent test of restores, by a model.

**How it showed.** The treasurer booked the lost transfer and repeated the refund. The next payment file paid it again.

**Cause.** Payables were netted for each account. The refund had the payer's account, and the lost transfer none.

**Fix.** A member's negative total cancels an equal refund, or else all of that member's refunds. A rest that could belong to several accounts waits for the treasurer to choose one.

**Cost.** None.

**Tests.** `lost_refunds_to_the_accounts_of_payers_are_not_paid_again`.

### After a restore, a difference in price repaid a later chargeback

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** An independent test of the [fix for repayments](#a-debt-was-repaid-twice-after-a-restore), by a model.

**How it showed.** 60.00 had bought 150 kWh at 0.40, and the price was then cut to 0.30 from an earlier time. Forty days after a restore, another payment of 40.00 was charged back, and the member owed 25.00.

**Cause.** At the restored price the grant was 15.00 too small, which counted as the repayment of a lost debt, and waited for any debt without a limit.

**Fix.** A reversal after the hold, and more than 7 days after the restore, is new. It ends that wait for its member.

**Cost.** A lost chargeback that is repeated only then is repaid twice. Open: an earlier new chargeback, or surplus credit at any time, is still lowered. It cannot be told from a lost debt. Accepting every price since the backup would charge a member twice whose debt equals the difference, such as 10.00 of 40.00.

**Tests.** `price_difference_repays_no_chargeback_long_after_the_restore`, and `price_difference_repays_no_chargeback_soon_after_the_restore`, which is expected to fail.

### After a restore, a difference in price repays later surplus credit

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** A review of the code, by a model.

**How it showed.** 60.00 had bought 150 kWh at 0.40, and the restored office cut the price to 0.30 from an earlier time. Forty days later an accepted late sale caused surplus credit of 8.00, and the member owed nothing.

**Cause.** The smaller grant counts as the [repayment of a lost debt](#after-a-restore-a-difference-in-price-repaid-a-later-chargeback). Only a reversal expires the mismatched payment; surplus credit does not.

**Fix.** None: the bug is open. Not tried: list the mismatched payment for the treasurer, who decides whether it has repaid the debt. An expiry after 7 days would charge a member twice whose lost debt is booked later.

**Tests.** `price_difference_repays_no_surplus_credit_long_after_the_restore` in the office service's `late_sales.rs`, which is expected to fail.

### After a restore, a top-up repaid a forgiven advance

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The office was restored from its mirror. A top-up for the creditor, before the ledger was back, cost the member the forgiven 30 kWh.

**Cause.** The top-up was divided by the old ledger, which lacked the debt, and nothing returned a repaid write-off.

**Fix.** A top-up also avoids the chargers in the signed write-off, and whatever repays a forgiven advance is returned (["A top-up repaid all of a thief's advances"](credit.md#a-top-up-repaid-all-of-a-thiefs-advances)).

**Test.** `top_up_at_a_restored_office_repays_no_forgiven_advance` in `forgiveness.rs` of the office service.

**Cost.** None.

### A debt was repaid twice after a restore

Superseded by [No timeout decides a restore](../decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** Two independent tests of restores, by models.

**How it showed.** A payment of 60.00 had repaid a chargeback of 40.00 and bought 50 kWh. After a restore it was imported before the debt was booked again, its grant took all 60.00, and the member owed 40.00 again. In the opposite order the cooperative lost the amount. The debt of a late sale, which is booked only after `resume`, did the same, and `resume` reported a lost price.

**Cause.** The import alone split a payment into repayment and energy, and a restored office learns of payments, debts and grants in another order.

**Fix.** The returned grant decides: what has not bought its energy has repaid a debt (`recovery/lost_repayments.rs`). The price is that of the booking, and never of a time after the grant or now. A lost price also makes a grant smaller, so the rest is booked only once the member has a debt, and is computed again during the hold. If a new payment has repaid the debt by then, the rest is refunded. A payment that repaid in full has no grant, so at `resume` the uncollected payments of the hold repay debts first. The grant of a reversed payment is owed at that payment's price.

**Cost.** One table and one query per transaction. A payment of the hold that preceded the chargeback in the lost office now repays it. A difference in price can [offset a later debt](#after-a-restore-a-difference-in-price-repaid-a-later-chargeback).

**Tests.** `lost_repayments.rs`, which tries all orders, and `debt_of_a_late_sale_is_repaid_once_after_a_restore`.

## Lost changes of hosts and prices

### A corrected host change lost its time in a restore

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A misspelt payee was corrected with `takes_earnings`. After a restore both files were imported again, and the former host got 18.00 in place of 3.00.

**Cause.** Only the misspelt name had a record, and the correction overwrote that name in `former_hosts`.

**Fix.** Corrections are signed too, and `host_imports` keeps each name as it was imported. A change matches a record by either name, on both sides, so the right name alone is enough.
The row that a correction adds has the same payee on both sides. It moves with the next change, which it would otherwise hide.

**Test.** `corrected_host_change_keeps_its_time_after_a_restore`.

**Cost.** One record per correction, a field in the unreleased `ChangeHost`, and a table in the unreleased schema version 4.

### A later hold hid a repeated host change

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A change was entered again after a rollback that the office had not noticed yet, or before a second restore. It counted from that import.

**Cause.** Only changes after `restore_time` were matched, and each hold resets that time.

**Fix.** A record is lost if `host_imports` has no row for it, so any change of the open period can match one. The limit of 7 days is decided at the import and stored with it.

**Tests.** `host_change_that_is_repeated_before_a_rollback_is_detected_keeps_its_time` and `repeated_host_change_keeps_its_time_after_a_second_restore`.
`second_restore_does_not_backdate_a_change_from_long_after_the_first` guards the limit, and passed before.

**Cost.** After a restore, each refresh runs one indexed query per charger with a change in the open period.

### A repeated change of host paid the former host

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Found by** an independent test of restores, by a model.

**How it showed.** After a restore the treasurer imported the hosts again. The former host got 18.00 in place of 3.00, and the new one nothing.

**Cause.** A change is dated by its import, and nothing outside the database knew the first one.

**Fix.** The office signs each change, with a keyed hash of the payee. When that record is back and the change has been entered again, in either order, the change gets the record's time, and the open period's sales are attributed again.
A date column in the file was the alternative. It would be right only if the treasurer knew that it was needed.

**Tests.** `host_change_that_is_repeated_after_a_restore_keeps_its_time` and `later_host_change_takes_no_time_from_a_lost_one`.

**Cost.** One small record per change, at every charger. If no phone has carried that record away, the change still counts from its import. A sale that became final at the office
between the two imports is then paid to the former host, but the contact that brought it normally takes the record along.

### A repeated price cancelled a later one of the backup

**Who found it.** An independent test of restores, by a model.

**How it showed.** The backup had 0.60 scheduled for day 5, and 0.50 was set on day 2. Entered again on day 7, it cancelled 0.60.

**Cause.** A price replaces those that have taken effect since its date. When it was first entered, 0.60 had not.

**Fix.** During a hold, a price ends at the next one that was still scheduled in the backup.

**Cost.** To replace that one too, the treasurer enters a price with its date.

**Test.** `lost_price_ends_at_a_later_one_that_the_backup_has_scheduled`.

### A new host change took the time of a reverted one

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Found by** a model's review of ["A repeated change of host paid the former host"](restore.md#a-repeated-change-of-host-paid-the-former-host).

**How it showed.** A lost office had changed Dairy to Inn and back, so the restored one needed no import. A new change to Inn then got all 18.00 that had been earned since the first.

**Cause.** The first lost change to that payee always matched.

**Fix.** If the lost changes end with the former host, they match only once the change back is imported too. Each refresh matches again, so a record that comes late can undo a match.

**Test.** `lost_host_change_that_was_reverted_is_repeated_only_with_its_reversal`.

**Cost.** Two new changes, there and back, within 7 days of the restore cannot be told from a repetition of the lost pair.

### A repeated price did not show the later one that it spared

**Who found it.** An independent test of the [fix for scheduled prices](#a-repeated-price-cancelled-a-later-one-of-the-backup), by a model.

**How it showed.** During a hold, `set-price --effective` printed 0.50 "from that date on", but the backup's later 0.60 stayed in force.

**Cause.** The command named only a later price that had not taken effect yet.

**Fix.** The command and the console name the price that ends the new one, with its amount. To replace it, enter the new price from that time too.

**Cost.** None.

**Test.** `lost_price_ends_at_a_later_one_that_the_backup_has_scheduled`.

### A repeated host change took the time of one that was undone

**Superseded** by [tenures as ranges of log positions](../decisions/office/host-tenures.md).

**Who found it.** An independent test of restores, by a model.

**How it showed.** A charger was given to its buyer too early, which was undone with `takes_earnings`. After a restore, the real change got that earlier time, and the buyer 18.00 in place of 3.00.

**Cause.** The first lost record with the new payee matched, although it had been corrected to the former host.

**Fix.** Such a record matches no change.

**Cost.** None.

**Test.** `repeated_host_change_takes_no_time_from_one_that_was_undone`.

Two cases have no fix, and an expected failure in `host_changes.rs`. The time of a change that no phone has carried was only on the lost disk. Two new changes, there and back, are the same imports as the repetition of a lost pair.

## Lost records and ledger facts

### A rolled-back office issued one founding key twice

**Who found it.** An independent test of the known bugs, by a model.

**How it showed.** The office's disk was rolled back to a snapshot from before a key's issue, and the machine rebooted. It issued the key to a second machine. Both sold, and the charger was convicted.

**Cause.** The guard's `knows_all_issues` is in the snapshot, and the lease that would contradict it does not survive the reboot.

**Fix.** A rollback with a reboot equals a reboot, unless a mirror is ahead. So an office that finds itself with neither lease nor mirror notes that for good (`may_be_rolled_back`), and
issues a founding key only with `--never-issued`. A mirror that is set up afterwards does not clear the note: it is a copy of the rolled-back state.
A [reservation](../decisions/office/index-reservations.md) cannot serve here, because the first founding chargers are installed before any validator runs.

**Cost.** An office without a mirror needs `--never-issued` for each founding charger after its first reboot. Its guard has version 4.

**Test.** `reboot_needs_the_treasurers_word_for_a_founding_key_unless_a_mirror_would_show_a_rollback`.

**A fault of the first fix.** An independent test of it, by a model, cleared the note by setting up a mirror and restoring from it, which makes a new guard. The treasury now has the note too.

### A restore from the mirror forgot convictions, keys and issued identities

**Who found it.** Independent tests of liars and of upgrades, by models.

**How it showed.** The restored office placed credit at a convicted charger, and wrote top-ups under the key of a stolen one. It refused to install a machine again, and listed a release whose files it lacked.

**Cause.** All of these were only in files that the mirror has as of `office mirror`, or not at all.

**Fix.** The treasury keeps the evidence of convictions, the key that each log has selected, and the sealed identities, and gives them back at each start. Backups also have the identities that were issued earlier. Release files are too large for that, so `release-status` says that they must be published again.

**Cost.** Three tables of schema version 4.

**Tests.** `office_restored_from_the_mirror_places_no_credit_at_a_convicted_charger`, `office_restored_from_the_mirror_writes_no_grant_that_a_stolen_charger_reads`, `restored_office_answers_the_request_of_an_installed_machine_again`, `publication_shows_that_its_file_is_lost`.

### A restore turned a wallet's lock-out into a clerk's decision

**Found by** an independent test of the fixes to debts, by a model.

**How it showed.** A member borrowed 90 kWh and locked out other phones. The office was restored, and the wallet brought its key record back. The office forgave 60 kWh.

**Cause.** A separate record said that the wallet had asked for the key, and a wallet carries only the key record.

**Fix.** The key record's annex says it. The separate record remains for a clerk's confirmation. Treating a key whose predecessor is missing as a lock-out was rejected: it would also change clerks' decisions.

**Test.** `lock_out_that_only_the_wallet_brings_back_after_a_restore_forgives_nothing`. **Cost.** One byte per lock-out, in place of a record.

### A restored office signed a retirement that was waiting for sales

**Who found it.** An independent test of agreement, by a model.

**How it showed.** The first round of duties after a restore from the mirror retired a charger whose sale was pending. The sale was lost.

**Cause.** The notice came from the current treasury, and the pending entries from the mirror's old ledger.

**Fix.** The duties that wait during a hold also wait while any log is final below the treasury's cursor. That does not cover entries that were only held, so the treasury keeps the greatest held length of each log in good standing, and a retirement counts those entries as pending.

**Cost.** After a restore, retirements, replacements, settlements and plans wait until the ledger has caught up. The failing duty `reports` names the cause.

**Tests.** `restored_office_signs_no_retirement_before_it_has_the_pending_sales_again`, `restored_office_signs_nothing_irreversible_below_the_indexed_ledger`.

### Revocations were lost around a restore

**Who found it.** Independent tests of restores and of the operator's tools, by models.

**How it showed.** `block` and `allowance revoke` signed nothing, and a returning record then let a stolen phone pay and chargers lend. A withdrawn replacement retired its charger. A returned block kept the waiting time of an earlier one.

**Cause.** The office compared a revocation with the records that it knew, and a returned record did not update the rows that depend on it.

**Fix.** An office that has ever been on hold signs every revocation, and every `validators automatic`. A returned withdrawal cancels the notice that the backup had. A new key record restarts the waiting time.

**Cost.** After a restore, repeating a block costs a record, and restarts the 30 days before a closure.

**Tests.** `block_during_the_hold_overrides_a_lost_replacement_of_the_phone`, `revocation_during_the_hold_overrides_a_lost_allowance`, `returned_withdrawal_of_a_replacement_cancels_the_retirement`, `returned_block_starts_the_waiting_time_of_a_closure_again`, `automatic_plans_that_are_turned_off_during_the_hold_stay_off`.

### A replacement that two copies of the office signed doubled the credit

**Who found it.** An independent test of restores, by a model.

**How it showed.** A lost replacement grant returned after the restored office had signed another. The member spent 200 kWh of 100, owed nothing, and no period closed again. A settlement from the reserve did the same.

**Cause.** Both grants are signed and spendable. The books took both from the stopped charger, whose escrow became negative.

**Fix.** What replacements, settlements and [late sales](credit.md#a-retirement-lost-the-sales-that-arrived-after-it) take beyond a position's credit is *surplus credit*. It adds to the granted energy, and the member owes its value like a chargeback. It is derived from the records and the ledger at each refresh, so books that are already unbalanced recover by themselves. A transfer that has not come back looks the same, so nothing is booked during a hold, and a surplus that falls is reversed, with a refund if it was repaid.

Suppressing the correction does not work: the two grants may name different chargers.

**Cost.** One table. During a hold, `reconcile` shows the surplus as a discrepancy.

**Tests.** `member_owes_a_replacement_that_two_copies_of_the_office_have_granted`, and the same for a settlement.

### A backup lacked the ballots, so a restored office forgot what was final

**Found by** the lifecycle swarm, on seeds 820090 and 820176. It was first taken for the usual wait after a restore, and the swarm was made to tolerate `LedgerIncomplete`.

**How it showed.** After a restore on a new machine, a log that had 70 final entries in the backup had none. Another log had applied a transfer from it, and could not be replayed, so every duty that reads the books failed until phones had proved the source final again.

**Cause.** Ballots are in the secure directory. A mirror has them, and a backup did not. The office derived finality anew from its stored statements, which on these seeds no longer proved it for that log.

**Fix.** A backup has the ballots in `vote-guard.age`, and a restore takes those of the newest ledger of the treasury's own history. Backups of earlier releases still wait for phones.

**Cost.** About 19 B per log.

**Tests.** `backup_keeps_the_ballots_that_record_what_is_final`. The swarm restores the ballots and tolerates no error. `office_that_is_restored_without_its_ballots_completes_its_ledger` runs the former scripts, and requires a complete ledger at the last visit.
