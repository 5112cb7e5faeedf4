# The rescue allowance

**Decision.** An advance is a loan into the escrow, within a cap that the office signs. The repayment orders of this entry gave way to [settlement by the
office](settling-advances.md), and the equal caps to [a plan](allowance-plan.md).

**Problem.** With escrow alone the wallet serves about 85% of `uneven`, and even true probabilities would give 89% ([`credit-placement.md`](credit-placement.md)). The target was 99%, with no driver over their cap, a loss that the office has signed for, and no change for a cooperative that signs nothing.

**Method.** `cowbridge sim --allowance-wh`, one run per figure, 32-core AMD EPYC, shared. "Narrow" is `uneven` with 60 chargers and a 67 kB window; "wide" is the same with 333 kB. `docs/reference/allowance.md` has the current figures. Those here come from earlier versions, and compare only within a table.

## Chosen design

An advance is a loan into the escrow, spent by the payment in the same operation. Any credit that reaches the account repays it first, without an operation of its own. Close, deposit and transfer thus need no new rule, undelivered energy cancels itself, and the office's books balance unchanged: an advance is a negative debit and a repayment a positive one.

Without an allowance, `ledger.csv` and `plug_ins.csv` (all byte counts, without the wall times) of wide, seed 1, were identical before and after the change. The wallet file and the snapshot grew by a few empty fields.

Considered and not built:

- **An explicit repayment operation.** Between a close and that operation the driver could transfer the cooperative's credit away, which takes a further rule to prevent.
- **Cumulative repayment orders per source and creditor.** They would survive reordering, but need state for every (driver, source, creditor) in every replica. Ordinary orders can be voided by a later one, so the wallet avoids sources with an order under way, hands its orders over before it spends at their source, and signs again after 9 days.
- **Signing again at contacts without a purchase.** It would clear more debts, but keeps writing entries during a drain, after which replicas could differ at the end. What is left shows as outstanding instead.

## Each choice's own effect

Narrow, seed 1, a mean cap of 250 kWh. The first row was the first design: caps mostly in proportion to traffic (20% of the total divided equally), collection 12 h after the transfer's finality, 150 kWh per driver.

| Variant | Served, % | Finality, p50 / p99, h |
| --- | --- | --- |
| First design | 98.45 | 66.9 / 125.3 |
| **Collect at once** | 98.75 | 67.6 / 117.2 |
| **Equal caps** | 99.09 | 67.7 / 144.4 |
| 50 kWh per driver | 98.16 | 66.7 / 125.5 |

Two guesses were wrong.

- **The delay before a collection.** An entry that cites a transfer stalls its log at voters where that transfer is not final, so waiting seemed prudent. On wide, finality was 51.1 / 71.2 h with and without the delay, the same as with no allowance, and the delay cost 0.24 points of service by tying up the cap. Removed.
- **Caps by traffic.** Equal caps served more for the same total, on seed 2 as well (both changes together: 95.3 to 95.9% at 100 kWh, 98.2 to 99.1% at 250). Probably a wallet already funds the busy chargers, and shortfalls are spread more evenly than sessions. This was not compared at 300 chargers with a cap that binds.

## The cost is bytes

On wide, seed 1, 5,189 advances took the ledger from 1.08 to 1.99 MB of operations and authorizations: about 170 B each, for the request, the transfer and its signature. With a wide window finality did not move. With a narrow one the median rose by 14 h. A cap that is too small is no cheaper per point of service.

| 300 chargers, seed 2, first design | Mean cap, kWh | Served, % | Finality (limit), h | Outstanding of signed, kWh | Checks |
| --- | --- | --- | --- | --- | --- |
| `uneven`, before the carry policy was tuned | 1,500 | 99.19 | 81 / 255 (68 / 89) | 52 of 450,000 | passed |
| `medium-faults` | 500 | 98.72 | 92 / 118 (78 / 98) | 494 of 150,000; cheating drivers 19 | passed |

On `uneven`, 0.74 of the 0.81 points that stayed unserved fell on the first day, while the record was spreading from the office.

Not tried: repaying from the next top-up instead of by an order (5 B, but nothing binds a driver to top up); ordering more than the advance, so that the next visit needs none; putting the first allowance into the genesis file.
