# Bounding a flood without a clock

**Decision.** A log has a write budget that only delivered energy and deposits refill, so a flood beyond it is a proof.

**Problem.** A tampered charger with one colluding driver can sign valid entries for ever: pay 100 Wh, close with nothing delivered, repeat. Every charger must fetch, store and finalize them. Fair sharing of the window protects other logs in each contact, but not the disks, and ledgers never become equal while the flood lasts.

| Option | Verdict (on paper) |
| --- | --- |
| Voters take at most R entries a day per log | The busiest honest charger writes about 2,000 a day, so R is at least 4,000: 120 kB a day per flooder, for ever. A flooder at ten times R builds a backlog that no drain clears. |
| Validity bounds bytes by the entries' own timestamps | The flooder writes future times. Refusing those would stall an honest charger whose clock is 30 days fast. |
| The office retires flooders | Needs a judgement, and days. Still possible. |
| A budget that only delivered energy and deposits refill | Chosen. It is a function of the log's prefix, so exceeding it is a proof. |

**Choosing the rates.** At 1 unit per 16 Wh, a payment of 32 units breaks even at 512 Wh, and a charger with small sessions would stop selling. At 1 per 4 Wh it breaks even at 128 Wh; a flooder can then write about 30 times its honest traffic, which is what the busiest honest charger writes anyway.

**The new attack that it opens.** A driver can drain an honest charger's budget with 4,096 empty sessions. So below half of the budget a charger gives each account 16 writes a day, and one ordinary 4 kWh session earns 1,000 units back.

**Not solved.** A charger whose station delivers nothing for 2,048 paid sessions in a row stops selling until a deposit earns it some budget. Nobody has a record that refills it.

## The rates were too generous

The choice above considered only small sessions. One of 20 kWh earned 5,000 units, which paid for 48 flood entries of 89 bytes. So a session now earns at most 320, and the capacity is 65,536 instead of 131,072. Replaying the costs over the final ledger of `medium-faults` seed 1, with 320 for every close, no honest log was ever more than 576 units below the capacity. That was without a rescue allowance, whose requests cost more.

Smaller earnings make the attack with empty sessions cheaper, so the daily limit per account now falls with the budget, from 16 to 2.

`cowbridge sim` on `medium-faults` seed 1, one run each. It has one flooder that stays within the budget and one that exceeds it. A temporary probe counted the bytes of segments per log at honest chargers. Each later column also includes changes to the encoding, and the last one changes to the carry policy and to credit placement.

| | Before | Earnings capped, relay ends at an invalid entry | Capacity halved too |
| --- | --- | --- | --- |
| Final requests in the log within the budget | 3,749 | 2,030 | 1,409 |
| That log's share of downloaded / uploaded segments | 4.9% / 4.4% | 3.1% / 2.8% | Not measured |
| The convicted flooder's share | 1.8% / 1.5% | 2.0% / 1.7% | Not measured |
| Logs with forged debits | 0.3% / 0.3% | 0.2% / 1.7% | Not measured |
| Evidence, share of all bytes down / up | 1.1% / 4.5% | 1.1% / 4.5% | 1.3% / 4.7% |
| Flooder's conviction, from the first charger to the median / the last | 48 / 119 h | 47 / 119 h | 30 / 92 h |

- **Attempts are not bytes.** The flooders wrote about 70,000 entries in each run. Nearly all follow the invalid one and never leave the flooder.
- **A wrong guess:** that entries after the invalid one were the waste. Each charger received about 112 kB of the convicted log, which is the initial budget. Ending the relay at the invalid entry gained nothing here; it bounds the case in which one phone delivers thousands of entries at once. The uploads of logs with forged debits rose in that run. The cause was not traced; stripped entries that chargers refuse repeatedly are likely.
- **Accusations keep their whole block,** because its entries before the invalid one help the next charger confirm it. Confirming also needs every record and final transfer that the prefix cites, so a charger that lags cannot convict before it has caught up with those.

## A daily limit only delays the drain

Two accounts with two writes a day each, every one opening a channel, cost 512 units a day. A charger with one small sale a day earns less, and stopped selling on day 38. Any limit that time resets has this fault.

| Option | Verdict |
| --- | --- |
| A minimum charge per session | Bills energy that was not delivered |
| An office record that refills the budget | A new operation, and every flooder gets the same refill |
| **A deficit per driver:** what their operations have cost beyond what they have earned since | Chosen. It is a function of the own log, so a restart does not reset it either |

Below half of the budget, a driver may pay only with a deficit of at most 1/128 of what is left, or with a new deposit. An account can then take at most 392 units, so the other half takes more than 80 paying members. The deficits are computed by one replay of the own log, and only once the budget is low.

With one threshold for both, a driver who had flooded a charger with orders could no longer pay there. Orders are therefore limited from 5/8 of the budget on. One driver could also hold all 1,024 open sessions, and may now hold 64.

The earlier test of this attack required the budget not to fall below the level that orders had left, about 16,400. Orders now leave about 40,900 and empty sessions 33,000, so it requires half of the capacity less 1,000, which is the higher floor.
