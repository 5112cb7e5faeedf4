# `reconcile` called migrated books damaged

**Found by** an independent test of upgrades, by a model. It is a regression of [the order of vouchers](voucher-order-of-arrival.md), and no release had it.

**How it showed.** Between the migration to schema 6 and the first refresh, `reconcile` advised a restore if a driver had redeemed two vouchers.

**Cause.** Until that refresh has dated them, the vouchers were ordered by charger, while the stored positions had the order of their arrival.

**Fix.** An undated voucher keeps the order of its arrival.

**Test.** `voucher_credit::books_balance_between_the_migration_and_the_first_refresh`.

**Cost.** None.

**Rejected.** Skipping members with pending changes: a damaged row can be such a change.
