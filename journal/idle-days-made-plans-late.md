# Idle days made a feasible plan late

**Who found it.** An independent test of the wallet, by a model.

**How it showed.** Six days after a purchase, a stop 12 days ahead could not be met.

**Cause.** The estimate of a transfer's duration used the present age of receipts whose status the wallet had not asked
for since.

**Fix.** It uses their age at the last report.

**Cost.** None.

**Tests.** `idle_days_do_not_make_a_stop_late`.
