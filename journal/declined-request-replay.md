# A declined request was executed after a restart

**Found by** an independent test of the core, by a model.

**Symptom.** A source without escrow declined a request. Weeks later it restarted, and moved a new top-up away.

**Cause.** The notice was dropped only in memory. A declined order uses no nonce, and the replay of the journal created the notice again.

**Fix.** The charger stores the entries of declined requests in `declined-requests`. It names the entry, not the order, because a wallet's retry can be the same order.
While it cannot write its log, it keeps the requests instead of declining them.

**Test.** `declined_request_stays_declined_after_a_restart_and_its_repetition_is_executed`.

**Cost.** One write per contact that declines a request. The file is [in the secure directory](decisions/credit/declined-request-after-data-loss.md).
