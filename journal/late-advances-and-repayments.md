# A late close of an advance became the driver's own credit

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** An advance of 30 kWh delivered 0.5 kWh, and its close was accepted with a late sale. The member had spent -29.5 kWh, kept 30 kWh forgiven, and no period closed. A late advance was billed as surplus credit, although a final one is forgiven. `stranded` went on listing the payment as unclosed.

**Cause.** Late entries were reduced to payments and closes. Their advances and repayments were dropped.

**Fix.** The treasury keeps each late posting that can change a debt. The office replays those of accepted sessions on the final debt. A close repays as much as it returns, whatever the log's own repayment was, because that may depend on a rejected entry. Each refresh books the difference from what it has booked, so entries that still become final count once, and unbalanced books repair themselves. Unclosed payments are those without a booked close.

**Cost.** Two tables. One case leaves a debt forgiven that a final deposit would have repaid: the debt [may be a thief's](late-deposit-after-theft.md). Only final repayments of a thief's advances are returned, so a late one could exceed the driver limit.

**Tests.** `late_close_of_an_advance_lowers_the_forgiven_debt` and `accepted_advance_that_becomes_final_is_forgiven_once`; `late_histories.rs` compares random histories with the same ones made final in time, and rejects entries at random.
