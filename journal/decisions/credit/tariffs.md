# Tariffs

Credit was energy at one price. A fast charger, a host who pays more for power, and a night rate need other prices. The limits: escrow and caps keep one unit, a cooperative with one price pays no bytes, and two prices with a night rate cost at most one byte per session. [The guide](../../../docs/reference/prices.md) has the rules.

## Decision

A rate is a ratio between a debit and energy. All amounts in the ledger stay credit, so caps, transfers, advances and the evidence against false receipts are unchanged. A charger writes `SelectRate`, which cites the office's record and a rate in it. The selection holds until the next one, or the end of the block of 64 entries.

## Where the rate is written

The bytes of the rejected options are estimates from the entry format.

| Option | Bytes per session | Verdict |
| --- | --- | --- |
| A rate in every payment | About 2 | Over the limit |
| The rate follows from the entry's time | 0 | A charger that has not heard of a change would be billed at a price that the driver never saw |
| The ratio itself, with no citation | 29 bits per change | A restored office could not tell that it lacks a tariff, nor a charger's invention from its own |
| A selection that lasts across blocks | Under 0.1 | It would be part of a log's state, and change the stored and the canonical form for every cooperative |
| Amounts are energy, and readers convert | 0, and exact | Every reader without state would need the rate, including the evidence against a false receipt. A mistake there convicts an honest charger |
| A citation through `SelectEpoch` | 14 per change | The epoch must be selected back for the next deposit |
| **A selection that lasts to the end of the block** | See below | Chosen. The office reads at most 63 earlier entries for a rate |

## Rounding the authorization

A payment is a number of links of a hash chain, and round amounts have short codes.

| Option | Bytes per session | Verdict |
| --- | --- | --- |
| Exact to the watt-hour | About 1.8 | Over the limit |
| Round up to 500 Wh, and return the rest in the close | About 1.6 | A full session needed no amount in its close before. It also authorizes more than the request costs |
| **Round down to 100 Wh** | At most 0.7 | Chosen. The driver gets up to 0.1 kWh of credit's worth less than requested, and sees that before paying |

## Measured

`medium` with `--chargers 40 --window-bytes 45000`, seeds 71 and 72, 65,000 contacts each. Every third charger has the second tariff. Prices are by day and by night, in percent of the base price. With raised top-ups, each driver buys as much more credit as their sessions cost more.

| Tariffs | Top-ups | Bytes per session until final | Of records | Served share |
| --- | --- | --- | --- | --- |
| None | | 5.25, 5.26 | 0.69, 0.70 | 97.6%, 97.6% |
| 100/75 and 150/112 | Unchanged | 5.75, 5.79 | 0.71, 0.72 | 95.1%, 94.9% |
| The same, seed 71 only | Raised by 16% | 5.69 | 0.73 | 97.4% |
| 137/58 and 111/83 | Unchanged | 6.42, 6.40 | 0.71, 0.72 | 93.5%, 93.6% |
| The same | Raised by 25% | 6.29, 6.28 | 0.73, 0.74 | 96.8%, 96.8% |

Round prices cost half a byte. Prices that make almost every amount odd miss the limit of one byte, by 0.02 to 0.17.

The first measurement had 5.30 bytes and 94.3% for the second row, and blamed the top-ups alone. But raised top-ups gave only 96.7%, while the same debits without any tariff gave 97.3%. The simulator had handed the tariff records to founding wallets as allowances, and a wallet with an allowance moves no surplus: 345 transfers instead of 1,198. That hid bytes too. Real wallets were not affected. Of the 2.5 points that remain, 2.3 are top-ups that did not follow the prices, and 0.17 the rounding of the authorization.

Three tariffs, assigned at random to 18,000 chargers, take 7.1 kB of records.

## Other choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whose clock | The charger's selects, and the phone's bounds the price | The phone's: a driver would pick the night. The median of visitors' clocks: a few phones could move it |
| A session across a change | The price of its start | A split: the authorization could not name one price, and a tampered charger would choose the split |
| Daylight saving time | The office expands its zone's offsets for ten years into the record | A time zone database in phones and chargers: their versions would disagree, and the app would grow |
| Records | One for each name, and assignments as a list of ranges or a bitmap. Any subset of 18,000 chargers takes at most 2,253 bytes | One price list: each change would resend all assignments |
| Hosts' rates | Public records that name chargers | Sealed records: an audit that holds no ledger key could not check them. The treasury alone: a restore would lose them |
| The base price changes | The office signs each tariff again | A tariff in percent: a change of the base price would silently change every label |

## Binding the logged rate to the quote

Format 5 has [the last option](../../bugs/0.6.0/signed-rate-and-date.md). The lie gains the difference between two rates' shares of the debit, and without a confirmed loss never more than the cooperative's margin on that sale.

| Option | Bytes per session in the log | Verdict |
| --- | --- | --- |
| One hash chain per rate | 80 per change of a driver's rate | Far over the limit |
| The rate in the number of links, modulo a constant | 0 | A link reveals all earlier ones, so the charger claims the neighbouring rate for 0.1 kWh less |
| An 8-bit MAC of the rate, under a key of the wallet and the office | 1 | Any driver could frame a host with a wrong one, and a charger could omit it as for a phone of release 0.4.0 |
| Pay each debit at the charger's lowest share | 0 | The lie gains nothing, but an honest host with a rate of 0.25 gets 0.125 by night |
| Check the entry's time | 0 | A tampered charger can hold its entries back until the night, and no entry names the connector |
| The receipt signs the rate, and a false one convicts | 0 | We first took this for the best. But the receipt follows the payment, so a tampered charger signs the rate that it logs. The phone can detect that, but has no proof. A phone of release 0.4.0 cannot decode such a receipt |
| The charger signs the quote | 0 | A link names no quote, so a driver could frame a host with the quote of an aborted purchase |
| The driver signs each payment with its rate | 64, until the entry is final | The only option here that proves the agreed rate. Chosen: a signature is an authorization, and final entries travel without those |

## Losses, and sales that change their host

A host's rate was compared with the prices only when it was set, and only for its start. Now every command that changes a price drafts its records, applies them to a copy of the directory, and compares each charger's loss before and after, at every scheduled time. Only a loss that grows needs confirmation. Refusing every loss would have made one confirmed loss block all later changes.

| `takes_earnings` and the rate | Verdict |
| --- | --- |
| Book the difference as a payout correction | Rejected. Sales that are not final yet would keep the wrong rate, and a restore would lose the correction |
| Change the terms in the treasury alone | Rejected. The payout audit would report them, because the signed records say otherwise |
| **Sign the rates again, from the start of the moved tenure** | Chosen. The import compares each charger's hosts over time, before and after, so `first_entry` needs no rule of its own. The records start after the last sale of a closed period, which keeps its audit valid |

The records select sales by date. So the office [signs them again](../../bugs/books.md#a-sale-that-a-reading-moved-was-paid-at-the-other-hosts-rate) when it books a sale that a reading moves. A host's audit at their charger reports a wrong rate until the new record arrives there. The host's file could carry it, but then the office could pay by a record that it never publishes.

## Limits

- Two connectors with different prices that alternate in one log need a selection for most sessions, which adds about one more byte to them.
- Windows are times of day. There are none for weekdays, and no fee per session or minute.

## Review

A second model read the code and the tests. No existing assertion had changed, and the new tests are strict. These rules were wrong, and each has a test now.

| Was | Consequence | Rule |
| --- | --- | --- |
| A limit in money compared only the price | A charger could cite the same price under a scheduled lower base price, and take more credit | The phone restates the rate at its own base price |
| A successor inherited its predecessor's later records too | A former host's new rate was paid to the next host | It inherits what was signed before its enrolment |
| The standard price was plausible at any hour | A charger could log it during a more expensive window, with true dates | Only if its log reports a clock from before the founding |
| Such a clock selected the version at the signing time | Scheduled prices never began, and an honest host's payout was withheld | The entry's date selects the version |
| A base price could change during a hold | New credit was spent at the old ratio, above the shown price | Refused, unless it repeats a lost change |
| A corrected payee was a new host | Fixing a typing error ended the host's rate | A renamed host keeps it |
| An import ignored the exported column `from` | A scheduled change applied at once | The row is refused |
