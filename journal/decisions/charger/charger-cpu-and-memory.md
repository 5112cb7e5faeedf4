# A charger's CPU time and memory in release 0.3.0

**Decision.** A charger verifies statements in batches, keeps chargers' keys decompressed, and hashes only the needed prefix of an archived block. It hashes links and keystreams in vector lanes, and prefetches what a
commit reads. x86-64 builds include the AVX-512 backend of `curve25519-dalek`. It merges sparse pages of evicted accounts, packs their drivers, and is opened on a thread that exits. **The CPU target of 0.55 is missed:**
[0.77 and 0.85](#alternating-runs) of release 0.2.0. Five years take 203 MB, which **misses** the target of 200, and memory still grows.

**Problem.** Release 0.2.0 needed 1.6 times the CPU time of 0.1.0. The echo rule and sets of 69 added another fifth. The five-year benchmark stopped before its eight phones.

## CPU time, first round

CPU seconds per day, `3545905` and `689b91c` alternately on an idle machine:

| | 0.2.0 | After |
| --- | --- | --- |
| `--days 10` | 2.72, 2.93, 2.78 | 2.11, 1.97, 2.11 |
| `--days 4 --daily-contacts 400 --voter` | 7.58, 8.56, 7.65 | 6.79, 6.34, 6.83 |

The steps, one run each, on another machine at load averages of 20 to 170. The changes within a row were not timed apart.

| Cumulative | Average | Busy validator |
| --- | --- | --- |
| 0.2.0 | 3.41 | 9.29 |
| The echo rule, 43 of 69 | 4.14 | 11.11 |
| Batched statements; decompressed keys | 3.62 | Not run |
| Prefixes of archived blocks; [the tally](../agreement/tally-cost.md); the simulator's savings in shared code | 2.50 | 7.47 |

The profile is now flat. Of the average charger's samples, signatures take 23%, digests and tallies 13%, entries with their links 12%, the download's entries 7%, coding statements 8%, and saving ballots 6%.

| Not built in that round | Why |
| --- | --- |
| BLAKE3's portable compression for single blocks | 88 instead of 117 ns per hash, an estimated 4% in all. It is in a hidden, unstable module, and ARM uses it already |
| The AVX-512 backend of `curve25519-dalek` | It would speed up the benchmark's machine and no small board. Not measured |
| Hashing many drivers' links in SIMD lanes | Links were 24% of a busy validator's samples in one short profile, so this is the next step there. A contact brings few entries per log, so a batch must span logs, and the ledger checks one entry at a time |
| Verifying a queried receipt only if the answer is not "pending" | At most 2%, and the time of the answer could tell a stranger about a payment |

## Memory, first round

Peak MB with `--roaming`, one run each:

| | One phone, before | After | Eight phones, before | After | Snapshot, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 100 days | 156 | 139 | 204 | 153 | 18 | 17 |
| 1,825 days | 253 | 190 | Stopped | 203 | 68 | 45 |

- **Page references were half of the snapshot's growth.** Each eviction adds a page to every log, and a page's 12 bytes stayed while one account in it was idle. A page with fewer than 16 live accounts now moves
  into the next eviction's pages. The snapshot grows by 5.6 instead of 10.1 bytes per account, and the data directory is 6% larger.
- **The service opened the charger on one thread and ran it on another.** mimalloc reuses a live thread's pages only for that thread. The service's peak above its restart fell from 87 to 34 MB at 100 days; the
  single-threaded worker, which has only the other changes, saved 17 MB.
- **The benchmark stopped because of its own limit.** It loads a phone with uncoded statements and all authorizations, through a window that was fixed at 6 MB. The charger had no backlog: it ends with 0 missing entries.

**Why memory still grows.** The check for a duplicate account and the search for a driver's logs need the set of (driver, log) pairs, and a sale can wait for that search. By arithmetic: a filter of 4 kB per log takes
9 MB, half of what the exact drivers take, and makes every lookup fallible; tables on disk need an index by driver and a file that is garbage-collected, which the archive is not.

## Second round

**Short hashes.** BLAKE3's vector code is latency-bound on one block, and cannot hash separate inputs in parallel. So single blocks use scalar code, which the compiler vectorizes across drivers' links and across
entries' keystreams. With the links, and before all that follows, two alternate runs gave 2.31 and 2.45 s a day against 3.22 and 3.79 for 0.2.0, and 7.30 and 7.55 against 8.67 and 10.40.

The virtual machines' speed varied by a fifth from run to run. So each row is one `perf` profile, scaled so that decompressing commitments, which did not change and misses no cache, is 10.

| Cumulative | Average | Busy validator | Where |
| --- | --- | --- | --- |
| Before | 130 | 121 | |
| Prefetch for the guard, members and unchecked entries; one allocation per hash input | 121 | 124 | Average: guard 4.3 to 1.6, statements 8.5 to 6.2, entries 11.0 to 9.5. Prefetching requested pieces gained nothing measurable |
| The AVX-512 backend | 102 | 109 | Multiscalar multiplication 22.8 to 9.9, and 21.9 to 9.3 |
| Keystreams in lanes; a vectorized comparison of frontiers; inlined rows in a selection | Not run | 100 | Account reports 5.1 to 3.6; coding statements 8.7 to 7.0; selections 4.7 to 4.0 |

`small-faults` seed 2 gave the same ledger, finality, updates and metrics before and after.

At the end, three runs of 0.2.0 gave 3.91, 3.96 and 3.96 s a day, and 10.79, 10.90 and 10.47. Three that followed gave 2.29, 2.20 and 1.97, and 7.21, 6.88 and 6.37. They did not alternate, and the host got faster
meanwhile. One simultaneous run of both, before the new codings and download order, gave the same ratios.

- **The backend helps no small board.** It takes a batch of 170 from 8.0 to 3.7 µs per signature, and is selected at run time. Without it the ratios are about a tenth higher. Versions before 5.1 computed wrong
  points with it, so that is the minimum. Single signatures, and those of a failed batch, still go through `ed25519-zebra`.
- **What is left of a busy validator's 100:** signatures 25, the download's entries 17, syncs and files 12, tallies and commits 11, coding statements 7. The roofline is not reached.

| Rejected | Why |
| --- | --- |
| One codegen unit | The last row's three changes explain all of the 4.5% that they gained together with it, and the build took 10 minutes instead of 4 |
| Decompressing commitments in lanes | Up to 9%, but the library cannot build a point from coordinates, so it would take a private implementation of the curve |
| Padding small batches until the library uses Pippenger's algorithm | By the unit costs it gains with AVX-512 and loses without |
| One sync per register | 3%, but a flipped bit would become a rollback |

**Receipt latency follows the host's load.** At 100 days and a load average of 100 the p99 was 446 ms, while no step took more than 15 ms of CPU time: steps waited up to 63 ms for a core. On an idle machine, five
years gave 249 ms, and the longest steps took 33 and 31 ms.

**The allocator sets the peak.** After five years and a restart the live heap is 86 MB: resident accounts 26, evicted ones 24, opening balances 15, entries 13. The process then has 100 MB with glibc's allocator, and 153 with mimalloc.

| Change | Restart alone | Five years, eight phones | 100 days, eight phones |
| --- | --- | --- | --- |
| Before | 180 | 191, on a loaded machine | |
| Drivers and page indexes at their bit width: 7 MB less heap by arithmetic | 153 | 191 | 146 |
| The same with `MIMALLOC_PURGE_DELAY=100`; not adopted, because the process cannot set it without `unsafe` | 124 | 183 | 137 |
| Keeping the resident accounts' capacity through an eviction; rejected | | | 144 |

**The benchmark's proxy coded statements again.** Once senders chose between two codings, the sizes differed and contacts exceeded their window. It now forwards the codings.

## Alternating runs

The second round's ratios of 0.56 and 0.64 **did not hold** once the runs alternated. With `1e88b38`, three pairs gave 0.69, 0.67 and 0.80 for the average charger, and 0.74, 0.75 and 0.87 for the busy validator.
[The manual](../../../docs/charger-cost.md#figures) has the runs. One build's time varies by a fifth between them. We did not separate three possible causes: the earlier host's drift, the simulation that now ran beside the
chargers, and the code added since, for ledger keys and releases.

A busy validator's profile is still flat: signatures 24%, the download 20%, and the guards and journal with their syncs 12%. The [simulator's third attempt](../testing/simulator-sharing.md#a-third-attempt) touches only a few percent of it.

Five years on `2295f56` peak at 203 MB with eight phones, against 191 MB on `74422ee`. Each is one run, the new one on a loaded machine with a RAM disk. The restart takes 153 MB in both, so the difference arises during the
contacts. Its cause was not found. `MIMALLOC_PURGE_DELAY=100` saved 8 MB before, and was not tried again.
