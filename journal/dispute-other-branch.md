# A dispute moved to another member's session

**Found by** an independent test of lying chargers, by a model.

**Symptom.** After a fork, an unbilled member could be credited for the final session, whose payer could not complain.

**Cause.** Disputes were keyed by charger and sequence number alone.

**Fix.** The key includes the driver. Another driver's dispute can only be rejected, and is closed when the payer complains.

**Test.** `dispute_stays_with_its_driver_if_another_branch_becomes_final`.

**Cost.** The table is rebuilt.
