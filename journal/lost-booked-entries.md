# Books wait for good for entries that never return (open)

**Superseded in part:** [the mirror now holds the ledger](decisions/office/ledger-in-the-mirror.md). This remains only if that copy is lost too.

**Who found it.** The fix for [manual plans](manual-plan-without-ledger.md), as its limit.

**How it showed.** The office was restored, and the only validator was destroyed before a phone had come from it. Reports, retirements and automatic plans waited for good, and no later sale was booked.

**Cause.** The books have entries that the restored ledger lacks, or that it cannot show to be final: a backup holds no rollback guard.

**Tried.** Restoring an older backup without the mirror waits as well, if its books have any of those entries. Going on without them would replace credit that they have spent, and the office cannot tell lost entries from ones behind a closed road.

**Test.** `books_go_on_after_the_loss_of_every_copy_of_booked_entries`, expected to fail.
