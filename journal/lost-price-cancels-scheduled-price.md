# A repeated price cancelled a later one of the backup

**Who found it.** An independent test of restores, by a model.

**How it showed.** The backup had 0.60 scheduled for day 5, and 0.50 was set on day 2. Entered again on day 7, it cancelled 0.60.

**Cause.** A price replaces those that have taken effect since its date. When it was first entered, 0.60 had not.

**Fix.** During a hold, a price ends at the next one that was still scheduled in the backup.

**Cost.** To replace that one too, the treasurer enters a price with its date.

**Test.** `lost_price_ends_at_a_later_one_that_the_backup_has_scheduled`.
