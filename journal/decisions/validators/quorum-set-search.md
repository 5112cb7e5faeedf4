# Which quorum sets are the default

**Decision.** Release 0.1.0 searched for one flat backbone, 28 of 43. [Sets per valley](regional-plan.md) are the default now.

**Problem.** With the plain backbone (13 valleys of 4, chosen by cross-valley visits), two exchanges take 53 h of the
80 h median on `full`. The choice of voters is the only part of the limit that a plan can change.

All figures are the two-exchange limit in hours, p50 / p99, from `cowbridge limit SCENARIO --slices FILE`. Plans come from
`history.csv` and limits from `contacts.csv`.

## The search

The exact limit takes about a second per plan, which is too slow for thousands of candidates. The search tabulates, once,
the delay from each candidate at each hour of the history to every other candidate and to 64 observers. One estimate is
then two rounds of table look-ups and order statistics for 384 sessions. The cost is the sum of fourth powers of the
delays; no other exponent was tried. Each step replaces one member with the best allowed candidate. A third sweep over the
members lowered the fourth-power mean by 0.2 h at most, so there are two.

## Options

On seed 1, which decided the shape:

| Plan | Liars, split / block | `medium` | `uneven` | `medium-faults` | `closure` | `full` |
| --- | --- | --- | --- | --- | --- | --- |
| Plain backbone | 9 / 9 | 77.3 / 98.2 | 71.0 / 95.5 | 85.5 / 111.7 | 94.3 / 553.9 | 80.3 / 97.7 |
| The same, valleys ranked by all their chargers | 9 / 9 | 74.4 / 96.5 | 69.8 / 94.2 | 80.3 / 107.0 | 96.0 / 553.8 | 78.9 / 96.6 |
| Searched 13 groups of 4 | 9 / 9 | 74.8 / 97.7 | 69.0 / 94.5 | 80.4 / 109.3 | 96.2 / 553.0 | 73.3 / 94.6 |
| Searched 19 of 28 | 9 / 9 | 72.5 / 93.9 | 66.4 / 91.8 | 82.4 / 110.4 | 101.9 / 553.9 | 72.4 / 93.0 |
| Searched 20 of 30 | 9 / 10 | 72.5 / 94.0 | 67.3 / 92.0 | 83.1 / 108.5 | 98.6 / 553.5 | not run |
| Searched 25 of 40 | 9 / 15 | not run | not run | not run | not run | 73.4 / 93.2 |
| Searched 25 of 37 | 12 / 12 | 72.5 / 94.5 | 66.7 / 92.1 | 80.4 / 108.1 | 102.0 / 552.2 | 71.9 / 93.5 |
| Searched 28 of 43 | 12 / 15 | 72.9 / 94.2 | 67.8 / 92.3 | 79.0 / 103.6 | 96.3 / 553.1 | 72.8 / 93.5 |
| **28 of 43, busiest chargers capped** | 12 / 15 | 72.9 / 94.3 | 67.8 / 92.3 | 80.2 / 105.4 | 96.2 / 553.8 | 72.8 / 93.5 |

Every plan tolerates 4 whole valleys or more. On `full`, with 40 valleys to choose from, the search by itself gives most of the
gain (7.0 h of the median). On `medium`, with 16, the flat shape gives about as much as the search.

Ranges over seeds 2 to 4, as the change from the plain backbone in hours. Negative is better.

| Plan | `medium` p99 | `uneven` p99 | `medium-faults` p99 | `closure` p50 | `full` seed 2, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| Searched 13 groups of 4 | -0.8 to -0.3 | -2.2 to -0.4 | -2.7 to +0.7 | +0.9 to +3.0 | -9.3 / -3.6 |
| Searched 19 of 28 | -3.4 to -2.4 | -5.0 to -3.3 | -2.8 to +9.7 | +0.2 to +4.1 | -11.3 / -5.7 |
| Searched 25 of 37 | -3.2 to -1.9 | -4.8 to -2.5 | -3.4 to +3.9 | -3.3 to +10.2 | -11.1 / -5.3 |
| Searched 28 of 43 | -3.1 to -1.9 | -4.6 to -2.4 | -3.6 to +0.4 | +0.3 to +3.4 | -10.8 / -5.4 |
| **28 of 43, busiest chargers capped** | -3.0 to -1.9 | -4.6 to -2.3 | -3.4 to +4.9 | +0.6 to +1.2 | -10.3 / -5.1 |

## Wrong guesses

- **The smallest backbone is the best.** 19 of 28 is the fastest without faults on `medium` and `uneven`, but has no slack: it lost 9.7 h of p99 on
  `medium-faults` seed 3. Fifteen more members cost about 1 h without faults.
- **A larger smallest splitting set means a safer plan.** The unconstrained 28 of 43 needs 13 liars where the plain backbone needs
  10, but it recruits exactly the busiest chargers. With liars placed at the busiest chargers, it split at 13 to 16 of them on
  `medium` and `uneven` (seeds 1 to 4), and the plain backbone at 16 to 23. So 5% liars split it on six scenarios of eight,
  and the plain backbone on none. The search now admits at most 12 members from the busiest chargers that the plain
  backbone tolerates, up to 5% of the roster. It then splits at 16 or 17, and on `full` at 31 and 67 (plain: 24 and 49).
  Neither plan survives the 90 busiest chargers of `full` lying. This check looked at all seeds; it added a constraint and
  tuned no parameter for speed.
- **Sparse traffic needs a tiny backbone.** On the workplace sessions, flat sets of the 4, 7, 10 and 28 busiest chargers gave
  p99 limits of 22,077, 26,150, 22,222 and 22,249 h, and every pair became final. The minimum was raised from 7 to 10
  candidates after seeing this, so the workplace figure is not out of sample.

## Decision

The default is 28 of 43 with the cap. It wins on every seed without faults, tolerates more liars, and needs 43 statements
in place of 52. It is not better everywhere: the median on `closure` is about 1 h worse, and `medium-faults` seed 3 is 3.0 / 4.9 h
worse. The search models no faults, which is the next thing to try. `--style backbone` keeps the plain plan. The search over
groups was removed, since a flat set beat it on every fault-free scenario.
