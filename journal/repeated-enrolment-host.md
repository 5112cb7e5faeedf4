# A charger that became `NAME#INDEX` had no host

**Found by** an independent test of restores, by a model.

**How it showed.** After a lost enrolment was repeated, the earlier charger's earnings had no payee.

**Cause.** Sites are stored by name, and the later charger keeps the name.

**Fix.** A `NAME#INDEX` without a site gets a copy of that of `NAME`, when the roster is refreshed and at each import.

**Test.** `charger_whose_lost_enrolment_is_repeated_keeps_its_host`. **Cost.** One scan of the chargers per refresh.
