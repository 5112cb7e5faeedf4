# A misdated sale of an abandoned or retired log was paid in full

**Found by** an independent test of cheating hosts, by a model.

**How it showed.** A host set their charger's clock 58 days back, to a payout rate that had ended, and sold 100 kWh just before the log's abandonment arrived. 90.00 were payable instead of 20.00, with no alarm.

**Cause.** Only the reader of final entries checked a sale's date and rate. A late sale had its own path into the books, and the reader skipped it if it became final afterwards.

**Fix.** `SaleChecker::check_entry` is the one check. The reader of final entries calls it, and so does a replay of each log that has new late sales. A late sale is checked when it arrives, so waiting for the treasurer does not make a date in the future plausible.

**Repair.** The first refresh after the upgrade checks all late sales of earlier releases. In the open period, the payout is withheld as usual. A closed period does not change: its payout is withheld if it is unpaid, and the alarm `misdated_sales` names the entries until `release-payout` decides them.

**Test.** `misdated_sales.rs` in the office service's tests: dates and rates on the final, abandoned, retired and restored paths, and the repair.

**Cost.** One replay of a retired log whenever late sales of it arrive, and one row per late sale.

**Rejected.** A check at the booking: the entry may be lost by then, and the log's newest citation may follow the sale.
