# What the app says about sessions and credit

**Decision.** Screens are functions of the stored wallet. The wallet stores each session's last reading with its time, and computes one `Schedule` from which both the outlooks and the orders are read.

## The problem

Two kinds of fault had one cause: a text was computed apart from the state that it described.

- The payment form moved to the receipt only when its own call returned. A link that dropped between the receipt and the account report left a stored receipt behind a fresh form (A1). Readings lived in the page's memory, so after a reload every open session read "Charging" for 24 hours (A6).
- `assess_plan` judged each stop alone, while `placement` chose orders by other rules: a flag fixed when the stop was planned, no request if a source was likely to be visited soon, and no order without a purchase after 3 days (A8). Naming usual chargers only added visits to the forecast (A7).

## Sessions

| Option | Result |
| --- | --- |
| Catch the error in the form, and look for a new receipt | Covers a cut, not a reload |
| Readings in the app's profile | A second transaction after the wallet's, so a reload can fall between them |
| Readings in the wallet (chosen) | Written with the receipt or the report. Needs wallet format 3 |

Only "this receipt has been on screen" is in the profile: losing it shows a receipt once more. A stop is stored before it leaves, so the screen can tell "not sent", "not confirmed" and "accepted" apart. The results of orders were saved only with the report that follows them; they are now saved at once.

## Planned stops

| Option | Result |
| --- | --- |
| Teach `assess_plan` the rules of `placement` | Two copies again |
| Run `placement` for an imagined contact, and describe that | Its answer depends on the charger, so no text is true for "any charger" |
| Fund stops in the wallet, and leave only surplus to `placement` (chosen) | A stop is sent from any charger. It may cost a request (94 bytes) where waiting could have allowed a direct transfer (16 bytes) |

On `small`, seed 2, one run each, the served share is 96.6% (planned stops 88.2%) before and after, and the bytes per contact differ by one.

A stop that cannot be met takes no credit from one that can. A draft let the earlier of two stops at one charger claim the credit there even if it was unfunded, since it would use that credit first. The later stop would then order its amount again and again, until all credit had left.

The balance counts a transfer as arrived once it is due. A stop does not: "ready there" needs a report.

## Usual chargers

Deleting a removed charger's visits is not enough, because the forecast gives every charger of a used valley a share. So the wallet remembers the removed and the added chargers, and derives the transfers at each contact; a lost order is thus repeated. Two wrong guesses:

- An added charger stayed "added" until a purchase there. A test showed that a trip which drained it then caused a 14.7 kWh refill that nobody had asked for. It now gets its share once.
- A purchase at a removed charger readmitted it. That is the likeliest next contact, and it cancelled the move that the app had just announced.

The office does not know the usual chargers. Credit that it places by itself can still land at a removed one; the wallet then announces and orders another move.

## Amounts

Chromium's number input drops a comma in an English locale, so "12,5" became 125 (A2). Parsing by locale would fail the driver whose keyboard and language differ. No amount reaches 1,000 kWh, so the app takes every separator as a decimal one, and rejects all else with the text that was typed.
