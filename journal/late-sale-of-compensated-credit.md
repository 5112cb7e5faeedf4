# A late sale was paid from credit that a make-good had returned

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** 99 kWh in doubt were made good, and a late sale of 50 kWh was then accepted. The member had 150 kWh for a top-up of 100, and no debt.

**Cause.** Only replaced credit counted towards the surplus.

**Fix.** Compensated credit stays in doubt. What accepted sales take of it is [surplus credit](surplus-credit.md), even if they become final later.

**Cost.** None.

**Tests.** `member_owes_what_a_late_sale_spends_of_compensated_credit`.
