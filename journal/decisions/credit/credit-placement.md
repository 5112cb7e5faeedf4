# Where a wallet places its credit

**Decision.** The wallet predicts its stops by discounted counts of its visits, and moves credit only where the expected gain exceeds a price per byte. The designs below
are in reverse order.

## The third design: discounted counts

**Problem.** The second design, below, served 73% of `roaming` and 65% of the recorded workplace sessions. Its ranked model and fitted population took 560 lines and mirrored the generator.
With a home valley of 50 or 120 chargers and no traffic figures, it put all of a top-up at one charger.

**Method.** The escrow-only replay described below, on seed 1 and the workplace, with transfers of 42 h (finality within a valley under regional quorums). The replay was a second model of the wallet, and has since been deleted: use `cowbridge sim`.
On `roaming` 1 the two differed by 0.1 points, and on the workplace by 1.1. Each row adds to the one before it.

| Served, % | `roaming` | `medium` | `uneven` | Workplace |
| --- | --- | --- | --- | --- |
| Second design, transfers of 72 h | 73.24 | 94.48 | 86.32 | 66.00 |
| Transfers of 42 h, and the wallet knows it | 73.73 | 95.11 | 87.02 | 66.00 |
| Discounted counts (Pitman-Yor) in place of the ranked model and the population | 73.37 | 94.64 | 86.50 | 66.63 |
| Concentration, discount and horizon retuned | 73.66 | 94.82 | 86.54 | 66.53 |
| **A whole valley can be abandoned** | **75.36** | 94.77 | 86.51 | 67.05 |
| Poisson demand; no distance and no exponent in the prior; an exponential horizon for transfers | 75.47 | 94.76 | 86.58 | 67.74 |
| Half the delay counted against a transfer; small retunings; parts dropped one at a time | 75.98 | 94.79 | 86.76 | 68.89 |
| 16 Wh per byte in place of 8: **chosen** | 75.29 | 94.43 | 86.35 | 68.54 |

The ranked model is worth 0.4 to 0.5 points on the generator that it mirrors, and costs 0.6 on recorded sessions.

**The last row buys finality.** It halves the replay's fresh bytes on `roaming`, from 19.0 to 9.9 per session. In `sim` on `roaming-fraud` 2 with 60 chargers and 67 kB, finality fell from 56 / 85 h to 52 / 74 h (limit 48 / 67), and the served share from 81.8% to 81.4%.
With 300 chargers, on `roaming` 2 / 3 / 4, the p99 fell from 1.05 / 1.12 / 1.19 times the limit to 1.03 / 1.06 / 1.06, and the served share from 76.0 / 74.8 / 76.0% to **75.4 / 74.1 / 75.3%**.
The price was chosen after seeing the small workload and the first of those runs of seed 4. So seed 2 of that small workload was tuned on. Doubling the price of requests alone gave the same trade: 53 / 76 h and 81.3%.

**The target of 77% on `roaming` is missed, and no setting reached it.** The best was 76.6%, for 53 fresh bytes per session; beyond that, more transfers serve less. Newcomers are served 54%, because a scenario does not say where they live.
If they name the valley of their first stop, the replay gains 1.7 points on `roaming` and 14 on the workplace. A real wallet asks for that and more, but the simulator would have to read it from the trace's future, so it does not.

**The single charger** came from judging every part of a grant against one marginal value. Among equal chargers each part then looks worthless, and all but one were dropped together. Dropped one at a time, 25 parts of 4 kWh remain of 100 kWh.

**Failures.** Computing a charger's share from the visits before its absence took any early, rare charger for an abandoned habit, and cost 0.4 everywhere; that form is right only for valleys.
No gain above 0.1: a horizon capped by the top-up's size, fewer chargers for a wallet that knows nothing, eight destinations, transfers from the first purchase on, a prior on neighbouring valleys, smoothed traffic figures. The last two were removed.

## A wallet that knows nothing

**Decision.** The wallet is not changed. The command line and the bindings refuse to split a top-up among more than 64 chargers without a usual charger or a valley. The app always required a charger.

`medium --days 28` without `history.csv` serves 58% of the demand. Each wallet puts 3 kWh of its opening balance at each of the roster's first 64 chargers, and a recall must gain 4.5 kWh to repay its bytes,
so that credit stays there. The simulator cannot ask a driver, so for a cooperative that uses the app this is an artefact. It was real for `phone init` without options, which only printed a hint.

`sim` on `medium --chargers 60 --days 14 --drain-days 0 --window-bytes 66600`, seed 1. Usual chargers were imitated by a history with only the driver's most visited ones, at the weights that naming them gives.

| The wallet knows | Served | Week 1, hours p50 / p99 |
| --- | --- | --- |
| Nothing | 55.5% | 51 / 72 |
| Nothing, and uses only 8 chargers, so that a recall repays its bytes | 62.8% | 77 / 169 |
| The same with 4 | 58.4% | 73 / 120 |
| The same with 2 | 54.1% | 71 / 118 |
| **One usual charger** | 90.5% | 53 / 76 |
| **Three** | 93.1% | 51 / 73 |
| 14 days of visits | 96.6% | 51 / 72 |

The wrong guess was that credit within reach of a recall is the cure. A recall takes days, and when every driver orders several at once, their bytes delay all finality.

## The second design

**Problem.** A charger sells only against escrow held there, and the wallet must place credit before it knows the next stop.
A simple split serves 92% of demand on `medium` and 83% on `uneven`. The targets are 94% and 86%, and 95% of stops planned five days ahead served in full.
The first design, described at the end, missed `uneven` on every seed. The second could spend about 1.5 B more per final session.

**Method.** `cargo run --release -p cowbridge-placement --example replay -- SCENARIO... [--details] [--oracle] [--byte-price P,...]` (32-core AMD EPYC, shared).
It replays escrow only: no ledger and no faults. A transfer takes a random 72 h, and a request 8 h more within a valley or 30 h beyond; those two are assumed, not measured.
Bytes are assumed too, fresh / final: 5 / 5 per grant part, 80 / 16 per direct transfer, 158 / 94 per request. A wallet sees its own driver's past and public figures derived from `history.csv`.
The second design was tuned on seed 11 and on the recorded workplace traffic (Asensio et al., 2021), so neither is held out. No constant that affects generated traffic changed after seeds 2 to 5 were measured.

## The second design's model

1. A charger's prior weight is its valley's share of the driver's visits, divided by traffic and distance.
2. A driver's habitual chargers follow Zipf's law. The wallet sums over all rankings, and averages the result with a Dirichlet model by their evidence.
3. The priors of the exploration ratio, the habit count and the Dirichlet model's share are five public numbers. The office fits them to past traffic and puts them in the roster.
4. Demand at a charger until the next top-up is compound negative binomial. Credit goes where it is most likely to be sold.
5. A grant part or a transfer is made only if its expected gain exceeds a price in Wh on its final bytes. Plans are funded first, at any price.

## The second design's results

These are the replay's figures. For the first design, `cowbridge sim` was within 0.1 points of the replay.

| Workload | First design, seeds 1 / 2 / 3 / 4 / 5 | Chosen design | Bytes per session, fresh / final |
| --- | --- | --- | --- |
| `medium` | 93.83 / 93.99 / 94.05 / 94.06 / 94.05 | 94.48 / 94.69 / 94.57 / 94.70 / 94.65 | 6.1 / 2.7 |
| `uneven` | 85.50 / 85.78 / 84.79 / 85.69 / 85.28 | 86.32 / 86.53 / **85.53** / 86.39 / 86.09 | 5.7 / 3.3 |
| `medium`, `uneven` with `--newcomers` (home valley only), seed 2 | 72.31, 74.14 | 78.96, 76.02 | 26.2 / 14.5, 13.8 / 7.7 |

**`uneven` still misses on seed 3, by 0.5 points.** The first design's column assumed 80 h per leg; the shorter delays alone account for about 0.1 of the difference.
A prediction with its transfers takes 60 to 80 µs on the loaded machine, about twice as long as before. The price is not a cap: newcomers spend far more bytes.

Planned stops served in full, `medium` and `uneven`, seeds 2 to 4. Five or more days ahead: 200 of 201.
Most plans under one day ahead date from time 0, and the opening balance funds them.

| Whole days ahead | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Served / planned | 122 / 124 | 97 / 256 | 95 / 217 | 128 / 168 | 133 / 143 | 116 / 117 | 84 / 84 |

| Unserved, % of demand, seed 2: first design, chosen | `medium` | `uneven` |
| --- | --- | --- |
| Escrow exhausted at a charger visited 3 times or more | 2.23, 1.40 | 6.95, 5.97 |
| Escrow exhausted at a charger visited once or twice | 0.98, 0.71 | 2.60, 2.55 |
| First visit to the charger | 1.68, 1.91 | 4.08, 3.64 |
| First visit to the valley | 0.03, 0.03 | 0.04, 0.04 |
| A transfer to the charger still in transit | 1.09, 1.26 | 0.54, 1.27 |

### Each change's own gain (seed 11)

| Variant | `medium` | `uneven` |
| --- | --- | --- |
| First design, transfers for plans only | 93.55 | 85.22 |
| Ranked model with the default population, retuned constants | 93.86 | 85.59 |
| With the fitted population | 93.96 | 85.76 |
| With surplus transfers: **chosen** | 94.59 | 86.11 |

On intermediate versions, direct transfers alone gained 0.25 on `uneven`, and requests the remaining 0.1. Of the retuned constants, a wider distance scale gained 0.04, a lower horizon 0.10 on `medium` only,
the variance correction 0.05 on `medium`, and a finer grid 0.01. Pricing bytes in Wh instead of in the driver's mean sessions cut the final bytes of `medium` from 5.7 to 3.2, for 0.13 points.

### Served share against bytes (seed 11)

| `byte_price`, Wh | 16 | **8** | 4 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| `medium`: served, final B | 94.42, 1.6 | **94.59, 2.7** | 94.78, 5.0 | 94.94, 8.4 | 95.03, 12.6 |
| `uneven`: served, final B | 85.97, 2.2 | **86.11, 3.3** | 86.26, 5.4 | 86.39, 8.7 | 86.50, 12.9 |

### Why seed 3 stays below 86%

- **The forecast is near its limit.** A Markov chain Monte Carlo wallet that was given the generator's own model, constants and true popularities served 85.76% of seed 11 without transfers, as the chosen design does.
  It used the first design's allocator, and the first design's forecast for the 12% of drivers who commute, so the real limit is a little higher. The gap to the ceiling below is sampling noise in 42 visits.
- **Bytes do not buy it.** Seed 3 reaches 85.84% at a price of 2, and 85.95% at 1, for 13 final bytes per session.
- **Transfers are too slow.** With 50 h instead of 72 h, and the policy unchanged, seed 3 reaches 85.80%. Most demand falls within one transfer time of a top-up.

Requests whose signature is dropped once final were built afterwards ([`carry-policy.md`](../gossip/carry-policy.md)). The price was not lowered: even 1 Wh leaves seed 3 below 86%, and the quietest charger of `closure` 3 has no bytes to spare. Requests that travel on phones outside the ledger were not built.

With the whole trace, `cowbridge sim` then served 86.60 / 85.61 / 86.44 / 86.15% of `uneven` seeds 2 to 5, and 94.65 / 94.53 / 94.63% of `medium` 2 to 4. The time to finality is lower than with the first design, but the encodings changed at the same time.

### Recorded workplace traffic

`cowbridge sim` serves 65.9% with the first design. The replay's earlier 87% was wrong in two ways: it gave drivers without history a home valley, which the simulator does not, and transfers there take a year.
The new model alone served 64.5%. Estimating the transfer time from the public traffic raised that to 65.4%, in the simulator and the corrected replay alike.
Assuming half the mean traffic for the third of the chargers without a figure raised the replay to 66.0%. With a home valley and no transfers, the new model trails the first design, 80.9% to 81.5%.

### Failures and wrong guesses

- **A request was modelled as a second finality**, 80 h. It needs only delivery. That error had hidden most of the value of requests.
- **Rankings with a prior that ignores the order** made the fit explain busy chargers by exploration, and served 85.39 / 93.41 (`uneven` / `medium`). Giving busy chargers the first ranks served 85.66 / 93.80.
- **Drawing unvisited chargers with replacement** biased the fit against the ranked model. A test that recovers known parameters found it; the correction gained 0.02 / 0.04.
- **An unbounded exploration ratio** fitted the workplace at its upper limit, because the prior weights already reflect the driver's own valleys. The bound gained about 0.5 there.
- **No gain above 0.03 on `uneven`:** a fifth tier, a horizon from the generator's true top-up threshold, a horizon capped in days or sessions, eight destinations instead of four, more credit at the most used charger as a hub.

## The first design

Each charger was either habitual or occasional for the driver, with gamma-distributed shares fitted per driver. Bytes were priced in mean sessions, and each leg of a transfer was assumed to take 80 h.
The figures from here on are that design's. Its workplace figures have both errors described above.

### Ceiling

`--oracle` gives the same allocator each driver's visit frequencies over the whole trace. On seeds 2 to 4 it serves 97.8 to 97.9% of `medium` and 89.8 to 90.5% of `uneven`,
but that overstates the ceiling: much of the trace is the very visits being served. With `--seed 2 --drain-days 300` the frequencies are close to the true probabilities:

| | Wallet | True probabilities |
| --- | --- | --- |
| `medium` | 93.94 | 96.54 |
| `uneven` | 85.95 | 89.44 |

The gap is the cost of estimating probabilities from 14 days of visits. The rest is the randomness of demand against a fixed balance.

### Each idea's own effect (seed 1)

Each row changes one thing in the first design. The first table has no surplus transfers.

| Variant | `medium` | `uneven` | Workplace |
| --- | --- | --- | --- |
| First design | 93.32 | 85.33 | 81.46 |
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

### Failures and wrong guesses

These were measured on intermediate versions; pairs are `medium` / `uneven`, seed 1.

- **Valuing a request like a direct transfer.** The first version spent 9.4 of 13.0 B per session on requests, and quadrupling the bytes *lowered* the served share (92.85 to 92.68).
  It ignored that the driver would soon be at the source anyway.
- **Learning the balance at which the driver tops up**, to know the horizon: 93.81 / 85.41 against 93.81 / 85.39 without. Even the generator's true threshold gained only 0.14 / 0.03. Removed.
- **A habitual share independent of traffic** equalled the mixture on generated traffic, but served 77.5% of the workplace's against 81%.
- **A horizon capped in days.** 14 days gained 0.09 / 0.02, and lost on the 60-day `medium` trace; 7 days lost 0.3 on `medium` and 8 points on the workplace. The gain comes from the trace ending on day 10.
- **No gain above 0.06:** an uncertain horizon, a grid twice as fine, a power of the traffic figure, a margin on the source's loss in a transfer.
- **Fast decay of counts** (half-life 69 visits) cost 0.1 on both. Slow decay with an explicit test for abandonment costs 0.01.
- **A coordinate search over 12 constants** gained only 0.08 / 0.10. Three different priors end within 0.5 points of each other, which suggests, but does not prove, that little is left in the prediction.

Not tried: time of day and day of week (generated traffic has no such signal per charger).
