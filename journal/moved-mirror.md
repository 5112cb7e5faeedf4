# A mirror that was moved went stale

**Who found it.** An independent test of restores, by a model.

**How it showed.** The mirror was copied to a new disk under the same path. The server wrote on to the old file, and a restore lost a confirmed payment.

**Cause.** The office checked only that the path exists.

**Fix.** It compares device and inode, and attaches the file at the path again, which brings it up to date.

**Cost.** None.

**Tests.** `mirror_that_is_moved_under_a_running_office_stays_current`.
