# Colluding accounts can use up a charger's write budget

**Status.** Open. `colluding_accounts_cannot_exhaust_the_write_budget` shows it with 600 accounts. The options below were examined on paper only.

**No admission rule at the charger can fix it.** A first session costs at least 128 units when it is written, and earns them back only by what is then delivered.
Before the payment, a colluder's first visit and an honest one are the same messages. A rule that always admits the honest driver therefore admits each colluder once,
and 65,536 units end after some 512 of them. The present rule, a limit on each account's deficit, is within a small factor of that.

| Option | Verdict |
| --- | --- |
| Keep a last reserve for drivers who have bought energy here | Refuses newcomers, and some 30 colluders with one small real session each use up 4,096 units |
| Bill an empty session what it costs the budget | Bills energy that was not delivered |
| Refill with time | A tampered charger chooses its dates, and could then flood every charger's storage |
| An office record that refills one log | Works, with a treasurer's decision. It is a new validity rule, so it needs the next ledger format and its activation |

Until then the office can replace the charger, which starts a new log, and block the accounts, which the ledger names.
