# A row that 0.2.0 had dated in UTC was credited again

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** After an upgrade from 0.2.0, an overlapping export repeated a payment of 23:30 UTC, which is the next day in Zurich.

**Cause.** The reports of schema version 3 are marked as dated in UTC. Those of version 2 are created after that step, and were not.

**Fix.** The conversion marks them too.

**Cost.** None.

**Tests.** `test_knows_an_old_row_that_is_dated_in_utc`.
