# A stale mirror paid a host twice

**Who found it.** An independent test of the known bugs, by a model.

**How it showed.** A mirror was stopped while unplugged. After a restore from it, the host's payout went into a second payment file.

**Cause.** Such a mirror equals a current one bit for bit, so no check of the mirror can tell.

**Fix.** Every restore from a mirror holds payment files until `confirm-payouts`, and prints the time of the last change. A later backup, or an office directory that has stopped the mirror, causes the full hold. Changes that only the lost office had stay lost, as after any restore without a mirror.

**Cost.** One more command after a restore from the mirror, and one copy of the database to it.

**Tests.** `restore_from_a_mirror_that_was_stopped_while_unreachable_holds_payment_files`, `office_that_has_stopped_its_unreachable_mirror_restores_it_as_a_backup`.
