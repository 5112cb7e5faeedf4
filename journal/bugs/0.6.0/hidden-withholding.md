# An audit did not list a withheld payout

**Found by** an independent test of a cheating treasurer, by a model.

**How it showed.** The close withheld a host's 50.00. The treasurer then added a late withholding of -50.00 to the database, and both audits passed without listing anything.

**Cause.** The audit added the unsigned late withholdings to the signed amount, and listed the sum unless it was 0.

**Fix.** Late withholdings can only raise the listed amount. No store needs a repair, and it costs nothing.

**Test.** `unsigned_negative_withholding_does_not_hide_a_signed_one`.
