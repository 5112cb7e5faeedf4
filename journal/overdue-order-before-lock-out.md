# After a lock-out, a request reuses the nonce of an executed, overdue one

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A source executed a request, and no charger reported it. The driver cancelled the stop, visited another charger once the request was overdue, locked out other phones, and charged at the source. The credit for the next equal stop was still on its way after 10 days.

**Cause.** The new key resets the nonce in the source's row, and the wallet [repeats only open orders](unreported-order-before-lock-out.md). So `must_reuse_nonce` reuses the abandoned nonce. The source finds the old execution and writes nothing.

**Fix.** After a change of key, each source's next request takes a new nonce unless an open order repeats it. If the source had executed an abandoned request unreported, a retry then moves that credit twice. Keeping the nonce in the ledger across keys was rejected: a thief could use up all nonces, and a bound on them needs a new operation.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_overdue_order` in the harness's `trips.rs`.
