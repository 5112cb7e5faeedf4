# An enrolled phone could not choose a backup

**Who found it.** An independent test of the driver's app, by a model.

**How it showed.** "I already have an account" returned to Home.

**Cause.** The route was open only to a revoked phone.

**Fix.** It is open to all. A backup of the phone's own account is refused unless its key is newer or the phone's is revoked, because it would overwrite what may be the only copy of the current key.

**Cost.** None.

**Tests.** "an enrolled phone can choose a backup", and "a backup of an earlier key neither counts as saved nor replaces the current key".
