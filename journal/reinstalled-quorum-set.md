# A reinstalled charger got the office's current quorum sets

**Found by** an independent test of installations, by a model, as a lead.

**Symptom.** After the loss of `/etc/cowbridge`, the charger refused to start if `office.toml` had changed to sets that need not intersect its own. A set that the owner had chosen was replaced.

**Cause.** The new `charger.toml` had the sets of the office's answer, which a start checks against those in the secure directory.

**Fix.** A machine that has an identity writes the recorded sets.

**Test.** `reinstalled_machine_keeps_the_quorum_set_that_it_last_ran_with`.

**Cost.** None.
