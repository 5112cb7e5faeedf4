# A second restore on one machine awaited no grants

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Found by** a model that looked for the cause of `reverted-clock-step.md` elsewhere.

**How it showed.** A restored office delivered a payment of its backup, and was restored from that backup again without a reboot. `resume` released the payment for a second grant.

**Cause.** `knows_last_record` asked the lease where the backup's epoch ends. The first restore had signed in a later epoch, of which that file says nothing.

**Fix.** The lease also stores the last epoch that has begun on the machine.

**Test.** `second_restore_on_one_machine_awaits_the_grants_of_the_first`.

**Cost.** One more file in shared memory. After a trial restore that has signed something, a restore on that machine holds old payments as one on a new machine does.
