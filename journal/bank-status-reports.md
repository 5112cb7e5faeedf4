# All status reports on a transfer count together

**Decision.** Each report's status is stored per transfer, and `StatusKind::prove_rejection` is a function of that set. A
settlement overrides every rejection. An acceptance overrides a rejection without a specific ISO reason. A reason that is only
text, proprietary or a duplicate code never makes a transfer payable. If a report lists transfers, only those count. A missed
rejection delays a payment, but a wrong one doubles it.

**Problem.** pain.002 does not say which upload of a file it answers. Release 0.4.0 read only `Rsn/Cd` and stored no
acceptance, so `ACSC` followed by `RJCT` with `Prtry` = `DU01`, or with `NARR`, paid 900 twice. Before that, one duplicate code
hid the rejections of other transfers, because reasons were collected from the whole report.

| Option | Result |
| --- | --- |
| Search texts for "duplicate" | Fails in each other language |
| Let the newest report win | The refusal of a second upload is the newest |
| Let any acceptance override any rejection | `ACCP`, then `RJCT` for lack of funds, is the ordinary course, and would always need a clerk |
| A function of the set (chosen) | 289 ordered pairs and 125 ordered triples give the result of their set |

**Cost.** The treasurer rejects by hand what a bank refuses only in words, or refuses whole while it lists only the faulty transfer.
A report that arrives after the second payment was written only warns; the debit books the debt.
