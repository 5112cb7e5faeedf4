# Catching up on a year in bounded memory

**Decision.** A charger archives settled blocks before they are final.

**Problem.** A statement's digests name the current lengths. A charger that has lost its disk, or joins late, can therefore verify nothing until it holds the whole history of a group, and it archived only final blocks. So its memory grew with the ledger's age. The benchmark had hidden this by importing a day at a time, each with its own statements.

| Option | Verdict |
| --- | --- |
| Import one group at a time | On paper: an entry that cites a transfer waits for another group to be final, so every group waits for all |
| Keep old statements, for checkpoints along the way | On paper: 43 statements of 9 kB for each, on every charger and in every bundle, and phones would have to fetch them |
| Verify the bundle in a first pass, and store it in a second | On paper: no help to a charger that catches up from phones |
| **Archive settled blocks before they are final** | Chosen |

An entry is *settled* once a blocking set claims to have accepted it, so it needs no authorizations, which the archive drops. The last 256 settled entries of a log stay in memory, because statements name lengths there. That number was not tuned.

The price is that archived no longer means final:

- The archived blocks may lie on the losing branch of a fork. The floor below which no branch matters is now stored separately, and a switch cuts the archive back.
- A ballot may name an archived length, and reading its hash may fail. The node then falls back to its guard, and signs no statement until the damage is repaired.

Records had the same fault in a smaller form: all that arrived within four days stayed in memory. At most 50,000 now do.

## Result

`cowbridge-benchmark --history-days N --days 1 --daily-contacts 24 --latency-rounds 1 --recovery`, one run each, on a loaded 32-core AMD EPYC. "Before" is the same code without the early archiving.

| History | Entries | Peak memory before | After | Time before | After |
| --- | --- | --- | --- | --- | --- |
| 30 days | 5.0 million | 295 MB | 149 MB | 8 s | 9 s |
| 365 days | 44.4 million | 2,156 MB | 192 MB | 65 s | 66 s |

**Wrong guess: the benchmark would show the fault as it was.** Its logs had no transfers, and a bundle holds them in order, so each group became final as soon as it was complete. A year took 181 MB before the change and 185 MB after it, and a month 128 and 149 MB. `--recovery` therefore makes half of the logs cite a transfer from the other half. In a real ledger nearly every log waits for a later one, and phones bring all logs at once, so "before" is still too low.

Checking waits for the cited logs, and then runs in one commit. Catching up from phones uses the same code, but was tested only on short logs.
