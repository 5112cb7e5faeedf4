# After a lock-out, a planned stop got no credit

**Who found it.** An independent test of the clients, by a model.

**How it showed.** A stop had been funded from one source. After *Lock out other phones* and a charge there, the credit for an equal second stop stayed on its way for 6 days.

**Cause.** A new key resets the account's nonce. The wallet therefore took its last executed order for an abandoned one, and reused the nonce. The source [declined the order as executed](order-executed-under-two-keys.md).

**Fix.** The wallet stores which sources have executed its last order, and gives their next one a new nonce. The [source reports an execution](unreported-order-before-lock-out.md) that the wallet has missed.

**Cost.** A few bytes per source in the wallet.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_order` in the harness's `trips.rs`.
