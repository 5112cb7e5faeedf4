# `confirm-move` accepted a RAM disk

**Found by** an independent test of installations, by a model.

**Symptom.** The technician had erased the original, and the next reboot destroyed the charger's key.

**Cause.** The command refused only the file systems that a trial refuses.

**Fix.** It refuses what `charger install` refuses for a service, except in a trial under `/tmp`: the data directory and the configuration are on the same file system, and it is not the configuration of the service. A first fix looked only at the data directory, and so accepted a move of both directories to one RAM disk.

**Test.** `move_to_a_ram_disk_cannot_be_confirmed`.

**Cost.** None.
