# A long pending log caused a snapshot at every commit

**Decision.** The entries that each snapshot copies into the next journal do not count towards that journal's limit.

**Problem.** `sim` did not finish `closure` 43. After 41 minutes it spent nine tenths of its time in `memmove`, under a flooder's compaction.

**Causes.** A snapshot starts the journal with a second copy of the pending own entries. The journal's limit is twice the snapshot, but at most 28 MB, so a log beyond that filled every new journal at once. Each step of the snapshot also moved the rest of its frame, which is quadratic in a frame of that size.

| Option | Verdict |
| --- | --- |
| Store the size of the copy with the journal | Rejected. It needs a new field in a released format, and stays too high once the entries are final |
| Measure the pending entries when the limit is reached | Chosen. It has no state, and finality makes the snapshot due that removes the copy |

An honest charger was not affected in this way. At 26 bytes a session, a year without finality at 200 sessions a day is 1.9 MB. Its snapshots came up to twice as often as intended, which `pending_own_entries_do_not_shorten_the_interval_between_snapshots` shows.
