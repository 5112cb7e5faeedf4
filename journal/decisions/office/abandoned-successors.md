# An abandoned successor holds no credit

**Decision.** The successor of a cancelled replacement fails `Destinations::can_hold_credit`, which every grant passes, until it has
signed something. Credit that is meant for it goes to its predecessor. If it holds credit, the office schedules its retirement
with the usual 30 days, and cancels that once it signs.

## Problem

Two predicates decided where credit may go, and the choice of a replacement grant's destination used the weaker one. The successor inherits its
site's traffic and has the highest index, so it won the tie and got 50 kWh. Credit that had reached it before the cancellation stayed for
good, because only the successor could have signed a transfer.

## Options for the credit that is there

| Option | Result |
| --- | --- |
| Name it in the output and in an alarm | The member still waits for a clerk |
| Retire the successor with the cancellation | Misses transfers that arrive later, and cancellations made with 0.4.0. It also retires a machine that is to be installed elsewhere |
| Retire it without a grace period | It may be installed and selling offline |
| **A duty that schedules the retirement while it holds credit** | Chosen |

Wallets still see it as not installed rather than retiring, so a driver who has met the running machine can move credit there.
