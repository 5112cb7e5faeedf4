# The order of a download

**Decision.** Statements go by their lead divided by the time since their arrival. Valleys go by their recent arrivals per byte, with a strong bias towards the phone's
partition, and the charger's own valley no longer comes first. A third of each prefix is statements, and frames have 4 KiB. In a window of less than 400 B per log, [records get a sixteenth](#the-share-of-records).

**Problem.** `full` at 250 kB took 96 / 169 h against a limit of 45 / 65. A contact cut without notice was 1.14 / 1.24 times as slow as an announced one of the same length.

## Where a window goes

`full --days 3 --drain-days 0 --window-bytes 250000`, seed 1, before the change. Mean kB per contact:

| | Summaries | Records | Statements | Segments |
| --- | --- | --- | --- | --- |
| Down | 6.9 | 22.2 | 30.5 | 97.9 |
| Up | 8.6 | 1.5 | 4.6 | 11.3 |

A phone that kept up with everything would download about 550 kB per contact, so it can carry a quarter, and the question is which. The seven or so valleys with
authorizations take two thirds of the segments' bytes.

## A model

A run at full size takes three hours of CPU time, and `medium` at a quarter of its window does not predict it, because statements shrink less than the ledger. So the rules were
compared in a throwaway model that counts bytes on the trace and quorum sets of `full --days 4 --drain-days 7`, seed 1, in a minute per run. It has lengths, heads, authorizations,
statements and their verification, but no citations, and a fixed cost for records and summaries. For the old rules it gave 88 / 166 h at 250 kB, and 45 / 66 at 2 MB.

Hours at p50 / p99, at 250 kB. These runs follow every fifth log, and stop early, which raises each p99 by 5 to 10 h. Differences below 1 / 5 h are noise.

| Rules | Hours |
| --- | --- |
| Before | 89.5 / 183 |
| Statements by their arrival, and 36 h of depth | 79.8 / 172 |
| And valleys by entries per byte, with a bias of 8 | 78.7 / 167 |
| And by arrivals whose weight decays | 76.8 / 165 |
| And the own valley twice, not first | 76.1 / 156 |
| And the lead itself, not its root; pieces continue any tip of the last four days (chosen) | 76.8 / 150 |
| The chosen rules without the decaying weights | 79.4 / 156 |

What did not help, each against the best rules of its time:

| Variant | Effect |
| --- | --- |
| Entries of the last 2 h count 17 times, with a bias of 1 (the first version) | 8 h slower than a bias of 8 without them. A phone that changes valleys pays for a day of depth and a start hash, three times the cost of continuing its tips |
| Entries of the last 6 h, without decay | 4 h slower than with decay; the cause was not found |
| A depth of 12 h, or 8 | +7 / +30 h; +12 / +69 h |
| Counting authorizations as cost, or halving the rank of their valleys | +10 h; +8 h. The echoes start later |
| Statements by how often the charger has sent them, or by what they added there | +1 h; +2 to 7 h |
| Validators sign only every 6 or 12 h | +1 h |
| A partition of the signers too, also by geography | +0.5 h |
| Commuters carry only the valleys in which this side leads | -1 to -2.5 h at p50, nothing at p99. It needs a table per phone and a field in the summary |
| Phones that know a quiet charger take the whole ledger without authorizations, in rotation | 0 / -2.5 h |

Bounds, from rules that no phone could follow: with unlimited windows for commuters alone, 61 / 154 h; for all others alone, 65 / 122; with statements that count before their valley's
entries have arrived, 6 h less. So neither the crossings nor the valleys are the one bottleneck.

**The p99 is the quietest 25 chargers.** At 500 kB those with more than 20 visits a day have a p99 of 74 h. Ten have under four visits, and their windows hardly exceed the ledger.

**Four days of sales flatter every figure.** With sales that go on, the model gives 98 h at p50 before and 87 h after, and more than 1% of the pairs are not final within the trace.

## In the simulator

Seed 1, one run each. The proxy is `full --chargers 900 --days 4 --drain-days 6 --window-bytes 125000`, which is harder than `full` at 250 kB. Every run of it fails `equal_ledgers`.

| Proxy | Hours |
| --- | --- |
| Before | 116 / 187 |
| The chosen rules, without decaying weights, and a quarter for statements | 95.8 / 161 |
| The same, with a third of the share for records | 93.3 / 156 |
| With decaying weights, and [the uploads for quiet chargers](quiet-chargers.md) | 94.4 / 155 |
| The same, without continuing tips that are older than a day | 94.2 / 164 |
| The same with them, and a bias of 32 | 94.2 / 155 |

The smaller share for records was at first rejected: it gains 3%, and revocations would have travelled on a third of the phones.

| `medium --days 4 --drain-days 7 --window-bytes 70000` | Change at p50 / p99, from about 80 / 130 h |
| --- | --- |
| The own valley first, as before | +8.4 / +6.2 |
| The own valley once, not twice | -0.5 / -0.9 |
| A bias of 2; of 32 | +4.6 / +6.9; -0.3 / -1.6 |
| No decaying weights | +0.7 / +0.6 |
| No continuing of tips older than a day | -1.2 / -0.7 |
| A third for statements, not a quarter; two fifths | -3.3 / -1.0; -1.2 / +3.6 |
| Valleys with authorizations twice | -0.2 / -1.8 |
| No share for lagging chargers; no authorizations for overdue logs | Under 1 h |

At full size, on seed 11 and together with the denser codings of entries and statements, 250 kB takes 77.6 / 141 h and 500 kB 51.9 / 83.3 h. **The targets of 72 / 125 and 54 / 82 h are missed,** except for the last p50.
Both runs fail `equal_ledgers`, at 500 kB only in the last two entries of one quiet log. Those were [reports](../testing/quiescence.md#reports-of-a-backlog).

## The share of records

Urgent records now lead a download, so the others can have less. Seed 1, one run each, of a binary with a switch per rule. Each row is against the first.

| `full --days 4 --drain-days 7 --window-bytes 250000` | Final, p50 / p99 | Applied, p99 | Decision |
| --- | --- | --- | --- |
| Before | 75.2 / 133 | 135 | |
| A 24th for the latest records and a 48th for requested ones, not an eighth each | 73.0 / 126 | 135 | Taken |
| Three quarters for a lagging charger, without authorizations | 75.1 / 128 | 131 | A tampered charger could direct that much too |
| Uploads to a quiet charger: the valley that lags most first | 75.1 / 131 | 132 | Costs 4 h on `low-traffic` 2 |
| Those uploads: statements after all entries, unless they lead by 72 h | 75.1 / 130 | 132 | A cut contact would finalize less |
| Both of these | 75.1 / 129 | 130 | |
| All, and young statements first | 72.1 / 121 | 126 | Four more rules for 1 / 5 h. Seed 11 is 2 / 8 h slower, so it would still miss |

At 500 kB on seed 11, the smaller share takes 51.9 / 83.2 h to 51.4 / 81.9, and the p99 until applied from 83.5 to 83.7.

**Wrong guess: the smaller share is harmless in a usual window.** `low-traffic` 1 and 2 then applied entries after 136 and 143 h at p99 instead of 133 and 134, and `closure` 3 took 56.8 / 587 h instead of 53.9 / 576.
So only short windows have it. A closure in short windows was not measured, and may be slower for it.

The other rules are at a flat optimum. `full --chargers 900 --days 4 --drain-days 7 --window-bytes 160000` takes 69.5 / 115 h, and:

| Variant | Hours |
| --- | --- |
| Records: a 24th and a 48th; a 16th and none; a 48th and a 200th | 68.2 / 112; 67.8 / 112; 70.0 / 114 |
| Each phone takes every third chain of records | 68.5 / 112 |
| Phones that stay in one valley take only 14 h of authorizations; 6 h | 70.0 / 116; 70.5 / 115 |
| Valleys with authorizations three times; half | 72.0 / 143; 71.7 / 117 |
| The own valley eight times | 70.5 / 119 |
| A bias of 3; a depth of 40 h; heads counted at 400 B | 69.8 / 115; 69.9 / 114; 70.2 / 115 |
| Statements get 46% | 70.1 / 119 |
| Statements also by the inverse of the time since their signing | 68.3 / 116 |
| By how much earlier than usual they arrived | 69.8 / 115 |
| Later for each visitor that already had them | 69.1 / 115 |
| Low-traffic from an hour between contacts, not two | 69.8 / 115 |

## Cut contacts

`medium --days 5 --drain-days 7`, seed 1. Announced windows take 53.9 / 87.1 h. Cut ones take 57.8 / 92.8 h with statements between the valleys, and 55.9 / 89.7 h once frames have 4 KiB
instead of 16, which costs 0.3% of the bytes. A cut loses half a frame on average.

A review found that the first version sent no further statement after one had not fit into a share. The queue now starts a new coding instead, which the peer's decoder needs no notice of.

## Not built

- **Summaries in bits** would save about 6 kB of 250, or 1 / 3 h in the model, for a new message. A fingerprint per valley would save more, but finds a fork only a contact later.

## The weekly charger

Share of the urgent updates that `weekly` delivers at most one visit late. Proofs and revocations were always on time.

| Run | Share | Transfers from the own valley | From others |
| --- | --- | --- | --- |
| Seed 1, before [the valley order for quiet chargers](quiet-chargers.md) | 73.3% | 209 of 255 | 188 of 435 |
| Seed 1 with it, but only 35 days | 96.3% | 44 of 44 | 86 of 95 |
| Seed 11 with it | 91.5% | 181 of 190 | 388 of 469 |

One charger, which has no visit for 38 days, accounts for 43 of the 90 late transfers. After such a gap one window holds only a few valleys' entries.

The charger ranked valleys by their count of its own validators. A large valley finds most of those in itself and two others, so its small neighbours came last, and some never got a byte.
A throwaway model replayed the visits of seed 1 with 78,500 entries per window. The simulator had 112 late transfers.

| Rank of a valley | Late, of 694 |
| --- | --- |
| Its count of the own validators | 97 |
| The share of its chargers that are such validators | 59 |
| **That share, plus the share of the own valley's chargers that validate it** | 50 |
| Validators in common; distance; transfers seen from it per entry | 54; 49; 54 |
| Transfers per entry, known in advance | 41 |
| The chosen rank, but five valleys are first completed up to the previous visit | 38. It needs the entries' times, and delays the own valley |

With the chosen rank, seed 1 went from 89.8% to 94.8%, and seed 11 from 91.5% to 94.8%. **The aim of 95% is missed by three of 1,056 updates.** The p99 of `low-traffic` 1 and 2 moved by less than 1 h.
