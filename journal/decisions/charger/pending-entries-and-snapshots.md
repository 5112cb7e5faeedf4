# A long pending log caused a snapshot at every commit

**Decision.** The entries that each snapshot copies into the next journal do not count towards that journal's limit.

**Problem.** `sim` did not finish `closure` 43. After 41 minutes it spent nine tenths of its time in `memmove`, under a flooder's compaction.

**Causes.** A snapshot starts the journal with a second copy of the pending own entries. The journal's limit is twice the snapshot, but at most 28 MB, so a log beyond that filled every new journal at once. Each step of the snapshot also moved the rest of its frame, which is quadratic in a frame of that size.

| Option | Verdict |
| --- | --- |
| Store the size of the copy with the journal | Rejected. It needs a new field in a released format, and stays too high once the entries are final |
| Measure the pending entries when the limit is reached | Chosen. It has no state, and finality makes the snapshot due that removes the copy |

An honest charger was not affected in this way. At 26 bytes a session, a year without finality at 200 sessions a day is 1.9 MB. Its snapshots came up to twice as often as intended, which `pending_own_entries_do_not_shorten_the_interval_between_snapshots` shows.

## Result

`sim` on `closure` 43, three alternating runs on 32 idle cores of an AMD EPYC. Every run passes `check`. The two causes were fixed together, so their separate gains are unknown.

| | Wall time | CPU time | Time to finality, p50 / p99 | Download per contact |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 267, 226 and 250 s | 4,081, 3,529 and 3,873 s | 73.7 / 585 h | 121 kB |
| Release 0.4.0, an earlier run | Stopped after 41 minutes | | | |
| With the fix | 272, 256 and 307 s | 5,242, 4,980 and 5,721 s | 78.7 / 597 h | 194 kB |

The medians are 1.09 times the wall time of 0.3.0, and 1.35 times its CPU time. **Downloads have grown by 61% since 0.3.0, and the median finality by 5 h.** That is not traced. On `small` 72 with windows of 100 kB, downloads have grown by 11%: statements by 27%, and segments by 4%. The daily statements of idle validators would explain the first, and the rules for old data, which fill spare bytes, the second.
