# A withdrawn release passed its trial

**Found by** an independent test of upgrades, by a model.

**Symptom.** If the office published the fix right after the withdrawal, the faulty build was installed. With a corrected file of the same version, the office then counted the charger as done.

**Cause.** The candidate compared only versions with the latest publication.

**Fix.** The candidate notes the published files of its version and architecture at its start, and the trial ends once one of them is gone. That needs nothing from the supervisor, so it also holds under 0.3.0. The installer checks the publication again under the lock with which it starts the trial.

**Test.** `another_file_ends_a_trial`.

**Cost.** A trial also ends if the office only replaces another delta of the same version, or publishes the next release without this one. The same build is tried again after a day.
