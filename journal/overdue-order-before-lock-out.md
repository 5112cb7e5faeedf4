# After a lock-out, a request reuses the nonce of an executed, overdue one (open)

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A source executed a request, and no charger reported it. The driver cancelled the stop, visited another charger once the request was overdue, locked out other phones, and charged at the source. The credit for the next equal stop was still on its way after 10 days.

**Cause.** The new key resets the nonce in the source's row, and the wallet [repeats only open orders](unreported-order-before-lock-out.md). So `must_reuse_nonce` reuses the abandoned nonce. The source finds the old execution and writes nothing.

**Fix.** None: the bug is open. Not tried: after a change of key, give each source's next request a new nonce unless an open order repeats it, and send a withdrawal if needed.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_overdue_order` in the harness's `trips.rs`, which is expected to fail.
