# The mirror holds the booked ledger

**Decision.** Before a refresh of the books commits, the office copies the changes of its data directory to the mirror. An index file switches all files at once. An office without a mirror on another disk has a standing alarm.

## Problem

The mirror had the ledger only as of `office mirror`. After a restore, reports, retirements and plans waited for chargers to bring the booked entries back, and for good if none could.

| Option | Outcome |
| --- | --- |
| Write every `Disk` operation twice | Not built: each contact would wait for a second fsync and fail with the mirror, and a resynchronization after an outage needs an atomic copy anyway. |
| Store final entries in the treasury | Not built: a second ledger format, whose import would need the votes too. |
| Copy the files whole | Not built: 0.85 GB per round of duties after a year. |
| Copy appended bytes, and switch an index | Built. A file is appended to if its stored prefix has the same chunk hashes, and otherwise gets a new copy. Of the archive only the last two chunks of 1 MiB are compared. |

The first version copied only the data directory, and the restored office still lacked final entries: which entries are final is in the vote guard, in `secure/`. The index now holds that register, and a restore gives it to a new secure directory. The office casts no votes, so an earlier value claims nothing false.

An office whose ledger is behind its books, as after the loss of its data directory, leaves the mirror's copy alone.

## The alarm

Device numbers alone would take two partitions of one disk for two disks, so the office follows partitions and volumes in sysfs. It cannot see behind virtual disks, Btrfs subvolumes and network mounts.
