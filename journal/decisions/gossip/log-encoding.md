# Bytes per session

**Decision.** Entries are bit-packed, and each statement is coded against the closest earlier one of its flight.

**Problem.** Every charger receives every session, so the size of a session decides the time to finality. The budget was 40 B with authorizations and 14 B without.

The first run of the encoding, on `medium` seed 1, gave 33.1 / 11.9 B: operations 9.7, office records 2.2, authorizations 21.2. The decisions below were made on paper before that run, so their gains are estimates, not separate measurements.

| Decision | Alternative | Estimated gain per session |
| --- | --- | --- |
| Founding members' channel roots are in the genesis file | Open each channel in a log: 83 B, about 8 times in a driver's first 30 sessions | 18 B in a 10-day run, nothing in the long run. It makes a short run resemble the steady state, where a channel lasts about 100 sessions |
| A close waits in the guard and shares the next entry | An entry of its own | 3 B, and half of the hashes |
| Accounts are indexes within a log | Driver numbers | 1 to 2 B |
| Grants state running totals, and are deposited on first use | Deposit every part at once; keep a set of used grants | 1 B, and no state that grows with the ledger |
| Transfers from one source are taken in order | A set of used transfers | No bytes; makes replay after a branch switch idempotent |
| The authorization chain restarts with each block | One chain per log | No bytes; a block verifies by itself |

**Rejected.** Links of 12 bytes would save 4 B. Preimages stay hard, but a driver could find a collision in 2^48 steps, and make an honest charger that has lost its latest link accept a payment that voters reject. The same holds at 2^64 for 16 bytes, so a charger that lacks the latest link now makes the wallet open a new channel.

**Wrong guess.** The design's statement of 3 kB was too small. Two varints per log and two digests per group take 1.35 kB at 300 logs and about 7 kB at 1,800.

## Bit-packed entries

**Problem.** A quiet charger converges only if a day's final sessions fit into its few windows, and operations were 9.65 of those 11.9 B.

The entries of a run of `medium`, seed 1, were dumped and recoded by a script, one change at a time. A second `cowbridge sim` then gave 6.38 B, as the script had.

| Change | Operations per session |
| --- | --- |
| Varints and a length byte | 9.65 B |
| A bit code per field, the kind in unary, a transfer's limit left out if it equals the amount | 7.28 |
| A flag for the account that the entry last named | 7.17 |
| `OPENED_ACCOUNT` for the account that the entry has just opened | 6.95 |
| Two orders of kinds, chosen by the previous operation | 6.82 |
| The length in 4 bits of the first byte | **6.38** |

| Alternative to the last row | Bytes | Why not |
| --- | --- | --- |
| The length in 3 bits, for 3 to 9 B | 6.28 | Real sessions last hours and usually return energy, so more entries would take the long form. For 4 to 10 B it is already 6.47 |
| Order 3, not 4, for counts of 500 Wh | 6.32 | Fits the generator's small sales |
| No unit of 500 Wh | 6.66 | Drivers type round amounts |
| No units: every energy in Wh | 7.49 | About what traffic without round amounts would cost |

The simulator's sessions all last 10 minutes. The duration still gets 5 bits, and 8 or 11 bits for up to 5 hours, so real traffic will cost more than these figures. `small`, seed 2, which nothing was tuned on, went from 9.16 to 6.10 B.

A lone link has no length byte unless its ciphertext starts with zero: authorizations fell from 21.19 to 20.29 B. A flag among the operations would have done the same, at a cost to final entries.

**Trap avoided.** "The log's newest account" is the obvious abbreviation, but receipts are checked against an old entry with a later state, where it names another driver and would convict an honest charger. `OPENED_ACCOUNT` resolves within its entry.

**Cost.** Decoding an entry took 38 ns as varints, 141 ns with the `bitter` crate and 66 ns with the reader in `bits.rs` (the best of several alternating runs on an overloaded 32-core AMD EPYC; the worst were 106, 243 and 146 ns). `bitter` copies its input on each refill when fewer than 8 bytes are left, which is nearly always.

## Statements coded against each other

**Wrong guess.** Coding against the previous statement of the flight, scaled by its vote lead, was expected to save 40%. It saves 31%. The dumped flights showed why: a length is not a noisy estimate, but one of the few heads that have left the origin. Many lengths recur exactly, though seldom in the neighbouring statement, and often one voter's accepted length is another's vote. The choice of reference matters more than the code.

By a script, on a sample of flights from the first days of `medium`, seed 1. A third of a statement is salt, digests and signature, which no coding shrinks.

| Reference | Code per group | Statement bytes saved |
| --- | --- | --- |
| Previous statement | One width | 23% |
| Previous statement | Mask of differing logs, one width | 27% |
| Previous statement | Mask, Exp-Golomb | 30% |
| Previous statement | Mask, Exp-Golomb scaled by the lead | 31% |
| Earlier frontier with the closest sum | Mask, one width | 37% |
| Closest earlier frontier on 32 sampled logs | One width | 34% |
| The same | **Mask, one width** | 43% |
| The same | Mask, Exp-Golomb | 45% |
| The same | Mask, Exp-Golomb, signs only in mixed groups | 46% |
| The same | Mask, ranks among the log's earlier lengths | 47% |
| Closest earlier frontier for each group | Mask, Exp-Golomb | 47% |

The product takes the bold row, with signs only in mixed groups: the last two rows need a search per log or per group for a few points more.

| `cowbridge sim`, with both changes of this file | Before | After |
| --- | --- | --- |
| `medium`, seed 1: statement bytes per contact, up and down | 20,205 | 10,364 |
| `medium`, seed 1: segment bytes per contact | 91,244 | 82,058 |
| `medium`, seed 1: time to finality, p50 / p99 (limit 72.9 / 94.0 h) | 75.3 / 97.0 h | 74.1 / 95.8 h |
| `small`, seed 2: statement bytes per contact | 2,498 | 1,607 |

Replayed alone, the same 14,885 dumped statements shrink from 1,262 to 664 B (47%). With each log repeated six times in random order, as a stand-in for 1,800 logs, they shrink from 6,667 to 3,390 B (49%).

**Cost.** A flight of 41 to 43 statements takes 0.10 to 0.17 ms to encode and 0.13 to 0.20 ms to decode at 300 logs, and 0.65 to 0.96 ms and 0.93 to 1.28 ms at 1,800 (medians of repeated runs on the same overloaded machine). The aim of well under 1 ms is missed at 1,800 logs. Branch-free writers for bits and varints gained nothing beyond the noise, and were dropped.
