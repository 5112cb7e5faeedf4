# Where a wallet places its credit

**Problem.** A charger sells only against escrow held there, and the wallet must place credit before it knows the next stop.
A simple split serves 92% of demand on `medium` and 83% on `uneven`. The targets were 94% and 86%, within about 7 ledger bytes per charging session,
and 95% of stops planned five days ahead served in full.

**Method.** `cargo run --release -p cowbridge-placement --example replay -- SCENARIO... [--details] [--oracle] [--byte-price P,...]` (32-core AMD EPYC, shared).
It replays escrow only: no ledger and no faults. Each leg of a transfer takes a random 80 h (p99 about 100 h). Bytes are assumed, not encoded:
5 per grant part, 85 per direct transfer, 170 per travelling request. A wallet sees its own driver's past and the traffic in `history.csv`.
Constants were tuned on seed 1 and on the recorded workplace traffic (Asensio et al., 2021), so neither is held out. Seeds 2 to 4 were measured once before the last tuning step too; seed 5 was not.

## Chosen design

1. A charger's prior weight is its valley's share of the driver's visits, divided by traffic and distance.
2. Each charger is either habitual or occasional for the driver. The exploration rate and the number of habits are fitted per driver.
3. Demand at a charger until the next top-up is compound negative binomial. Credit goes where it is most likely to be sold.
4. A grant part or a transfer is made only if its expected gain exceeds a price on its bytes. Plans are funded first, at any price.

## Results

| Workload | Served share, seeds 1 / 2 / 3 / 4 / 5 | Bytes per session | Mean µs per plug-in |
| --- | --- | --- | --- |
| `medium` | 93.83 / 93.99 / 94.05 / 94.06 / 94.05 | 6.1 to 6.3 | 25 to 27 |
| `uneven` | 85.50 / 85.78 / 84.79 / 85.69 / 85.28 | 3.2 | 19 to 23 |
| `full`, seed 2 | 92.16 | 6.5 | 52 |
| Workplace | 87.41 | 12.2 | 15 |
| `medium`, `uneven` with `--days 60`, seed 1, first 1,000 drivers | 95.00, 90.59 | 7.5, 4.4 | 29 |
| `medium`, `uneven` with `--newcomers` (home valley only), seed 2 | 72.31, 74.14 | 16.7, 5.1 | 25 |

**`medium` is at its target, with seed 2 short by 0.01. `uneven` misses on every seed, by 0.2 to 1.2 points.**
`full` is lower because a valley has 45 chargers, not 19. The workplace figure is optimistic: news there takes months, not 80 h.
The 60-day figures gain from longer histories, and also from unserved credit, which accumulates because the trace's top-ups are fixed.
The price is not a cap: newcomers, workplace drivers and `medium` over 60 days exceed 7 B.

Planned stops served in full, `medium` and `uneven`, seeds 2 to 4. Five or more days ahead: 199 of 201, or 99% (`full`: 174 of 177).
Most plans under one day ahead date from time 0, and the opening balance funds them.

| Whole days ahead | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Served / planned | 122 / 124 | 96 / 256 | 91 / 217 | 106 / 168 | 125 / 143 | 116 / 117 | 83 / 84 |

| Unserved, % of demand | `medium`, seed 2 | `uneven`, seed 2 | Workplace |
| --- | --- | --- | --- |
| Escrow exhausted at a charger visited 3 times or more | 2.23 | 6.95 | 3.06 |
| Escrow exhausted at a charger visited once or twice | 0.98 | 2.60 | 3.28 |
| First visit to the charger | 1.68 | 4.08 | 2.38 |
| First visit to the valley | 0.03 | 0.04 | 1.43 |
| A transfer to the charger still in transit | 1.09 | 0.54 | 2.44 |

### Served share against bytes (seed 2)

| `byte_price` | 0.05 | 0.01 | 0.0025 | **0.0012** | 0.0006 | 0.0003 |
| --- | --- | --- | --- | --- | --- | --- |
| `medium`: served, B | 93.01, 0.6 | 93.50, 0.9 | 93.83, 2.9 | **93.99, 6.1** | 94.07, 12.6 | 94.03, 24.4 |
| `uneven`: served, B | 83.83, 0.9 | 85.45, 1.3 | 85.68, 2.0 | **85.78, 3.2** | 85.84, 5.5 | 85.84, 9.8 |

No budget reaches 86% on `uneven`. If bytes become scarce, 0.0025 halves them on `medium` for 0.16 points.

### Ceiling

`--oracle` gives the same allocator each driver's visit frequencies over the whole trace. On seeds 2 to 4 it serves 97.8 to 97.9% of `medium` and 89.8 to 90.5% of `uneven`,
but that overstates the ceiling: much of the trace is the very visits being served. With `--seed 2 --drain-days 300` the frequencies are close to the true probabilities:

| | Wallet | True probabilities |
| --- | --- | --- |
| `medium` | 93.94 | 96.54 |
| `uneven` | 85.95 | 89.44 |

The gap is the cost of estimating probabilities from 14 days of visits. The rest is the randomness of demand against a fixed balance.

## Each idea's own effect (seed 1)

Each row changes one thing in the chosen design. The first table has no surplus transfers.

| Variant | `medium` | `uneven` | Workplace |
| --- | --- | --- | --- |
| Chosen | 93.32 | 85.33 | 81.46 |
| Raw visit frequencies instead of the mixture | 92.16 | 84.36 | 80.13 |
| Discounted counts (Pitman-Yor), concentration 1 | 92.83 | 84.93 | 81.08 |
| The same, concentration 3 | 92.95 | 85.20 | 81.55 |
| The same, concentration 6 | 92.85 | 85.39 | 81.75 |
| No traffic figures | 92.98 | 84.50 | 81.73 |
| No distance | 93.32 | 85.33 | no coordinates |
| Probabilities treated as exact | 93.16 | 85.29 | 81.39 |
| No detection of abandoned chargers | 93.33 | 85.34 | 81.22 |
| Horizon of 0.3 of the balance, not 0.55 | 91.82 | 84.28 | 80.88 |
| Horizon of the whole balance | 91.89 | 83.92 | 80.57 |

| Transfers: served, B | `medium` | `uneven` | Workplace |
| --- | --- | --- | --- |
| For plans only | 93.32, 1.1 | 85.33, 1.7 | 81.46, 0.6 |
| Direct transfers of surplus too | 93.83, 5.8 | 85.50, 3.2 | 84.59, 6.3 |
| **Requests too, from chargers unlikely to be visited** | 93.83, 6.1 | 85.50, 3.2 | 87.41, 12.2 |
| Requests from any charger | 93.76, 9.5 | 85.50, 3.8 | 89.69, 23.5 |

The mixture beats well-tuned discounted counts only on `medium` (by 0.4), and trails them slightly elsewhere. Distance gains nothing measurable,
because generated drivers ignore it within a valley; it stays to rank the chargers of other valleys. Recall and abandonment matter only on recorded traffic, where habits change.

## Failures and wrong guesses

These were measured on intermediate versions; pairs are `medium` / `uneven`, seed 1.

- **Valuing a request like a direct transfer.** The first version spent 9.4 of 13.0 B per session on requests, and quadrupling the bytes *lowered* the served share (92.85 to 92.68).
  It ignored that the driver would soon be at the source anyway.
- **Learning the balance at which the driver tops up**, to know the horizon: 93.81 / 85.41 against 93.81 / 85.39 without. Even the generator's true threshold gained only 0.14 / 0.03. Removed.
- **A habitual share independent of traffic** equalled the chosen mixture on generated traffic, but served 77.5% of the workplace's against 81%.
- **A horizon capped in days.** 14 days gained 0.09 / 0.02, and lost on the 60-day `medium` trace; 7 days lost 0.3 on `medium` and 8 points on the workplace. The gain comes from the trace ending on day 10.
- **No gain above 0.06:** an uncertain horizon, a grid twice as fine, a power of the traffic figure, a margin on the source's loss in a transfer.
- **Fast decay of counts** (half-life 69 visits) cost 0.1 on both. Slow decay with an explicit test for abandonment costs 0.01.
- **A coordinate search over 12 constants** gained only 0.08 / 0.10. Three different priors end within 0.5 points of each other, which suggests, but does not prove, that little is left in the prediction.

Not tried: time of day and day of week (generated traffic has no such signal per charger), and priors learned from all drivers' histories, which a wallet does not hold.
