# A forgiven advance kept the member from its charger for good

**Found by** an independent test of the wallet, by a model.

**Symptom.** Every purchase there failed with `InvalidPayment`, and top-ups were diverted.

**Cause.** The ledger counts a written-off debt against the driver limit and repays it from any credit. The charger's offer ignored it.

**Fix.** The offer respects the ledger's limit. A charger that is owed a write-off binds the account to the newest key by itself. Once that is final it can lend nothing more to the thief, so the office repays the debt and lowers the cap by as much.

Rejected: repaying when a top-up names the charger. The wallet never names it, and a tampered charger could lend to the thief again. Changing the ledger's limit would make older validators convict the charger. A first version bound the key while the thief's session was open, which gains nothing, because the office waits for the close.

**Test.** `member_charges_again_where_an_advance_is_forgiven`, `own_advance_is_not_forgiven_with_the_thiefs` and `charger_offers_no_advance_beyond_the_limit_that_a_write_off_occupies` in `forgiveness.rs` of the office service.

**Cost.** Two entries and three records per forgiven debt, and a wait of two trips between the office and the charger. A charger of release 0.3.0 must be upgraded first. If the charger is retired between the grant and its deposit, the member gains that amount.
