# A second release exceeded the wave

**Found by** an independent test of upgrades, by a model.

**Symptom.** Two or three of four validators were on trial at once.

**Cause.** Each version had its own order of validators, and a trial went on after its file was replaced.

**Fix.** The order is the same for every release, and a replaced file ends its trial. That alone is not enough: the first validator has proven release 1 and starts release 2, while the second has not heard of it and tries release 1. No log shows a trial. So while a member has not proven the previous release, all hold the next one for 72 hours, or for 72 hours per wave if an earlier file is still published. The timeouts of the waves count from the end of the hold; otherwise they would all have expired by then.

**Test.** `second_release_starts_in_the_same_wave_or_waits_for_the_first`, `second_release_waits_for_the_rollout_of_the_first`.

**Cost.** One dead or opted-out validator delays each release at the validators of its sets by three days, or by 18 at "43 of 69" while an earlier file is published. Validators that still run 0.3.0 use their old order, so a set that mixes both can exceed the wave until those have upgraded.
