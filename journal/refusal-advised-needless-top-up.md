# A refusal advised a top-up for credit that the phone was delivering

**Who found it.** Independent tests of the app and of the wallet, by models.

**How it showed.** "200 kWh ready here" was followed by "You have no credit at this charger" and "Add credit". A second
try worked. A bank payment that the office had delivered did the same.

**Cause.** The sale precedes the gossip. The transfer or grant was known elsewhere, so the wallet did not count it as in
transit, and chose `NoEscrow`.

**Fix.** A transfer that its destination does not report as final is in transit. The refusal is `CreditInTransit` if the
wallet still has credit here after the report, and advises a second try.

**Cost.** The first try is still refused.

**Tests.** `final_transfer_that_its_destination_lacks_is_in_transit`, `grant_that_its_charger_lacks_is_in_transit`; in
the browser, "credit that this phone brings to its destination".
