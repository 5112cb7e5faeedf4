# Tariffs

Credit was energy at one price. A fast charger, a host who pays more for power, and a night rate need other prices. The limits: escrow and caps keep one unit, a cooperative with one price pays no bytes, and two prices with a night rate cost at most one byte per session. [The guide](../docs/tariffs.md) has the rules.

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

`medium` with `--chargers 40 --window-bytes 45000`, seeds 71 and 72, 65,000 contacts each. Every third charger has the second tariff. Prices are by day and by night, in percent of the base price. The top-ups are the same in every run, so higher prices leave drivers with too little credit.

| Tariffs | Bytes per session until final | Of records | Served share |
| --- | --- | --- | --- |
| None | 5.25, 5.26 | 0.69, 0.70 | 97.6%, 97.6% |
| 100/75 and 150/112 | 5.30, 5.35 | 0.71, 0.73 | 94.3%, 93.9% |
| 137/58 and 111/83 | 5.92, 5.94 | 0.72, 0.73 | 92.7%, 92.7% |
| 100/75 and 87/58, seed 71 only | 5.28 | 0.71 | 97.2% |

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

## Limits

- Two connectors with different prices that alternate in one log need a selection for most sessions, which adds about one more byte to them.
- Windows are times of day. There are none for weekdays, and no fee per session or minute.
- A host's rate is checked against prices when it is set, and not when a price is lowered later.
