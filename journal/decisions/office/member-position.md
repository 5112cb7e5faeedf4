# A member's position is a pure function

**Decision.** `compute_position` derives a member's credit, receivable and refunds from records, final entries and decisions, in canonical order. Triggers mark the members whose inputs change, and the end of each transaction posts their differences in the open period. Closed periods and paid refunds are inputs.

This supersedes the fixes in [falling-surplus](../../bugs/books.md#a-falling-surplus-revalued-the-members-own-credit), [session-after-refund](../../bugs/books.md#a-session-that-arrived-after-the-refund-was-a-loss), [session-after-forfeit](../../bugs/books.md#a-refund-paid-a-forfeit-that-a-later-session-had-used) and [session-after-dispute-refund](../../bugs/books.md#the-refund-of-a-dispute-ignored-later-sessions), and closes [price-change-after-dispute](../../bugs/books.md#a-price-change-alters-the-refund-of-a-disputed-advance), [chargeback-of-paid-refund](../../bugs/books.md#the-next-payment-does-not-repay-the-chargeback-of-a-paid-refund) and [late-deposit-and-late-advance](../../bugs/credit.md#after-a-replaced-phone-a-late-deposit-repays-no-late-advance-open).

## Problem

Release 0.4.0 kept a mutable state per driver, with ten fields, and each event corrected it. A refund, a dispute, a forgiven advance and a late session each had code for the case that another had come first. Each such fix exposed another order, and five bugs stayed open.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What is recomputed | Replay all events from a checkpoint at the last close | On paper. It keeps the old steps, costs a whole period per change, and a migration has no checkpoint in mid-period |
| | **Credit is one sequence of lots, and spending is a prefix of it** | Built. A position needs the lots and the totals per period, and no session. Only the sessions that start after a changed one are valued again, which is usually none |
| A close of a closed period's session | Return the credit at the end of the prefix | The session's cost can become negative, as [office-money](office-money.md) found |
| | **Return the session's own lots, and post the difference as an adjustment** | Built |
| Rounding | A share of what is left of a lot | It depends on the order of the sessions |
| | A share of the whole lot | A wallet knows only the rest, and would differ by a minor unit |
| | **The rest is its energy times the lot's price** | Built. A lot without a whole price falls back to shares |
| The price of surplus credit | That of the day on which it is found | It depends on the arrival, and caused one of the open bugs |
| | **That of its cause** | Built. What earlier releases have charged keeps its price |
| An overdraft that a top-up covers | Order top-ups and sessions by their times | It compares the office's clock with a charger's |
| | **Value the session again** | Built. It also gives a session the right cost if its payment is matched after a restore |
| The journal | Post whatever makes each account match | Damage to an input would become a loss without any alarm |
| | **Post the change of each named term** | Built. Only the migration posts a remainder |
| A session after a paid refund | Make only the recalled credit payable | Rejected on paper: one refund would become many transfers |
| | **Recall the escrow at the closure, and keep the refund out of payment files until that is final** | Built. Paying by hand stays the treasurer's decision |

## Checking the result

`reconcile` compared only totals, so 80 kWh could move between two chargers unnoticed. It now compares each charger with the office's own replay of the ledger. Replaying the ledger for each session would take 59 s for a year, so each driver's total has a checksum of their sessions instead. Amounts that only the treasurer enters have a second copy. The next refresh used to absorb a damaged payout rate as a cost.

## Result

The first run of the 374 service tests failed four: two expected a loss that is now a session's cost, one was an expected failure that passed, and one waited for a second `refund`. `books_are_the_same_in_every_order_of_arrival` books each random history in four orders, and passes on 5,000 seeds.

The code of 0.4.0 wrote the books of 337 test scenarios, which were then migrated. 335 had equal accounts, and two differed by a fixed bug. An earlier run showed that a dispute that had lapsed was payable until the first refresh, so the migration now converts it.

One month of `full_year` in the development profile, once each at a load average near 100: booking two half-months took 57 and 34 s against 37 and 47 s before. `reconcile` took 16 s against 0.3 s, and the close 19 s against 1.4 s, because both now read 3.6 million sessions.

A wrong guess: that a dispute's own session precedes the decision on it. A migration test with a charger's clock ahead of the office's refunded 0.

## Limits

- A payment buys its energy, and a make-good gets its value, when it is entered. Both are inputs, so a chargeback that is entered first makes the same payment buy less.
- Forgiveness counts after all sessions of its period. If the member has credit of several prices, a later session of that period can be billed at the next lot's price, and an adjustment returns the difference.
- The app projects a pending session after the booked ones. If it started before them, across a change of price, its cost is shown as an estimate.
