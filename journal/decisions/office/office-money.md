# Books in money

**Decision.** Credit is held in lots with a price, used first in, first out. The journal has each batch's totals, and `reconcile` compares them with the subledgers.

## Problem

Release 0.1.0 stored energy, and multiplied it by a price when a report was made. A member who paid 100.00 for 250 kWh
was billed 146.00 after a price change, and no check could notice, because nothing summed money. Reports on a closed
period joined today's payees, addresses and convictions, so they changed.

## What a session costs

| Option | Outcome |
| --- | --- |
| The price at the time of the sale | Not built: the sessions of one payment do not add up to it. |
| A moving average per driver | Not built: it adds up, but a kWh bought at 0.40 would be billed at 0.41. |
| First in, first out, as a position in the driver's cumulative purchases | Rejected on paper. A close returns energy at the position's current price. Pay 50 kWh at 0.40, use 10 kWh at 0.60 elsewhere, return the 50: the first session costs -2.00. |
| First in, first out, with explicit lots | Built. An open session keeps the lots that it took, and its close gives the last of them back. A cost is a share of what is left of a lot's value, so rounding cannot accumulate. |

Lots belong to the driver, not to a charger. Transfers, replacements and settlements therefore move no money, and the
books do not depend on how advances are repaid.

## What the journal holds

An entry per session for revenue, VAT and the host would be 130 million rows a year. The journal has the totals of each
batch instead, and sessions, lots, payments and payouts are subledgers. That also gives `reconcile` something to check: an
entry with one debit and one credit always balances, but an account can differ from its subledger, and a driver's lots
can differ from the energy in the ledger.

A host used to be paid for an advance once the driver had repaid it. A repayment names no session, so it cannot keep the
rate of the sale. Hosts are now paid at the sale, and the cooperative carries the risk that its allowance bounds.

## Standing orders

Identifying a payment by reference and date would make two payments of a standing order. It would also book a file twice
if it is exported again with the value date, or without dates. The same reference on another date is an error that asks
for `transaction_id`.

## Waiting times

A monotonic clock does not run while the office is off, and many offices run only commands. A waiting time now also needs
the median validator's latest update to be dated after its end. That covers a clock that is behind at the start, one that
is ahead at the end, and an office that has heard nothing. The cost: a cooperative with no sale at all signs no
retirement by itself.

## What went wrong

- Refusing a desk top-up whose request named only a convicted charger failed the fault test under load: three paid
  top-ups were never credited. The office now chooses other chargers.
- The same test killed the office between a signature and the commit. The repeated command said "already credited" and
  never recorded the money. It now records the payment if the grant has none.
- Random histories found a closed period that changed. After a restore, a driver and a member were separate at the close,
  and were linked later. The member's old statement then showed the driver's.
- The first three-months test paid for 375 kWh a month and used 300. It came up 1.4 kWh short on day 32, the day before
  the second grant arrived, because placement had put a fifth of the credit at four chargers that the driver never
  visited. The test now pays for 450 kWh. A standing order needs that slack, or a rescue allowance.
