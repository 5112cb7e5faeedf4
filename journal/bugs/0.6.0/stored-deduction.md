# A disputed sale's deduction was stored once

**Found by** an independent test of the fixes of the books, by a model. No release had it: these are regressions of [the rule for conflicting dates](phone-clock-dates-a-sale.md).

**How it showed.**

- `first_entry` moved a sale and left its deduction behind: 70.00 and -10.00 instead of 60.00 and 0.
- After `takes_earnings`, the new host lost 40.00 that followed from the former host's rate.
- A decision on an open session ignored its close: 10.50 for 1 kWh.
- A fast charger gave the former host's sale to the new one, and the alarm said that nothing was due.
- The new generator also found that the office showed only one alarm per kind and charger, and so hid a second host's question.

**Cause.** The office stored an amount, computed from the host, the rates and the payment at the time of booking.

**Fix.** It stores facts: the other date of each sale, and the treasurer's verdict. What each host is due is a function of those and of the sale's present host, rates and debit. After any change, one correction `SALE-DATES-N` per host books the difference in the open period. A correction of an open sale moves with it.

- The amount of a decision names a clock. If it names neither or both, it stands until its sales' figures change. It is then taken back, and the alarm returns.
- An amount that the sales cannot give is refused, because a close may arrive between the alarm and the command.
- If only an estimate separates a sale from the host at its signed date, the alarm names that host and `first_entry`. The drivers' amount pays that host, also after the close, unless the payout is forfeited. An independent test, by a model, found that the first version then took it from the new host twice.

**Tests.** `book_model::payout_histories`, three new ones in `signed_pricing`, and the four scripts. Without the fixes, 13 of the model's 16 default seeds fail. Of 400 further seeds, one failed because the model had skipped the state between two imports; with that repaired, it and 200 new ones pass. Earlier runs had shown errors of the model too: implied closes, replacement grants, the second of a price change, and an audit at a retired charger.

**Cost.** One row per sale with two dates, and one indexed query per log with new sales and per late close. A change reads that log's disputed and decided sales again. Not measured at full size.

**Still open.** A correction is withheld by the state of its own period. So, by reading, if a charger is convicted after a disputed sale was paid, a late close is deducted in full, and the part of the deduction that returns waits for `release-payout`. The deduction of a forfeited sale is still offered to the treasurer.

**Rejected.** A reversal and a new correction when a sale moves: a mistyped name would get a statement. Scaling an amount in between: no factor exists for another host's rate. Blocking the close when a signed date precedes a handover: any slow phone could.
