# `charger import` as root left files that the service could not open

**Found by** an independent test of upgrades, by a model.

**Symptom.** A lead, from reading: the journal and the snapshot belonged to root.

**Cause.** The command ran with the rights of its caller.

**Fix.** It refuses any user but the owner of the secure directory, before it opens anything.

**Test.** `only_the_owner_of_a_charger_imports_a_bundle`.

**Cost.** None.
