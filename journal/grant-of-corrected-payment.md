# A returned grant took a payment that the lost office had corrected

**Who found it.** An independent test of restores, by a model.

**How it showed.** The backup had a payment as 40.00, which was then voided, entered as 400.00 and collected. The returned grant took the 40.00, and the correction was refused.

**Cause.** Only a dated payment of another energy waited for `resume`.

**Fix.** An undated one waits too, whoever has it. A payment in the backup has a fixed energy, so a grant with another never takes it by itself.

**Cost.** After a lost price, an undated payment is matched only at `resume`.

**Tests.** `grant_of_a_corrected_payment_waits_for_the_correction` and `grant_of_another_member_and_amount_waits_for_the_correction`.
