# Making a contact cheap

**Decision.** Signatures are verified in batches, archived blocks are sent as stored, and all long work runs in steps that a sale can pass. This entry covers releases
0.1.0 and 0.2.0.

**Problem.** The simulator shares verified data between nodes, so nothing showed what one charger costs. The first run of `cowbridge-benchmark` with a year of history gave 373 MB of memory and a receipt p99 of 547 ms, against targets of 256 MB and 300 ms. A phone's full download took 2.4 times its roofline.

## Each change's own gain

`cowbridge-benchmark --days 2` on a quiet 32-core AMD EPYC: the final code, and five variants with one change removed each. The six ran side by side on four cores each, three times, rather than one after another. Medians, with ranges.

| Change | Figure | Without | With |
| --- | --- | --- | --- |
| Verify records in batches | Phone CPU, full download | 161 ms (157–170) | 74 ms (72–80) |
| | Charger CPU, full upload | 405 ms (400–416) | 359 ms (355–389) |
| Check entries after each part of an upload, not all at the commit | Receipt p99 | 596 ms (592–668) | 274 ms (268–283) |
| A sale passes the queued steps of gossip | Receipt p99 | 319 ms (308–329) | 274 ms (268–283) |
| No huge pages and no purge delay in the allocator | Peak memory, eight phones | 251 MB (234–256) | 163 MB (162–164) |
| | Charger CPU, typical contact | 38 ms (38–40) | 44 ms (44–45) |
| Allocate a run's marks exactly | Peak memory, eight phones | 166 MB (163–167) | 163 MB (162–164) |

The snapshot in one frame per group of logs was measured between its commit and the one before, three times side by side on a loaded machine (`--days 4 --daily-contacts 24 --latency-rounds 0`). Peak memory at a restart fell from 139 to 119 MB in every run, and the peak while running from 133–134 to 130–131 MB.

With a year of history, one run each:

| | Before | All changes but the allocator's | All |
| --- | --- | --- | --- |
| Peak memory, one phone / eight | 264 / 373 MB | 226 / 291 MB | 177 / 199 MB |
| Receipt p99 | 547 ms | 279 ms | 295 ms |
| Charger CPU, typical contact | 45 ms | 42 ms | 48 ms |

The maximum receipt latency was about 2.2 s in all three. A snapshot under the lock seemed the likely cause; see "The slowest receipt" below.

The ledger digest and the bytes of every contact of `small` seed 1 are the same before and after. Only the service checks entries early: in the core, a transfer request would be executed one contact sooner, and the ledger would change. To the node it looks like another phone's commit in mid-upload.

## Removing overheads

The profile showed three kinds of work outside the roofline: archived blocks that were read and hashed only to be sent (17% of a busy voter's samples, beside 17% in `hash_entry`), cache misses in loops over all logs, and the tally.

`cowbridge-benchmark --history-days 2 --days 3 --daily-contacts 48 --voter`, without LTO, at a load average of 65 to 125. Five variants ran side by side, three times. Charger CPU per typical contact in ms, in the order of the runs; the roofline was 19 to 22 ms.

| Change | Without | With | Gain |
| --- | --- | --- | --- |
| Send whole archived blocks as stored; keep the archive open; cache index pages | 46.8, 54.8, 54.2 | 41.6, 48.6, 48.6 | 10–11% |
| Look up a group's hashes in three passes, so that their cache misses overlap | 45.3, 52.8, 52.5 | 42.3, 49.8, 51.2 | 2–7% |
| Seal link frames as they fill, into an output reserved once | 43.6, 50.8, 50.5 | 41.6, 48.6, 48.6 | 4–5% |
| AVX2 for the tally's insertion network (x86-64 only) | 42.3, 49.8, 51.2 | 41.6, 48.6, 48.6 | 2–5% |

The three parts of the first row were measured together. None of the four moved a pure download beyond its noise (13.6 to 19.0 ms in all variants).

The benchmark itself no longer counts joining the output for its pipe as the charger's time. No term was added to the roofline. Its link byte, 1.2 ns in the first measurements, came out at 0.2 ns in every later run, before these changes too; "The link byte" below has the cause. That alone triples the ratio of a pure download.

**Huge pages.** `charger run` now turns them off with `prctl`, and the unit sets no allocator variables. The allocator's `no_thp` feature would also have applied to the simulator, which is the same binary, and its option API needs `unsafe`. With `--days 1 --daily-contacts 24 --latency-rounds 8`, side by side, three times: the peak with eight phones fell from 198–206 to 157–159 MB, and a typical contact rose from 58–61 to 61–64 ms. The purge delay stays at its default.

**The slowest receipt.** Traced with `strace`, the service wrote, synced and renamed a snapshot in 53 ms, after 22 MB of journal. So a snapshot takes 2.2 s only if the disk stalls, and the cause of that maximum stays unconfirmed. It has not recurred: three runs with a year of history, each with a snapshot under load, had maxima of 720, 453 and 310 ms. The snapshot therefore stayed under the lock, until the third round.

On the loaded machine the p99 misses 300 ms with old and new code alike. With `--days 1 --daily-contacts 24`, side by side at a load average of 43 to 52, it was 355, 352 and 347 ms before all of this section (without LTO), and 374, 352 and 317 ms after (with LTO, and with the new encodings).

## The simulator

`cowbridge sim` on `small` seed 2, the tag `baseline` against the code after these changes, alternately, on the quiet machine. The ledger digests are equal.

| | `baseline` | After |
| --- | --- | --- |
| Wall time | 5.56 s (5.47–6.07) | 5.74 s (5.65–6.15) |
| CPU time | 106.1 s (105.4–112.4) | 108.3 s (107.0–109.7) |

There is no gain, and the loss is inside the baseline's range. The simulator verifies each record once and has no lock.

## Wrong guesses

- **The marks.** A block has 65, so a growing vector has room for 128, and the allocator seemed likely to keep that room. The gain is within the noise.
- **The snapshot's copies** were expected to set the peak. They did so at a restart; under load the allocator mattered four times as much.
- **A cheaper BLAKE3 block.** Its compression function is 23 to 37% of a charger's profile, nearly all in serial chains. One block took 115 ns with AVX-512, 150 ns with SSE4.1 and 104 to 138 ns in portable code, on a loaded machine.
- **`select_lengths` and the undo log** were suspects. The first is 3 to 4% of the profile, and applying an entry is below 1%. Neither was changed.

## All of the second round together

Commit `7af2110` against `104b60d`, alternately on an idle 32-core AMD EPYC, three runs each of `cowbridge-benchmark --days 3`, with the average charger and the busy voter side by side. Neither had allocator variables set. Medians, with ranges. The encodings changed too, so a contact has fewer bytes and a lower roofline.

| | Before | After |
| --- | --- | --- |
| Typical contact, average charger | 37.2 ms (35.4–39.0) | 26.4 ms (26.2–29.7) |
| Typical contact, busy voter | 28.6 ms (27.6–30.0) | 13.0 ms (12.7–14.6) |
| Peak memory with eight phones, average charger | 244 MB (227–275) | 175 MB (169–175) |
| Written / learned, busy voter | 2.47 | 1.53 |
| Receipt p99, average charger | 312 ms (252–333) | 253 ms (245–258) |
| Receipt p99, busy voter | 261 ms (259–266) | 306 ms (288–307) |

The busy voter's latency got worse. The later benchmark fills the journal so that a snapshot falls under load, which is the likely cause; that was not confirmed.

## Third round: what a sale waits for

Each hold of the service's lock was timed, with `--days 1 --daily-contacts 100 --voter` at a load average of about 25. A sale takes the lock four times, and each time waits for the rest of one hold. The snapshot was the longest hold, but only one of several causes.

| Hold | Before, longest | After the first change, longest |
| --- | --- | --- |
| Snapshot; archiving (both with their commit and download) | 123 ms; 74 ms | 8 ms a step, and once 18 ms |
| Commit and download | 57 ms | Commit 49 ms, download 19 ms |
| Signatures and entries of 32 kB | 43 ms | Signatures 10 ms; entries 8 ms, and once 21 ms |

A sale also wrote every other phone's buffered upload to the journal before its receipt, up to a window each.

The first change made all of these steps. The second verifies statements in steps before a commit that follows 64 kB of news. Receipt p99 in ms:

| | Before | First change | Both, and the changes below |
| --- | --- | --- | --- |
| The traced run | 287 | 240 | |
| Idle, `--days 10`, average charger, alternately | 254, 247, 260 | | 228, 227, 229 |
| The same, busy voter | 255, 251, 253 | | 222, 231, 224 |
| Simulated slow flash, side by side | 449, 441, 387 | 328, 366, 317 | 321, 361, 328 |

The slow flash was a preloaded library that made each sync take 2 ms plus its bytes at 10 MB/s. Those runs (`--days 1 --daily-contacts 24 --voter`) had a load average of 48 to 80, which alone costs tens of ms. They show no gain from the second change; it was not measured alone on an idle machine. The old code's 306 ms did not recur with `--days 10`. The runs with a year of history were made with the new code only.

| Option for the snapshot | Verdict |
| --- | --- |
| A copy-on-write state, written by a thread | Not built. It needs memory for the copies, and a sale's sync still queues behind the snapshot's bytes on the same flash |
| Fuzzy snapshot, and two journal files | Not built. A fourth file, and one more race for a read-only inspection |
| Fuzzy snapshot, and the journal replaced by its suffix | Chosen. Replay was already idempotent, and the formats stay. Gossip waits meanwhile, so the suffix holds only sales |

The simulator runs the same steps without a byte limit, inside the commit. The ledger and the bytes of every contact of `small` seed 1 are unchanged.

**One long commit.** On the idle machine the average charger with a year of history had a p99 of 288 to 293 ms in all three runs. A trace on the loaded machine (p99 388 ms) showed one commit of 217 ms soon after the restart; the next longest took 16 ms. The likely cause is that records unblocked the entries of an earlier contact, and only the commit woke those logs. The steps now wake them. In one more trace, of 6 rounds at a load average of about 35, the longest commit took 27 ms, but the slowest of 48 receipts still took 351 ms.

## Third round: CPU time

Cumulative builds, side by side, three times, at a load average of about 50: `--days 2 --daily-contacts 400 --voter`, with 100 downloads instead of five. Charger CPU in ms, in the order of the runs.

| Change | Typical contact | Full download |
| --- | --- | --- |
| The first change above | 14.8, 15.2, 15.9 | 11.7, 12.4, 15.1 |
| Verify statements in steps | 14.8, 15.3, 16.0 | 11.9, 12.4, 14.9 |
| Read the archive ahead | 14.4, 14.9, 15.4 | 12.2, 12.5, 14.4 |
| Find the relayable length without a pointer | 14.0, 14.8, 15.0 | 10.6, 12.6, 14.5 |
| Look up and pack records by chain | 14.4, 14.6, 15.1 | 10.4, 10.7, 13.2 |
| Encode into the link's buffer | 13.6, 14.3, 14.8 | 9.7, 10.9, 12.9 |
| Start the search for the depth from an estimate, instead of bisecting | 13.6, 14.3, 14.7 | 7.4, 8.1, 9.0 |
| No hash lookup for a log that the phone lacks | 13.7, 14.2, 14.7 | 6.8, 7.2, 8.5 |
| Do not walk an archived block's entries | 13.6, 14.0, 14.6 | 6.6, 7.6, 8.4 |

The search finds the depth that bisection found if a deeper plan never has fewer bytes. A saved start hash can break that by a few bytes per log.

Together, `efc0bc9` against `b588fa6`, alternately on the idle machine with `--days 10`. Medians, with ranges; no term was added to the roofline.

| | Before | Its roofline | After | Its roofline |
| --- | --- | --- | --- | --- |
| Typical, average charger | 27.0 (26.5–29.0) | 19.8 (18.2–20.0) | 26.6 (24.6–26.9) | 15.0 (14.4–17.6) |
| Typical, busy voter | 13.8 (13.4–15.4) | 7.7 (6.3–9.0) | 12.2 (11.4–12.3) | 5.2 (5.0–5.3) |
| Full download, busy voter | 9.2 (9.0–9.7) | 4.1 (2.8–4.4) | 6.6 (6.4–6.8) | 1.8 (1.7–1.8) |

The average charger's gain is within the noise. The ratios got worse although the times fell, because the roofline fell further: the busy voter is at 2.35 times the new roofline and 1.58 times the old one, and the download at 3.7 and 1.6.

**The link byte.** It never fell over time: it differs between machines. The commit that first measured 1.2 ns gives 0.19 to 0.24 ns on the shared machine, and the old code gives 1.2 to 2.2 ns on the idle one, a Zen 3. There `memcpy` takes 0.33 to 0.45 ns per byte if the destination is 2 to 20 bytes past the source modulo 4,096, and 0.01 to 0.03 ns otherwise. The link's length prefixes of 2 and 3 bytes probably produce such offsets. With one copy less the byte takes 0.58 ns there. So the old roofline was too high on that machine, and the new one still holds about one slow copy.

**Failures and wrong guesses.**

- The allocator's purge delay was the first suspect for the link byte. Setting it to 0 changed nothing.
- Prefetching a chain's records before packing them left `pack_records` at 11.9% of the samples. It was removed.
- Reading ahead only halved the time in `pread`, from 6.6 to 3.5% of a busy voter's samples.

## After the changes to downloads and archiving

Commit `fe68088`, `--days 10`, medians of three runs. The machine ran nothing else, but its host was contended, so the rooflines are noisy. The worst run had a p99 of 278 ms and a maximum of 305 ms.

| | Average, 14 days | Average, 375 days | Busy voter, 14 days | Busy voter, 375 days |
| --- | --- | --- | --- | --- |
| Typical contact, ms (roofline) | 28.1 (16.0) | 25.8 (15.5) | 12.2 (5.7) | 14.1 (6.0) |
| Range of that ratio | 1.70 to 1.84 | 1.60 to 1.84 | 1.75 to 2.81 | 2.13 to 2.76 |
| Full upload | 393 (281) | 340 (282) | 329 (265) | 381 (283) |
| Full download | 8.8 (2.4) | 7.5 (1.8) | 6.8 (2.3) | 10.0 (1.8) |
| Peak memory with eight phones | 178 MB | 186 MB | 176 MB | 182 MB |
| Receipt p99 | 227 ms | 240 ms | 232 ms | 231 ms |

The p99 with a year of history fell from 292 to 240 ms, as expected under "One long commit". Full downloads are slower than at `b588fa6` in all four columns. They now plan urgent entries, but that was not separated from the noise.

## Open

- The busy voter's typical contact and every full download miss twice the roofline. Of a download, cache misses in segments take about 19%, records 18%, five syncs with their files 16%, copying and encrypting entries 15%, and coding statements 8%. Of a typical contact, archived blocks take about 11%, the commit 13%, syncs and files outside it 8%, planning 8%, coding statements 4% and the settled lengths 3%.
- Installing a snapshot frees the old files under the lock, which took 18 to 56 ms on the loaded machine.
- Multi-lane hashing of the drivers' links was not built. They are about a fifth of a typical contact, but `blake3` has its multi-input function only in a hidden, unstable module, and the ledger checks one entry at a time. It would lower the roofline by as much as the cost.
- A read-only inspection that overlaps a snapshot can find its later frames replaced, and then reports those logs as missing. The same race exists between snapshot and journal, but is shorter.
- The phone's rewrite of its whole cache is unchanged.

## The figures of release 0.1.0

Medians of three runs on an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine, with the average charger and the busy voter side by side on 16 cores each. CPU time is in ms per contact, with the roofline in parentheses.

| | Target | Average, 14 days | Average, 375 days | Busy voter, 14 days | Busy voter, 375 days |
| --- | --- | --- | --- | --- | --- |
| Entries; data directory | | 1.7 million; 59 MB | 45.0 million; 544 MB | 1.7 million; 49 MB | 45.0 million; 535 MB |
| Typical contact, kB up / down | | 108 / 1,892 | 106 / 1,890 | 35 / 1,925 | 32 / 1,956 |
| Charger, typical contact | 2 × roofline | 26.6 (15.0) | 26.3 (14.7) | **12.2 (5.2)** | **15.1 (5.1)** |
| Range of that ratio | 2 | 1.53 to 1.77 | 1.78 to 1.84 | **2.15 to 2.44** | **2.84 to 3.10** |
| Charger, full upload | 2 × roofline | 336 (276) | 326 (267) | 325 (262) | 346 (256) |
| Charger, full download | 2 × roofline | **6.4 (1.7)** | **5.9 (1.7)** | **6.6 (1.8)** | **7.4 (1.7)** |
| Phone, typical contact | 2 × roofline | 82 (67) | 94 (84) | 87 (70) | 111 (107) |
| Phone, full upload | 2 × roofline | 19 (15) | 24 (22) | 18 (16) | 28 (24) |
| Phone, full download | 2 × roofline | 60 (51) | 61 (54) | 56 (50) | 66 (55) |
| Peak memory, one phone at a time | 256 MB | 125 MB | 132 MB | 127 MB | 125 MB |
| Peak memory, eight phones at once | 256 MB | 183 MB | 191 MB | 188 MB | 182 MB |
| Bytes written / learned | 3 | 1.26 | 1.17 | 1.96 | 1.92 |
| The same, not counting statements as learned | | 2.39 | 2.40 | 3.13 | 3.21 |
| Restart with a full journal, from the page cache | 5 s | 1.0 s | 1.0 s | 1.1 s | 1.1 s |
| Receipt latency in ms: p50 / p99 / maximum | p99 300 | 209 / 227 / 235 | 208 / 240 / 272 | 207 / 232 / 235 | 209 / 231 / 237 |
| Range of that p99 | 300 | 225 to 278 | 234 to 253 | 222 to 239 | 227 to 238 |
| Round trips, with the TCP connect | 8 | 6 | 6 | 6 | 6 |

Bold figures miss their target. Four round trips precede the receipt, so 200 ms is the least possible latency. The latencies are from commit `fe68088` on a contended host, and the other rows from `b588fa6`; this file has the noisier CPU times of the former. A learned statement counts with its signed size, which is more than its coding on the link; the next row is the upper bound.

## Regional quorum sets

`--days 4`, both releases side by side on a loaded host, three runs. Release 0.1.0 has 43 signers, and the regional world
520. Each signs every 2 h in both.

| Charger's CPU time per typical contact, ms | 0.1.0 | Regional |
| --- | --- | --- |
| Average, 67 contacts a day | 27.8, 27.7, 28.2 | 42.7, 40.8, 42.2 |
| Busy voter, 400 | 12.8, 12.9, 12.8 | 22.4, 22.0, 22.2 |

The regional build also has the account reports and every other change of this release; they were not timed apart.

## Faster tallies gain 4%

`perf` on the charger's process, for about 10 s of typical contacts:

| Share of samples | Average | Busy voter |
| --- | --- | --- |
| Curve arithmetic | 31% | 35% |
| Kernel, with the benchmark's pipe | 12% | 14% |
| BLAKE3 | 9% | 4% |
| Quorum rules in `fba` | 9% | 8% |
| `Node::get_status`, which the benchmark calls outside the timed contacts | 4% | 9% |
| `Member::verify_digests`, without its hashes | 3% | 2% |
| Coding statements | 2% | 2% |

Three changes followed, which were not timed apart. A selection collects its rows before it sorts them, so that their cache
misses overlap. A set that all members declared needs no lookup per member. The status reads each batch of lengths once, and
no longer once per log.

| Charger's CPU time per typical contact, ms | 0.1.0 | Before | After |
| --- | --- | --- | --- |
| `--days 10`; all 18 runs at once, load average up to 210 | 31.2, 30.6, 30.7 | 50.6, 50.4, 49.8 | 47.7, 48.1, 48.4 |
| `--days 4 --daily-contacts 400 --voter`; likewise | 13.1, 13.2, 13.1 | 22.9, 22.8, 22.8 | 21.8, 21.8, 21.8 |
| The first command; four runs at once | 29.2 | | 45.7 |
| The second command; likewise | 12.3 | | 20.8 |

`small-faults` with 60 chargers gave the same ledger digests and `finality.csv` before and after.

**The target, no more than 0.1.0, is missed by factors of 1.6 and 1.7.** Tallies are too small a share to close that gap. The
workloads differ too: the regional one has 12 times the statements.

- **Receipt p99 follows the host's load.** It was 281, 306 and 329 ms among the 18 runs, and 242 ms among the four, where 0.1.0
  had 220 ms.
- **The longest step has grown.** During a full upload it took 28 to 30 ms of wall time, and 4 ms in 0.1.0. The cause was not
  found.
- **Not built:** verifying statements' signatures in batches, which by the unit costs would save at most 0.15 to 0.23 s a day.
