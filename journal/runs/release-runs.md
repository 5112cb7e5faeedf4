# The large runs of release 0.3.0

**Decision.** The release is not yet proven at full size with roaming: two of 1,674 honest chargers ended behind, one of them although its windows had room.
Three times the size has been measured only in parts.

## `full-roaming` on 64 machines

`docs/reference/cluster.md` has the method and the figures. The build is commit 8fa6edd, before the review of the key changes and the present share of records in a short window.
A rehearsal in `sim`, with 300 chargers, the change of validators and the restore, had passed in 47.5 / 84.1 h.

| Charger | Contacts in 35 days | At the end, of 1.73 million honest entries |
| --- | --- | --- |
| C0912 | 4 | 73,000 held, 54 final. Its 8 MB cannot hold a ledger of over 20 MB |
| C0038 | 19 | All held from day 29, 1.47 million final, 0.49 million applied |

**C0038 shows a fault of liveness.** Its last three uploads had only 200 to 411 kB. Each of the eight logs that we looked at stops at an entry with a deposit or a repayment,
early in the trace, so it lacks old office records.

- **The likely cause, not confirmed.** The run has about 5.8 MB of records, and a phone keeps the newest 5 MB. A quiet charger gets entries before records, so its oldest gap had left the phones
  by the time it had spare bytes. A phone fetches old records only for a charger that it has visited, and each of the last twelve visitors came for the first time.
- **Why no smaller run shows it.** `medium` and `low-traffic` scale the window by a sixth, but not the phone's cache. [The same mistake](scale.md#the-window-overflowed) hid the churn of records before.
  `full-low-traffic` has never run to its end.
- **Unexplained:** why 255,000 entries that it holds are not final. A missing plan record or ledger key would do that. The machines were released before the merge, so its disk could not be read. Keep them until the check has passed.
- **To try.** A harness test with a small record cache, and only first-time visitors. Then each phone keeps its own range of old records, as it keeps a partition of the valleys, or a quiet charger takes the
  records first that phones are about to evict. A larger cache only moves the limit.

The replay took 41 minutes, against a forecast of 15. Most machines were over half idle: a few lost up to half of their CPU time to other tenants, and the order of contacts makes all wait for them.
A second plan from every other row of the history expected 82 h instead of 45, because thinning breaks the trips. The run used the last four fifths of the history instead.

## Three times the size

The simulator's heap is quadratic, so 5,400 chargers would need an estimated 180 GiB for eleven days, and real processes an estimated 140 core-hours. Neither was run.

| Substitute, one run each | Result |
| --- | --- |
| `slices plan` for `full --chargers 5400`, seed 21 | 1,069 validators in 69 valleys, in 145 CPU seconds and 1.1 GB. It expects 46.8 / 66.0 h with unlimited bandwidth |
| `cowbridge-benchmark --days 6`, with its constants at 5,400 logs, 72 valleys of 15 signers, 120,000 drivers, and 360,000 sessions and 7,200 grants a day | A peak of 237 MB with eight phones; 4.8 CPU seconds a day; a receipt p99 of 341 ms on an overloaded machine |
| `full` at a quarter of the window, with four days of sales | 1.13 / 1.25 times the limit |
| `medium --window-bytes 111000 --days 21`, seed 14: a third of its window | 62.9 / 107 h, or **1.46 / 1.66** times the limit. It passes `check` |

The last two disagree about the target of 1.15 / 1.3. Four days of sales flatter the first, and the second overstates the statements, which do not shrink sixfold with the roster.

## What breaks first at ten times the size

Computed from the figures above, for 18,000 chargers and 1.2 million sessions a day.

| Order | Resource | At ten times | Consequence |
| --- | --- | --- | --- |
| 1 | A phone's 5 MB of records and 20 MB of entries | One to five days of records, and under three days of entries | The fault of C0038 reaches any charger that lags for a few days |
| 2 | The window | The ledger grows by 9 to 18 MB a day | A charger needs 5 to 9 perfectly filled windows a day before any statement, and one download holds under a quarter of a day |
| 3 | A charger's memory | About 630 MB, at 56 MB per further 1,800 logs | 256 MB is passed at about 6,000 chargers |
| 4 | The office | It needs five cores with its clients for 40,000 open apps | One lock would not serve 400,000 |

A charger's CPU time, about 14 s a day, is no limit. All of the first three come from every charger holding every log. Beyond about three times the size, a charger should hold only the logs from which it can receive transfers.

## Recording the stores

The first archive of 0.3.0 passed its upgrade test once, and then failed every time with "the office lacks 6 records". The recording had left the office's lease in
`/dev/shm`, the first test had signed under it, and each later copy was rightly taken for a stale one. `scripts/record-release` now runs in shared memory of its own.
