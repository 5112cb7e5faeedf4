# A repeated payout correction went to the new host

**Who found it.** An independent test of restores, by a model.

**How it showed.** The lost office had corrected a payout by 500.00, and then changed the host. The treasurer followed the steps of the restore, and the new host got the 500.00.

**Cause.** The steps had hosts first and corrections last. A correction belongs to the present host, and leaves no signed record.

**Fix.** The first step, in the manual and in the output of `restore`, has both in their original order.

**Cost.** The office cannot check that order.

**Test.** None for the wording; the tester's case passes in that order.
