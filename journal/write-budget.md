# Bounding a flood without a clock

**Problem.** A tampered charger with one colluding driver can sign valid entries for ever: pay 100 Wh, close with nothing delivered, repeat. Every charger must fetch, store and finalize them. Fair sharing of the window protects other logs in each contact, but not the disks, and ledgers never become equal while the flood lasts.

| Option | Verdict (on paper) |
| --- | --- |
| Voters take at most R entries a day per log | The busiest honest charger writes about 2,000 a day, so R is at least 4,000: 120 kB a day per flooder, for ever. A flooder at ten times R builds a backlog that no drain clears. |
| Validity bounds bytes by the entries' own timestamps | The flooder writes future times. Refusing those would stall an honest charger whose clock is 30 days fast. |
| The office retires flooders | Needs a judgement, and days. Still possible. |
| A budget that only delivered energy and deposits refill | Chosen. It is a function of the log's prefix, so exceeding it is a proof. |

**Choosing the rates.** At 1 unit per 16 Wh, a payment of 32 units breaks even at 512 Wh, and a charger with small sessions would stop selling. At 1 per 4 Wh it breaks even at 128 Wh; a flooder can then write about 30 times its honest traffic, which is what the busiest honest charger writes anyway.

**The new attack that it opens.** A driver can drain an honest charger's budget with 4,096 empty sessions. So below half of the budget a charger gives each account 16 writes a day, and one ordinary 4 kWh session earns 1,000 units back.

**Not solved.** A charger whose station delivers nothing for 4,096 paid sessions in a row stops selling until a deposit earns it some budget. Nobody has a record that refills it.
