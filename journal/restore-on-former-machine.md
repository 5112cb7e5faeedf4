# A restore on a former machine awaited no grants

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** An independent test of restores, by a model.

**How it showed.** The office had run on a second machine for ten days. Restored on the first, which had not rebooted, it credited a payment again.

**Cause.** The lease showed that no record was missing, but it knows only its own machine.

**Fix.** The lease also stores when the office last ran there, and counts only for an hour after that.

**Cost.** One write to shared memory per transaction. A later restore holds old payments as one on a new machine does. An office that is restored elsewhere, credits a payment, is lost and comes back within that hour is not noticed (`restore_on_a_former_machine_within_an_hour_credits_no_payment_twice`, expected to fail). Nothing on the first machine differs from a plain restore, so only a hold of 7 days after every restore would prevent it.

**Test.** `restore_on_a_former_machine_awaits_the_grants_of_the_other_machine`.
