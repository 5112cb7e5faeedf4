# Credit for a driver who goes online

**Decision.** An online wallet keeps part of its credit in the existing reserve, and the office grants it on request with the existing `Settlement` grant. The existing `Recall` fills the reserve between
top-ups. So chargers, the ledger format and the books needed no change. It serves about three quarters of the energy at planned stops, in place of a fifth. **It adds only about one point to the served share, and
the target of 80% is out of reach without an allowance:** even free and instant moves at every online contact serve 78%.

All traffic is synthetic: `rural --online-interval-days 2 --drain-days 0`. Seed 1 was tuned on, with 300 chargers and with 100.

## Why energy is refused

`cowbridge sim`, seed 1, without a reserve: 71.7% served. In percent of all demand:

| Stop | Demand | Refused |
| --- | --- | --- |
| First visit to the charger, unplanned | 15.1 | 12.8 |
| One or two earlier visits | 22.6 | 7.3 |
| Three or more | 52.6 | 5.4 |
| A return with no online contact in between | 8.9 | 2.1 |
| Planned | 0.9 | 0.7 |

The largest cause is one that no contact with the office can remove. A balance of 250 kWh is 14 sessions, and a driver uses some 25 chargers. A first visit has a probability of 1 or 2% per charger, and the
wallet learns of it only at the plug. Only an advance serves it. The reserve can remove the third cause and the last.

## The ceiling, and the options

These are from an escrow-only model around the `placement` crate, which was not kept: a recall leaves its charger after 60 h and reaches the reserve 70 h later, and there are no transfers. With 100 chargers it was
within 0.3 points of `sim` in served share, and 0.7 in planned stops, at three settings. Without a reserve it is 1.3 points below `sim`, which is what surplus transfers gain.

| Seed 1, 300 chargers | Served | Planned |
| --- | --- | --- |
| No reserve | 70.4 | 18.7 |
| **Ceiling:** all credit is placed anew at every contact, at no delay | 78.0 | 83.9 |
| The same, with one session kept at the office | 76.6 | 83.7 |
| First attempt: a refill must repay its bytes before the next contact; only nearly useless credit is recalled | 70.8 | 75.8 |
| A refill's gain counts until the next top-up | 71.9 | 75.3 |
| Any credit above its charger's level may be recalled | 73.1 | 75.1 |
| The same without a minimum | 74.8 | 62.5 |
| The same with a minimum, and recalls that take 2 h in place of 130 | 73.6 | 81.7 |

The minimum and the share for refills trade the two figures against each other:

| Minimum, sessions | Share for refills | Model, 300 chargers | `sim`, 100 chargers (76.7 / 23.0 without a reserve) |
| --- | --- | --- | --- |
| 0.6 | 0.35 | 74.0 / 68.7 | 78.8 / 75.3 |
| 0.6 | 0.5 | 73.7 / 73.4 | 78.2 / 77.0 |
| 0.8 | 0.5 | 73.4 / 74.5 | |
| **1.1** | **0.5** | 72.9 / 75.8 | 77.3 / 78.4 |

The last row was chosen because it is the only one that serves 75% of the planned energy. The idle credit costs more energy elsewhere than those stops buy, but a driver who has planned a stop depends on it.
The `sim` column is without surplus transfers for these wallets. With them, as released, the last row serves 77.2%, for 4 more final bytes per session; they stay on because they help a wallet that stops going online.

Other workloads in the model, with a minimum of 0.9 sessions:

| Served / planned | Without a reserve | With |
| --- | --- | --- |
| `medium`, 60 chargers, online twice a day | 94.3 / 47 | 96.3 / 90 |
| `roaming`, 60 chargers, online daily | 79.9 / 80 | 80.1 / 84 |
| `rural`, online every sixth day | 70.4 / 19 | 70.7 / 40 |

A fixed minimum *lowered* `roaming` to 79.1%: its drivers top up every four days, which funds most stops anyway. So the minimum shrinks with the interval between top-ups.

The estimate of the wait has a prior of one gap, and a limit above which the wallet keeps no reserve. The figures above are with the first row.

| Prior, limit | `rural`, every other day | `rural`, every 14th day (70.4 without) | `medium`, every 4th day (94.3) | `medium`, every 14th day (95.06) |
| --- | --- | --- | --- | --- |
| 4 and 7 days | 72.9 / 75.8 | 69.7 | 94.1 | 95.01 |
| 7 and 4 days | 73.0 / 75.4 | 70.1 | 94.6 | 95.03 |
| 9 and 4 days | 73.1 / 75.2 | 70.2 | 94.7 | 95.05 |
| 8 and 3.5 days | 73.0 / 73.3 | 70.2 | 94.7 | 95.05 |

**8 and 4 days** were chosen, between the second row and the third. A driver who is rarely online still loses 0.2 to 0.3 points on `rural`, when two contacts are close by chance.

**No gain above 0.1:** learning the balance at which the driver tops up; letting very valuable refills take half the minimum; a finer grid; more than 8 recalls per request. A discount of 0.6 in the
forecast gained 0.4, and was left, since it was chosen on recorded traffic.

## Each unit once

- **A request is a compare-and-swap** on the driver's newest grant, so the office stores nothing about requests, and a restore loses no such state. A request that only recalls gets an empty grant for that reason.
- **A grant states all that has been drawn.** Later totals at a charger prove a lost grant, but the registry took that credit for a lost top-up, and left the reserve as it was.
- **Two copies of the office sum their grants,** which is right for payments. Two answers to one request have the same parts and the same total drawn, and count once.
- **Not prevented:** a clone that hides a grant from a restored office, or asks two running copies for different chargers. Chargers cannot see the reserve, and freezing it after every restore would take
  credit from all honest drivers. The member owes the surplus, as for any credit that two copies have moved.

## A driver who stops going online

The office returns the reserve by its own records, so that restarts and restores do not disturb the timeout. It is 14 days, because with contacts every other day at random, one gap in 30 exceeds 7 days. A timeout
alone would take the reserve from a driver who is on holiday, just before a trip, and would need a record per idle driver every few days. So it applies only once the ledger shows a purchase, or if the reserve is most of the driver's credit. The first version lacked that exception: a driver with a small balance has all of it
in the reserve, can buy nothing offline, and so never got it back.

**Such a driver does lose for about a month.** In `sim` with 100 chargers, where every phone stops going online on day 28, the six fortnights are served 70 / 74 / 70 / 70 / 78 / 79%, against 73 / 73 / 74 / 75 / 78 / 79%
without a reserve: 73.5% against 75.3% in all. That is the worst case, since no online phone is left to carry the returns. Credit that waits at the office cannot also be at a charger, so only a smaller reserve or a
shorter timeout would help, and both cost planned stops.
