# A build that could not sell passed its trial

**Found by** an independent test of upgrades, by a model.

**Symptom.** After a restart during a trial, or with two chained deltas, a build that reached no station stayed installed, and the site sold nothing.

**Cause.** The installer asked once whether the charger could sell, a second after the start, before any station had reconnected. A charger that could not was exempt from the sale.

**Fix.** Every pass needs a sale. Sampling for longer was rejected: a station can be offline, and a log can be recovering, for days. The supervisor of 0.3.0 still has the exemption, so a candidate reports no complete contact before its first sale.

**Test.** `trial_that_starts_while_the_stations_are_offline_needs_a_sale`.

**Cost.** A charger with no working station installs no release until one works under the new build. Its attempts back off like any other failure.
