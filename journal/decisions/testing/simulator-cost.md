# The cost of the simulator

This entry covers releases 0.1.0 and 0.2.0. [Sharing between simulated nodes](simulator-sharing.md) has the design that holds, and replaces what is said here about accounts.

**Problem.** `sim` on `full` took 15 core-hours and 107 GB. The target is 30 minutes and 100 GB on 32 cores. The simulator may share immutable data and the results of pure functions between nodes, but nothing that changes a record.

**Method.** All runs are release builds without LTO, with fixed `--slices`, on a 32-core AMD EPYC at a load of 70 to 240. Versions ran at the same time, once each. Two such runs of the same work can differ by 10% in CPU time, so differences under 5% mean little. The scenarios are cut from seed 1:

| Name | Source | Contacts |
| --- | --- | --- |
| week | `medium`: 3 days of sales, 4 of drain | 139,049 |
| drain | `medium`: 14 hours of sales, then drain until day 9 | 178,967 |
| start | `full`: the first 36 hours | 164,720 |

Within each table, every version gave the same `plug_ins.csv` (without `receipt_ms`), `replicas.csv` and `finality.csv`.

## Where the time went

The profile is flat. In the third day of `full`, over 40% of the samples were in functions that copy, compare, look up or measure segments, and these mostly wait for memory: each of 1,800 logs leads through a chain, a run, a mark and two streams, one cache miss after another. In the drain of `medium`, 27% were in reading the tip of each chain. AES-GCM was 2%.

## Where the memory went

Live heap on `week` after 7 days, from jemalloc's sampling profiler, with inline tips but without shared accounts:

| Structure | MB | Grows with |
| --- | --- | --- |
| Accounts | 492 | chargers × accounts |
| Phones' tables of chains | 179 | phones × logs |
| Phones' segments | 134 | phones × blocks |
| Phones' visits | 69 | phones × logs |
| Phones' records | 66 | phones × records |
| Runs | 40 | heads |
| Chargers' tables of logs, and members' backing | 54 | chargers × logs |
| Statements | 12 | |
| Everything else | 224 | |

The resident size was 1,410 MB for these 1,270. On `full`, 294,000 accounts of 48 bytes at 1,800 chargers come to 25 GB.

## Changes

Each row includes those above it. CPU is user time.

| Change | `week`: CPU, s | Peak, MB | `start`: CPU, s | Peak, MB |
| --- | --- | --- | --- | --- |
| Before | 464 | 1,779 | 1,192 | 12,263 |
| Archives share equal frames; a `Segment` has 16 bytes, not 24 | 452 | 1,604 | | |
| Runs are looked up in batches, by 8 bytes of the signature; merged runs keep their authorization verdicts | 415 | 1,595 | | |
| Loops over all logs prefetch 64 chains at a time | 399 | 1,613 | 1,116 | 11,585 |

The first two changed rows each hold two changes that were not measured apart. Both scenarios end before much is archived, so they say little about shared frames. On `start`, 310 s go to setup, mostly the hash chains of the genesis file; the contacts alone fell from 912 to 840 s.

The next table starts from a later commit, with other wire formats and larger phone caches.

| Change | `week`: CPU, s | Peak, MB | `drain`: CPU, s | Peak, MB |
| --- | --- | --- | --- | --- |
| Before | 436 | 1,405 | 237 | 704 |
| A `Chain` holds its end, last gap and tip hash inline | 439 | 1,515 | 226 | 831 |
| Accounts are stored as differences from a shared base | 420 | 1,107 | | |

The last row ran three minutes later than the others, so its CPU time shows only that the comparisons cost little.

- **The inline tip gained less than expected:** nothing during sales and 5% in the drain, for 32 bytes per phone and log. Most of the miss moved to the next function that reads the chain. It stays because the drain is 58% of the contacts of `full`. The table of chains then stopped doubling, which by calculation returns 60 MB on `medium`.
- **Accounts.** Interning pages was rejected on paper. Each payment dirties a page at every charger, which costs a copy and a lookup, and a charger that once applied an entry without its authorization keeps an older link, so that page differs for good. Differences from a base cost one comparison per 32 entries, and confine such a difference to one account. A node without a shared cache has no base.

All of `small-faults` 1 also gave equal records before and after. The first table's changes took it from 609 s and 2,020 MB to 564 s and 1,830 MB; the second's from 675 s and 1,720 MB to 683 s and 1,640 MB.

**The CPU aim is missed.** It was half of the time, and these changes save 6 to 14%.

## Found on the way

- Without `--slices`, a run first searches for quorum sets. Without LTO that search was not vectorized: it took about a tenth of `medium`, and had not finished on `full` after 7 core-minutes. Its loops were rewritten; the gain was not measured.
- That search and the genesis file use every core, whatever `--threads` says. `RAYON_NUM_THREADS` limits them.

## Not done

- A wallet hashes up to 4,096 links per payment. BLAKE3 as a whole is a fifth of `week`, genesis included. Checkpoints in the wallet would save part of that, but only 0.3 ms per sale.
- Memoizing decrypted entries: the keystream was 2% of the profile.
- Snapshots are still encoded and then discarded. They did not show among the largest items.

## The whole of `full`

With these changes, the smaller encodings and the node's faster contacts, `full` 2 took 734 s, 20,991 s of CPU time and 50.0 GB on an almost idle 32-core AMD EPYC (commit `630dad5`, one run). The earlier run took 53,629 s and 107 GB, but it shared its cores, which inflates CPU time, so the gain in time is less than that ratio.

## Release 0.2.0 is slower and larger than 0.1.0

`medium` seed 1, `--threads 12`, three alternating runs on a loaded 32-core host. The new build had frame pointers.

| | CPU seconds | Peak memory, MB |
| --- | --- | --- |
| 0.1.0 | 941, 879, 879 | 2,023, 2,066, 2,071 |
| Regional quorum sets, account reports, and the three changes below | 1,293, 1,261, 1,145 | 3,301, 3,315, 3,319 |

The target, no more than 0.1.0, is missed by factors of 1.4 and 1.6.

| Change | Evidence | Kept |
| --- | --- | --- |
| Verify each receipt once per process | `Receipt::verify` fell from about 8% of the profile to 1.2% | Yes |
| A checkpoint per hash chain in the wallet's memory | `authorize_payment` was 9.7% of the profile. Four trace days fell from 398 to 340 s, in single runs with other commits between them | Yes |
| A second shared base of accounts, for nodes without authorizations | Sampled heap of account overrides 390 to 348 MB; peak memory about the same | No |
| mimalloc without huge pages; with no purge delay; reclaiming pages on free | Four trace days: 1,906 MB and 398 s became 1,771 and 421; 1,836 and 490; 1,946 and 387 | No |

What remains is flat: the commit 16%, of which 8% checks entries; the download 13%; coding and decoding statements 9%; the
handshake's X25519 7%. A sampling allocator finds 2.2 to 2.4 GB live at the peak, so about 1 GB is the allocator's overhead.
The largest new part is 280 MB of per-member state in the committees: 300 chargers, 17 valleys and 59 members, each with
lanes for 32 logs and up to six pending statements. Lanes cut to the valley's size would save an estimated 75 MB; that was
not built.

A build with `lto = "off"` took 1,946 s, because iterator adapters were not inlined between codegen units. Time only builds
with the repository's own release profile.
