# Journal, snapshot, archive and guard

**Decision.** A journal, a snapshot at twice its size, and an archive that holds its own index. The guard is a register of two slots and a pointer.

**Problem.** A charger on flash may write at most three times what it learns, must restart in seconds, and must not grow in memory with the ledger's age.

| Option | Verdict |
| --- | --- |
| Rows in SQLite or redb | 81 to 177 times the size of the rows, measured before this project began |
| One append-only file, replayed at start | Restart time grows with age |
| Journal, plus a snapshot whenever the journal outgrows it, plus an archive of final blocks | About 2.3 times for the data directory. Memory held 8 bytes per archived block and record, 13 MB a year |
| The same with the index in the archive, a snapshot at twice its size, and archiving in between | Chosen: see below |

**The guard was the surprise.** Bytes written over bytes learned (segments, records and statements), `medium` seed 1, all chargers:

| Version | Ratio |
| --- | --- |
| The whole unfinalized tail rewritten at each sale and close; the ballots at each contact | 3.06 |
| Completed blocks in a file of their own; ballots at most every 20 minutes unless a guard's worth of news has arrived | 2.15 |

The two changes were measured together. The p50 of the time to finality moved from 74.9 to 75.2 h in the same step, which also changed the upload order.

An append-only guard would write less still. It was rejected because a flipped bit in its last frame looks like a torn write, that is, like a rollback, which is the one thing a guard must never do.

**Registers instead of atomic replaces.** A sale rewrote about seven small files between phone, charger and meter, and each replace waits for the file system's journal twice. Milliseconds per write of 3 kB on ext4, range over four virtual machines with three alternating rounds each:

| Option | Time | Verdict |
| --- | --- | --- |
| Write a new file, sync, rename, sync the directory | 1.9 to 6.3 | Kept for snapshots |
| Two slots, and read the newest valid one | Not built | A flipped bit in the newer slot is a rollback |
| Two mirrored copies | Not built | Twice the bytes, and a read must repair the second copy before anyone acts on the first |
| Two slots and a pointer, each overwritten and synced | 0.55 to 1.8 | Chosen: 3 to 4 times faster on each machine, for 17 more bytes |

Damage to the pointer or to the current slot is an error, as it was for a replaced file ([later](../../bugs/storage.md#a-torn-pointer-ended-a-charger) only to the slot). There are two prices. The pointer's sector must survive a power loss as old or new; if a device tears it, the guard is unreadable, though never old. And every value stays on disk twice: with 5,400 chargers the secure directory took 240 kB for a guard of under 128 kB. The simulator's disk models a register as an atomic write, so the slots are tested only on real files and by the cluster's power losses.

**The index is a radix tree in the archive,** with 64 slots per page and only the last page of each level in memory. Back-pointers between blocks would cost a read per block to reach an old one, and do not fit records, which arrive out of order. Pages need no repair of their own: each item is checked when it is read, so a bad page is damage to the items below it.

**Rarer snapshots needed earlier archiving,** because final blocks waited in memory for the next snapshot. The journal now records each archiving, so that a replay drops the same blocks. The own log is excepted: a replay needs its authorizations.

Both changes together against their parent commit: `cowbridge-benchmark --days 20`, one run each, side by side at a load average of 60 to 120.

| | Before | After |
| --- | --- | --- |
| Bytes written / learned; the same without statements | 1.70; 2.91 | 1.38; 2.36 |
| Peak memory, one phone / eight | 160 / 210 MB | 140 / 203 MB |
| Charger CPU, typical contact | 60.5 ms | 60.9 ms |
| Restart, wall time | 0.8 s | 5.4 s |

The restart was the price. The two runs ended at unknown points of their snapshot cycles, so the benchmark now fills the journal first. With the archive kept open and on a less loaded machine, that worst case takes 1.3 to 1.5 s. The journal was not allowed to grow further for this reason.

The vote guard is rewritten as often as before: a longer interval would delay votes, and the ratio has room.

**Every start is a recovery.** There is no clean-shutdown flag. The data is always compared with the guard's fingerprints, so the path for old and empty disks runs at every restart and in every test.

**One state per log, not two.** Accounts are kept only at the checked prefix. A branch switch replays that one log from the archive, and the office replays final entries for its books. A second state at the final prefix would double the largest structure in memory for an event that happens once per liar.
