# Credit moves only when and where the driver expects it

**Decision.** A contact that asks for a report or a stop carries no orders, unless it is a purchase. A purchase orders after the payment. A refused one orders nothing beside credit, and elsewhere only surplus. Surplus goes only to chargers that the driver has named or visited, from the second purchase on. Each contact returns the transfers that it has started.

**Problem.** A model that tested the app found that opening the payment form sent all credit to a new usual charger, so that the payment was refused. A purchase of 0.5 kWh sent 24.8 kWh to a charger that the driver had never heard of. The guard against moving credit after one purchase counted a named charger as eight visits.

| Option | Result |
| --- | --- |
| Omit orders in the app only | Rejected: `phone session` and native apps had the same fault |
| Never order without a purchase | Rejected: a driver who needs no energy could not fund a trip |
| A refusal without credit carries all orders | Rejected after a test in the browser: a driver who had changed the usual charger was refused at a third one, and that contact ordered 114 of 150 kWh away from the charger that could still have sold them |
| Familiar destinations only | Chosen. The model had rarely used others for drivers with a history |

Served share, `cowbridge sim` with seed 5, one deterministic run each:

| Scenario | Release 0.4.0 | Now |
| --- | --- | --- |
| `small` | 96.535% | 96.535% |
| `medium` | 94.654% | 94.654% |
| `roaming --chargers 60 --window-bytes 67000` | 80.366% | 80.347% |

Holding back planned and relocated credit at a refusal, by itself: `small` is unchanged; `roaming` goes from 80.345% to 80.330% overall, and from 79.71% to 80.29% at planned stops (scenario seed 5, one run each).

Top-ups still go partly to unvisited chargers of the driver's valley; the app says so.

**Changing back.** Credit that had just arrived at a removed charger was shown as about to move, but counted as in transit in the confirmed view for 100 hours, so that nothing was ordered. One report of the arrival now suffices, up to the confirmed amount in transit: a false one only causes a request that moves nothing. Other credit with a single witness is shown without a date. A first version listed it in a notice of its own, which announced less than the next exchange at its source then moved.

**Replaced credit.** Keeping a row's `is_stopped` would not have helped against a charger that calls its void transfer final. The wallet instead deducts from a replaced charger's outgoing transfers whatever its row lacks of the cancelled amount.
