# After a restore, a difference in price repays later surplus credit

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** A review of the code, by a model.

**How it showed.** 60.00 had bought 150 kWh at 0.40, and the restored office cut the price to 0.30 from an earlier time. Forty days later an accepted late sale caused surplus credit of 8.00, and the member owed nothing.

**Cause.** The smaller grant counts as the [repayment of a lost debt](price-difference-repays-debt.md). Only a reversal expires the mismatched payment; surplus credit does not.

**Fix.** None: the bug is open. Not tried: list the mismatched payment for the treasurer, who decides whether it has repaid the debt. An expiry after 7 days would charge a member twice whose lost debt is booked later.

**Tests.** `price_difference_repays_no_surplus_credit_long_after_the_restore` in the office service's `late_sales.rs`, which is expected to fail.
