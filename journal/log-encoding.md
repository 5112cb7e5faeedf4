# Bytes per session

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

**Wrong guess.** The design's statement of 3 kB was too small. Two varints per log and two digests per group take 1.35 kB at 300 logs and about 7 kB at 1,800. Coding each statement against the previous one in a flight should save about 40% of that, or 8% of a full download. It was not built: at the full window the ratio to the limit is already 1.03.
