# A validator without a log's first entries signed no statement

**Found by** an independent test of snapshots and pruning, by a model.

**How it showed.** After any change of plan, a validator that had pruned a valley, or had started from its snapshot, signed nothing for any valley. Its status said that it voted. With a convicted log in the valley, restarts did not help, and finality stopped for good.

**Cause.** While any log is under a closed plan, the rule for ratifications gives every other log the length of its old switch entry. That length precedes the log's start, so it has no hash. The statement required a hash for every length, even for one that the accept covers, and one missing hash discarded the whole statement.

**Fix.**

- A ballot backs no prefix that ends before the log's start.
- Nothing requires the hash of a tentative claim that the accept covers: neither a statement, nor a pruning, nor a start from a snapshot.
- A log whose hash is still unavailable, as after damage, is described like a recovering one. The other logs are signed. The status and the log name it.
- A claim that precedes the valley's certified snapshot is listed outside the digest. Otherwise a receiver without that hash could count none of a lagging validator's votes.

The guard never stored the covered lengths, so no store needs a repair. On real processes, a valley that release 0.5.0 had stalled finalized its pending sale after the upgrade, with only the second plan's validators running.

**Tests.** `pruned_validators` in the harness.

**Cost.** 32 bytes per claim of a validator that lags behind a snapshot, until it has caught up.

**Rejected.** Keeping the hashes of all switch entries in a log's start. A snapshot does not have them, and its bytes must not change.
