# A forked child unlocked its parent's wallet

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After a forked Python process released its copy of a `Wallet`, a second process could write the directory beside the parent.

**Cause.** A dropped disk unlocks its directory explicitly, and a forked child shares that lock.

**Fix.** Only the process that has opened the directory unlocks it.

**Cost.** None.

**Tests.** `forked_copy_does_not_unlock_the_directory` in `crates/core/storage/src/file_disk.rs`.
