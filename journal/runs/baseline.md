# The baseline

**Decision.** Release 0.1.0 is compared with the tag `baseline` and with the first simulator.

Tag `baseline`, commit `ac13cff286057edc59f1eeffef4eaaf690c5e712`: the first commit with the main job on real processes, the demo and the README.

It is not an untuned starting point. The simulator ran at `3217b4f`, and the carry policy was tuned while the cluster and the commands were still being written. Both are given, so that later work can be measured against either. One run each of `cowbridge sim`; hours at p50 / p99.

| Workload | First simulator | Baseline's carry policy | Limit |
| --- | --- | --- | --- |
| `medium` 2 | 76.5 / 96.5 | 77.3 / 97.0 | 74.4 / 93.2 |
| `medium` 3 | 75.4 / 96.7 | 75.7 / 95.7 | 73.2 / 92.7 |
| `uneven` 2 | 69.3 / 94.7 | 69.9 / 91.5 | 67.8 / 88.9 |
| `uneven` 3 | 70.2 / 144.4 | 70.7 / 95.3 | 68.8 / 91.3 |
| `closure` 1 without faults | 95.1 / 640.4 | 93.6 / 606.6 | 86.4 / 549.4 |

The middle column was measured at `dd9f37c`, a few commits before the tag. There `medium` served 94.0% of the energy, a session cost 33.0 B with authorizations and 11.8 B without, and a run took about 1,000 CPU-seconds.

At the tag itself, `small` 2 with `slices plan --style diverse` converged at 71.0 / 89.6 h, equal to its limit.
