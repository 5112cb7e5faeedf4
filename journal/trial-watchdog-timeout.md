# A trial lengthened the watchdog's timeout to 15 minutes

**Found by** an independent test of upgrades, by a model.

**Symptom.** If the supervisor hung during a trial, no payment succeeded, and systemd waited 15 minutes instead of 2.

**Cause.** The supervisor reset the timer with the timeout of a start, at every heartbeat.

**Fix.** It sets its own timeout for the candidate, plus a minute. After a failed trial it sets that of a start, because the old build then opens the stores.

**Test.** `trial_keeps_a_short_watchdog_timeout_and_its_failure_allows_for_a_start`.

**Cost.** None. The supervisor is the old build, so the first trial after 0.3.0 still has 15 minutes.
