# Certificates for chargers that lag

**Decision.** Statements still finalize whatever fits into an upload. Certificates go first only where the certified entries that a charger lacks exceed the upload, or are
eight times a valley's certificate. A charger that lacks six windows of entries follows fewer valleys. Blocks keep their heads, and there are no batches.

**Problem.** The slowest 1% of `low-traffic` take 1.26 to 1.46 times the limit, a charger with 0.6 visits a day falls behind for good, and `full` at 250 kB takes 76 / 139 h.

## Proxies

Seed 1, one run each. Hours are p50 / p99, unless a column says otherwise.

| Name | Command | CPU minutes |
| --- | --- | --- |
| Quiet | `low-traffic --chargers 150 --low-traffic-share 0.07 --days 10 --drain-days 4 --window-bytes 180000`, with `--allowance-days 3` | 8 to 14 |
| Short | `medium --chargers 200 --days 4 --drain-days 7 --window-bytes 52000`. It takes 80 / 151 h before certificates | 5 to 10 |
| Closure | `closure --chargers 100 --days 14 --closure-days 9 --drain-days 7 --window-bytes 111000` | 5 to 8 |

In Quiet, each of the 11 quiet chargers has *copies* that the same phones visit at the same times, so one run compares several rules or windows. Its figure is the
62nd percentile of their pairs, which corresponds to the p99 of `low-traffic`.

## Where the bytes go

Mean kB per contact, up / down, drains included, before certificates:

| | Summaries | Records | Statements | Segments | New to the charger, of the segments and records uploaded |
| --- | --- | --- | --- | --- | --- |
| `low-traffic` 1, with 7 days of drain | 3.3 / 2.2 | 1.3 / 31.6 | 3.5 / 35.5 | 5.7 / 96.6 | 5.2; 0.8 |
| Short | 2.4 / 1.5 | 0.1 / 1.8 | 1.6 / 10.0 | 1.6 / 22.6 | 1.6; 0.1 |

So uploads have few duplicates, and 93 to 95% of the downloaded segments are at the next charger already. Checkpoints add 0.8 / 7.1 kB to Quiet.

## The roofline of a quiet charger

The 324 kB that a window leaves hold at most 47,000 entries of 6.8 B, and a full upload has [about 31,000](quiet-chargers.md#a-second-look). Copies with larger windows show what any
saving of bytes can gain:

| Window of the copy | Stands for | Hours |
| --- | --- | --- |
| The same | | 88.7 |
| 8% more | Digests that the charger recomputes | 87.6 |
| 22% more | No heads but the last of each log, or batches | 85.0 |
| Three times | | 78.9 |

`low-traffic` 11 and 13 need 14 and 23 h less for 1.2 times the limit. **No coding reaches that.** Blocks without heads would gain under 4 h, and only if they covered uncertified
entries too, which [weakens proofs](quiet-chargers.md#a-second-look). Batches hold only certified entries, which are older than the pairs that decide the p99. Neither was built.

## Certificates first?

**Wrong guess: a certificate beats statements whenever an upload is short.** After a visit, a quiet charger's certified heads are 79 h old at the median, so a certificate
finalizes hardly anything in time, and takes the bytes of entries that statements would have finalized.

| Quiet | Hours |
| --- | --- |
| Certificates with a 64th of the window and spare bytes | 90.1 |
| First those of the valleys that do not fit | 91.7 |
| All first | 92.5 |
| Only with spare bytes | 90.4 |
| The chosen rule | 92.1 |

So the chosen rule costs 2 h at this percentile, and its thresholds were not tuned. It is for the chargers beyond it. On `weekly --seed 11 --chargers 80 --window-bytes 240000 --days 28
--drain-days 1 --low-traffic-share 0.1`, their certified heads are 96 / 193 h old after a visit, and 158 / 629 h with spare bytes alone. **The aim of 168 h is missed.** That p99 is the
worst of about 30 visits, and its cause was not traced. That run and Quiet have short drains, and fail `check`.

**What failed.** The first version used only certificates whose signers the phone could count. A phone does not know the founding validators, so that rule never applied in the
simulator, and a comparison of thresholds was void. The tests had given their phones the founding records. `weekly` exposed it.

**Tried, and not adopted: counting the gap.** A certificate is overdue by the certified entries that the *phone* could give. A phone whose cache does not reach back to the
charger's tip can give none, so it withheld the certificate where nothing else was of use. Counting what the charger lacks under it, on the smaller
[runs of `weekly`](../charger/snapshots-and-pruning.md#holding-a-snapshot-is-no-reason-to-start-from-it), one each:

| Seed | Age of the heads, before | After | Finality p99, before | After |
| --- | --- | --- | --- | --- |
| 1 | 323 / 657 | 314 / 531 | 1,301 | 1,312 |
| 3 | 137 / 618 | 137 / 618 | 1,030 | 1,045 |

It is far from 168 h, costs finality, and was not measured on `low-traffic`.

## Short windows

Certificates arrive after the statements there too, so they only cost bytes. **The aim of 65 / 110 h at 250 kB is missed.**

| Short | Hours | Checkpoints, kB up / down |
| --- | --- | --- |
| Before certificates | 80.3 / 151 | |
| A 64th first, and half of what the latest updates leave | 86.0 / 157 | 0.6 / 3.7 |
| A 64th first, and the rest last | 84.6 / 157 | 0.6 / 2.9 |
| The same, with superseded statements last in downloads too | 84.6 / 157 | 0.6 / 2.9 |
| Half of what is left, at every fourth contact while a day's entries exceed the window (chosen) | 82.0 / 152 | 0.6 / 3.7 |

The second variant was dropped because phones that fetch history leave no bytes for last, so the final certificates of a drain could starve. That was not measured.

## Why downloads had grown

Since release 0.3.0, downloads on `closure` 43 had grown from 121 to 194 kB. Each row includes those above it.

| Closure | Hours | Down, kB |
| --- | --- | --- |
| Release 0.3.0, whose simulator did not scale the phones' caches | 52.6 / 289 | 56.2 |
| Before | 54.8 / 297 | 68.4 |
| Records count at their stored size, in 7 MB instead of 5 | 54.4 / 300 | 66.8 |
| A busy charger's shortfall lasts a day, not 40 | 54.9 / 297 | 66.1 |
| Nothing is fetched for a closed log, or for an old visit to a busy charger | 54.6 / 299 | 64.8 |
| Eviction keeps the authorizations that the charger relays | 53.0 / 294 | 61.6 |
| The last but one, with caches that never evict | 53.1 / 302 | 58.2 |

So a full cache fetched again what it had just dropped. The slower finality came from pending entries, which chargers repeated with their authorizations at every contact.
**Wrong guesses:** the daily statements of idle validators, which take 16.2 kB in both releases; and shortfalls, which were the first suspect and explain 0.7 kB.

A phone's 5 MB held 39,000 records, of which a shortfall could use a third: 0.45 MB on the wire. That is why first-time visitors filled only a quarter of a window with old
records. By calculation it is now about 1.7 MB. The same limit meant that no phone ever had the one and a half windows of records from which those preceded entries.

## Against release 0.4.0, at the workloads' own sizes

Alternately on an idle machine of 32 cores, three simulations at a time, one run per cell. Hours at p50 / p99.

| Workload | Release 0.4.0 | With checkpoints | CPU seconds |
| --- | --- | --- | --- |
| `low-traffic` 11 | 44.1 / 117 | 44.0 / 118 | 2,813; 2,693 |
| `low-traffic` 12 | 45.5 / 94.6 | 45.6 / 97.4 | 2,505; 2,660 |
| `low-traffic` 13 | 42.9 / 138 | 42.9 / 136 | 2,537; 2,771 |
| `medium-faults` 81 | 47.5 / 72.6 | 47.7 / 72.9 | 1,775; 1,797 |
| `medium-faults` 82 | 45.7 / 68.9 | 45.8 / 69.2 | 1,659; 1,834 |
| `medium-faults` 83 | 47.5 / 72.1 | 47.7 / 72.6 | 1,510; 1,618 |
| `weekly` 11 | Stopped after 420 s | Stopped | |
| `weekly` 12 | 47.7 / 681 | 47.7 / 639, and **fails `equal_ledgers`** | 7,414; 7,262 |
| `weekly` 13 | 46.3 / 591 | Stopped | |

So checkpoints gain no finality on these workloads, and cost 0.1 to 0.5 h on `medium-faults`. Uploads grow by 5 to 12%, and downloads by up to 5%. The manual's earlier figures for
`low-traffic`, 107, 91.6 and 132 h, were better than release 0.4.0 itself.

In `weekly` 12, one charger ends with the right heads, but never had the first entry of a log as final. It probably
[started from a snapshot](../charger/snapshots-and-pruning.md#holding-a-snapshot-is-no-reason-to-start-from-it) although its windows could have carried every entry.
