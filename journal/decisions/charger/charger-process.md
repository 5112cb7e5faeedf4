# The charger process

**Decision.** A failed write ends the process, and the status comes from a Unix socket. The locks and the admission of this entry gave way to [one state
machine](charger-state-machine.md), and its open point is [solved](../gossip/catch-up.md).

The cores perform no I/O, so a process has to supply sockets, locking and the operator's view. These choices were made
by argument, and checked by the tests in `crates/cli/tests/processes`; no alternative was built or timed.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| Several phones, one node | A thread per connection, and a fair mutex that is held for at most 32 kB of input and never during socket I/O. Sales pass queued gossip ([`contact-cost.md`](contact-cost.md)) | An async runtime: the work under the lock blocks on fsync anyway |
| Too many connections | Close the oldest | Refusing the newest lets 32 stalled phones block payments for 30 s |
| A failed write or a panic | Keep the mutex locked and exit | Unlocking lets the station thread start a session that is only in memory |
| Status while running | A Unix socket in the data directory | A status file wears the flash. Reading the disk misses statements and stations, which exist only in memory. |
| No meter | Close in full after 60 s, and only if configured | An immediate close charges a phone twice when it retries after losing its receipt |
| Founding chargers' keys | The office generates them, and deletes each when it is issued | Deriving them from the office's key would allow a second issue, with an empty guard |

## What the first process tests found

The wallet stopped presenting a grant once the charger had made an offer. The charger had not written the grant at that
point, so after a failed write and a restart it refused a driver who had credit there. The wallet now presents the grant
until it has a receipt (`failed_write_gives_no_receipt_and_ends_the_process`).

## Open

An import keeps entries in memory until they are final, and a statement counts only once its whole group of logs is held.
Memory therefore grows with the imported history. The longest import tested has about 6,000 entries.
