# Credit that an abandoned request moved left the balance

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** The wallet showed 70 kWh of 100 for weeks.

**Cause.** It forgot the overdue request, and so never asked for the destination's row.

**Fix.** It asks for both ends of an abandoned request until the source's nonce is confirmed to have passed it.

**Cost.** A few bytes per route in the wallet, and up to two rows per report.

**Tests.** `abandoned_request_that_is_executed_late_stays_in_the_balance`.
