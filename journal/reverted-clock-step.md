# A reverted clock step revived the lease

**Found by** an independent test of recent fixes, by a model.

**How it showed.** The office delivered a payment while its clock was stepped, the step was reverted, and the office was restored on the same machine. It credited the payment again.

**Cause.** A regression of `snapshot-with-memory.md`: the lease file failed its check only while the step lasted. Afterwards it claimed that its epoch was the last.

**Fix.** The first use that sees the step deletes the file. Truncating it would not do: a later confirmation would make it readable again.

**Tests.** `restore_after_a_reverted_clock_step_awaits_the_lost_grants` and `reverted_clock_step_does_not_revive_the_lease_of_a_snapshot`.

**Cost.** None beyond that of a reboot.
