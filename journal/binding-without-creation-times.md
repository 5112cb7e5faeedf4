# A restored backup started on a file system without creation times

**Found by** an independent test of installations, by a model, as a lead.

**Symptom.** On ext4 with 128-byte inodes, a charger started after its secure directory was deleted and replaced by a backup from the same run. It would have signed a second history. Backups from the four runs before, and copies over the existing files, were refused.

**Cause.** Only inode numbers identified `binding` and the counter file, and the copies got the freed numbers.

**Fix.** On such a file system, `binding` is created while 256 temporary files hold the lowest free numbers. A restore then gets those. That makes a match improbable, not impossible. The generation of the inode would be exact, but needs an `ioctl` and so unsafe code. The change time was rejected because `chown` alters it.

**Test.** `restored_file_does_not_get_the_inode_of_the_deleted_binding`. The whole case needs a loop device, and was run by hand.

**Cost.** 256 temporary files per start, only on such a file system.
