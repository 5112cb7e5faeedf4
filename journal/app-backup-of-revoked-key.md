# A backup of a revoked key counted as saved

**Who found it.** An independent test of the clients, by a model.

**How it showed.** After "Save a backup", "Lock out other phones" and "I have the file", the app asked for no new backup.

**Cause.** The confirmation did not name the key.

**Fix.** It names it, and the worker compares that with the wallet's in the same transaction.

**Cost.** None.

**Tests.** "a backup of an earlier key neither counts as saved nor replaces the current key".
