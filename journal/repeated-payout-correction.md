# A repeated payout correction went to the new host

**Superseded** by [tenures as ranges of log positions](decisions/office/host-tenures.md).

**Who found it.** An independent test of restores, by a model.

**How it showed.** The lost office had corrected a payout by 500.00, and then changed the host. The treasurer followed the steps of the restore, and the new host got the 500.00.

**Cause.** The steps had hosts first and corrections last. A correction belongs to the present host, and leaves no signed record.

**Fix.** The first step, in the manual and in the output of `restore`, has both in their original order.

**Cost.** The office cannot check that order: a correction has no date.

**Test.** `correction_that_is_repeated_after_a_later_host_change_goes_to_the_former_host` passes its control in that order, and is expected to fail in the other.
