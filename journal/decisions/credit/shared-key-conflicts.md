# Two phones that move the same credit

**Decision.** A wallet stops filling or emptying a charger once a foreign order has twice followed its own, and a stop there is then `Contested`. Two chargers must report that order. The fault tests fail if their drain does not settle, or leaves credit in transit.

## The problem

`check_finality_is_permanent` failed in about one run of four: "an export had other final rows in log=C0". Another run ended with 8.4 kWh in transit, and the balance check was changed to allow that.

Both had one cause, and no entry was ever reversed. A wallet and its clone had planned stops that needed more credit than the driver had. To each, the credit at the other's stop was spare, so they took it from each other at every contact. The drain gave up after 20 rounds without a message. The last ledger of C0 was then an entry or two shorter than the one that the next charger exported, and the check called a missing row a different one. With seed 1, 6 of 12 runs never settled.

For a household that shares a key, both phones said "expected", and the credit was in transit nearly all the time. Stops end within 14 days; opposite changes of the usual chargers never did.

Wrong guesses: a reversal, a stalled log, final entries that wait for a citation, and an export by the forked charger. The rows that the last rounds had added, all transfers of one driver, ruled them out.

## Options

| Option | Result |
| --- | --- |
| Cancel all stops before the drain | Hides the fault from the test, and leaves it to the drivers |
| Order only at purchases | On paper: the drain settles, but two phones that are in use go on |
| Treat a foreign incoming transfer as another phone's stop | On paper: the most exact, but a phone that first meets the credit in its destination's offer never sees the transfer |
| Limit the orders per stop | On paper: it also stops a single phone whose requests were lost |
| Count foreign orders in the confirmed rows | Built. A row whose incoming transfers change at every contact is never confirmed: opposite usual chargers, and seed 132 of the random test, never settled |
| **Count foreign nonces that two chargers report** | 600 of 600 random seeds settle. A wallet without a second phone orders what it did before |

One retry is allowed, because a phone may draw from the other's stop although there is enough credit elsewhere.

## The drain

Equal final ledgers do not exclude an order in the last round, whose entry is not final yet. The drain now also compares the number of entries that each charger holds.
