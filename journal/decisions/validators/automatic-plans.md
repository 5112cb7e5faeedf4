# Plans without a treasurer

**Decision.** A duty publishes a plan for lost slack, for more tolerance, for a valley that has borrowed its set, and for a gain in speed of 3%. Its planner
lets coordinates or traffic order whole valleys, and ranks the chargers of a valley by their distinct drivers. The rules are in
[the manual](../../../docs/reference/validator-plans.md#automatic-plans).

**Problem.** Without a history all valleys shared one blind set until a treasurer published. A retirement could block a set for good (P3). `publish` refused on days 7
to 10, because it always cut off the last four days (P5).

## The planner

The search of [`regional-plan.md`](regional-plan.md) trusts its input. Three accomplices who claim to tour 32 quiet liars every two hours put more than 16 of them into a set.
A driver counts once per charger and must authorize a payment, so a rank by distinct drivers costs the liars one member per step. That planner chose none of the 32.
Liars with as many accomplices as a busy charger has customers still get in.

That left the order of valleys open to attack. Two distant valleys of liars and 12 accomplices, with eight sessions a day each, put 24 liars into a set. Hours p50 / p99 of
the limit, seed 1, by the valleys among which the delays may choose:

| Valleys | `medium` | `full`, 4 days | |
| --- | --- | --- | --- |
| All | 43.9 / 66.4 | 45.3 / 65.2 | |
| No delays; shortest paths by distinct drivers per road | 44.6 / 67.6 | | A road of `medium` has only 25 to 40 drivers, so ten accomplices are a road |
| The 7 nearest by those paths | 43.9 / 66.4 | | The same |
| The 8 nearest by coordinates | 44.2 / 67.0 | 45.5 / 66.0 | |
| 10 | 44.0 / 66.4 | 45.4 / 66.0 | |
| **12, twice those of a set** | 43.9 / 66.4 | 45.3 / 65.2 | Holds against any number of accomplices. Two lying valleys among the 12 still get in |

`cowbridge limit`, seed 1, hours p50 / p99, sets of 43 of 69:

| Plan | `medium` | `full` | Validators in `full` |
| --- | --- | --- | --- |
| One blind set, as before | 55.6 / 78.0 | 66.5 / 83.3 | 69 |
| **Valleys by coordinates** | 46.5 / 69.8 | 49.6 / 73.4 | 480 |
| **Valleys by the median delay of their votes** | 43.9 / 66.4 | 45.7 / 65.7 | 485 |
| The search | 43.8 / 65.7 | 45.6 / 65.2 | 550 |

Every set takes the same 12 chargers of a valley, which keeps the validators few. Planning `full` took 18 s on six threads of a loaded machine.

## The threshold

Over the 56 valleys of both scenarios, the estimated time under the new set was 0.78 to 0.96 of that under the coordinates' set, and 0.999 to 1.024 of that under
the searched one. 0.97 separates them.

`cowbridge sim` on `medium --days 28`, seed 1, one run each, by the week of the payment:

| | Week 1 | Week 2 | Week 3 | Week 4 | Plans |
| --- | --- | --- | --- | --- | --- |
| Without `history.csv` | 46.6 / 68.3 | 47.3 / 75.4 | 45.5 / 66.7 | 45.6 / 68.1 | One per valley, on day 11 |
| With it | 44.4 / 65.3 | 43.3 / 64.1 | 44.4 / 64.8 | 44.1 / 64.8 | None |

The last week's ratio is 1.032 / 1.051, or 1.031 / 1.050 on the 51 payments that both runs have. A week has only 23 to 64 sampled payments, so its p99 is that of one or two. Wallets without a history place credit badly:
that run served 58% of the demand against 95%, so it also had less to carry.

The switch raised the mean of week 2 by about 3 h, or 21 h for one day's sales. A gain of 3% repays that in 16 days. So a plan stands for 28 days against a faster one.

## The first search waits for two weeks of sessions

Seed 11 missed the target for the last week, with 1.045 / 1.089. The slow valleys shared one set. Wallets without a history were served 26% of their first week's demand, mostly in the three valleys
that held their credit, and a refused stop leaves no session. So the plan of day 11 rested on distorted traffic, and then stood for 28 days. `limit` under the plan made from each input:

| Input | Hours |
| --- | --- |
| The first week's sessions | 45.6 / 68.6 |
| **Two weeks of sessions** | 44.7 / 67.2 |
| All stops of the first week, which the office cannot know | 44.6 / 67.2 |

| `sim`, seed 11 | Week 1 | Week 2 | Week 3 | Week 4 |
| --- | --- | --- | --- | --- |
| Without `history.csv`, first search on day 11 | 46.9 / 70.2 | 48.2 / 74.0 | 47.6 / 71.2 | 46.8 / 72.0 |
| **On day 18** | 46.9 / 70.1 | 47.3 / 70.9 | 48.1 / 74.9 | 44.8 / 66.6 |
| With it | 45.1 / 68.5 | 45.1 / 68.7 | 45.0 / 66.7 | 44.8 / 66.0 |

The change was chosen on this seed, and no other has been run with it. Week 3 now pays for the switch. The served share is [another matter](../credit/credit-placement.md#a-wallet-that-knows-nothing).

Seed 11 decided that day. On seed 12, which nothing was tuned on, week 1 took 48.9 / 73.1 h, and week 4 took 1.02 / 1.03 times the run with a history.
The week of the switch had a p99 of 94.6 h, against 74.9 h on seed 11.

## What plans leave behind

- Former validators stop signing once a plan is closed and handed over. Interest in them lasts 180 days, at a few bytes per summary each.
- A retired log never switches, so it kept every plan since its own in each tally. Chargers now drop those while all that they hold of it is final. The office keeps them
  for replacements. A convicted log that is not retired, or not final throughout, still keeps them everywhere.
- A silent charger keeps earlier plans open, since the office forces no closure. Speed alone adds no fourth open plan.
