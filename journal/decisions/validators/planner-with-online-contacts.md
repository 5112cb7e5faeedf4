# The planner counts on online phones

**Decision.** The latency model gets the office as one more node, and random contacts with it at the rate that the treasurer states or the office
measures. The office's own planner also tries the chargers with the most distinct drivers among the near valleys, and takes the faster set.

**Problem.** On `rural` with phones online every other day, the planner still chose near validators. The office is then one hop from everywhere, and
what counts is the wait for a validator's next visitor.

`cowbridge limit`, p50 in hours, at the same tolerance. Each row adds to the one above.

| Planner | Seed 1 | Seed 2 | Seed 45 | Without internet, seed 1 |
| --- | --- | --- | --- | --- |
| The search, before | 113.2 | 113.4 | 111.1 | 470.7 |
| Units longer than an hour, and 56 days of sparse history | 111.5 | 110.0 | 107.3 | 456.5 |
| **Online contacts in the model** | 101.4 | 99.4 | 98.1 | 456.5 |
| The office's planner, without online contacts | 118.8 | 119.5 | 117.3 | 463.0 |
| **With them** | 104.6 | 101.9 | 100.3 | 463.0 |

Delays are `u8`, so on rural traffic most of them had been 255. `medium` and `uneven` keep their limits of 43.8 and 41.3 h.

## The target of 95 h is missed

| Tried, on seeds 1 and 45 | Hours |
| --- | --- |
| Planning on the first 56 days of the replayed contacts themselves | 101.4, 97.9 |
| 65 members instead of 69 | 101.9, 98.4 |
| 77 | 101.2, 98.0 |
| 85 | 101.4, 98.0 |
| 113 | 102.2, 99.1 |
| The bound for the chosen sets: 33 votes instead of 51 | 91.5, 88.9 |

Neither a better forecast nor another size helps. What is left is the fast quorum, and so the tolerance.

## What the office measures

It counts each member once a day. Raw contacts would let a few phones that are always online, or a courier, stand for all, and the busiest chargers are a
poor set without internet. The delay of entries does not tell either: on busy traffic it is a day with or without internet.

## The tables

They held the delay between every two candidates for every slot: over 3 GB at 18,000 chargers, from one flood per candidate and 64 slots. Only sets
without an echo rule need those. One backward pass now gives the delays from every charger to the 64 observers.
