# What broke at full size

`full-faults` seed 2 has run three times on 128 machines, with the same kinds of real faults. `docs/reference/cluster.md` has the third run.

| Commit | Minutes | Finality over the limit, p50 / p99 | `check` | Median charger process |
| --- | --- | --- | --- | --- |
| `d213c12` | 44 | 1.29 / 2.46 | 265 of 1,673 ledgers short; one charger lacks 4 proofs | 200 to 270 MB on day 5 |
| `630dad5` | 21 | 1.53 / 1.95 | 2 ledgers short | 477 MB on day 24 |
| `9569f1f` | 17 | 1.00 / 1.03 | Passes | 251 MB on day 24 |

The last two memory figures are the first machine's. The third run repeated the second after one fix, with the same faults on the same machine indexes at nearly the same trace hours.

## A backbone member named a thousand chargers

In the second run, sessions of day 1 took 77 h at p50, those of days 3 and 4 took 147 and 149 h, and later ones about 115 h. Statements were 37% of all downloads, 339 kB per contact. `differences.csv` showed that both short ledgers lacked votes, not entries: C0964, with 36 contacts, held every entry of the 32 logs listed but had finalized 210,210 of 1,214,017, and C0584 had not finalized the last two entries of one liar's log.

Flooder C0516 is in the backbone, and stays within its write budget, so it is never convicted. From hour 65 its statements declare a quorum set of 1,024 chargers. A quorum contains a slice of each member, so every charger took all of them for members of its possible quorums, and asked for their statements with the priority of the backbone's. Three ordinary chargers whose disks were read had all signed statements.

The memory growth was seen first, and misread. A charger that ran at 331 MB took 113 MB when reopened from its disk, so the first guess was the allocator under a thread per connection. A thread per request in the benchmark gave only 140 MB against 130. The growth then went on through the drain, when only statements move. Each member can pin 6 pending statements and one witness per group and side, 120 in all.

| Option | Verdict |
| --- | --- |
| Do not follow a wide set | On paper: safe, but an honest member that needs its wide set would count as silent, and finality could stop for good |
| Follow it only after finality has stalled | On paper: it needs a timer, and a forked log always looks stalled |
| Follow it with the priority of relayed interest, two pending statements and no group witnesses | Chosen. Statements fell to 113 kB per download, and finality and `check` as in the table |

What remained then, and is taken up in [`wide-quorum-sets.md`](../decisions/agreement/wide-quorum-sets.md):

- A liar that names 64 outside chargers still gets full priority for them. No adversary tries it, and 64 was not tuned: it is above the size of any planned set.
- A starved charger drops relayed interest, so it does not hear from peripheral members. That matters only if its other quorums have fallen silent.
- Memory still rises by about 5 MB a day in the drain. This was not profiled; the peripheral members' statements are the likely cause, and are bounded.
- The quorum rules for peripheral members have unit tests. The priority itself is tested only by this run.

## The replay's speed

First trace day, 32 machines of 4 cores, wallets on disk, one run each on the same machines:

| Build | Contacts per second | Receipt p99 |
| --- | --- | --- |
| `7af2110` | 1,481 | 127 ms |
| With registers, early turn ends, the phone limit, and one sync per flood | 2,995 | 62 ms |
| The same, with the allocator's default purge delay | 3,066 | 61 ms |

The four changes were measured together, along with new encodings; only the registers have figures of their own ([`storage.md`](../decisions/charger/storage.md)). The flooder's host had been slow because each of the 256 entries of a flood was made durable singly.

The next limit appears to be the office, which takes top-ups one at a time, each with a round trip and the phone's own planning inside its turn. With 5,400 chargers, the first day took 93 s against 40 s, with three times the top-ups, an equally busy busiest charger, and an idle share of 78% on the first machine. On 979 machines days 1 and 2 took equally long, although day 2 moves about ten times the bytes. It was not removed: sending requests ahead of their turn needs workers that may block, and it limits only the replay.

## A host's memory

A host receives most blocks in pieces, and each phone kept its own merged copy, at 52 bytes of hashes per entry. The cache was purged; the copies had never been in it. Offering merged runs to the cache lowered the peak on five days of `small` from 241 to 176 MB. Hosts now also run without huge pages, and have at most 110% of the mean number of phones. The phones' process of the first machine ended the third run at 1.6 GB.

## A thousand machines

Starting them took 10 minutes. When every host began to send heartbeats to every other, 21 machines lost links to some of their peers for minutes, and the replay stood at trace hour 5. It would have gone on after the host-loss timeout, but the time left was too short, so it was restarted without them, on 48 hours instead of 84. Heartbeats between all pairs are the likely trigger; this was not confirmed. One more machine stopped answering some peers at about the time when the replay ended.

## 5,400 chargers

Nothing broke before the window. `prepare` took 58 CPU-minutes, most of it the search for quorum sets, in a build whose latency model was not yet vectorized.

## The first run

Commit `d213c12`, on machines of 3 cores and 12 GB, with wallets on tmpfs. 264 chargers ended one entry short ([`quiescence.md`](../decisions/testing/quiescence.md)), and one with 16 contacts had fewer than half of the entries. That charger, C0979, stood on the destroyed machine in both later runs, so they do not show whether it would now catch up.

### The replay is bound by one charger's latency

A rehearsal of `medium-faults` on 20 machines of 8 cores left them nearly idle at 470 contacts a second. The longest chain of dependent events is the busiest charger's own contacts: 9,010 of 479,322 there, and 18,483 of 2.9 million on `full-faults`. Taking the office out of the order changes neither number, which was the first guess.

So the speed is one over the time of a contact at that charger, and that time is syncs. On those disks an atomic replace took 5.1 ms, a synced append 1.6 ms and a synced overwrite 0.4 ms. A sale has about seven replaces between phone, charger and simulated meter, all in one file system's journal.

| Option | Verdict |
| --- | --- |
| Wallets on tmpfs | Used for the large runs. Real phones share no disk with a charger. The price: a power loss then tests the chargers' disks only. |
| Guards as two slots overwritten in turn | Estimated at 0.8 ms instead of 5.1, for twice the bytes. Built later, with a pointer ([`storage.md`](../decisions/charger/storage.md)). |
| Several contacts at one charger at once | The product allows it, but the replay would no longer equal `sim`. |

### The office signed one record at a time

Each conviction brings a replacement grant for every driver with credit at that charger, and each grant took three syncs and a rewrite of 64 kB. Top-ups wait behind them, and their drivers wait for the top-ups. Grants of one round are now made durable together. The gain was not measured. It was not the largest stall either: the slowest host was one whose flooder signs many entries at each sale.

### The window overflowed

`medium-faults` had predicted 1.1 times the limit. The run gave 1.29 / 2.46, with full downloads from day 6 to day 12. The average download was 747 kB of entries, 269 kB of statements and 218 kB of records.

- **Records.** That is 15.7 MB per phone, for 4.5 MB of records. A phone keeps 1.5 MB, which is every record of `medium` but three days of `full`. Chargers offered it the evicted ones as news, and those evicted the newer ones. A phone now counts everything as old as an evicted record as known, and a charger that waits for a record counts as lagging. Scaling the window by a sixth had hidden this, because the phone's cache was not scaled.
- **Statements.** Forged interest made every charger a publisher ([`carry-policy.md`](../decisions/gossip/carry-policy.md)).
- **Floods.** 13 flooders wrote 558,215 times.

The first two were then fixed. With the fix for records, the first 6.5 days of `full` seed 2 in `sim` downloaded 0.8 times the existing records per phone, against 4.5 times in the whole 24-day run before it. Without faults, `sim` was at 1.03 even with the record churn.

### Memory ran out

Machines had 12 GB for up to 18 chargers and 483 phones. Use passed 10 GB by trace day 11 and kept rising in the drain. One machine was lost near trace hour 370, most likely to memory, and 89 hosts were then killed and restarted to empty their relay caches. Chargers were at 200 to 270 MB by day 5, and the phones' process at 2 to 3 GB.

The growth was not profiled. Two causes have been removed since: a flooder's forged interest made every party keep a statement of every charger ([`carry-policy.md`](../decisions/gossip/carry-policy.md)), and snapshots were built whole in memory ([`contact-cost.md`](../decisions/charger/contact-cost.md)).

### Headroom

Three times the news through the same window, on 900 chargers with 333 kB, takes 1.32 / 1.41 times the limit, like half the window on `medium`. Every promise holds, so the window is the first limit. 5,400 chargers were not run then.
