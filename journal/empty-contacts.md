# An empty connection hid the alarm `no_updates`

**Who found it.** An independent test of agreement, by a model.

**How it showed.** A daily health check of the office's port counted as an exchange of updates.

**Cause.** The end of any incomplete contact committed, and each commit at the office records a contact.

**Fix.** A contact that has not begun to gossip has delivered nothing, and commits nothing.

**Cost.** None.

**Tests.** `connection_without_a_handshake_is_no_exchange_of_updates`.
