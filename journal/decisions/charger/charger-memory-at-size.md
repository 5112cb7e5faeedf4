# A charger at 18,000 chargers

**Decision.** A certified valley beyond the nearest 2,560 logs is *distant*. A charger decodes, finalizes and archives its entries, but keeps no account totals, no per-entry hashes and no committee members of it. Indexes go up to 262,143, and a roster has a vacant row at 8,192. This reaches 149 MB and 3.6 times the CPU time at 1,800 chargers. **The targets, 100 MB and twice the time, are missed.**

**Problem.** The first run of `cowbridge-benchmark --chargers 18000` took 308 MB and 13.5 CPU seconds a day, against 99 MB and 1.7 s at 1,800. Evicting the totals of 3.6 million accounts took 44% of the time: each eviction reads all pages, and forces a snapshot. The start read the genesis file whole, and copied it.

## Steps

`--history-days 3 --days 3`, development build, one run each on a shared machine. The load changes the CPU time by a fifth or more, so only the first step's gain in time is certain.

| Step | Peak MB | CPU s a day | Written / learned | Load average |
| --- | --- | --- | --- | --- |
| 1,800 chargers, before | 99 | 1.71 | 0.70 | 45 |
| 1,800 chargers, after | 94 | 1.97 | 0.70 | 150 |
| 18,000 chargers, before | 308 | 13.5 | 8.24 | 45 |
| No totals, hashes or members; streamed genesis; guard of changes | 176 | 5.74 | 2.27 | 100 |
| No hashes restored for a phone's tip (12 MB of heap); 5,000 cached keys (5 MB); bounded archive index. Also the digests of valleys and the new download order | 149 | 7.06 | 2.78 | 150 |
| The same with `MIMALLOC_PURGE_DELAY=0`; not adopted, because it raised the receipt latency before | 141 | 7.21 | 2.78 | 150 |

The changes within a step were not measured one by one. A restart went from 320 MB to 116 MB, and took 1.8 and 1.7 s.

The heap after the first step had 114 MB: the nearest 1,800 logs 39, records 16, restored hashes 12, distant tips 9, the table of logs 7, decompressed keys 6, the benchmark's buffers 7, and heads, roster, guards and indexes 14. Code and the allocator add some 60 MB. So the nearest valleys and the allocator alone exceed 90 MB, and the target needs them to shrink too.

## Where the time goes

One profile of `--chargers 18000 --history-days 1 --days 1`, development build, at a load average of 140: 8.0 CPU seconds a day. The shares are of the worker's 3,841 samples, which include its start, and overlap.

| Part | Share |
| --- | --- |
| Receiving segments | 20% |
| Verifying signatures in batches, of heads, certificates and statements | 20% |
| Planning and coding the download | 16% |
| Checking and decoding received entries | 12% |
| Verifying the digests of statements, and tallying | 7% |
| The commit | 6% |

No function has more than 7%, so no local change halves the time.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| The index of the reserve | A vacant row, so that a row's position is its index in every table | A map from rows to indexes: both are `ChargerId`, so no compiler finds a mix-up. Another value for the reserve in memory: wallets and SQL store it too |
| A statement above 112 KiB | A random range of its sections | More scopes change every summary. The planner's validators cover far fewer logs |
| A request for secondary statements | It [applies nothing](../agreement/requested-statements.md). At first it covered only the nearest logs | Covering all lets any phone make a charger apply 18,000 logs |
| A log without totals | Its prefix advances; balances and transfers read as in a certified log without entries; a replay restores the totals on demand | A prefix that stays behind: archiving, pruning and the audit all read it |
| A transfer from a distant log into a followed one | Its amount is read from the source's entry, and summed per account and source. A row lists that sum as an early transfer | Leaving it unresolved: the list grew without bound, and a debt that it had repaid counted against the driver for good. Counting it outright: the source's empty row still shows that credit |
| The ledger's size after a restart | A stored log without totals shows that it was large | The roster's sessions alone: without a history, every restart replayed all distant logs |
| The block at a distant log's tip | In memory with its first hash, 470 bytes on average | In the archive: every arrival would write it again |
| The certificate guard | A second register of changes, merged by maximum | An append-only file writes less, but a flipped bit in it is a rollback. A register per range of logs needs a sync each |
| An advance on an evicted account | Its page is read at the end of a run of entries, if the debt stands. Importing 30 days with `--roaming` took 15.9 CPU s instead of 30.9 | Reading it at once |

**Wrong guesses.** The scans of all logs, in the guards, `wake_blocked_logs` and the notices, looked like the main cost. Each takes up to 2.5% of the time, and they remain. Assuming that a phone's tip of a distant log lies on the followed branch saved its hashes, but nine forks would then have ended a contact; the tip is now compared when the log is sent.

## What breaks first at 100,000 chargers

These are extrapolations.

| What | At 100,000 |
| --- | --- |
| Windows | 6.7 million entries a day are over 50 MB, more than most chargers' contacts carry |
| Memory | A distant log takes about 1.5 kB, so 120 MB more, and the relayed statements 130 MB |
| The genesis file | One frame of at most 256 MiB: about 600,000 founding members with opening balances |
| A backup watermark | One record with about 2 bytes per index. It exceeds a message at about 125,000 indexes, and chargers then prune nothing |
| Indexes | Growth by enrolment uses two per charger, so 262,143 last until about 131,000 chargers |
