# Making a contact cheap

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

The benchmark itself no longer counts joining the output for its pipe as the charger's time. No term was added to the roofline. Its link byte, 1.2 ns in the first measurements, came out at 0.2 ns in every later run, before these changes too; the cause is unknown. That alone triples the ratio of a pure download.

**Huge pages.** `charger run` now turns them off with `prctl`, and the unit sets no allocator variables. The allocator's `no_thp` feature would also have applied to the simulator, which is the same binary, and its option API needs `unsafe`. With `--days 1 --daily-contacts 24 --latency-rounds 8`, side by side, three times: the peak with eight phones fell from 198–206 to 157–159 MB, and a typical contact rose from 58–61 to 61–64 ms. The purge delay stays at its default.

**The slowest receipt.** Traced with `strace`, the service wrote, synced and renamed a snapshot in 53 ms, after 22 MB of journal. So a snapshot takes 2.2 s only if the disk stalls, and the cause of that maximum stays unconfirmed. It has not recurred: three runs with a year of history, each with a snapshot under load, had maxima of 720, 453 and 310 ms. The snapshot therefore stays under the lock.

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

## Open

- A busy voter's contact costs 3.5 times its roofline, and a pure download 11 to 13 times. Of a download, planning and its cache misses take 40%, records 17%, the sale's and the close's writes 12%, copying and encrypting entries 9%, and coding statements 8%.
- Multi-lane hashing of the drivers' links was not built. They are about a fifth of a typical contact, but `blake3` has its multi-input function only in a hidden, unstable module, and the ledger checks one entry at a time. It would lower the roofline by as much as the cost.
- Writing the snapshot outside the lock needs a copy-on-write state or a thread in the core.
- A read-only inspection that overlaps a snapshot can find its later frames replaced, and then reports those logs as missing. The same race existed between snapshot and journal, but was shorter.
- The memory of `charger import`, and the phone's rewrite of its whole cache, are unchanged.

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
