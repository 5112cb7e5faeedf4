# A late sale was booked without the close before it

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A final payment of 100 kWh delivered 0.5 kWh. Its close was overtaken by the retirement, with a sale of 50 kWh from the returned credit. The member was billed 150 kWh and owed 50.

**Cause.** The office kept only the closes of late payments.

**Fix.** It keeps the closes of final payments too, and books those that precede an accepted sale. They are booked before the balances are refreshed, so that a dispute of the same session counts as a compensation at once.

**Cost.** One table. A close that no accepted sale follows [needs its own decision](late-close-without-sale.md).

**Tests.** `accepted_sale_books_the_close_that_precedes_it` and `close_before_a_late_sale_returns_no_credit_that_a_dispute_has_returned`.
