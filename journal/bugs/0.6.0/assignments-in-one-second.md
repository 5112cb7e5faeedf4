# Two tariff assignments in one second withheld an honest payout

**Found by** an independent check of a record of requests, by a model.

**How it showed.** A script assigned a tariff and ended it within one second. A charger that had only the first record sold at that tariff, and its payout was withheld as misdated.

**Cause.** The check enumerated what a charger can have known by signing time, in seconds, so the state between the two records did not exist.

**Fix.** It enumerates by signing time and record number. `release-payout` pays what was withheld; the alarm has asked for that decision.

**Test.** `assignment_that_was_replaced_within_its_second_withholds_no_payout`. The fix has no measurable cost.
