# A retired charger missed a ledger key

**Who found it.** The lifecycle swarm, on seed 91200.

**How it showed.** A charger was retired after a key change, before the key had reached it. It stopped following the ledger, although no change excluded it.

**Cause.** Of the retired chargers, only validators counted as recipients of a key.

**Fix.** A retired charger that is not convicted gets each key that does not exclude it.

**Cost.** Summaries list it as a recipient until the next change. Release 0.3.0 relays no key for it.

**Test.** `retired_charger_gets_each_key_that_does_not_exclude_it`.
