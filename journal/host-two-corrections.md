# After two corrections, a late close was deducted from the wrong host

**Found by** an independent test of the fixes, by a model.

**Symptom.** Alder kept a payment of 30.00, and Birk owed its close of 29.73.

**Cause.** The second correction moved an old row of `former_hosts` to the open period. That lost who had the row at the close.

**Fix.** Rows keep their period. `host_corrections` stores the payee that each had before a period's corrections.

**Test.** `late_close_follows_its_payment_after_two_corrections`.

**Cost.** A table in schema version 4.
