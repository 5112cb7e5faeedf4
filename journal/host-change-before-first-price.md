# The first price counted a former host's sessions twice

**Found by** an independent test of restores, by a model.

**Symptom.** `payouts` and `close-period` failed with a negative session count.

**Cause.** The first price books the open period's sessions again, which also attributed them again.

**Fix.** It only values them. The migration attributes the open period's sales anew, from the sessions.

**Test.** `first_price_counts_the_sessions_of_a_former_host_once`,
`test_repairs_a_former_hosts_sales_and_finds_compensations`.

**Cost.** None. A period that was closed with the error needs `correct-payout`.
