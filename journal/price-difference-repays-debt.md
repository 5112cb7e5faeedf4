# After a restore, a difference in price repaid a later chargeback

Superseded by [No timeout decides a restore](decisions/office/restore-without-timeouts.md), which removes the cause.

**Who found it.** An independent test of the [fix for repayments](restore-repeats-repayment.md), by a model.

**How it showed.** 60.00 had bought 150 kWh at 0.40, and the price was then cut to 0.30 from an earlier time. Forty days after a restore, another payment of 40.00 was charged back, and the member owed 25.00.

**Cause.** At the restored price the grant was 15.00 too small, which counted as the repayment of a lost debt, and waited for any debt without a limit.

**Fix.** A reversal after the hold, and more than 7 days after the restore, is new. It ends that wait for its member.

**Cost.** A lost chargeback that is repeated only then is repaid twice. Open: an earlier new chargeback, or surplus credit at any time, is still lowered. It cannot be told from a lost debt. Accepting every price since the backup would charge a member twice whose debt equals the difference, such as 10.00 of 40.00.

**Tests.** `price_difference_repays_no_chargeback_long_after_the_restore`, and `price_difference_repays_no_chargeback_soon_after_the_restore`, which is expected to fail.
