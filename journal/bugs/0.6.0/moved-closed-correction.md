# `takes_earnings` moved money of a closed period

**Found by** an independent test of the fixes of the books, by a model.

**How it showed.** A new host who had sold nothing got 6.00 of the correction `HOST-RATE-N` for the former host's closed sales. Reading the code showed the same for a released payout, which release 0.5.0 moved too.

**Cause.** A reassignment moved every row of the open period, whichever sales it was for.

**Fix.** A correction for a host's sales is attributed from the table that names that host, after each change of hosts. A release stays with its host.

**Tests.** `host_identities::correction_of_a_closed_period_stays_with_its_host`, `misdated_sales::release_stays_with_its_host_when_another_takes_the_earnings`, and `takes_earnings_moves_correction_of_closed_period.py`.

**Cost.** Two statements per change of a host. After a renaming, such money is paid under the former name, like the deduction of a late close.
