# The manual's upgrade command removed the office's package

**Found by** an independent test of upgrades, by a model.

**Symptom.** `apt install` with the new `cowbridge` package alone removed `cowbridge-office`, and with it the office's service.

**Cause.** `cowbridge-office` depends on the exact version of `cowbridge`, and the manual named one file.

**Fix.** The manual has the office's command, with both files.

**Test.** `test_documented_upgrade_keeps_the_office_package` gives the manual's command to `apt-get --simulate`.

**Cost.** None. The charger's command still removes the package at an office, after `apt` has asked.
