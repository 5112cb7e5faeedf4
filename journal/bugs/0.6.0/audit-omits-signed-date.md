# The audit did not list a sale that was booked at the driver's date

**Found by** a model that read [the rule for conflicting dates](phone-clock-dates-a-sale.md). No release had it.

**How it showed.** The office may book either of a sale's two dates. With the driver's, the audit listed nothing, although the host got 1.00 where the charger's date gives 3.00. With the charger's, it listed no amount.

**Cause.** The audit took the signed date for the only right one.

**Fix.** The assertion `other_date` lists each such sale, with what the booked date earns more.

**Test.** `signed_pricing::audit_lists_a_sale_with_two_dates_whichever_is_booked`.

**Cost.** None. The amount uses the logged rate at both dates, because the log names no connector.
