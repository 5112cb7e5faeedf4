# Figures of earlier builds

The manual's pages of measurements hold only figures of release 0.5.0. These were moved from them unchanged. They are of releases 0.1.0 to 0.4.0, or of
builds between 0.4.0 and 0.5.0 whose runs have been repeated since. "This release", "the present" and the targets are those of their time.

## The builds behind the manual's figures

| Figures | Commit |
| --- | --- |
| The charger's benchmark, `medium-faults`, `low-traffic`, `closure` 71 and 72, and the comparison with 0.4.0 (`6f79ad20`) | `bc308939` |
| `weekly` 12 and 13, and `busy-liars` | `d385e15c` |
| The runs on real processes | `0967b4ae` |
| Five years | `42580adb` |
| `rural`, `closure` 43, `lost-valleys`, ARMv7, `tenfold`, and `sim` at 900 chargers | Builds after 0.4.0; not repeated |

Release 0.4.0 ignores a declared road. It took 48.9 / 567 h over all pairs of `closure` 72, and its run of seed 71 exceeded a timeout of 540 s, so the manual does not compare that workload.
Its backlog grew 1.55 and 1.52 times from week 2 to week 4, at 0.54 and 0.61 visits a day. Why `sim` has become 16 to 28% slower at 300 chargers was not traced.

## Performance

### Time to finality

Hours at p50 / p99. A ratio can fall below 1, because most liars do relay and vote. Every run passes `check`.

| Workload, seed | Measured | Limit | Ratio | Served |
| --- | --- | --- | --- | --- |
| `full` 11 | 45.4 / 65.4 | 45.3 / 65.2 | 1.00 / 1.00 | 92.9% |
| `full --days 4 --drain-days 7` 11 | 45.6 / 65.9 | 45.5 / 65.4 | 1.00 / 1.01 | 93.7% |
| `full --days 4 --drain-days 7` 12 | 46.0 / 65.2 | 45.9 / 64.8 | 1.00 / 1.01 | 93.7% |
| `full --days 4 --drain-days 6 --online-interval-days 14` 11 | 25.3 / 42.4 | 25.1 / 42.1 | 1.01 / 1.01 | 93.8% |
| `full-faults --days 5 --drain-days 19` 2 | 47.8 / 68.5 | 48.2 / 68.4 | 0.99 / 1.00 | 92.5% |
| `full-faults --days 4` 11 | 46.2 / 66.8 | 46.8 / 68.3 | 0.99 / 0.98 | 92.8% |
| `medium` 11 | 44.0 / 65.3 | 43.5 / 64.4 | 1.01 / 1.01 | 94.7% |
| `medium` 12 | 44.9 / 65.5 | 44.3 / 64.3 | 1.01 / 1.02 | 94.7% |
| `medium` 13 | 43.4 / 66.3 | 42.7 / 65.0 | 1.02 / 1.02 | 95.0% |
| `medium --online-interval-days 14` 11 | 27.2 / 43.8 | 26.6 / 43.1 | 1.02 / 1.02 | 95.0% |
| `medium-faults` 91 | 46.2 / 70.2 | 46.4 / 69.3 | 1.00 / 1.01 | 93.6% |
| `medium-faults` 92 | 44.5 / 67.5 | 44.5 / 67.0 | 1.00 / 1.01 | 94.0% |
| `medium-faults` 93 | 47.8 / 71.9 | 47.8 / 69.9 | 1.00 / 1.03 | 94.0% |
| `busy-liars` 11, every liar silent | 51.7 / 76.3 | 51.1 / 74.5 | 1.01 / 1.02 | 92.7% |
| `busy-liars` 12, the same | 57.1 / 87.4 | 55.3 / 82.3 | 1.03 / 1.06 | 92.8% |
| `busy-liars` 13, the same | 55.3 / 85.9 | 53.8 / 84.3 | 1.03 / 1.02 | 93.4% |
| `closure` 3 | 53.6 / 574 | 50.8 / 532 | 1.06 / 1.08 | 92.3% |
| `closure` 11 | 50.3 / 552 | 50.2 / 531 | 1.00 / 1.04 | 93.3% |
| `low-traffic` 11, with `--allowance-days 3` | 44.1 / 118 | 42.9 / 77.7 | 1.03 / **1.52** | 100% |
| `low-traffic` 12, the same | 45.5 / 98.7 | 44.2 / 72.8 | 1.03 / **1.36** | 100% |
| `low-traffic` 13, the same | 42.9 / 135 | 41.2 / 90.6 | 1.04 / **1.49** | 100% |

Only the rows of `medium-faults` and `low-traffic` are from a build with checkpoints. The rows of `full` 11, `full-faults` and `busy-liars`, those with online contacts and the next table are from builds without ledger key changes, most also with an earlier gossip order and coding. `full-low-traffic` has not been run.

`closure` 3 passes narrowly. One charger has 30 contacts in 42 days, and catches up only in the last of them.

### Without a history

`medium --days 28` 12, by the week of the sale, from `finality.csv` and `plug_ins.csv`. Delete `history.csv` for the first row. The office [switches to faster validators](../../docs/reference/validator-plans.md#automatic-plans) in week 3, which delays that week's slowest payments.
A week has 27 to 65 sampled sessions.

| | Week 1 | Week 2 | Week 3 | Week 4 | Served |
| --- | --- | --- | --- | --- | --- |
| Without `history.csv` | 48.9 / 73.1 | 48.2 / 69.7 | 49.6 / 94.6 | 47.0 / 69.9 | 57.9% |
| With it | 45.5 / 68.6 | 45.5 / 65.4 | 45.8 / 69.3 | 46.1 / 67.8 | 94.7% |

The served share is low because simulated drivers name no [usual charger](../../docs/reference/wallet.md#placement), which the app requires.

### Shorter windows

Sales do not depend on the window: the served share falls only because transfers are slower. All rows are seed 11.

| Windows | Measured | Ratio | Served |
| --- | --- | --- | --- |
| `full --days 4 --drain-days 7 --window-bytes 500000` | 51.4 / 81.9 | 1.13 / 1.25 | 93.7% |
| The same with `--window-bytes 250000` | 75.6 / 139 | 1.66 / 2.12 | 93.6% |
| `medium`, cut without notice at a random byte: `sim --cut-contacts` | 56.7 / 94.4 | 1.30 / 1.46 | 94.2% |
| The same lengths, announced: `sim --shorten-windows` | 54.0 / 90.5 | 1.24 / 1.40 | 94.3% |

At 500 kB the run passes `check`, and meets the target of 54 / 82 h by only 0.1 h. No other seed was run.

**At 250 kB the run misses the target of 72 / 125 h, and fails `equal_ledgers`.** These chargers end behind. The ledger's operations and records have 3.0 MB.

| Charger | C0655 | C1473 | C1726 | C0965 | C0858 | C0423 | C0284 | C0658 | C0245 | C1242 | C1355 | C0620 | C0485 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Windows, MB | 5.3 | 5.5 | 5.5 | 6.5 | 6.5 | 6.8 | 7.3 | 7.5 | 7.8 | 7.8 | 10.0 | 11.8 | 12.0 |
| Entries applied, % | 22 | 26 | 26 | 19 | 72 | 74 | 34 | 88 | 56 | 63 | 99 | 88 | over 99.9 |

The last entry of the quiet C1362 is also final at only 177 chargers. Four days of sales flatter these figures, because the drain frees the windows.

On `weekly` 11, a charger with one visit a week learns 94.8% of its urgent updates at most one visit later than with unlimited bandwidth. That **misses** the target of 95%.
All 68 proofs and 328 revocations are on time, and so are all 190 transfers from its own valley, but only 415 of 470 from others, which include distant ones. Its visits are random, up to 38 days apart.

### Quiet chargers

The slowest 1% of `low-traffic` are at chargers with less than one visit a day, whose windows are full. `report.html` plots the time to finality against a charger's visits. Such a charger gets top-ups last, so it [applies](../../docs/reference/finality.md#voting-on-lengths) entries later than it finalizes them: after 164, 158 and 181 h at p99 on the three seeds.

**With about one visit a day or less, a charger falls further behind for as long as sales go on.** The ledger of `low-traffic` grows by 210 kB a day, and a window leaves 324 kB for that and the statements. Entries outstanding on seed 11, with `--days 28 --drain-days 1` and the same allowance:

| Visits per day | 0.54 | 0.61 | 1.21 | 2.18 | 3.75 |
| --- | --- | --- | --- | --- | --- |
| Week 2 | 185,000 | 83,000 | 52,000 | 43,000 | 44,000 |
| Week 4 | 335,000 | 121,000 | 83,000 | 53,000 | 46,000 |

That table is from before checkpoints. With them, the time to certification on `low-traffic` is 112, 97 and 122 h at p99, or 1.44, 1.33 and 1.35 times the limit of finality. On `weekly` 12 it is 332 h, against 639 h for finality. After a visit, a weekly charger's certified heads are 115 / 308 h old, which **misses** the target of 168 h, and that run and seed 13 [fail `equal_ledgers`](../../README.md#snapshots-and-pruning).

A charger that gets too few windows says so in `charger status`, and asks [first for what its own drivers need](../../docs/reference/gossip.md). Phones bring it [the rest](../../docs/reference/gossip.md#old-data) once its windows have room, and `charger import` does so at once.

### Bytes

Per session, without heads, statements and summaries. An entry is final once its operations have arrived, and applied once the office's records have too. `report.html` breaks each contact down by kind of message.

| Workload | Operations | Office records | Authorizations, at validators |
| --- | --- | --- | --- |
| `medium` 11 | 5.7 B | 0.8 B | 21.0 B |
| `low-traffic` 11, with `--allowance-days 3` | 7.1 B | 2.9 B | 26.5 B |

The head of each block adds 1.4 B per entry. A mean contact of `medium` 11 takes 8 kB up and 77 kB down.

### Proofs

On `medium-faults` 11, 12 and 13, the slowest proof takes 96, 74 and 93 h to reach the last honest charger. For each conviction, `report.json` has `spread_hours`, and `delivery_only_hours` with unlimited bandwidth.

### The simulator

`/usr/bin/time cowbridge sim`, with default settings, on AMD EPYC virtual machines that share their hosts.

| Workload | Threads | CPU time | Peak memory |
| --- | --- | --- | --- |
| `medium` 1, on 32 cores beside the [charger's timing](../../docs/charger-cost.md#figures) | 10 | 1,018 s; 847 s; 925 s | 1.9 GiB |
| The same with release 0.2.0, alternately | 10 | 1,377 s; 1,127 s; 1,074 s | 3.1 GiB |
| `full` 11, on a busy machine | 10 | 9.8 h | 26.2 GiB |

The target for `medium`, half the CPU time of release 0.2.0, is **missed**: the ratio of the medians is 0.82. The run of `full` predates the present gossip order and entry coding, which leave the memory of `medium` unchanged.

At 900 chargers and three days of `full-roaming` 21, it takes 0.97 of the CPU time of release 0.4.0 and 1.06 of its memory (medians of three alternating runs), which **misses** the target of half. `triple` would need about 160 GiB.

### Three and ten times the size

One run each on [real processes](../../docs/reference/cluster.md#many-machines), on 65 and 161 virtual machines of eight cores. [The journal](ten-times-the-size.md) has the commits, the bytes and where the time went.

| | `triple` 62: 5,400 chargers | `tenfold` 63: 18,000 chargers |
| --- | --- | --- |
| Played | All 15 days, by a build without summaries by valley | **113 of 408 hours**, with three power losses and a partition |
| `check` | Passes | Fails without the drain |
| Time to finality, p50 / p99 | 63.8 / 90.7 h, or **1.18** / 1.22 times the limit (target 1.15 / 1.25) | **Over 101 h** at p50 for the sales of the first 12 hours (target 105 / 145); 54.6 h in the nearest 40 valleys |
| Served | 92.6% | 92.5% |
| Receipt, p50 / p99 | 36 / 334 ms | 43 / 438 ms |
| Contact, up / down | 134 / 953 kB | 191 / 1,119 kB |
| A charger's memory | About 310 MB | **188 MB** at the median, 254 MB at most (target 100) |

## Charger cost

### Figures

The first two commands, side by side, on AMD EPYC (Zen 5) virtual machines. CPU time per day is from three runs that alternate with release 0.2.0, on 32 cores with `RAYON_NUM_THREADS=7`, beside the [simulator's timing](../../docs/performance.md#the-simulator).

| | Target | Average charger | Busy validator |
| --- | --- | --- | --- |
| Charger, CPU seconds per day | | 2.51; 2.04; 2.35 | 7.26; 6.08; 6.87 |
| Release 0.2.0 | | 3.65; 3.04; 2.94 | 9.78; 8.09; 7.90 |
| Ratio of the medians | 0.55 | **0.77** | **0.85** |

The other figures are one run on 32 cores at a load average of about 70, which raises the latencies. CPU time is in ms per contact, with the roofline in parentheses.

| | Target | Average charger | Busy validator |
| --- | --- | --- | --- |
| Charger, typical contact | 2 × roofline | 32.7 (18.2) | **17.7 (6.9)** |
| Phone, typical contact | 2 × roofline | 78 (93) | 69 (83) |
| Typical contact, kB up / down | | 134 / 1,866 | 50 / 1,724 |
| Charger, full upload | 2 × roofline | 172 (164) | 164 (158) |
| Charger, full download | 2 × roofline | **11.7 (1.6)** | **13.2 (1.2)** |
| Phone, full upload | 2 × roofline | 34 (34) | 30 (27) |
| Phone, full download | 2 × roofline | 86 (103) | 76 (101) |
| Peak memory, one phone at a time | 200 MB | 113 MB | 107 MB |
| Peak memory, eight phones at once | 200 MB | 123 MB | 125 MB |
| Entries; data directory | | 1.68 million; 55 MB | 0.96 million; 48 MB |
| Bytes written / learned | 3 | 0.87 | 1.53 |
| The same, not counting statements as learned | | 2.29 | 2.56 |
| Restart with a full journal, from the page cache | 5 s | 1.1 s | 0.8 s |
| Receipt latency in ms: p50 / p99 / maximum | p99 300 | 223 / 272 / 278 | 222 / 254 / 265 |
| Round trips, with the TCP connect | 8 | 6 | 6 |

Bold figures miss their target. Release 0.2.0 ran its own benchmark, with sets of 38 of 59 and no echo rule. Without AVX-512 IFMA, batches of signatures take longer, and a charger needs about a tenth more CPU time.

### 18,000 chargers

```sh
cowbridge-benchmark --chargers 18000 --history-days 3 --days 3
```

One run of the development build on a heavily loaded 32-core AMD EPYC virtual machine, with one phone at a time:

| | Target | 1,800 chargers | 18,000 chargers |
| --- | --- | --- | --- |
| Peak memory | 80 MB; 100 MB | **94 MB** | **149 MB** |
| CPU seconds per day | Twice as many | 1.97 | **7.06** |
| Bytes written / learned | 3 | 0.70 | 2.78 |

### Five years of roaming

Every (driver, charger) pair that has ever traded has an account, which is never forgotten. Above 500,000 in memory, a charger moves the least recently used half to its archive. Each keeps about 4 bytes in memory.

One run on a loaded 32-core AMD EPYC virtual machine. The directories were on a RAM disk, so the latencies leave out the time of a sync.

```sh
target/release/cowbridge-benchmark --roaming --history-days 1825 --days 4
```

| | Target | After 1,825 days |
| --- | --- | --- |
| Logs; entries; accounts | | 2,250; 219 million; 6.6 million |
| Peak memory while importing the history, a day at a time | 200 MB | 185 MB |
| Peak memory, one phone at a time | 200 MB | 178 MB |
| Peak memory, eight phones at once | 200 MB | **203 MB** |
| Receipt latency with eight phones, p50 / p99 / maximum | p99 300 ms | 220 / 276 / 306 ms |
| CPU seconds per day; restart | | 2.90; 1.0 s |
| Data directory; snapshot | | 7.6 GB; 45 MB |
| Bytes written / learned | 3 | 1.38 |

With the added logs and the allocator's overhead, the peak grows by about 10 MB a year. `MIMALLOC_PURGE_DELAY=100` in the charger's environment lowers it by 8 MB.

### Pruning

The five-year run above is from before [pruning](../../docs/reference/storage.md#pruning). This shorter one has a fifth of the default budget, and ran once on a heavily loaded machine:

```sh
target/release/cowbridge-benchmark --roaming --history-days 112 --disk-budget-bytes 400000000 --days 1 --daily-contacts 24 --latency-rounds 1
```

| | After 112 days |
| --- | --- |
| Data directory: peak, and at the end | 324 MB; 305 MB |
| Entries: final, and pruned | 13.4 million; 3.2 million |
| One valley's snapshot, with 44,000 accounts | 0.5 MB |
| Peak memory while importing | 97 MB |

### Recovery

Importing a year took about a minute and 192 MB, for a bundle of 451 MB with 44 million entries (`--history-days 365 --days 1 --daily-contacts 24 --latency-rounds 1 --recovery`; one run of release 0.1.0 on a loaded machine).

## Cluster

### Speed

`full-faults --seed 2 --days 5 --drain-days 19`, with the sets of `slices plan` as `--slices`, has run on 500 virtual machines: one core and 4 GB each,
and eight cores for the first. More were not available, so **it has not run on 1,000**. During the sales of day 4, ten machines lost power, and 25
others were cut off for 27 trace hours. The hosts had `--workers 12 --contact-timeout 20 --peer-timeout 15 --host-loss-timeout 30`.

| One run | |
| --- | --- |
| `check` | Passes |
| Time to finality, p50 / p99 | 49.0 / 72.7 h, or 1.02 / 1.06 times the limit, which does not count the machines' faults |
| Receipt, p50 / p99 | 28 / 163 ms |
| Served | 91.7% |
| Replay | 2.9 million contacts in 523 s, at 5,500 per second; 26 s to merge |
| Coordination | 45 datagrams per host and second, the announcements of turns included |

On one machine, `cluster SCENARIO --workers 48` replays `small`, seed 2, at 1,079 contacts per second: one run, on a 32-core AMD EPYC that
other work kept fully loaded.

### Roaming at full size

The whole of `full-roaming --seed 21` has run once, on 64 virtual machines of four cores, with the hosts' options above and
`--allowance-days 3 --slices FIRST --publish SECOND --publish-day 5.4 --restore-day 8.4 --backup-age-days 1`. At peak traffic, five machines lost power, four were cut
off for 14 trace hours, two had disks of 500 operations a second for 25 s, and one was destroyed with 25 chargers and 699 phones.

| One run | |
| --- | --- |
| `check` | **Fails `equal_ledgers`**: two of 1,674 honest chargers, with 4 and 19 contacts in 35 days, [end behind](release-runs.md), in a build without the rules for [old data](../../docs/reference/gossip.md#old-data). The other ledgers are equal, and the other checks pass |
| Time to finality, p50 / p99 | 45.1 / 73.3 h, or 1.02 / 1.06 times the limit |
| Receipt, p50 / p99 | 41 / 270 ms, faulty machines included |
| Served | 98.5%; 99.1% without the destroyed machine's chargers and phones |
| Peak memory of an honest charger by day 31, median / maximum | 189 / 221 MB |
| Replay | 4.2 million contacts in 41 minutes |

The example of the office's events, with 150 processes, took 52 CPU minutes and, with `--workers 16`, 27 minutes in all: one run of a development build, on 32 overloaded cores.

## Release 0.5.0 against 0.4.0

Both releases ran alternately on a busy 32-core AMD EPYC, three times each, with the reference scenarios and the [charger's benchmark](../../docs/charger-cost.md#figures). Costs are medians. A ratio below 1 favours this release.

| | Release 0.4.0 | This release over it |
| --- | --- | --- |
| `medium-faults`: finality at p99, by seed | 68.9; 69.2; 68.5 h | 1.00; 1.00; 1.01 |
| `low-traffic`: finality at p99 | 117; 94.6; 138 h | 1.01; 1.04; 0.98 |
| `low-traffic`: until applied, at p99 | 246; 237; 266 h | 0.51; 0.45; 0.56 |
| `low-traffic`: the backlog in week 4, at 0.54 and 0.61 visits a day | 314,000; 130,000 | 0.81; 0.98 |
| `sim` of `medium-faults`: CPU time; memory | 25 minutes; 2.7 GiB | 1.28; 1.12 |
| `sim` of `low-traffic`: the same | 41 minutes; 3.0 GiB | 1.16; 1.09 |
| Average charger: CPU time per day | 2.27 s | 0.99, within the range of the runs |
| Its memory with eight phones; its data directory | 127 MB; 55 MB | 0.87; 0.64 |
| Its receipt latency at p99; round trips | 241 ms; 6 | 0.99, within the range; one more |
| Its bytes written / learned | 0.88 | 1.15 |
