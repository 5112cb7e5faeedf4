# The daily fitting raised a cap far above the signed total

**Found by** an independent test of random histories, by a model.

**Symptom.** After fixed caps of 500 kWh and a plan of 90 kWh, one cap went back to 500 kWh.

**Cause.** The free part of the total was clamped at 0. The fitting then divided the old exposures, and a raise up to an old, citable cap counted as free.

**Fix.** The free part is signed. While it is negative, no cap is raised.

**Test.** `no_cap_returns_to_an_earlier_one_beyond_the_total` in `allowance_budget.rs`.

**Cost.** One charger that has not cited its lower cap can delay all raises.
