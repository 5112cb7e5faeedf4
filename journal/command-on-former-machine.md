# One command on a former machine revived its lease

**Who found it.** An independent test of the [fix for former machines](restore-on-former-machine.md), by a model.

**How it showed.** After `run-duties` in the abandoned directory, a restore on that machine credited a payment again.

**Cause.** Every transaction stored the time of the last activity, whatever the downtime before it.

**Fix.** After more than an hour's downtime, only a process that has had a contact with a phone stores it.

**Cost.** An office that has run only commands since such a downtime holds old payments after a restore, as on a new machine. A phone that brings none of the other machine's records ends the downtime too.

**Test.** `command_in_an_abandoned_directory_does_not_end_the_downtime`.
