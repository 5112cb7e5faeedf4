# A lock-out before the report of a transfer left the next stop without credit

**Who found it.** An independent test of [an earlier fix](nonce-reused-after-lock-out.md), by a model.

**How it showed.** A source executed a request. The driver locked out other phones, and charged there. The credit for an equal second stop stayed on its way.

**Cause.** The source declined the repeated order, and the new key reset the nonce in its row. The wallet took the order for abandoned, and reused its nonce.

**Fix.** The source answers the repeated order with the result of its execution, and writes nothing.
A new nonce after any refusal was rejected: a source also declines an order whose request it may execute later.

**Cost.** None. The wallet repeats only open orders, not one that it has abandoned as overdue before the change of key.

**Tests.** `request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_unreported_order` in the harness's `trips.rs`.
