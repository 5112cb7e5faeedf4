# A restored office signed a retirement that was waiting for sales

**Who found it.** An independent test of agreement, by a model.

**How it showed.** The first round of duties after a restore from the mirror retired a charger whose sale was pending. The sale was lost.

**Cause.** The notice came from the current treasury, and the pending entries from the mirror's old ledger.

**Fix.** The duties that wait during a hold also wait while any log is final below the treasury's cursor. That does not cover entries that were only held, so the treasury keeps the greatest held length of each log in good standing, and a retirement counts those entries as pending.

**Cost.** After a restore, retirements, replacements, settlements and plans wait until the ledger has caught up. The failing duty `reports` names the cause.

**Tests.** `restored_office_signs_no_retirement_before_it_has_the_pending_sales_again`, `restored_office_signs_nothing_irreversible_below_the_indexed_ledger`.
