# A killed delivery was missing from the audit log

**Found by** an independent test of restores, by a model.

**How it showed.** A `deliver-payments` that was killed kept its grants, and no audit record showed them.

**Cause.** A delivery and a round of duties commit step by step, and wrote their only audit record after the last. Also, any command that is killed between its signature and its commit leaves records that the next transaction books.

**Fix.** Each step that reports work appends what it has added, in its own transaction. Records that are booked outside their command get a `StoreRecords` entry.
Updating one record per command was tried first, and failed: the table is append-only.

**Tests.** `audit_log.rs` of the office service.

**Cost.** A delivery has one audit record per 32 grants, and a round of duties one per duty that reports anything.
