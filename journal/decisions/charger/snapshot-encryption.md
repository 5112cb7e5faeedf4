# Encrypting the snapshot

**Decision.** From ledger format 4 on, snapshots and evicted accounts are encrypted with XChaCha20-Poly1305, under a key that derives from the node's signing key.

**Problem.** A stolen data directory showed each driver number's balance at each charger. Entries and records were already encrypted.

| Option | Verdict |
| --- | --- |
| Encrypt from the first start of this release | Rejected. Release 0.4.0 supervises the trial, and refuses a write that it cannot read |
| Encrypt once the node may write format 4 | Chosen. A node in a trial has the old release's format, so one test covers both cases. The activation schedules a snapshot, in steps |
| The ledger key | Rejected. Every charger has it, and it changes |
| A counter as the nonce | Rejected. It repeats after a rollback of the data directory. The nonce is a keyed hash of the plaintext, which also keeps replays deterministic |
| The ledger's own keystream | Rejected. It takes one hash for 32 bytes, and has no tag |

**Wrong guess.** A new store version was assumed to arrive with a restart, which applies the records that the old release has archived unread. But the activation reaches a running node, so an announced retirement stayed unknown for good. The snapshot that it schedules now applies the public records again, in steps. Doing so at every start before the activation would read the whole archive for each office command.

A frame grows by 40 bytes. The version, the cooperative and the owner stay in plaintext, for the errors about a foreign directory.

Pages that were evicted before the activation stay in the append-only archive as they are. A charger evicts only above 500,000 accounts. The withdrawals of transfer requests and the stations' transactions are not encrypted.
