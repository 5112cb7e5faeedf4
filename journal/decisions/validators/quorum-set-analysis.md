# How `slices check` and `limit` compute their answers

**Decision.** `slices check` uses a SAT solver with lower bounds by counting. `limit` floods sessions over the trace, and applies the production quorum rule.

## Splitting and blocking sets

**Problem.** The plain backbone has 715 x 4^9, about 190 million, minimal quorums, and the check must answer in 10 s.

| Option | Outcome |
| --- | --- |
| Enumerate minimal quorums | Not tried, because of that count |
| CaDiCaL | Not tried: it would put a C++ toolchain into every build |
| BatSat with totalizers, and lower bounds by counting | Chosen. The 1,800-charger backbone takes 0.08 s, and the five configurations published with `fbas_analyzer` take under 0.03 s each and give its sizes. |

The counting bound is the least overlap of two slices. It is tight for a shared backbone, so the solver only has to find one
set of that size. Blocking cascades, which a plain formula cannot express without one copy per round. The formula therefore only
requires a cascade to start, and gains a constraint for each quorum that survives a candidate.

What did not work:

- On 60 different sets of 37 of 48, the bounds on the splitting set stay at 14 to 31. The overlap of two slices ignores
  that every honest member of a quorum needs a slice of its own. A budget of 30,000 conflicts per phase (12 s) gave the same
  bounds as 10,000 (4 s), so it is 10,000.
- A joint set (old and new backbone) repeats validators, for which counting gave 0 and the solver only 3 to 13. The bound now also
  compares the inner sets that a set requires.

Each answer is compared with exhaustive enumeration on 1,500 seeded systems of up to 7 nodes. Applying the counting bound to sets with repeated
validators makes three of those tests fail.

## The limit

One pass over the contacts spreads 64 sessions from one speaker, one bit each, and stops when every listener has them all. Arrival steps
go through the production quorum rule, `Federation::find_quorum_lengths`, with their order reversed. Accept steps include the blocking rule,
which matters only where quorum sets differ; without it, the comparison with a contact-by-contact replay fails.

The first version ranked valleys by the cross-valley visits of all their chargers, and gave 74.4 / 96.5 h on `medium` and 80.3 / 107.0 h on
`medium-faults`, against reference limits of 78 / 98 and 85 / 111. The cause was the backbone and not the computation: ranking by each valley's best four chargers gives
77.3 / 98.2 and 85.5 / 111.7. The plain backbone uses that ranking.

On seed 1, 63 of the 64 reference figures are matched within 4%. The exception is the six-exchange p99 on `closure`: 617 h against 682 h. That
percentile rests on two or three sampled sessions from the start of the closure, so a different sample is the likely cause. This was not confirmed.
