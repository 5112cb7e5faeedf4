# Statements coded against those that both ends hold

**Decision.** In wire version 5, a flight in a short window starts with references to up to 128 statements that both summaries list with the same counter. Their headers, frontiers and explicit hashes form a dictionary, and each frontier is coded against the cheapest of 8 with similar sums. Recorded statements shrink by 16% in downloads and 20% in uploads. Signed bytes are unchanged.

## Results

Hours at p50 / p99, one run each, with no other change of gossip. Both are `full --days 4 --drain-days 7`, and no check failed.

| | Before | After |
| --- | --- | --- |
| 300 chargers, 70 kB, seed 3; nothing was tuned on it | 87.4 / 155 | 82.5 / 145 |
| 450 chargers, `--area-scale 0.25`, 100 kB, seed 1; the codings were chosen on its flights | 63.5 / 137 | 61.3 / 130 |

The second has the 45 logs per valley of the full size. There, a contact had 45.9 kB of statements down and 7.3 kB up, so the same ratios would free 7.4 and 1.5 kB. That is an estimate: it assumes as many references per valley. With only 4 references per flight, the gains were 11 and 15%.

## Where the bytes were

Sampled contacts of the run with 450 chargers, from day 2.3 to 4.1: 1,264 uploaded and 3,886 downloaded statements. Each has about 6 sections of 38 logs, with three frontiers. The two summaries list 139 signers, and 17 of them with the same counter.

| Mean bytes of a statement | Up | Down |
| --- | --- | --- |
| Signature, salt, signer, counter and framing; by the layout | 87 | 87 |
| Digests | 198 | 192 |
| Headers, which are mostly quorum sets | 51 | 34 |
| Frontiers and explicit hashes: the rest | 460 | 429 |
| Total | 796 | 742 |

**Wrong guess: that quorum sets and first frontiers make a short flight expensive.** Headers are 5% of it, and the summary's lengths as a first reference save 2% by a script. The cost is that 44% of the coded lengths have not occurred earlier in the flight. Common statements lower that to 27%, and bring the headers too.

## Options

The same flights through each encoder. Times are per downloaded statement, optimized, on a loaded machine where they varied by a factor of 1.5.

| | Up | Down | Encoding | Decoding |
| --- | --- | --- | --- | --- |
| The dense coding | 796 B | 742 B | 4.1 µs | 4.6 µs |
| The same, after the references | 675 B | 663 B | | |
| The dictionary coding without references | 775 B | 721 B | | |
| With references, against the nearest sum | 669 B | 656 B | | |
| Against the median of three frontiers | 661 B | 648 B | | |
| Against the cheapest of 3; of 5 | 641; 635 B | 629; 624 B | | |
| **Against the cheapest of 8** | **634 B** | **623 B** | **8.4 µs** | **9.6 µs** |
| Of all | 632 B | 622 B | | |
| The maximum or minimum of two frontiers | 628 B | 618 B | | |
| rANS over each log's lengths in 8 similar frontiers, adaptive | 623 B | 615 B | 39 µs | 72 µs |
| A range coder over the same, with vectorized, fixed shares | 631 B | 623 B | 20 µs | 58 µs |

The last two were built first, on the word of a script that had compared them only with the dense coding. Nearly all of their gain came from the references, and choosing the best base frontier gave the rest. Clamping the base to the section's accepts and echoes gained under 1 B. A script put a model with binary decisions and adaptive contexts another 30 B lower, at three coding steps per length; it was not built.

## Costs and limits

- **The aim that `sim` gets no slower is missed where windows are short.** Encoding takes twice as long. A wrong guess from these times was 2% of a run with 300 chargers. In a profile of `medium-faults`, whose windows of 333 kB are not full, the coding and its references took 12%, and gained no finality. So it applies only in a window of under 400 B per log.
- **A replaced reference loses the flight.** If a simultaneous contact replaces one between the summary and the first statement, the receiver skips the flight, and the next contact brings it. A checksum over the signatures detects that, so no signature fails. An upload never refers to the charger's own statement, which any commit can replace. How often this happens was not measured.
- **What is left:** 279 of 623 B are signature, salt and digests, which no coding shortens.

## Statements with only echoes: not built

The recorded statements without accepts, votes and explicit hashes take 329 B up and 325 B down in this coding, or 52%. But the slow path, lag detection and the office need accepts and votes, and so a second statement of 623 B.

| One full statement per | Bytes, of today's | Gain at p50 |
| --- | --- | --- |
| Never | 52% | 4.7 h |
| 4 short ones | 77% | 2.2 h |
| 3 | 85% | 1.4 h |
| 2 | 102% | None |

The hours scale the result of a model of the full size, 4.3 h for statements at 56%, and were not simulated. They are upper bounds: they omit a second position per signer in each summary, and authorizations travel until their entries are accepted, so slower accepts cost bytes too. At one in four, the slow path, which `closure` and liars force, would get a quarter of its statements. That is too little gain for a new signed format. The model checker was not run on it.
