# A reinstalled charger could not open its data

**Found by** an independent test of installations, by a model.

**Symptom.** A new system gave the user `cowbridge` another ID. `charger install` reported success, and each start failed with "Permission denied".

**Cause.** It changed the owner of the data directory, but not of its files. systemd then saw the right owner, and skipped its own recursive change.

**Fix.** If a file there has another owner, it runs `chown -R`, which follows no link.

**Test.** `packaged_installation_sets_owners_and_enables_the_services`.

**Cost.** None.
