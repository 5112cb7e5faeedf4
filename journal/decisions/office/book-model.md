# A model of the books

`reconcile` passed in most errors of release 0.5.0's books, and no random history had a voucher, a host's rate, a second
phone or an abandonment. So `book_model` in the office's service tests runs real chargers and phones against a model of 180
lines that imports nothing from the project. After each of about 50 steps it compares each member's net position and each
host's earnings.

## Decisions

- **Each history has every kind of step**, in a random order. With independent weighted draws, 16 seeds missed two commands and
  the error in the order of vouchers.
- **The model is told what has arrived.** It takes final lengths and accepted late entries from the office, and the entries
  from the chargers. Comparing two orders of arrival only at their end would miss a rule that is wrong in both.
- **Uncovered advances come from the chargers' accounts.** The office chooses where a top-up goes, and a model of that choice
  would repeat its code.
- **A history has changes of the members' price, or destroyed chargers and further phones.** A make-good for credit in doubt
  and a phone's share have the price of their day, which depends on the arrivals.
- **One command in four is repeated**, half of those after a rollback of the treasury's commit.
- **An exhaustive match classifies every request.** Banks' files, restores without a mirror, convictions, tariffs, online
  reserves and replacements of chargers are excluded there, each with the test that covers it. There are no guests, and no log
  stops while it is owed an advance under a revoked key.
- **The other random histories stay.** They compare VAT, each session's cost, the bank's view or lost records, which the model
  does not have.

- **Wrong clocks have a generator and a model of their own,** `payout_histories`, with only the hosts' money. A wrong date
  reorders a member's sessions, and the first model would need each one's cost. It has no time windows and no estimated handover.

## What it finds

| Fix undone | Failing seeds of the 16 default ones |
| --- | --- |
| [A voucher repays an advance](../../bugs/0.6.0/advances-repaid-by-voucher.md) | 6 |
| [A voucher's place among the credit](../../bugs/0.6.0/voucher-order-of-arrival.md) | 4 |
| [Surplus from totals](../../bugs/0.6.0/final-sale-after-make-good.md) | 4 |
| A host who is renamed one charger at a time keeps their rate | 2 |

On new seeds it found an error in each of the first two fixes for vouchers.

A leaver's debt does not cancel the unpaid refund of a payment. That open bug has an expected failure, and the generator pays
all refunds before a closure.
