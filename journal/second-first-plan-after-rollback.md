# A rolled-back office signed a second first plan

**Found by** a model's review of the rollout.

**How it showed.** The office started the waiting logs under one set, returned to a file system snapshot across a reboot, and started them under another.
A tampered charger then had a different branch final under each set.

**Cause.** The guard lists the logs that this directory may start. A snapshot keeps that list and the directory's inode, and a reboot removes the lease that would have shown the rollback.

**Fix.** Whenever the office has neither its lease nor a mirror, it gives up the list, as a restored office does. It checks that before each command, because a running office can lose its lease too.
A copy that leaves its owner's mirror gives up the list even with the lease.

**Test.** `rolled_back_office_gives_no_log_a_second_first_plan` in the harness's `first_plans.rs`.

**Cost.** If an office without a mirror reboots between a key's issue and that log's first plan, the log waits for `validators start`, and an alarm says so. So does a charger that such an office retires unissued.
No rule avoids that: the disks after a reboot and after a rollback are equal, and `first-plans.md` shows that what the chargers report can be too. With a mirror nothing changes.
