# `confirm-move` accepted a RAM disk

**Found by** an independent test of installations, by a model.

**Symptom.** The technician had erased the original, and the next reboot destroyed the charger's key.

**Cause.** The command refused only the file systems that a trial refuses.

**Fix.** It refuses what `charger install` refuses for a service, unless the data directory is on the same file system, as in a trial under `/tmp`.

**Test.** `move_to_a_ram_disk_cannot_be_confirmed`.

**Cost.** None. A move of both directories to one RAM disk is still accepted.
