# The successor of a cancelled replacement got credit

**Who found it.** An independent test of the office's answers, by a model.

**How it showed.** After `retire --cancel`, 32 of 50 kWh went to a successor that never ran, although the driver had chosen the old charger again.

**Cause.** The successor stays enrolled at the same position with an issued key, so wallets took it for a running neighbour.

**Fix.** The office counts it as not installed until it has signed something.

**Cost.** An answer reads the public records once per charger that was enrolled later and has signed nothing. A wallet learns of it from its next answer.

**Tests.** `successor_of_a_cancelled_replacement_gets_no_credit_until_it_runs` in the office service.
