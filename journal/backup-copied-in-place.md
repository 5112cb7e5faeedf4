# A backup that was copied back in place started

**Found by** an independent test of upgrades, by a model.

**Symptom.** `cp -a` of a running charger, a sale, and `cp -a` back: the charger started on the old guard, signed twice and was convicted.

**Cause.** `binding` changed only at a start, and copying over a file keeps its inode.

**Fix.** A running charger renames an empty file after each write of a register. The name identifies the binding and the file itself, so a restore creates a file that its name does not identify. Replacing `binding` at each write would add two commits of the file system to a sale, and `ctime` also changes with `chown`.

**Test.** `backup_from_the_current_run_does_not_start_if_it_is_copied_back_in_place` in `crates/cli/tests/processes/installation.rs`.

**Cost.** One rename per write. It is not synced: a restore after a power loss goes unnoticed if all writes since the backup were in the last seconds before it. Release 0.3.0 ignores the file.
