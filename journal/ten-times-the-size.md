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
