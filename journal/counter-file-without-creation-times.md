# `rsync` restored a secure directory that started

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** On ext4 without creation times, `rsync -a --delete` of a backup from the current run was not noticed. With a lost data directory, the charger was convicted.

**Cause.** Only `binding` [skipped the free inode numbers](binding-without-creation-times.md). `rsync` keeps that file, and the backup's counter file got the number of the deleted one.

**Fix.** The counter file skips them too.

**Cost.** 256 more temporary files per start on such a file system.

**Tests.** `restored_file_does_not_get_the_inode_of_the_deleted_counter_file`. The whole case needs a loop device, and was run by hand.
