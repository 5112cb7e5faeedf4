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

The maximum receipt latency was about 2.2 s in all three. A snapshot under the lock is the likely cause; that was not confirmed.

The ledger digest and the bytes of every contact of `small` seed 1 are the same before and after. Only the service checks entries early: in the core, a transfer request would be executed one contact sooner, and the ledger would change. To the node it looks like another phone's commit in mid-upload.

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

- A typical contact costs the charger 2 to 4 times its roofline, and a pure download 4 to 7 times. After hashes and signatures the profile is flat: copies 5%, page faults and zeroing 4%, the tally 4%.
- Writing the snapshot outside the lock needs a copy-on-write state or a thread in the core.
- Final blocks stay in memory until the next snapshot. Archiving them sooner would change what a download plans.
- A read-only inspection that overlaps a snapshot can find its later frames replaced, and then reports those logs as missing. The same race existed between snapshot and journal, but was shorter.
- The memory of `charger import`, and the phone's rewrite of its whole cache, are unchanged.
