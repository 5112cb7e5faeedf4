# Where the simulator's CPU time goes

**Result. Both targets are missed.** Over release 0.4.0, `sim` takes 1.23 times the CPU time on `medium-faults` (target 1.0), and 2.8 times on the workplace sessions (target 2), down from 23.

These are release builds on an otherwise idle 32-core AMD EPYC, alternately, three runs each. Seconds are medians with their ranges. The workloads of one row ran at the same time, and each row had another machine.

| Builds | `medium-faults` | Ratio | Workplace | Ratio |
| --- | --- | --- | --- | --- |
| 0.4.0; 902be15f | 1,207 (1,184 to 1,652); 1,694 (1,674 to 2,278) | 1.40 | 32.5 (31.2 to 38.8); 76.2 (72.3 to 105) | 2.34 |
| 0.5.0; 61fe69bf | 1,782 (1,781 to 1,815); 2,043 (1,916 to 2,070) | 1.15 | | |
| 0.4.0; 0a860288 | 1,541 (1,334 to 1,567); 1,888 (1,614 to 1,957) | **1.23** | 36.1 (35.4 to 37.0); 102 (89.3 to 107) | **2.82** |

The seed is 106 in the second row, and 105 in the others. Only the last row limits the [dictionary coding](../decisions/gossip/statement-dictionary.md) to short windows. The last two have the [fix of the pacing](../bugs/0.6.0/idle-rounds-delay-certificates.md), which probably is what the workplace lost. Peak memory in the last row is 1.15 and 2.0 times that of 0.4.0.

**A wrong guess:** the shares below, from a loaded machine, had suggested 1.05 and 1.8. What else took the gain on `medium-faults` was not traced.

**Method.** Release builds under `perf record --call-graph dwarf`, one run each, on a 32-core AMD EPYC at a load of 70 to 220. At such loads CPU times differ by up to a factor of three, so only runs that ran side by side compare, and single gains are shares of a profile. A sample counts in the first row that its stack matches. About 5% of the stacks end in `memmove` or `memcmp`, and count as other.

## `medium-faults`

Seed 7, with `--days 3 --drain-days 5`; percent of each run's samples. "After" lacks the last two changes below, whose last column is from seed 104 in full.

| | 0.4.0 | Before (2bd2f441) | After |
| --- | --- | --- | --- |
| Whether a convicted log is closed | 7.2 | 9.2 | 1.4 |
| Snapshots | 0.0 | 0.6 | 0.7 |
| Checkpoints | 0.3 | 8.5 | 7.4 |
| Storing counted signatures | 0.0 | 2.0 | 2.2 |
| Encoding and sending statements | 11.2 | 9.4 | 10.7 |
| Receiving statements | 4.2 | 6.1 | 3.9 |
| Checking entries | 6.0 | 4.9 | 6.3 |
| Verifying digests, and voting | 6.4 | 5.9 | 7.7 |
| Sending and receiving records | 5.9 | 4.2 | 5.8 |
| Planning, sending and receiving entries | 7.2 | 6.4 | 7.6 |
| Handshakes | 2.1 | 2.1 | 2.4 |
| Wallets' hash chains | 8.1 | 1.7 | 2.4 |
| The office | 0.6 | 0.5 | 0.6 |
| Other: summaries, sales, links, the observer | 40.9 | 38.5 | 40.8 |
| Peak memory, MiB | 1,515 | 1,925 | 1,863 |
| Bytes written by all chargers, MB | 1,424 | 2,105 | 2,021 |

In the last two runs, every CSV file of the record is the same but for `receipt_ms`, also with `--chargers 60 --area-scale 0.5`.

| Change | Who gains | Share before | After |
| --- | --- | --- | --- |
| A committee remembers that no latest statement exceeds a convicted log. Each summary had searched every member's statement, once per phase | Chargers | 9.2% | 1.4% |
| Statements are compared by their frontiers' bytes, and only at chargers. Phones never read the result | Both | 3.7% | 0.7% |
| The shared cache looks up all signatures of a checkpoint at once | The simulator | 2.2% | 1.1% |
| A validator selects a round's proposer only if it has news, and with the scalar hash | Chargers | 0.6% | 0.3% |
| The committee keeps the greatest claim itself, so that a member that is ahead causes no search either | Chargers | 1.4% | 0.2% |
| Storing counted signatures prefetches them, and reads held lengths from one array | Chargers | 1.2% | 0.9% |

**Bytes written.** The 21% that a validator writes more than under 0.5.0 are, by reading, its [counted signatures](../bugs/0.6.0/abandoned-logs-diverge.md): each was appended once, and once more by the rewrite at twice the file's size. The append is what that fix needs. The rewrite now comes at four times the size, which takes a third off the file's bytes, and 4% off all writes above. The file can be twice as large, and takes that much longer to read at a start. The charger's benchmark was not repeated.

## The workplace sessions

Percent of the samples. The column of 0.5.0 covers only the first 40% of the contacts. [The two rules](../decisions/agreement/sparse-ledgers.md) made the difference.

| | 0.5.0 | Without the intervals | After |
| --- | --- | --- | --- |
| Snapshots | 25.8 | 29.3 | 10.6 |
| Checkpoints | 44.5 | 43.1 | 13.5 |
| Statements: sending, receiving, storing, voting | 3.4 | 2.9 | 13.8 |
| Handshakes | 1.1 | 1.4 | 5.3 |
| The office | 3.9 | 3.6 | 16.1 |
| Other | 21.3 | 19.7 | 40.7 |

The factor of 1.8 is from the share of X25519, of which every build does the same amount: 8.3% under 0.4.0, and 4.6% after. The CPU times of those two runs, at different loads, were 81 and 110 s.

## What failed, and what stands in the way

- **Wrong guess:** that cheaper handling of each proposal would do. With counts of signatures ahead of tallies, an index of plans by valley and no rebuilds in idle valleys, the workplace still took five times as long as with the intervals.
- **Searching the log's own valley first** for a statement that corroborates a receipt gained nothing: 1.1% before, 1.2% after. It was reverted.
- **Huge pages** back only 40 to 50% of the simulator's heap. `MIMALLOC_PURGE_DELAY=-1` gained nothing: 191 against 193 s on three days of `medium-faults`, side by side.
- **Record bodies inline** would save two allocations per record sent, about 1.5%. Not built: an empty body from a hostile peer would take three times the memory.
- **Pruning counted signatures less often** would save under 1%, and pin twice the statements. Not built.
- The rest is flat, and mostly waits for memory. Apart from prefetches and BLAKE3, no source line has 1%. Encoding statements is the largest item, and each flight differs.
- **Peak memory** fell by only 3%. It is 1.2 times that of 0.4.0 on `medium-faults`, and 2.7 times on the workplace (377 against 137 MiB). No heap profile was taken.
