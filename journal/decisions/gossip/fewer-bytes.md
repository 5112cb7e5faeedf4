# Fewer bytes per session, record, head and statement

**Decision.** The digest of a section's echoes binds its votes too, top-ups have a packed body, and a borrower signs two payments before opening a channel.
Entries and heads keep their encodings. On `low-traffic` a session costs 8.7 B until it is final at a distant charger, and 11.6 B until it is applied there.
**With the records, the aim of 9 B is missed.** The entropies below add up to about 10 B, so better codes for these fields cannot reach it.
[Entropy coding](entropy-coding.md) has since replaced the codes of entries and top-ups, and refutes the objection below to a format that is state of the log.

**Problem.** A charger with less than a visit a day fills every window, and still falls behind. At short windows, statements take a quarter of each download.

## Measurements

Seed 1, one run each, of one binary with a switch per change. `low-traffic` has `--drain-days 5` and `--allowance-days 3`. `medium` has `--days 7 --drain-days 6
--window-bytes 83333`. Those drains are too short: every run fails `equal_ledgers`, and the two of `medium` without implied votes also fail `receipts_durable` and
`finality_never_reversed`. They were not repeated with whole drains, so the hours only compare the variants.

| | Before | After | Change |
| --- | --- | --- | --- |
| `low-traffic`: operations per session | 9.02 B | 8.71 B | The second signed payment |
| Authorizations per session | 25.5 B | 26.4 B | The same |
| Records per session | 3.42 B | 2.93 B | Packed top-ups |
| Statements, down / up | 16.9 / 1.77 GB | 14.5 / 1.46 GB | Implied votes. Packed headers alone save 1.3% of recorded flights |
| Mean download | 177 kB | 169 kB | All |
| Hours to finality, p50 / p99 | 44.2 / 184 | 43.5 / 174 | All |
| CPU time | 2,183 s | 2,245 s | All |
| `medium`: hours to finality | 119 / 219 | 109 / 205 | All. Without implied votes, 116 / 217 |
| CPU time | 934 s | 874 s | All |

The served shares stayed at 100.0% and 94.3%.

## Statements

Bytes per section of 19 logs, in 68 flights of `low-traffic`:

| Digests | Frontiers | Signature, salt and framing | Header | Total |
| --- | --- | --- | --- | --- |
| 48 | 20.5 | 15 | 4 | 88 |

- **Wrong guess: the frontiers are the cost.** 38% of them repeat an earlier one of the flight, and their entropy against the nearest one is 17 B. A second coder
  beside that of wire version 2 would gain 4%.
- **The votes' digest was redundant.** Outside the singles, all of a validator's claims lie on one branch, and in every sampled section each vote was at most its echo.
  The price is that such votes count only once the echoed entries are held. A proof needs the entries from the vote to the echo, so it has an attestation of its own, and a [limit](../agreement/double-votes.md).
- **The accepts' digest is redundant in the same way, and stays.** It is the one that a lagging charger can verify, and the one that an undiscovered fork leaves intact.
- **Digests of 12 bytes** would save 8 B more. A liar could then back two branches with one statement after 2^48 hashes, and leave no proof. Rejected.
- **Votes only while the fast path stalls** would save 7 B, for a timeout on the slow path, which `closure` depends on. Not built.

**Coding is hardly cheaper.** Contiguous sums, frontiers decoded in place and a shortcut for repeated ones took a section from 482 to 450 ns to encode, and from 205 to
201 ns to decode: the best of six alternating runs on a loaded machine, where the worst were 634 and 586 ns. Prefetching the statement gained nothing, and was removed.
A coding depends on its flight, so it cannot be cached; a frontier without a reference takes about 25 B instead of 7.

## Operations

Bits per session, over the 264,583 sessions of `low-traffic`, before the change. Each entropy is that of the field alone.

| Field | Coded | Entropy |
| --- | --- | --- |
| Kinds | 9.4 | 5.4 |
| Accounts | 8.7 | 7.8 |
| Channel roots and numbers | 7.4 | 7.3 |
| Amounts | 7.0 | 5.3 |
| Cited records | 6.8 | 5.6 |
| Elapsed minutes | 6.0 | 5.8 |
| Lengths | 5.6 | Phones need them in the clear |
| Durations | 5.0 | 0, but only because the simulator's are constant |
| Returned energy | 3.7 | 3.3 |
| Drivers | 3.5 | 3.2 |
| Advanced parts and flags | 2.6 | Not computed |
| Session indexes | 1.9 | 1.6 |
| Padding and rare operations | 4.4 | |

- **New codes would gain about 0.8 B,** over half of it from the 12 bits of an advance's kind. Not built. The only marker that release 0.2.0 takes for a later format
  has 17 bits, so the format would have to be state of the log. But receipts and accusations decode single entries ahead of that state, and a wrong guess there convicts an honest charger.
- **A root cannot move into the authorizations.** A new validator gets old entries without them, and could never check a payment on that channel.
- **Of 10,997 channels that a second advance opened, 4,392 were never used again.** Signing a third payment too would save 0.16 B for 0.7 B of authorizations, by the same counts.
  Ten days of sales flatter both figures, because some of those drivers would return later.

## Records

Top-ups were nine tenths of the bytes, at 42 B each. The entropy of their fields is 33 B: the reference 8, the parts 7.9, the earlier totals 6.9, the chargers and their count 4.4, and tag, driver
and time 6. The packed body takes about 36 B. Either the parts or the totals follow from earlier records, but a charger needs the totals of a grant that it sees alone, and a
restored office needs its parts.

## Heads

Unchanged. In a sample of 50,000 segments, signatures and authorization hashes were about 15% of the bytes.

| Candidate | Share of segment bytes | Why it stays |
| --- | --- | --- |
| The authorization hash at the receiver's tip | 0.8% | An origin may sign two streams of authorizations without a conviction. Honest peers would then fail each other's signatures |
| The authorization hash of a stripped segment | 1.5% | The signature covers it. Two signatures per head would add 64 B to every fresh segment |
| The signature of a stripped block whose successor follows | At most 3.3% | The receiver needs it to pass that block on alone, and to prove a fork in it. This is the one to try next |
