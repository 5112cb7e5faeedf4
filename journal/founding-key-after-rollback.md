# A rolled-back office issued one founding key twice

**Who found it.** An independent test of the known bugs, by a model.

**How it showed.** The office's disk was rolled back to a snapshot from before a key's issue, and the machine rebooted. It issued the key to a second machine. Both sold, and the charger was convicted.

**Cause.** The guard's `knows_all_issues` is in the snapshot, and the lease that would contradict it does not survive the reboot.

**Fix.** A rollback with a reboot equals a reboot, unless a mirror is ahead. So an office that finds itself with neither lease nor mirror notes that for good (`may_be_rolled_back`), and
issues a founding key only with `--never-issued`. A mirror that is set up afterwards does not clear the note: it is a copy of the rolled-back state.
A [reservation](decisions/office/index-reservations.md) cannot serve here, because the first founding chargers are installed before any validator runs.

**Cost.** An office without a mirror needs `--never-issued` for each founding charger after its first reboot. Its guard has version 4.

**Test.** `reboot_needs_the_treasurers_word_for_a_founding_key_unless_a_mirror_would_show_a_rollback`.

**A fault of the first fix.** An independent test of it, by a model, cleared the note by setting up a mirror and restoring from it, which makes a new guard. The treasury now has the note too.
