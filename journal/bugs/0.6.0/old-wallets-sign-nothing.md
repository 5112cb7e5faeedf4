# A tampered charger can misstate the sale of a wallet of 0.5.0 (open)

**Found by** a review of the tariffs, by a model. It is what [signed payments](signed-rate-and-date.md) leave. A wallet that an earlier release has created signs once its program is upgraded and it has heard of the activation.

**How it shows.** A day sale is logged at the night's rate and time. For the same debit the host gets 5.00 instead of 2.50.

**Attempt.** [Bounding each sale by the signed ones before it](backdated-sale-without-tariffs.md) stops a date that is over a day earlier. It fails for the time of day: the charger dates the sale forward, to the coming night. The log is then the one that an honest charger writes for a sale at that hour, so no rule of the office can tell the two apart when it books them.

**Test.** `known_issues_books::day_sale_of_an_old_wallet_that_is_dated_at_night_earns_no_more`, an expected failure.

**Not tried.**

- A later signed sale on the same day would contradict the date. That leaves each day's last sales, and those of chargers without upgraded customers.
- Refusing links under a tariff ends it, but strands every driver who has not upgraded.
- Paying every unsigned sale the lowest plausible payout takes money from honest hosts, and gives the treasurer nothing to decide by.

**Fewer bytes for signed payments,** on paper. A link where the terms are constant is unsound, because a charger can hide a new tariff. Aggregating half of each signature of a segment would save up to 32 of 64 bytes, but one entry could then not be verified or forwarded alone. A Schnorr signature with a 16-byte challenge saves 16, and cannot be verified in a batch.
