# The large runs of release 0.5.0

## Questions

No run at 1,800 chargers has had checkpoints, and none at 5,400 has had summaries by valley or certified distant valleys.

| Run | Question | Why one machine cannot answer it |
| --- | --- | --- |
| `full-roaming` 21 | Do the two chargers that ended behind now pass `check`? | The simulator takes 29 CPU hours and 75 GiB; real processes take over 300 GB |
| `full-faults` 64 | Have checkpoints cost finality at full size? What does a charger cost among liars? | 2.9 million contacts, and the same memory |
| `full --window-bytes 250000` 66 | Do certificates bring short windows from 76 / 139 h to 65 / 110 h, and does `check` pass? | The simulator takes 10 CPU hours. It reuses the machines of `full-faults` |
| `triple` 65 | Does the largest size that fits the budget pass `check` when machines lose power, are cut off and are destroyed? Do liars still make chargers apply all near valleys? | The simulator needs about 160 GiB, and the processes over 1 TB |

A whole `tenfold` needs an estimated 2,200 core-hours, and 1,000 are available. `triple` gets 128 hosts, so that a destroyed one has less than a valley.
