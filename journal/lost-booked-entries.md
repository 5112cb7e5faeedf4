# Books wait for good for entries that never return (open)

**Who found it.** The fix for [manual plans](manual-plan-without-ledger.md), as its limit.

**How it showed.** The office was restored, and the only validator was destroyed before a phone had come from it. Reports, retirements and automatic plans waited for good, and no later sale was booked.

**Cause.** The books have entries that the restored ledger lacks, or that it cannot show to be final: a backup holds no rollback guard.

**Tried.** Restoring an older backup without the mirror waits as well, if its books have any of those entries. Going on without them would replace credit that they have spent, and the office cannot tell lost entries from ones behind a closed road.

**Test.** `books_go_on_although_booked_entries_never_return`, expected to fail.
