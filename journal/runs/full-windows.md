# Full windows at full size

## Questions

| Run | Question | Why one machine cannot answer it |
| --- | --- | --- |
| `full --days 4 --drain-days 7 --window-bytes 250000` 166, before and after the changes | What does a session wait for when the windows are full, and which bytes fill them? Do the gains at 300 chargers hold at 1,800, where summaries and statements weigh more? Does `check` pass? | 1,800 charger processes and 40,000 phones need over 250 GB |
| `full-faults`, after the changes | Is finality with whole windows and 90 liars no worse? | The same |

## Result

**With full windows, finality is 4.5 h faster at the median, and 9 to 15 h at p99.** It is still 1.57 times the limit, and `check` still fails there. Hours are p50 / p99, from one run each.

| Workload, seed | Before | After | Target | |
| --- | --- | --- | --- | --- |
| `full`, 250 kB, 166 | 76.5 / 127 | 71.9 / 118 | 71 / 121 | Missed by 0.9 h at p50. Fails both checks of promise 6, before and after |
| The same, 66 | 76.2 / 137 (0.5.0) | 71.8 / 122 | 71 / 121 | Missed by 1 h. Fails both. The model that chose the changes had used this seed |
| `full-faults` 64 | 47.9 / 68.1 (0.5.0) | 47.9 / 68.1 | No worse | Met. **A charger's memory rose from 113 / 136 to 140 / 167 MB;** not traced |
| `medium-faults` 106 | 48.5 / 72.8 (0.5.0) | 48.4 / 72.4 | No worse | Met |
| `closure` 43 | 63.5 / 590 (0.5.0) | 63.6 / 589 | No worse | Met |
| `busy-liars` 11 | 47.7 / 72.5 (0.5.0) | 47.8 / 74.8 | No worse | 2 h worse at p99 |
| `valley-liars` 21; 22 | 46.4 / 77.0; 48.3 / 74.9 | 46.3 / 76.6; 48.1 / 74.3 | No worse | Met, [after a correction](#what-failed) |
| `low-traffic` 11 to 13, p99 over the limit | 1.51; 1.36; 1.49 (0.5.0) | 1.51; 1.35; 1.51 | 1.3 | **Missed** |
| CPU time of `sim` over 0.4.0: `medium-faults`; workplace | About 1.25; 23 | 1.23; 2.8 | 1.0; 2 | [**Missed**](cpu-time.md) |
| `triple` | 1.20 / 1.23 times the limit | Not run | 1.14 / 1.19 | |

"Before" is 2bd2f441 where no release is named. Only `valley-liars` 21 and the CPU times ran on 0a860288, which limits the dictionary coding to windows of under 400 B per log; the runs with 250 kB are below that. The others ran on 6ea231df to 61fe69bf.

## Where the time goes

Seed 166, on 20 virtual machines of eight cores, by the [earlier method](where-the-time-goes.md#method). "After" is 6ea231df.

| A session, in trace hours | Before | After | It waits for |
| --- | --- | --- | --- |
| A charger could hold it (the floor) | 27.6 / 48.1 | The same | Cars |
| It could be final there (the limit) | 46.0 / 65.6 | The same | Cars, to the validators and from them |
| Final at the first charger | 38.4 / 58.4 | 34.8 / 48.6 | Authorizations and statements in full downloads |
| At half of the chargers | 78.7 / 102.5 | 72.8 / 95.1 | Entries and statements in full downloads |
| At 90%; at 99% | 94.4 / 120; 121 / 155 | Not tabulated | The same, and visits |
| At the last | Never, within the run | The same | For every session, a charger of the least visited tenth |

| Mean contact, kB | Down, before | After | Up, before | After |
| --- | --- | --- | --- | --- |
| Segments: entries, heads and authorizations | 109.6 | 112.4 | 8.8 | 9.0 |
| Statements | 45.9 | 45.8 | 7.3 | 6.0 |
| Office records | 16.5 | 16.7 | 0.9 | 0.9 |
| Checkpoints | 12.3 | 12.7 | 1.2 | 1.2 |
| Summaries | 6.3 | 4.3 | 10.3 | 4.8 |
| Link, sale and evidence | 1.5 | 1.5 | 0.4 | 0.4 |

A download fills its window either way, so saved bytes show as more statements and entries, not as fewer bytes.

The replay took 461 s before and 616 s after, where its CPU time needs 191 and 217 s on these cores. Other tenants took 3% of the first run's machines, and 10% of the second's. Shares are before; after.

| Phase | Half, 90% and the last had ended, s | Computing | Network | Disk | Waiting for a turn | Waiting for the slowest host |
| --- | --- | --- | --- | --- | --- | --- |
| Start-up | 13, 23, 35; 11, 26, 30 | 13%; 11% | 5%; 4% | 11%; 9% | 67%; 68% | 0%; 0% |
| Sales | 227, 228, 228; 317, 318, 319 | 37%; 30% | 8%; 5% | 15%; 12% | 37%; 44% | 0%; 0% |
| Drain | 442, 445, 445; 588, 589, 589 | 50%; 45% | 6%; 3% | 4%; 5% | 32%; 37% | 5%; 1% |
| Reading the ledgers | 459, 459, 461; 614, 615, 616 | 17%; 16% | 0%; 1% | 2%; 5% | 0%; 0% | 79%; 75% |

No host was last for over 89 s. After the changes, the two that were last longest used a third more CPU time than the median.

## Each change by itself

`full --chargers 300 --days 4 --drain-days 7 --window-bytes 70000`, seed 3, on which nothing was tuned. This size overstates the gain at the median.

| | Hours |
| --- | --- |
| Before | 87.4 / 155 |
| [Downloads by destination](../decisions/gossip/download-destination.md) | 79.2 / 143 |
| [Dense summaries](../decisions/gossip/dense-summaries.md) | 82.9 / 140 |
| [The dictionary coding of statements](../decisions/gossip/statement-dictionary.md) | 82.5 / 145 |
| All three | 74.6 / 139 |

Seed 7 went from 75.1 / 122 h under 0.5.0, with a failure of `equal_ledgers`, to 68.6 / 109 h without one.

## What failed

- Skipping valleys in summaries lost 6 h. Statements with only echoes would gain 2.2 h at most, and were not built. [No order of uploads](../decisions/gossip/quiet-upload-order.md) gains over 2 h at quiet chargers.
- **The dictionary coding first applied in every window under 1.5 MB.** `valley-liars` 21 then took 84.5 and 92.1 h at p99 in two builds, and 76.6 h without it. In the first, the slowest sessions were four of one valley, within four hours. The cause was not traced. If liars can make receivers skip flights, they can still do so in short windows.
- In short windows with 150 chargers, downloads by destination left one flooder of `busy-liars` unconvicted within the run, and made a closure that never converges 2% slower. Neither was traced.

## What stands in the way

- **Phones do not know their next charger.** Only 8% of the downloaded segment bytes are ever uploaded, and 5% of the record bytes. In the model, a phone that knew it would take 54 / 110 h.
- Of a statement's 623 B, 279 are signature, salt and digests.
- **Quiet chargers lack bytes.** `low-traffic` needs 40 to 50% more per visit for 1.3. In the runs with 250 kB, several chargers end behind in their entries, one of them with 2 MB of windows in all for 511,000 entries. Five and two lack certified heads, because [their visitors lack the certificates](../bugs/0.6.0/visitors-lack-certificates.md).
