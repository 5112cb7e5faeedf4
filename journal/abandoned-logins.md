# Abandoned logins hashed 64 passwords at once

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** 600 logins whose client disconnected raised the office's memory by up to 1 GB.

**Cause.** The request held the lock that bounds Argon2's memory, and was dropped while its hash went on.

**Fix.** The hashing thread owns the lock.

**Cost.** None.

**Tests.** `test_abandoned_logins_are_hashed_one_at_a_time`.
