# A tampered charger chose its host's payout

**Found by** a review of the tariffs, by a model. Both forms had expected failures in release 0.5.0.

**How it showed.** A charger quoted the day price, and logged the night's rate and time. For the same debit the books showed twice the energy, and paid the host twice their own rate. A sale that was dated 30 days back became final, at that date's payout and VAT.

**Cause.** A link of a hash chain authorizes only an amount. The rate and the date were the charger's word.

**Fix.** In [ledger format 5](../../decisions/gossip/format-5.md), a payment can be a signature of its amount, rate and minute.

- The log states that once per block, with the offset between the signed minute and the entry's. Voters verify the signature against the logged rate and minute, so they read no clock, and a false entry convicts.
- A wallet signs once it knows a tariff or a host's rate, and a guest's always. It then reveals no link, whatever the charger claims: it refuses a charger of an earlier release. Any other wallet signs if the clocks differ by over a day.
- The office pays no more for a sale than its signed minute gives. The first version dated the sale by that minute, which [let one phone decide](phone-clock-dates-a-sale.md).
- The office's answers and the roster file carry the activation, and the wallet hands it to the charger.

Sales of earlier releases have no signature, so nothing can show which of them were misstated.

**Tests.** `signed_pricing` in the harness and in the office's service; `tests/upgrade/test_format_5.py`. The testbed's forging chargers and phones also alter signed dates.

**Cost.** `medium` with 24 chargers, 6 days, windows of 45 kB and seed 71. The tariffs are 100/75, and 150/112 at every third charger.

| Per session | No tariffs, 0.5.0 | No tariffs | Tariffs, 0.5.0 | Tariffs |
| --- | --- | --- | --- | --- |
| Bytes of operations, which stay | 5.00 | 5.00 | 5.45 | 5.47 |
| Bytes of authorizations, until final | 17.6 | 17.6 | 18.5 | 68.5 |
| kB on all links | 27.7 | 27.6 | 28.7 | 46.6 |
| Time to finality over its limit, p50 / p99 | 1.00 / 1.00 | 1.00 / 1.01 | 1.00 / 1.00 | 1.10 / 1.22 |

A signed payment also costs 48 more units of the write budget.

**Still open.** A link stays valid, so a tampered charger can misstate the sales of an old wallet, of one that has not heard of the activation or of any tariff, and of its host's own. It chooses the date for a phone whose clock is before the founding. [Signing periods](backdated-sale-without-tariffs.md) protect cooperatives without tariffs, and [nothing was found for old wallets](old-wallets-sign-nothing.md).

**Rejected.** Dating the entry itself by the phone: any driver could set an honest validator's clock, from which the office takes its own. The rate in each signed entry, without state: 2 to 8 bytes per session for good. Refusing a phone whose clock differs: a charger without a clock battery could not sell. [The tariffs' decision](../../decisions/credit/tariffs.md#binding-the-logged-rate-to-the-quote) has seven earlier options.
