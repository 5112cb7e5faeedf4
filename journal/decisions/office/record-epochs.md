# Record identity after a restore

**Decision.** A record's number contains a random epoch, which the office continues only under a lease in shared memory. Grants state their parts, so that totals can be
corrected after a restore.

## The problem

Records were numbered 0, 1, 2 and so on, and the office's guard held the count. A copy of the whole directory has a guard too. One that was one `collect` old signed a second record under a used number: chargers kept whichever came first, a paying member was refused, and 53 kWh were sold while 18 were booked. A new machine with the key and an old backup could sign nothing until every later record had come back.

Three things can collide between a copy and what it has lost:

| What | Effect of a collision |
| --- | --- |
| The record number | Chargers disagree on what an entry cites. Two bodies share a keystream |
| A running total | Two grants from the base 100 state 150 and 130. A charger deposits 150, not 180 |
| A new driver's number | The later key record takes over the other driver's credit |

We first saw only the first two. The third is the likeliest in practice, because a member's first `collect` enrols them.

## Numbers

| Option | Verdict |
| --- | --- |
| Skip ahead by a large constant after `restore` | A plain copy does not know that it is one |
| Keep dense numbers, and allow several records per number | Summaries list numbers, so they would hide the second record. Every citation needs a tag |
| A random epoch at every start | Safe. But without a server every command is a start, and each epoch adds a run of about 9 bytes to every summary: 66 kB a year at 20 commands a day |
| Continue the epoch if the guard's inode, change time and boot ID are unchanged | A file system snapshot restores all three |
| **A random epoch, continued under a lease in shared memory** | Chosen |

The lease is a file in `/dev/shm` that holds a keyed hash of the next unused number. Each signature swaps it under a lock. No copy, backup or disk snapshot includes it, so it is as strong as state in the process, and it outlives the process. An office then begins one epoch per boot in which it signs. Every failure of the lease leads to a new epoch, which is safe. A snapshot of a virtual machine *with its memory* defeats the lease, as it would an epoch per start: see ["A snapshot with memory reused record numbers"](../../bugs/restore.md#a-snapshot-with-memory-reused-record-numbers).

A side effect: a stale copy on the same machine sees in the lease that later records exist, and counts them as missing at once.

A number is 19 bits of generation, 24 random bits and 20 bits of offset, so it fits SQLite's integer. Two epochs collide with probability 2^-24, and only within one generation. The generation is the hour since the founding, or one more than the highest known. The clock matters because "the highest number stands" for keys and allowances, and a restored office cannot know the highest lost generation. If a lost key record still overrides a newer one, the office reports it.

Version 1 numbers are epoch 0. Postcard's varints make `u32` and `u64` the same bytes, so no signature changed.

## Totals

| Option | Cost |
| --- | --- |
| Totals per epoch; an account remembers what it has deposited from each | About 12 bytes per account and epoch, for ever, at every charger. An account has 52 |
| Deposit each grant's part once | A set of cited grants per account, and a wallet must deliver every grant instead of the last |
| **Keep the deposit rule. The office computes totals from parts, and signs a correction where no record states the sum** | Chosen. Chargers store nothing more |

Every stated total is at most the true sum, by induction, so no order of arrival can overspend. A correction alone would leave a member short until the lost grant has travelled to the office and the correction back. So a wallet's request carries its latest grant per charger, and the office builds on those. Corrections remain for wallets that were restored or replaced too, and for two live offices.

Records return in any order and some never do, so a grant now states its parts and its time in an annex that only the office reads. We considered naming only the driver's previous grant (3 bytes), but one record that never returns would then keep all later ones out of the books.

## Bytes

`sim` on `small`, seed 1, 39,302 sessions. The simulated office stays in epoch 0, so the last two rows are computed from the run's operation counts.

| Per session | Before | After |
| --- | --- | --- |
| Operations | 6.00 B | 6.00 B |
| Records | 0.59 B | 0.86 B |
| With authorizations, in all | 26.16 B | 26.43 B |
| If each of the 3,605 deposits selected another epoch (55 bits) | | +0.63 B |
| If all 8,377 opened accounts had a random driver number (20 bits more) | | +0.53 B |

## A second office

A lost record and one from a second live office look alike. We first planned acknowledgement records, which need news to travel both ways and miss an office that only answers request files. The annex's time is enough: this directory has held its lease without a break since some time, so a foreign record signed after that comes from another live office.

The first version raised a false alarm in its own test: a stale copy inherits that time from its original, and took the original's later records for a rival's. The time now counts only while the lease is held.

## The same key twice

Binding a key restarts the account's channel numbers and nonces, which was safe because the office never enrolled a key twice. A restored office that repeats a lost `replace-phone` does. A tampered charger could then have bound the second record and replayed the driver's old links. Binding the key that an account already has is now invalid.

## Charger indexes

They are too short for an epoch: see [`charger-indexes.md`](charger-indexes.md).
