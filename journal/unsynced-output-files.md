# Files that a command reported and did not sync

**Found by** an independent test of power cuts, by a model.

**Symptom.** A power loss after `office init` left an empty `slices.json`, and no command opened the office. One after `invite-all` lost the file of valid codes. `charger install` did not sync permissions or enabled units, nor anything when it was repeated.

**Cause.** `fs::write` without a sync, and syncs without the directory.

**Fix.** Each of them syncs the file and its directory.

**Test.** `test_new_office_survives_a_power_loss` and `test_invitation_file_survives_a_power_loss` in `tests/power`. The model has no permissions, so those syncs have no test.

**Cost.** None.
