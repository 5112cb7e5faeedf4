# Entropy coding of entries, top-ups and statements

**Decision.** In format 3, entries and top-ups are coded with rANS and static distributions, and a log selects that coding with an operation. A contact that may fill
its window codes the lengths in statements with scaled Rice codes. Heads, digests and authorizations keep their sizes.
On `low-traffic` 11 a session costs 7.13 B until it is final at a distant charger, and 9.98 B with the office's records. **With the records, the aim of 9 B is still missed.**
On `medium` 11 the operations fell from 6.4 to 5.72 B. The hours that these changes gain by themselves were not measured.

## Where the bytes were

One contact in 256 was dumped, on seed 1, before these changes. Mean bytes of a download:

| | `low-traffic`, day 6, 65 contacts | `full` at 250 kB, day 4, 216 contacts |
| --- | --- | --- |
| Authorizations | 66,800 | 51,400 |
| Operations | 46,500 | 45,200 |
| Heads: signatures, hashes and framing | 19,900 | 26,500 |
| Record bodies | 19,300 | 28,700 |
| Record signatures, hashes and framing | 6,700 | 9,100 |
| Statements: lengths | 11,400 | 20,300 |
| Statements: digests and singles | 20,400 | 10,400 |
| Statements: signature, salt and headers | 11,700 | 10,700 |

Only operations, record bodies and lengths have redundancy: 38 and 47% of these bytes. No coding can therefore shorten a download by much more than a tenth.

## Entries

**Wrong guess, in [fewer-bytes.md](fewer-bytes.md): that the format cannot be state of the log.** Every verdict on a receipt or an accusation first replays the prefix, also in release 0.2.0.
So each decoder has the state, and 0.2.0 stops at the selecting operation. With its binary, a charger that was left behind waited and convicted nobody, and a phone paid and relayed.
Only `read_entry` can be asked for an unchecked entry, and it scans the entries before it.

The dumped entries, without reports and other rare operations, in both formats:

| | Format 2 | Format 3 |
| --- | --- | --- |
| `low-traffic` 1: bytes per session | 8.66 | 7.03 |
| `full` 1, the first four days | 6.15 | 5.34 |
| Decoding, on those two: best of 10,000-entry batches at a load of 90 on 32 cores | 111 and 91 ns | 140 and 117 ns |

The parts were not measured one by one. Estimates from the histograms of `low-traffic`, in bits per session:

| Change | Gain |
| --- | --- |
| Kinds by the previous operation, in place of unary | 4 |
| Fractional bits for flags, units and the classes of numbers | 4 |
| The minutes as the coder's initial state, which needs no class and absorbs some padding | 2 |
| Deposits relative to the newest cited record. It grows with the ledger's age, as offsets do | 1.3 |
| A close predicts the next one's session index | 0.7 |

The weights lie between those of the two workloads. The simulator's constant duration still costs 5 bits, so none of the gain comes from it. Real traffic will fit the weights less well.

| Not built | Estimated gain | Why |
| --- | --- | --- |
| Kinds conditional on the entry's length | 1.7 bits | A table per length, fitted to synthetic traffic |
| Accounts uniform below the log's account count | 0.8 bits | An old entry must decode under a later state |
| Drivers uniform below the founders' count | 0.5 bits | Later members have random numbers |
| Collections wait for the next sale's entry | 1.3 bits | It delays repayments |

**Trap.** An rANS string has no end of its own, so an appended byte changes what is read. The office appends one to a record whose length would make it urgent, which would have
corrupted the last totals of a top-up of exactly 256 bytes. A review by a model found that; such a top-up now stays unpacked. Likewise a truncated entry decodes to other operations. The head's signature covers both.

## Top-ups

The same fields as before, with distributions. By a script on every 25th dumped record, a top-up fell from 35.4 to 34.0 B on `low-traffic`, and from 52.2 to 47.0 B on `full`.
The first is a third of what was expected: the prefix codes had been fitted to that workload, and these weights serve both. What remains is mostly not redundant: 8 bytes of reference, 3 of time, and either the parts or the earlier totals, which only a restored office needs.
Those are half of a top-up. Removing them from distant chargers needs records with a detachable part, and a rule for who keeps it. A shorter reference could make the office refuse a real payment. Neither was built.

## Statements

**Wrong guess, in the same file: that lengths hardly matter.** That holds for valleys of 19 logs. At full size they are half of a statement. Bytes per frontier on the flights of `full`, by a script:

| Code | Bytes |
| --- | --- |
| A mask and one width | 21.6 |
| The same, with the best of all references instead of the nearest sum | 21.0 |
| Exp-Golomb | 19.0 |
| Exp-Golomb, scaled by each log's range | 18.7 |
| Rice, scaled | 18.0 |
| The same with a second reference; or between two references | 17.8; 17.7 |
| **Rice, scaled, and the mask at its entropy** | 16.9 |
| Ranks among the log's earlier lengths | 16.9 |

The same flights through the product, per section. Times are for encoding and decoding together, from the least disturbed of four alternating runs on the loaded machine; the worst were 2.3 times as long.

| | `full` | `low-traffic` |
| --- | --- | --- |
| Before | 138.9 B, 1.9 µs | 73.6 B, 0.7 µs |
| A salt of 8 bytes, and a short preamble | 136.4 B | 72.1 B |
| And the dense coding | 121.7 B, 3.1 µs | 69.4 B, 1.2 µs |

That time would be about a tenth of a simulated contact at full size, where most windows are not filled. So the dense coding starts only once less than 1.5 MB are left.
One statement with extreme lengths would widen every later code under its header, so each frontier can fall back to one width, for 1 bit.

## Heads

In the sample of `full`, 103 of 311 segments were followed by the next one of their log, so their signatures proved nothing new: 4% of a download, and 1.25 B per session for a charger that catches up.
They stay. Without them a holder could pass a block on only together with its successors, never to release 0.2.0, and could not prove a fork in it with one segment. This is the largest gain that is left.
