# Bounding a charger's memory

**Decision.** Idle accounts move to pages in the archive, and only their drivers and page indexes stay in memory. The figures here are those of release 0.2.0; [charger-cpu-and-memory.md](charger-cpu-and-memory.md) adds the merging of sparse pages.

**Problem.** Every charger kept a 52-byte account for every (driver, charger) pair. The benchmark fixed their number at 360,000 and so hid the growth.
With `--roaming` there are 2.2 million after 200 days, and the charger peaked at **394 MB**, against a target of 256. After five years there are 6.6 million. An account is the replay protection, so none may be dropped.

## Options

Only the last was built; the others' figures are arithmetic.

| Option | For | Against |
| --- | --- | --- |
| Pack idle accounts in memory | No I/O | 15 to 31 bytes each: 100 to 200 MB after five years |
| One table file per log, rewritten | Memory is truly constant | Writes grow with all accounts; thousands of files must stay consistent with the snapshot; the check for a duplicate account and the search for a driver's logs read the disk |
| Pages of consecutive accounts, copied on write | Almost no index | Stops are scattered, so nearly every page is rewritten into an append-only file |
| **Append only the evicted accounts to the archive; keep each one's driver and page in memory** | Writes follow activity; the archive's crash safety is reused; searches by driver stay in memory | Memory still grows, about seven times more slowly |

- The driver and the page index take only the bits that their greatest value needs in memory, and whole bytes in a snapshot.
- A page reference holds a checksum of the contents. After a truncated archive is appended to, a location can hold another valid frame, and a stale account would convict an honest charger.
- A damaged page leaves the entry pending, and the log's state is computed again from its entries. The own log is never evicted.
- Accounts that the simulator's nodes share do not count, or eviction would undo the sharing. The swarm shrinks the limit to between 8 and 256.

## Results

`cowbridge-benchmark --roaming --history-days 200`, `dev` profile, one run each on a shared 8-core machine. The times are noisy, and the first row had fewer contacts.

| Peak memory, MB | History | One phone | Eight phones | Longest step of a full upload | Data directory |
| --- | --- | --- | --- | --- | --- |
| No eviction | 394 | 367 | Not run | 95 ms | 0.4 GB |
| Eviction | 173 | 177 | 214 | 433 ms | 0.8 GB |
| A page is searched without decoding it, and the journal is capped at 28 MB | 173 | 166 | 202 | 137 ms | 0.8 GB |

Importing the bundle of those 200 days peaked at 204 MB. After 1,825 days the first two columns are **250** and **230 MB**.
The rounds of eight phones then stopped, because the undelivered updates exceeded the 6 MB that the benchmark loads into a phone; the cause was not found. Eight phones added 36 MB at 200 days, so that case probably misses the target by about 10 MB.

**The limit.** The benchmark's drivers take strict turns, which defeats a least-recently-used policy. The same policy on the visits of `roaming` 2, scaled to the full size, over 35 days:

| Resident limit; share kept | Accounts loaded or opened per day | Days between evictions, each with a snapshot |
| --- | --- | --- |
| 250,000; half | 36,000 | 3.4 |
| **500,000; half** | 11,000 | 22 |
| 500,000; three quarters | 9,800 | 13 |
| 1,000,000; half | 8,000 | 62 |

**Wrong guesses.** Reading a page was taken to be negligible. Distant logs are applied within one commit when they are accepted, so decoding 96 accounts per read showed in a sale's wait.
The journal was allowed twice the snapshot's size, which would have let the entries in memory grow with the accounts. Five years were estimated at 25 MB above 200 days; they are 64 MB above.

**Left alone.** A log's recalls and its last transfer per source also only grow. They are per pair too, but far rarer, and the benchmark has none.
