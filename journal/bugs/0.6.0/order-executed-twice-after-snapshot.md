# A charger that had started from a snapshot executed a transfer order twice

**Found by** a review of how missing history is read, by a model.

**How it showed.** A change of key resets an account's nonce, and the wallet signs its open orders again. The source then searches its own log for an earlier execution. If it had started that log from a snapshot, it moved the credit a second time.

**Cause.** The search skipped the entries that it could not read, and so took them for entries without that order.

**Fix.** If the search reaches an unavailable entry, and the order may be older than the driver's key, the order is declined. Later orders are executed.

**Test.** `pruned_orders` in the harness.

**Cost.** Such an order is also declined if it was never executed. Its credit stays at the source.

**Rejected.** Declining every order whose search reaches the start: a wallet retries with the same nonce, so any order that was under way at the time of the snapshot would fail.

## Other reads of missing history

The test `random_histories` gives one history to a whole, a pruned, a snapshot-started, a following and a certifying charger, and compares their answers. A theme of the lifecycle swarm runs on a pruned ledger. These reads cause no stall and no debit:

| Read | Why |
| --- | --- |
| A replay without its snapshot begins at the empty state | It stops at the first missing entry, and requests the snapshot |
| A validator lacks the head that a successor log cites | The seal is a public record, which no charger prunes. Without it, the case equals a lost data directory, and the office finalizes nothing beyond the seal |
| A receipt of a pruned entry stays pending | That status asserts nothing. The seller's valley and the office hold the entry |
| Write deficits from before a snapshot are forgotten | The ledger's write budget still binds, and the deficit returns with the driver's next writes |
