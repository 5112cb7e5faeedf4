# Orders whose result the wallet never gets

**Decision.** The wallet stores an order before it leaves, and the next contact with any charger repeats that same signed order. A request that replaces an abandoned one reuses its nonce.

## Problem

A model's review cut contacts at every 40th byte, and delayed requests by 11 days (`crates/testing/harness/tests/harness/trips.rs`).

| Case | Planned | Arrived before | Now |
| --- | --- | --- | --- |
| The contact ends between an order and its result | 20 kWh | 40 kWh | 20 kWh |
| An overdue request is replaced by one to the same source | 30 kWh | 50 kWh, all of the source | 30 kWh |
| It is replaced by a transfer from another source | 30 kWh | Not measured | 60 kWh |

## Options

- **Count an unanswered order as travelling.** If it never arrived, the card would say "on its way" for 136 h. Rejected without a trial.
- **Repeat it.** An order is single-use, so this is safe. The app says meanwhile that the credit may not have left. Chosen.
- **A fresh nonce for a replacement request.** Both are executed. A reused nonce is over 3 days old, so the request waits for any driver's purchase at its source; most contacts there are purchases. The effect on the served share was not measured.
- **No other source while a request is open.** That would end the last row, but a source that is cut off would leave the driver without credit on the trip. Surplus credit at the stop is the smaller harm, so the last row stays.

The wallet keeps only its last nonce per source. Of several abandoned requests to one source, only the last is excluded.
