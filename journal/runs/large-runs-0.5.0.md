# The large runs of release 0.5.0

## Questions

No run at 1,800 chargers has had checkpoints, and none at 5,400 has had summaries by valley.

| Run | Question | Why one machine cannot answer it |
| --- | --- | --- |
| `full-roaming` 21 | Do the two chargers that ended behind now pass `check`? | The simulator takes 29 CPU hours and 75 GiB; real processes take over 300 GB |
| `full-faults` 64 | Have checkpoints cost finality at full size? What does a charger cost among liars? | 2.9 million contacts, and the same memory |
| `full --window-bytes 250000` 66 | Do certificates bring short windows from 76 / 139 h to 65 / 110 h, and does `check` pass? | The simulator takes 10 CPU hours. It reuses the machines of `full-faults` |
| `triple` 65 | Does the largest size that fits the budget pass `check` when machines lose power, are cut off and are destroyed? Do liars still make chargers apply all near valleys? | The simulator needs about 160 GiB, and the processes over 1 TB |

A whole `tenfold` needs an estimated 2,200 core-hours, which we could not afford. `triple` gets 128 hosts, so that a destroyed one has less than a valley.

## Results

One run each at commit 0967b4ae, by the [method of the run at full size](where-the-time-goes.md#method). Together they took 680 core-hours. Later commits changed the replay of pruned valleys, the votes of a required charger, and the office. Hours are p50 / p99.

| Run | Machines × cores | Finality | Limit | Memory, median / maximum | Replay | `check` |
| --- | --- | --- | --- | --- | --- | --- |
| `full-faults` 64 | 32 × 8 | 47.9 / 68.1 | 47.8 / 67.6 | 113 / 136 MB | 796 s | Passes |
| `full` 66, 250 kB | 32 × 8 | 76.2 / 137 | 45.7 / 64.7 | 86 / 96 MB | 465 s | Fails `equal_ledgers` |
| `full-roaming` 21 | 64 × 4 | 45.1 / 73.1 | 43.9 / 69.4 | 153 / 193 MB | 2,965 s | Fails `proofs_everywhere` |
| `triple` 65 | 129 × 4 | 65.1 / 91.8 | 54.5 / 74.8 | 250 / 285 MB | 1,882 s | Fails `equal_ledgers` |

Every check of safety passed in all four. Each failure concerns chargers with few visits.

- **Checkpoints cost no finality at full size.** Seed 61 took 47.7 / 68.3 h without them.
- **A wrong guess: certificates do nothing for short windows.** Certification equals finality at both percentiles, and both equal the 76 / 139 h of release 0.4.0. No charger ended with a certified valley: all followed whatever they did not apply, although their windows were 89% full. Ten chargers with 17 to 35 visits ended behind. Giving up distant valleys sooner is the untested next step.
- **Roaming.** Both quiet chargers now hold every certified head, so `equal_ledgers` passes. C0038 has 98.9% of the entries, and C0912 has 5%. But C0912, with four visits in 35 days, lacks one of 46 proofs, against the flooding C0405. We did not trace why.
- **`triple`.** In hour 37, three machines lost power for 12 s, three were cut off for 45 s, and one was destroyed with 42 chargers and 1,000 phones. The worst set lost 11 of its 69 validators. 5,051 of 5,052 honest chargers ended equal. C3593 did not: 185 of its 215 later visits were by destroyed phones, which a replay does not replace. The other 30 uploaded 10.7 MB, and did not bring it all certified heads.
- **Liars no longer make chargers apply all near valleys.** 5.6% of the valleys were applied, which is 7 of 120. This ledger is below the threshold of a large one, so all others were followed, and the run says nothing about certified distant valleys. A charger needs 250 MB, against 310 MB before. Finality is no better than in `triple` 62, which had no failed machines.
