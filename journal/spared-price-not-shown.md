# A repeated price did not show the later one that it spared

**Who found it.** An independent test of the [fix for scheduled prices](lost-price-cancels-scheduled-price.md), by a model.

**How it showed.** During a hold, `set-price --effective` printed 0.50 "from that date on", but the backup's later 0.60 stayed in force.

**Cause.** The command named only a later price that had not taken effect yet.

**Fix.** The command and the console name the price that ends the new one, with its amount. To replace it, enter the new price from that time too.

**Cost.** None.

**Test.** `lost_price_ends_at_a_later_one_that_the_backup_has_scheduled`.
