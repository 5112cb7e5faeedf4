# Runs at three and ten times the size

## `triple`, before any work on size

**Question.** With checkpoints but without any change for size, what limits finality at 5,400 chargers: the phones' downloads, the uploads, or statements? What does a charger cost there, and does `check` pass? Checkpoints have never run beyond 300 chargers. One machine cannot answer it: the simulator needs an estimated 180 GiB and 90 CPU hours, and the processes over 1 TB. 64 hosts of 32 GB are about the fewest that hold them with a margin.

One run of `triple --seed 62`, a new seed, at commit e6e34a5e, by the [method of the run at full size](where-the-time-goes.md#method), on 65 virtual machines of eight cores without AVX-512, with `--workers 48`. **`check` passes.** Two chargers lack entries, and their windows add up to less than twice the ledger.

| Hours | p50 | p99 |
| --- | --- | --- |
| The floor | 39.5 | 62.3 |
| The bound | 49.5 | 70.0 |
| The limit | 54.2 | 74.4 |
| **Measured** | **63.8** | **90.7** |
| Over the limit (aim: 1.15 / 1.25) | 1.18 | 1.22 |

At full size the windows cost nothing; here they cost 10 and 16 hours. Certification equals finality at both percentiles, so certificates gain nothing for their 4% of the downloads.

| Mean contact, over 15 days | kB | Segments | Statements | Records | Summaries | Checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| Down | 953 | 47% | 29% | 14% | 5% | 4% |
| Up | 134 | 19% | 27% | 10% | 37% | 2% |

The replay took 1,627 s and 417,000 CPU seconds, so it used half of the 520 cores. A contact cost a charger 52 ms and a phone 24 ms, against 23 ms for both at full size. A charger had about 310 MB from the sixth day on, where we had expected 170, and some hosts swapped. 55 MB of that were opening balances, which the cluster's chargers did not share as `charger run` does.

| Phase | Ends at, s | Computing | Network and other | Disk | Stolen | Waiting for a turn | Waiting for the slowest host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 29 | 55% | 0% | 6% | 4% | 35% | 0% |
| Sales | 579 | 52% | 3% | 2% | 3% | 40% | 0% |
| Drain | 1,567 | 50% | 3% | 0% | 2% | 21% | 24% |
| Reading the ledgers | 1,625 | 6% | 1% | 1% | 1% | 2% | 89% |

**A wrong guess.** Two hosts were saturated while the others idled, and we blamed the placement. They had 1.01 times the mean number of contacts, and lost a fifth of their time to other tenants.

## `tenfold`

**Question.** With summaries by valley, certificates for distant valleys and the smaller charger, how long does finality take at 18,000 chargers, near and far? What do a charger's memory and CPU time come to, and what breaks? Only proxies of 40 valleys have run. One machine cannot answer it: the chargers and phones need an estimated 4.5 TB, which 160 hosts of 32 GB just hold.

One run of `tenfold --seed 63`, a new seed, at commit 0cbbf589, on 161 virtual machines of eight cores, with `--workers 48`. In hour 32, three machines lost power and were back after a minute, and three others were cut off for 35 s, or two trace hours. None was destroyed: a host has 2.5 neighbouring valleys, which is more than the quorum sets tolerate.

**It did not reach its end.** From the third day on, a trace day took about 370 s, so the 17 days need an estimated 2,200 core-hours. We had 740, and stopped in hour 113, before the end of the sales. So there is no p99, and `check` cannot pass.

These are the 18 sampled sessions of the first 12 hours, which have at least 101 hours, at 16,972 chargers. They met emptier windows than later sales do.

| The session's valley, by distance from the charger | p10 | p50 | p90 | Final after 96 h |
| --- | --- | --- | --- | --- |
| The nearest 40 | 32.0 | 54.6 | 79.5 | 97.5% |
| The next 16, still followed | 55.0 | 74.0 | 99.6 | 86.6% |
| Up to the 200th, certified | 87.6 | Over 101 | Over 101 | 19.7% |
| The rest | 93.1 | Over 101 | Over 101 | 14.3% |
| All | 73.6 | **Over 101** | Over 101 | 27.0% |

The planner expects 64.7 / 86.1 h with unlimited bandwidth. Certificates do reach distant chargers, about a day later than statements would. With 27% after 96 h, the aim of 105 h at the median is at best just met by the first sales, and probably missed. For the 49 sessions of the whole first day, the nearest 40 valleys take 58.4 h at the median; their own limit was not computed.

| Mean contact | kB | Segments | Records | Statements | Checkpoints | Summaries |
| --- | --- | --- | --- | --- | --- | --- |
| Down | 1,119 | 59% | 15% | 11% | 7% | 5% |
| Up | 191 | 35% | 8% | 11% | 3% | 39% |

Contacts filled 65% of their windows, the empty first day included. Phones downloaded ten times the entries that they delivered, and 27 times the records.

| Cost | Measured | Aim |
| --- | --- | --- |
| A charger's peak memory, median / maximum | 188 / 254 MB, and still rising | 100 MB |
| Its CPU time a day, mean | 5.5 s; 1.0 s in the run at full size, which had a long drain and other machines | Twice that at full size |
| CPU time per contact, charger / phone | 83 / 42 ms | |
| Receipt, p50 / p99 | 43 / 438 ms | |
| Served | 92.5% | |

| Phase | Ends at, s | Computing | Network and other | Disk | Stolen | Waiting for a turn | Waiting for the slowest host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 52 | 46% | 2% | 3% | 4% | 45% | 0% |
| Four days | 1,081 | 41% | 2% | 1% | 8% | 47% | 0% |
| The last 17 hours | 1,316 | 44% | 2% | 1% | 6% | 47% | 0% |
| Reading the ledgers | 1,363 | 22% | 1% | 2% | 8% | 0% | 68% |

The merge and the check took 104 s more.

### What `check` said

No conflicting entries were final, no honest charger was convicted, no honest driver was overcharged, and all credit adds up. Seven checks failed. Four of them need the drain. We traced the three that concern safety:

| Check | Violations | Cause |
| --- | --- | --- |
| `gapless_sequences`, `spending_within_cap` | 5; 4, each a negative sum | The record, not the ledger. For five tampered logs, `late_ledger.csv` begins after the end of `ledger.csv`, because it assumes that the first charger has caught up. The four sums are of closes whose payments lie in those gaps, as far as their logs and positions show |
| `finality_never_reversed` | 44 | An entry that the first charger did not have yet was final at an observer that no longer held it. Every such observer had been destroyed or had lost its data directory, and no entry had another hash in the examples. That the others recover is not shown |

### What follows

| Finding | Consequence |
| --- | --- |
| 92% of the chargers applied all of their 57 nearest valleys, instead of 7 | By our reading, the liars request everybody's statements, and a charger that publishes must apply what it covers. Such a request needs a bound. The other 8% had as much memory, but were busier, so we do not know its share of the 188 MB |
| Distant valleys are a day behind the near ones | A model says that following all is faster in the same window, for about 600 MB. Cheaper following would gain more than smaller certificates |
| Records take 15% of a download, and 4% of them are new to a charger | They need a real partition by valley |
| The office had applied half as much as the first charger | It should take certificates |
| A whole run costs over 2,000 core-hours, of which half are waiting | A contact's CPU time must fall by half before a whole run fits into 1,000 |

## The cost at 300 chargers

Release 0.4.0 against commit 88d05f96, alternately, on 32 cores, with one run per seed. Hours are p50 / p99. All of these runs pass `check`.

| Workload, seed | 0.4.0 | Now | CPU s | Peak MiB |
| --- | --- | --- | --- | --- |
| `medium-faults` 91 | 46.1 / 70.0 | 46.2 / 70.2 | | 3,257; 3,503 |
| `medium-faults` 92 | 44.3 / 67.0 | 44.5 / 67.5 | | 3,380; 3,615 |
| `medium-faults` 93 | 47.8 / 71.4 | 47.8 / 71.9 | 1,530; 1,828 | 3,118; 3,320 |
| `low-traffic` 11 | 44.1 / 117 | 44.1 / 118 | | 3,474; 3,743 |
| `low-traffic` 12 | 45.5 / 94.6 | 45.5 / 98.7 | | 3,409; 3,662 |
| `low-traffic` 13 | 42.9 / 138 | 42.9 / 135 | 2,645; 3,036 | 3,518; 3,755 |

So a small cooperative gains no finality, and the simulator takes 15 to 19% more CPU time. The other pairs ran under unequal loads; their new runs took 20 to 40% more. On `weekly` 13, quiet chargers get 92.3% of their urgent updates in time, against 94.7% with release 0.4.0.
