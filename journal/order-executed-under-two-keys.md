# A transfer moved twice across a change of key

**Who found it.** A review of [the fix that caused it](app-orders-after-key-change.md), by a model.

**How it showed.** A stop of 20 kWh got 40.

**Cause.** The wallet signs its open orders again under the new key, and that key resets the source's nonce.

**Fix.** The source does not execute an order that its log shows as executed, with the same driver, destination, limit and nonce. Keeping the old nonce instead would let a thief use up all nonces.

**Cost.** Each execution reads the own log back to a day before the order's nonce, at most 2,048 entries; not measured. A source of release 0.3.0 still executes both.

**Tests.** `request_that_is_open_during_a_change_of_key_moves_the_credit_once`.
