# A replacement charger had no rescue allowance

**Found by** an independent test of upgrades, by a model.

**Symptom.** Under `allowance sign`, the successor refused the drivers whose credit was at the dead charger, for 30 days.

**Cause.** Only a plan gave new chargers a cap.

**Fix.** `replace-charger` signs the terms of the old charger for the successor, and says so. It does not under a plan, after a revocation, or while the office may lack records, one of which may be a revocation.

**Test.** `successor_gets_the_fixed_cap_of_its_site`.

**Cost.** The bound on the loss grows by that cap.
