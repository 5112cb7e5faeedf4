# What a quiet charger gets first

**Decision.** A short upload to a low-traffic charger goes valley by valley, each with the statements that the charger can then verify, in an order that is the same for
every phone. Records that are not urgent follow the entries. New phones fetch history with spare bytes. No further order of the same bytes gains more than 3 h.

**Problem.** The slowest 1% of `low-traffic` took twice the limit, all of it at eight chargers with at most 1.5 visits a day. A third of each upload was records, which finality
does not need. The entries were those of random valleys, and a charger far behind got statements once a week.

## Measurements

`low-traffic --allowance-days 3`, with the trace cut after six days of its drain. That leaves the hours as they are, but in most runs the last entries of a quiet charger
are not final everywhere, so `equal_ledgers` fails. One run each. Hours at p99 until final, and until applied. Each row includes those above it, from the fourth on.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| The limit | 71.0 | 72.7 | 79.8 |
| Release 0.2.0, where the two are the same | 141 | 151 | 158 |
| Before | 136, 139 | 147, 149 | |
| Valley by valley, records last | 93.7, 138 | 103, 161 | 116, 162 |
| An order that liars cannot bias, history for new phones, the phone judges the lag | 94.2, 138 | 104, 156 | 115, 160 |
| [Downloads that leave no gaps](download-order.md) | | 97.7, 154 | 105, 157 |
| [Denser codings](entropy-coding.md) | | 92.0, 131 | |
| Only the statements that the charger can verify | | 92.1, 131 | |

The last rule gains nothing here. It is for a charger that is weeks behind, as below.

On the seeds that nothing was tuned on, with whole drains. Release 0.2.0 had the first ten days of the drain. **The aim of 1.35 times the limit is missed on two of the three.**

| | Seed 11 | Seed 12 | Seed 13 |
| --- | --- | --- | --- |
| Visits of the eight quietest chargers in 14 days | 1, 3, 7, 8, 9, 10, 12, 18 | 3, 4, 6, 9, 10, 12, 15, 23 | 0, 2, 5, 6, 9, 9, 14, 14 |
| Release 0.2.0 | 180 | 172 | 196 |
| Before, final | 173 | 168 | 192 |
| After | 107, 163 | 90.6, 157 | 135, 181 |
| Final, over the limit | 1.37 | 1.24 | 1.49 |

`full-low-traffic` was not run: it needs an estimated 14 CPU hours even with six days of drain. At half of its size (`--chargers 900 --window-bytes 1000000 --drain-days 7`, seed 11), entries were final after
44.3 / 94.8 h, against a limit of 43.7 / 79.3, and applied after 165 h at p99. With half of the drain it failed `equal_ledgers`: the first two chargers that the report lists were one or two entries short.

## Every byte

A full upload of 333 kB on seed 1, after the first change: 12 kB of summaries, sale and reserve for the download; 288 kB of entries and their statements; 31 kB of records; 2 kB of further statements.
A whole flight of statements is 77 kB, and the validators of the nearest valleys sign most of it. An entry took 9.2 B with its share of a head, so a window held 25,000 to 31,000 of the
20,000 that a day adds. The day's records took 49 kB.

## Every hour

A temporary probe recorded each visitor's segments and statements at the eight quietest chargers. A model replayed those visits with other rules, in seconds instead of minutes. It keeps
the phones as they were, and is 2 to 4 h above the simulator. Each row changes one thing after "valley by valley".

| In the model, p99 | Seed 1 | Seed 2 | Seed 3 | Decision |
| --- | --- | --- | --- | --- |
| Nothing | 96 | 107 | 118 | |
| Unlimited uploads, and visitors without gaps | 75 | 77 | 90 | |
| Unlimited uploads | 78 | 84 | 94 | |
| Visitors without gaps | 92 | 96 | 109 | See the downloads above |
| Free statements | 91 | 96 | 109 | |
| 12% fewer bytes of entries | 93 | 100 | 113 | See [the coding](entropy-coding.md) |
| Records first, with a third | 112 | 134 | 140 | The largest gain is their deferral |
| Only 0.75 windows of records deferred, not 1.5 | 98 | 115 | 122 | Applied 5 to 14 h sooner. Not taken |
| All records deferred | 95 | 106 | 116 | An overloaded charger would never apply an entry. Not taken |
| Valleys from a random one on | 98 | 113 | 121 | |
| Valleys by index | 95 | 108 | 119 | Taken, after those that the charger names |
| Valleys by the fewest further statements | 96 | 104 | 118 | |
| Valleys by entries finalized in time per byte, with the charger's knowledge | 94 | 104 | 117 | Bounds what an order can gain |
| Valleys with a gap last | 95 | 106 | 117 | Not worth a rule |
| Skip a valley that does not fit | 95 | 106 | 117 | A large one would starve |
| All statements first | 97 | 110 | 121 | |
| Statements at any lead; from 36 h | 96; 97 | 108; 107 | 118; 118 | 12 h kept |
| Entries only up to the accepted lengths | 97 | 105 | 118 | |
| Phones with the history that they now fetch | | 104 | 116 | Taken, for 1% more bytes down |

- **Wrong guess: the order of valleys matters.** The first version ranked them by the sections in the statements that the phone held, which liars could bias. Any fixed order does as well.
  The charger now names the valleys of its own validators, from its own quorum set.
- **Only 53 statements per valley, the smallest,** gained at most 2 h, and liars could have filled that quota.
- **No authorizations for a phone that has been away for 20 h,** in the simulator: 96.1 and 104 h instead of 97.7 and 105, but the median and the hours until applied rose. Not taken.
- **The last valleys starve** while a charger is overloaded. Sharing the shortage makes every valley late, and costs 2 to 6 h. [The promises](../../../docs/promises.md) state it.
- **Not built: blocks without their signatures,** for about 5 h. The charger could no longer pass them on. Statements cut to the valleys that it holds would need a tree of hashes, for about 4 h.

## `closure` 3

Its charger C0193 has 13 useful windows for about 450,000 entries, so this seed was tuned on. "Short" is the lag that the charger reported before its last contact, less what that contact brought.

| | Hours, p50 / p99 | At the end |
| --- | --- | --- |
| Valley by valley, after the office had stopped publishing plans during a closure | 54.9 / 580 | 7,000 entries short |
| History for new phones, and the rest of that row above | 54.6 / 580 | 10,000 entries and 1,500 records short |
| The new downloads, the denser codings, only verifiable statements, and requested branches last | 53.7 / 577 | Passes `check`, with 175 kB of the last window to spare |

In the second row, three visitors with gaps spent an estimated 240 kB on statements that the charger could not verify, and 91 kB on evidence and on branches, ahead of records and blocks.
The parts of the last row were not measured singly.

## Two windows in three days

The aim was that such a charger's backlog does not grow from week 2 to week 4. **It is missed, and no order can reach it.** Per day of `low-traffic --days 28`, seed 11:

| | kB |
| --- | --- |
| 18,900 sessions at 6.83 B | 129 |
| A head for each of 323 blocks | 27 |
| Records, 2.87 B per session | 54 |
| The ledger | 210 |
| Two thirds of the 324 kB that a window leaves | 216 |

That leaves 9 kB per visit for statements, and for the heads of 300 unfinished blocks, which alone take 21 kB. Every visitor would also have to hold exactly what the charger lacks. The sum fits from about 0.8 visits a day.
Without any records it would fit at two thirds, but the charger would never apply an entry.

| Visits per day | 0.54 | 0.61 | 1.21 | 2.18 | 3.75 |
| --- | --- | --- | --- | --- | --- |
| Entries outstanding in week 2 | 183,725 | 79,669 | 51,805 | 42,283 | 43,815 |
| In week 4 | 328,779 | 118,032 | 83,168 | 52,917 | 45,519 |

That run has `--drain-days 1`, so it fails the checks that need a drain. `credit_conserved` is one of them: it compares the office's balances with the first charger's ledger. In a repetition, 8 of 6,667 drivers differed,
each by exactly the debit of one of the last six entries of C0236 or the last two of C0241, which that charger had finalized and the office's balances lacked. Every driver's parts added up to the grants.

## A second look

After [the new rank of nearby valleys](download-order.md#the-weekly-charger), seeds 11 to 13 take 1.37, 1.26 and 1.46 times the limit, and the backlog at 0.61 visits a day grows 1.46 times. **Both aims are still missed.**

A full upload on seed 3 now has about 31,000 entries. The heads are computed from the counts of blocks and logs.

| Operations | Heads of whole blocks | Heads of tips | Statements | Summaries, sale, framing and the download |
| --- | --- | --- | --- | --- |
| 200 kB | 40 kB | 16 kB | 68 kB | 9 kB |

| Variant, p99 on seeds 1; 2 | Final | Applied |
| --- | --- | --- |
| Nothing | 94.9; 86.9 | 133; 134 |
| Statements from a lead of 5 h, not 12 | 94.1; 86.4 | 137; 134 |
| From 30 h, and never authorizations | 95.4; 90.8 | 129; 120 |

Two savings are left. By the model above they gain an estimated 5 to 10 h and 3 to 4 h, and seed 13 needs 10 h. Neither was built.

- **Blocks that only their successor's head authenticates** would add a fifth more entries. A charger behind the quiet one would never get those blocks, unless phones and all chargers took them too. Then an origin could
  hide a fork or an invalid entry in a block that no single segment proves, so proofs, accusations, branches and bundles would all need runs of blocks.
- **Digests that the charger recomputes** from its replica would save about 22 kB, and change nothing that is signed. But a statement covers six valleys, so nearly all would have to follow the last entries, where a cut contact loses them.
