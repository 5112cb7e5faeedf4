# A returned grant reverted a clerk's assignment

**Who found it.** Two independent tests of restores, by models.

**How it showed.** M0 had collected a credit that a clerk then gave to M1. The treasurer repeated that after a restore, M0's grant came back, and `resume` moved the payment to M0. M1 lost it, or M1's own grant was written off. After 7 days, a grant also took another member's payment of equal amount and bank reference.

**Cause.** A grant moved any uncollected payment with its reference. M1's grant had the reference `ID~2`, which the restored office had not used.

**Fix.** A grant is matched to its own member's payment first, also under another `~` number. It moves none that a clerk has assigned or corrected since the restore, and after `resume` no dated one that the backup lacks. If the payment was taken from the grant's member, they owe the grant. Otherwise it is held, with its reason, until the treasurer assigns or releases it.

**Cost.** A lost `bank assign` whose grant returns after `resume` has to be repeated.

**Tests.** `lost_assignments.rs`. `lost_histories.rs` repeats random imports, chargebacks and moves after a restore, and found that a void payment needs the `~` numbers too.
