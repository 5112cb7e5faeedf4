# Sizing rescue allowances

**Decision.** The treasurer names a served share, and a model finds the smallest total that serves it. The office divides the total into caps by each charger's visitors, and refits them daily in small steps. Where a cap is nearly full, it repays checked advances from the reserve, and its answers carry other drivers' repayments.

**Problem.** `rural` served 97% with ten days of sales, and 89% with three and phones online every other day. A trace of every offer (seed 1, 80 chargers) showed one cause: a full cap. The driver limit refused 0.01% and the driver's credit nothing. 29% of the demand needs an advance, which stayed on its cap for 10 to 17 days without internet and 7 to 12 with it.

All figures are `cowbridge sim`, one run each. The total bounds the loss in every variant.

## Caps

`rural` 1 with 80 chargers, no internet, 7 days of sales (18.8 MWh).

| First caps | Unassigned | Daily fitting | Served, % |
| --- | --- | --- | --- |
| Sales^0.75 | 10% | Double at 60% owed, lower by 30% | 96.5 |
| Sales^0.75 | 0 | None | 97.2 |
| Visitors^0.5 | 0 | None | 98.1 |
| **Visitors^0.5** | 3% | Raise by 25% at 85% owed, lower by 10% | 97.9 |

- *Visitors* is the sum of each driver's mean session at the charger. In logarithms, it predicts the advances with a residual of 0.27; sales leave 0.31.
- The earlier fitting chased noise: a quiet charger's debts pass 60% by chance. No fitting is best here, but new chargers and years of drift need it.
- On `roaming-fraud` 1 (40 chargers, 8 days), half a day of sales serves 94.6% instead of 94.0%, with the exponent 0.5 or 0.7. The cheats' loss is then 288 instead of 267 kWh, because the caps bind less. With three days it is 289 kWh before and after.
- Seeds 2 / 3 / 4 (30 chargers) confirm that. With three days the loss is 81.2 / 42.6 / 23.6 kWh before and after. With half a day it goes from 72.3 / 36.5 / 23.6 to 83.6 / 33.2 / 23.6, while 97.2 / 95.1 / 97.1% are served instead of 96.2 / 94.7 / 96.3%. A charger cannot tell a cheat from an honest visitor, so caps that refuse fewer first visits lend to both.

## Freeing the cap

| Step | Workload | Served, % |
| --- | --- | --- |
| Answers carry repayments that the office can see, and the charger deposits them before its offer | `rural` 1, 80 chargers, online, 3 days | 92.1 before and after: without a reserve, hardly any repayment exists |
| That, the caps above, and wallets that repay from their reserve | The same | 98.9 |
| Answers to offline wallets carry the valley's last top-ups | `rural` 1, no internet, 10 days | 98.4 before (over the first 80 of 84 days), 98.8 after |
| The office repays a checked advance that any phone brings | The model only: `rural` 1, online, 3 days | 97.3 before, 98.0 after |

With all steps, `rural` 51 / 52 / 53 without internet serves 98.7 / 99.0 / 99.2% with ten days (highest caps: 100.7 / 102.1 / 103.6 MWh). Online with three days and 80 chargers, those seeds serve 99.3 / 99.2 / 99.5% (10.1 / 10.5 / 10.0 MWh); the model expects 99.1 / 98.9 / 98.9%. With 300 chargers it expects 98.2%, which was not measured.

In the model, a reserve that never runs out would serve 99.3% instead of 98.4% online. A larger reserve does not buy that: a minimum of 2, 3 or 4 sessions instead of 1.1 serves 98.4, 98.2 and 97.7%, because the chargers then hold less.

## The expected served share

A simulation takes minutes and is absent from the product build. The model takes under a second per total on `rural`, and the search needs seven.

The first model trained on half of the past sessions, replayed the rest, and freed a cap one day after the top-up. That is shorter than one top-up interval on `rural`, and it reported its ceiling of 99% for a measured 97%. The present one continues the sessions for twelve weeks, and passes grants from phone to charger.

| How the sessions continue | 80 chargers, no internet: no allowance / 3 / 7 days, % |
| --- | --- |
| `sim`, before answers carried top-ups | 76.6 / 89.0 / 97.8 |
| Chance visits go to any charger of a single visit | 85.2 / 95.2 / 99.5 |
| To one that the driver has not used. Quiet chargers get too many | 79.2 / 90.1 / 97.1 |
| Each single visit is drawn once per round; answers carry top-ups | 79.9 / 91.4 / 98.5 |
| The same with modified Kneser-Ney discounts | 72.7 / 84.9 / 94.6 |
| The same with 1.2 times the plain discount | 78.2 / 90.1 / 98.0 |
| **With 1.1 times** | 79.0 / 90.6 / 98.1 |

The factor, and a top-up at 40% of its size, were chosen on seed 1. On `rural` 51 / 52 / 53 with ten days, the model expects 98.5 / 98.8 / 98.8%, within 0.4 points. Far below 99% it is 1 to 2.5 points too high. It knows of no newcomers, moves or cheats: on `roaming` it expects 80% without an allowance, where `sim` serves 75%. The ledger holds only sessions that were served, so an estimate from it is too high until an allowance is in force; the command says so.

## Cheating drivers at the workload's own size

On `roaming-fraud` 5 with `--allowance-days 3`, the mean loss per cheating driver is 81.5 kWh, against 80.2 kWh with release 0.4.0. The sum of the highest caps is 417 against 399 MWh.
Both serve 100%. The loss was meant not to rise; this is one run, and nothing was tried against it.
