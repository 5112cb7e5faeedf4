# Sending each valley's statements with its entries

**Decision.** Superseded by [the order of a download](download-order.md) and [the uploads for quiet chargers](quiet-chargers.md). This prototype helped cut contacts, and did nothing for quiet chargers.

## Where the hours go

Median hours until a charger reaches each stage, on seed 1, before the changes of [fewer-bytes.md](fewer-bytes.md).

| Chargers | Entry held | 51 statements held | Those verifiable | Final |
| --- | --- | --- | --- | --- |
| `low-traffic`, busy | 25 | 45 | 46 | 46 |
| `low-traffic`, under one visit a day | 114 | 123 | 147 | 148 |
| 900 chargers, a quarter of the window | 37 | 61 | 65 | 65 |
| The same, an eighth | 61 | 117 | 124 | 124 |

A quiet charger's visitors hold the data, and its uploads are full: 163 kB of entries, 76 of records and 38 of statements. At 0.6 visits a day it can take 190 kB a day, and the ledger grows by 270.
Only fewer bytes help there. With short windows everywhere, the statements' crossing costs the most.

## The prototype

Both directions send valley by valley, statements first, so that a transfer that ends early completes some valleys. Downloads order the valleys so that consecutive ones share validators.
Uploads start with the charger's own valley. Hours at p50 / p99 on seed 11, one run each:

| Workload | Without | With |
| --- | --- | --- |
| `medium` | 44.1 / 65.5 | 44.2 / 65.8 |
| `medium`, 7 days, a quarter of the window | 88.5 / 165 | 86.9 / 158 |
| `medium --cut-contacts` | 66.8 / 118 | 62.2 / 105 |
| `medium --shorten-windows` | 58.4 / 95.4 | 57.0 / 94.7 |
| `low-traffic --allowance-days 3` | 44.2 / 173 | 44.5 / 174 |
