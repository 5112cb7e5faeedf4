# The upgrade command removed the office package

**Found by** an independent test of upgrades, by a model.

**Symptom.** At the office, the command for chargers made `apt` remove `cowbridge-office`, which disables the service. So did the command for a new charger.

**Cause.** That package depends on exactly its own version of `cowbridge`.

**Fix.** Every command of the manual has `--no-remove`, so `apt` refuses. A looser dependency would not help the installed package of 0.3.0, and would leave an old server running beside new commands.

**Test.** `test_documented_upgrade_keeps_the_office_package` simulates each command.

**Cost.** None.
