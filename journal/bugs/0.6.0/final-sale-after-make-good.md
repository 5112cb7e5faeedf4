# A sale that became final after a make-good was free

**Found by** an independent test of outages, by a model.

**Symptom.** A flood destroyed a charger and its validators, and `make-good-all` returned 95 kWh. A phone then brought a sale
of 40 kWh with its votes. The host was paid, the member kept all 95 kWh, and `reconcile` passed. A transfer or a recall out
of that log doubled its credit in the same way.

**Cause.** `get_position` limited a compensation to the credit that was left plus the *accepted* sales, so each outflow that
became final lowered the compensation by as much. `list_surplus_credit` also skipped accounts that had only a compensation.

**Fix.** An account's surplus is its outflows, replacements and compensations less its funding. No term depends on whether
an entry is final or accepted. The surplus of a transfer has the price of the make-good. The rule that lowered a dispute's
make-good by the unnoticed compensation is deleted, because the member now owes that amount.

**Repair.** The surplus is computed at each refresh, so the first one after the upgrade posts `surplus credit` in the open
period, and the member's statement lists it.

**Test.** `surplus_orders.rs` runs all 24 orders of the make-good, the entries, their votes and the acceptance, for a sale
and for a transfer.

**Cost.** One more position per compensated account and refresh.
